package coordinator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestNodeThatIsSeldomAskedCausesFewUnpredictedMisses(t *testing.T) {
	const refillTime = 2 * time.Minute
	for readInterval, expectedMissCount := range map[time.Duration]int{
		10 * time.Millisecond: 1, 3 * time.Second: 2, 10 * time.Second: 4,
	} {
		var hint missingItemHint
		missCount := 0
		for now := readInterval; now < refillTime; now += readInterval {
			if !hint.mayLackItems(now) {
				missCount++
			}
			hint.recordMissingItem(now)
		}
		require.Equal(t, expectedMissCount, missCount, "a read every %v", readInterval)
		require.False(t, hint.mayLackItems(refillTime+maxDistrustPeriod))

		later := refillTime + maxDistrustPeriod + distrustMemory
		hint.recordMissingItem(later)
		require.False(t, hint.mayLackItems(later+minDistrustPeriod))
	}
}
