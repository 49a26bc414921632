package repair

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"sharevault/internal/placement"
	"sharevault/internal/register"
)

func TestOnlyTheOwnerCountsAStripeThatCannotReturn(t *testing.T) {
	g, returnCount := newSurveyGroup(t), 0
	key, moved := g.names[0].Key, g.agents[0].Map.Get().CreateSuccessor()
	stripe, _ := moved.FindStripe(key, 0)
	moved.StartMove(key.GetRange(), stripe, 1)
	for _, agent := range g.agents {
		agent.Map = placement.NewLiveMap(moved)
		record, err := agent.Replica.GetRecord(key)
		require.NoError(t, err)
		record.Committed.Ballot.Time++
		record.Committed.State.Locations[stripe] = register.StripeLocation{PrimaryGroup: 1, IsHandedOff: true}
		require.NoError(t, agent.Replica.MergeRecord(&register.Record{Path: record.Path, Committed: record.Committed}))
		agent.IsReachable = func(node placement.NodeID) bool { return node.Group == 0 }
		scheduler := NewScheduler(agent, func() Budget { return Budget{Pace: 1, Limit: 1} },
			func(placement.MemberSet) time.Duration { return DefaultDelay })
		scheduler.returns.addKey(&Finding{Key: key})
		require.Empty(t, scheduler.takeReturnableKeys(g.view, map[placement.GroupID]groupReachability{}))
		returnCount += scheduler.returns.getBacklog().StripeCount
	}
	require.Equal(t, 1, returnCount)
}

func TestOnlyTheOwnerRepeatsBallotsForAnUndecodableHandoff(t *testing.T) {
	g := newSurveyGroup(t)
	for isOwned, expectedCount := range map[bool]int{false: 0, true: 1} {
		scheduler := NewScheduler(g.agents[0], func() Budget { return Budget{Pace: 1, Limit: 1} },
			func(placement.MemberSet) time.Duration { return DefaultDelay })
		finding := &Finding{Key: g.names[0].Key, IsHandoff: true, IsUndecodable: true, IsOwned: isOwned}
		scheduler.queue.addKey(finding)
		scheduler.finishQueuedStep(finding)
		require.Len(t, scheduler.returns.takeKeys(time.Now(), 1), expectedCount, "owned: %t", isOwned)
	}
}
