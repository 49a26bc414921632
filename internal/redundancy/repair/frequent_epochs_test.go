package repair

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/protocol"
	"github.com/wayward-custody/sharevault/internal/tests/knownbugtest"
)

// The budget is scaled down with the number of secrets, so that a survey takes more of it than one epoch provides.
func TestScansOfFrequentEpochsUseUpTheRepairBudget(t *testing.T) {
	const secretCount, epochDuration, epochCount, smallBudget = 300, 3 * time.Second, 20, 60_000
	countMissingItems := func(changesEpochs bool, bytesPerSecond float64) (missingCount int) {
		synctest.Test(t, func(t *testing.T) {
			g := newSlowGroup(t, secretCount, func(protocol.Type) time.Duration { return time.Millisecond })
			for _, name := range g.names {
				g.removeItem(t, name, 0)
			}
			for _, agent := range g.agents {
				startSchedulerWithBudget(t, agent, Budget{Pace: bytesPerSecond, Limit: bytesPerSecond})
			}
			for range epochCount {
				if time.Sleep(epochDuration); changesEpochs {
					g.installEpoch(placement.AllMembers)
				}
			}
			missingCount = g.countMissingItems(placement.AllMembers)
		})
		return missingCount
	}
	require.Zero(t, countMissingItems(false, smallBudget), "missing items with one epoch")
	require.Zero(t, countMissingItems(true, 50*smallBudget), "missing items with a larger budget")
	missingCount := countMissingItems(true, smallBudget)
	knownbugtest.ExpectSymptom(t, "frequent-epochs-stop-repair", missingCount > secretCount/2, "%d of %d items are missing", missingCount, secretCount)
}
