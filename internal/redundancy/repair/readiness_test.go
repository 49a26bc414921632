package repair

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/storage/replica"
)

// startScheduler runs a scheduler for agent until the end of the test.
func startScheduler(t *testing.T, agent *Agent) *Scheduler {
	return startSchedulerWithBudget(t, agent, GetDefaultBudget(0, 0))
}

func startSchedulerWithBudget(t *testing.T, agent *Agent, budget Budget) *Scheduler {
	scheduler := NewScheduler(agent, func() Budget { return budget },
		func(placement.MemberSet) time.Duration { return DefaultDelay })
	var tasks sync.WaitGroup
	tasks.Go(func() { scheduler.Run(t.Context()) })
	t.Cleanup(tasks.Wait)
	return scheduler
}

// measureScanDelay returns the whole seconds of virtual time until scheduler has scanned view.
func measureScanDelay(scheduler *Scheduler, view *View) time.Duration {
	startedAt := time.Now()
	for !scheduler.hasScanned(view) && time.Since(startedAt) < time.Hour {
		time.Sleep(10 * time.Millisecond)
	}
	return time.Since(startedAt).Truncate(time.Second)
}

func TestScanDoesNotWaitForABlockedCatchUp(t *testing.T) {
	for isBlocked, expectedWait := range map[bool]time.Duration{false: fullGroupReadinessTimeout, true: 0} {
		synctest.Test(t, func(t *testing.T) {
			g := newSurveyGroup(t)
			g.enableRepairs()
			positions := placement.GetPositions(g.names[0].Key, 0)
			restarted, owner := g.agents[positions[0]], g.agents[positions[7]]
			records, err := replica.Open(restarted.Replica.Options)
			require.NoError(t, err)
			restarted.Replica, restarted.IsCatchUpBlocked = records, func() bool { return isBlocked }
			wait := measureScanDelay(startScheduler(t, owner), g.view)
			require.Equal(t, expectedWait, wait, "blocked: %t", isBlocked)
			findings, _ := owner.repairStripes(t.Context(), g.view, []stripeID{{Key: g.names[0].Key}})
			require.True(t, findings[0].IsUnverified, "a member that has not caught up answered an inventory of a write")
		})
	}
}
