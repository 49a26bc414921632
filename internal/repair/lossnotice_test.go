package repair

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"sharevault/internal/placement"
)

func TestDetectedLossEndsTheHoldOffOfEveryMember(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := startScheduledGroup(t, 0)
		agent := g.agents[GetOwner(&g.positions, placement.AllMembers)]
		agent.SynchronizeMembers, agent.HasWorker = func(context.Context) {}, func() bool { return true }
		agent.MarkBindingsComplete()
		owner := NewScheduler(agent, func() Budget { return GetDefaultBudget(0, 0) },
			func(placement.MemberSet) time.Duration { return testRepairDelay })
		var tasks sync.WaitGroup
		tasks.Go(func() { owner.Run(t.Context()) })
		t.Cleanup(tasks.Wait)
		time.Sleep(time.Second)

		g.scheduler.HandleDrainNotice(g.positions[4])
		owner.HandleDrainNotice(g.positions[4])
		g.runEpoch(time.Minute, 4)
		require.True(t, owner.isDelayed.Load())
		item, _ := g.scheduler.agent.Replica.GetItem(g.name.Key, g.name.WriteID)
		g.removeItem(t, 0)
		g.scheduler.AddKey(g.name.Key)
		time.Sleep(time.Second)
		require.False(t, g.scheduler.isDelayed.Load())
		require.False(t, owner.isDelayed.Load(), "the hold-off of a second member continues after the loss")

		records := g.scheduler.agent.Replica
		require.NoError(t, records.AddRebuiltItem(item))
		g.runEpoch(time.Minute)
		g.scheduler.HandleDrainNotice(g.positions[4])
		owner.HandleDrainNotice(g.positions[4])
		g.runEpoch(time.Minute, 4)
		require.True(t, owner.isDelayed.Load(), "an earlier loss has ended the next hold-off")
	})
}
