package repair

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"sharevault/internal/placement"
)

func TestPaceUsesIdleCapacityWithinItsBudget(t *testing.T) {
	const probeCount = 2000
	budget := Budget{Pace: 10, Limit: 200}
	isBeyond := func(capacity float64) func(placement.MemberIndex, float64) bool {
		return func(_ placement.MemberIndex, pace float64) bool { return pace > capacity }
	}
	isAmongFirst := func(count placement.MemberIndex) func(placement.MemberIndex, float64) bool {
		return func(member placement.MemberIndex, _ float64) bool { return member < count }
	}
	random := rand.New(rand.NewPCG(1, 2))
	for name, testCase := range map[string]struct {
		isLate           func(member placement.MemberIndex, pace float64) bool
		minPace, maxPace float64
	}{
		"idle group":         {isBeyond(1000), 199, 200},
		"some idle capacity": {isBeyond(60), 55, 61},
		"overloaded group":   {isBeyond(0), 10, 10},
		"one slow member":    {isAmongFirst(1), 199, 200},
		"three slow members": {isAmongFirst(3), 10, 12},
		"noisy machines":     {func(placement.MemberIndex, float64) bool { return random.Float64() < 0.05 }, 40, 70},
	} {
		var controller paceController
		meanPace := 0.0
		for index := range 2 * probeCount {
			member, pace := placement.MemberIndex(index%placement.GroupSize), controller.getPace(budget)
			if controller.addProbe(member, testCase.isLate(member, pace)); index >= probeCount {
				meanPace += pace
			}
		}
		require.GreaterOrEqual(t, meanPace/probeCount, testCase.minPace, name)
		require.LessOrEqual(t, meanPace/probeCount, testCase.maxPace, name)
	}
}
