package repair

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/protocol"
)

// The budget is scaled down with the number of secrets, so that a survey takes more of it than one epoch provides.
func TestScansOfFrequentEpochsLeaveBudgetForRepair(t *testing.T) {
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
	require.Zero(t, countMissingItems(true, smallBudget), "missing items with frequent epochs")
}

// A requested scan inspects all keys, which outlasts each epoch.
func TestRetainedWritesAreRepairedAlthoughNoScanFinishes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const secretCount, epochDuration, epochCount, bytesPerSecond = 300, time.Second, 200, 600_000
		g := newGroupWithVersions(t, secretCount, 2)
		owner := g.agents[0]
		for _, name := range g.names[:secretCount] {
			if g.getOwnerAgent(name.Key, placement.AllMembers) == owner {
				g.removeItem(t, name, 0)
			}
		}
		scheduler := startSchedulerWithBudget(t, owner, Budget{Pace: bytesPerSecond, Limit: bytesPerSecond})
		scheduler.RequestScan()
		for range epochCount {
			time.Sleep(epochDuration)
			require.False(t, scheduler.hasScanned(g.activeView.Load()))
			g.installEpoch(placement.AllMembers)
		}
		require.Zero(t, g.countMissingItems(placement.AllMembers))
	})
}
