package repair

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"sharevault/internal/placement"
	"sharevault/internal/register"
	"sharevault/internal/timing"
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
		require.Empty(t, scheduler.takeReturnTasks(g.view, map[placement.GroupID]groupReachability{}))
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

// handOffFirstKey makes the first stripe of g one that it holds for another group, which it returns.
func handOffFirstKey(t *testing.T, g *surveyGroup, createdAt time.Time) (*Scheduler, placement.GroupID) {
	key := g.names[0].Key
	agent := g.agents[GetOwner(new(placement.GetPositions(key, 0)), placement.AllMembers)]
	record, err := agent.Replica.GetRecord(key)
	require.NoError(t, err)
	value := &record.Committed.State.Value
	value.Locations = register.GetHomeLocations(agent.Map.GetPrimaries(key))
	stripe := slices.IndexFunc(value.Locations[:], func(l register.StripeLocation) bool { return l.PrimaryGroup != 0 })
	primary := value.Locations[stripe].PrimaryGroup
	for index := range value.Locations {
		value.Locations[index] = register.StripeLocation{PrimaryGroup: primary, IsHandedOff: index == stripe}
	}
	record.Committed.Ballot.Time++
	value.CreatedAt = register.Timestamp(createdAt.UnixMicro())
	require.NoError(t, agent.Replica.MergeRecord(&record))
	return NewScheduler(agent, func() Budget { return Budget{Pace: 1, Limit: 1} }, nil), primary
}

// wallClock is the system's runtime with a fixed wall time.
type wallClock struct {
	timing.Runtime
	now time.Time
}

func (c *wallClock) GetWallTime() time.Time { return c.now }

func TestReturnsWaitWhileWritersStillHandOff(t *testing.T) {
	g, writtenAt := newSurveyGroup(t), time.Unix(1e9, 0)
	scheduler, primary := handOffFirstKey(t, g, writtenAt)
	clock, key := &wallClock{Runtime: timing.System, now: writtenAt}, g.names[0].Key
	scheduler.runtime = clock
	mayReturn := func() bool {
		scheduler.returns = queue{}
		scheduler.returns.addKey(&Finding{Key: key})
		return slices.Equal(scheduler.takeReturnTasks(g.view, nil), []returnTask{{key: key, primary: int(primary)}})
	}
	addWriteAt := func(elapsed time.Duration) {
		clock.now = writtenAt.Add(elapsed)
		value := &register.Value{CreatedAt: register.Timestamp(clock.now.UnixMicro())}
		scheduler.handoffs.addWrite(primary, value, clock.now)
	}
	scheduler.recordHandoff(key)
	require.False(t, mayReturn(), "just after its own write")
	clock.now = writtenAt.Add(handoffQuietTime)
	scheduler.recordHandoff(key)
	require.True(t, mayReturn(), "a scan that finds an earlier write shows no activity")
	addWriteAt(time.Minute)
	require.False(t, mayReturn(), "after another write")
	addWriteAt(maxReturnDeferral)
	require.True(t, mayReturn(), "an old stripe")
}
