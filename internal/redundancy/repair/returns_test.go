package repair

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"

	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/protocol"
	"github.com/wayward-custody/sharevault/internal/core/register"
	"github.com/wayward-custody/sharevault/internal/network/rpc"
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
	}
	for _, agent := range g.agents {
		scheduler := newTestScheduler(agent)
		scheduler.returns.addKey(&Finding{subject: newSubject(key)})
		keys, unreachable := scheduler.takeReturnableStripes(t.Context(), g.view, map[placement.GroupID]groupReachability{}, 1)
		require.Empty(t, keys)
		scheduler.offerReturns(t.Context(), g.view, map[placement.GroupID]groupReachability{}, unreachable)
		returnCount += scheduler.returns.getBacklog().StripeCount
	}
	require.Equal(t, 1, returnCount)
}

func TestOnlyTheOwnerRepeatsBallotsForAnUndecodableHandoff(t *testing.T) {
	g := newSurveyGroup(t)
	for isOwned, expectedCount := range map[bool]int{false: 0, true: 1} {
		scheduler := newTestScheduler(g.agents[0])
		finding := Finding{subject: newSubject(g.names[0].Key), IsHandoff: true, IsUndecodable: true, IsOwned: isOwned}
		scheduler.finishSteps(new(groupState), []Finding{finding})
		require.Len(t, scheduler.returns.takeKeys(time.Now(), 1), expectedCount, "owned: %t", isOwned)
	}
}

func TestBallotsForAnUndecodableHandoffBackOff(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g, ballotCount := newHandoffGroup(t), 0
		for _, agent := range g.agents {
			require.NoError(t, agent.Replica.RemoveItem(g.key, g.names[0].WriteID))
		}
		owner := g.getOwner()
		owner.Submit = func(context.Context, string, register.Command) bool {
			ballotCount++
			return true
		}
		scheduler := newTestScheduler(owner)
		state := scheduler.updateState()
		scheduler.budget.limiter.SetLimit(rate.Inf)
		scheduler.queue.addKey(newBlankFinding(stripeID{Key: g.key}))
		const duration = time.Minute
		for end := time.Now().Add(duration); time.Now().Before(end); time.Sleep(minRetryDelay) {
			scheduler.runStep(t.Context(), state)
			scheduler.returnQueuedStripes(t.Context(), nil)
		}
		require.InDelta(t, int(duration/(minRetryDelay<<maxRetryShift))+maxRetryShift, ballotCount, 1)
		require.Equal(t, 1, scheduler.queue.getBacklog().UndecodableCount)
	})
}

func newTestScheduler(agent *Agent) *Scheduler {
	return NewScheduler(agent, func() Budget { return Budget{Pace: 1, Limit: 1} }, func(placement.MemberSet) time.Duration { return DefaultDelay })
}

// runReturns runs only the job of the returns, until ctx ends.
func (s *Scheduler) runReturns(ctx context.Context) {
	for ; ctx.Err() == nil; time.Sleep(idleInterval) {
		s.returnQueuedStripes(ctx, nil)
	}
}

// runSchedulers queues the return on its owner, runs the returns of all members for one minute, and
// counts those that are still queued.
func (g *handoffGroup) runSchedulers(ctx context.Context) (returnCount int) {
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	var schedulers []*Scheduler
	for _, agent := range g.agents {
		scheduler := newTestScheduler(agent)
		scheduler.budget.limiter.SetLimit(rate.Inf)
		schedulers = append(schedulers, scheduler)
	}
	schedulers[g.getOwner().Self.Member].returns.addKey(&Finding{subject: newSubject(g.key)})
	rpc.RunAll(len(schedulers), func(index int) { schedulers[index].runReturns(ctx) })
	for _, scheduler := range schedulers {
		returnCount += scheduler.returns.getBacklog().StripeCount
	}
	return returnCount
}

func TestAnotherMemberReturnsTheStripeOfAnOwnerWithoutAnUplink(t *testing.T) {
	for deadCount := range 2 {
		synctest.Test(t, func(t *testing.T) {
			g := newHandoffGroup(t)
			g.stopHomes(deadCount)
			g.getOwner().IsReachable = func(node placement.NodeID) bool { return node.Group == 0 }
			require.Zero(t, g.runSchedulers(t.Context()), "%d dead homes", deadCount)
			require.True(t, g.isEnded)
			require.Equal(t, placement.SlotsPerStripe, g.receivers.Count())
		})
	}
}

// stopHomes makes the homes of the first homeCount slots in group 1 unreachable.
func (g *handoffGroup) stopHomes(homeCount int) {
	for _, agent := range g.agents {
		agent.IsReachable = func(node placement.NodeID) bool {
			return node.Group != 1 || placement.GetPositions(g.key, 1).FindPosition(node.Member) >= homeCount
		}
	}
}

// A writer that has yet to notice an outage tries all three spares before it hands the stripe off.
func TestReturnWithoutAnUnusedSpareRequestsARenewal(t *testing.T) {
	for deadCount, isListed := range map[int]bool{1: true, placement.SpareCount + 1: false} {
		synctest.Test(t, func(t *testing.T) {
			g := newHandoffGroup(t)
			g.commitLocation(register.StripeLocation{PrimaryGroup: 1, IsHandedOff: true, PrimarySpares: register.SpareSlots{1 << 4, 1 << 5, 1 << 6}})
			g.stopHomes(deadCount)
			g.runSchedulers(t.Context())
			require.False(t, g.isEnded)
			scheduler := newTestScheduler(g.getOwner())
			scheduler.evaluateMargins(t.Context(), g.view, []placement.KeyID{g.key})
			require.Equal(t, isListed, len(scheduler.margins.index.takeListings(0, 1, 0)) == 1, "%d dead homes", deadCount)
		})
	}
}

func TestReturnDoesNotWaitForAMoveToAHomeWithAFullDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := newHandoffGroup(t)
		positions, writeID := placement.GetPositions(g.key, 0), g.names[0].WriteID
		home, spare := g.agents[positions[2]].Replica, g.agents[positions[8]].Replica
		item, _ := home.GetItem(g.key, writeID)
		require.NoError(t, spare.AddRebuiltItem(item))
		require.NoError(t, home.RemoveItem(g.key, writeID))
		home.Storage = fullStorage{home.Storage}

		scheduler := newTestScheduler(g.getOwner())
		scheduler.budget.limiter.SetLimit(rate.Inf)
		scheduler.queue.addKey(&Finding{subject: newSubject(g.key)})
		state := &groupState{view: g.view}
		scheduler.runStep(t.Context(), state)
		require.Equal(t, 1, scheduler.queue.getBacklog().ItemCount, "the move to the home stays queued until the return")

		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		scheduler.runReturns(ctx)
		require.True(t, g.isEnded)
		require.Equal(t, placement.SlotsPerStripe, g.receivers.Count())
		scheduler.runStep(t.Context(), state)
		require.Zero(t, scheduler.queue.getBacklog().StripeCount+scheduler.returns.getBacklog().StripeCount)
	})
}

func TestReturnSendsNothingToAGroupThatIsCatchingUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g, caughtUpAt := newHandoffGroup(t), time.Now().Add(30*time.Second)
		for _, agent := range g.agents {
			call := agent.Call
			agent.Call = func(ctx context.Context, node placement.NodeID, request protocol.Request, reply codec.Message) error {
				if description, isDescription := reply.(*DescribeReply); isDescription {
					description.IsCatchingUp = time.Now().Before(caughtUpAt)
					return nil
				}
				assert.False(t, node.Group == 1 && time.Now().Before(caughtUpAt), "type %d", request.GetType())
				return call(ctx, node, request, reply)
			}
		}
		require.Zero(t, g.runSchedulers(t.Context()))
		require.True(t, g.isEnded)
	})
}

func TestReturnStepsGrowUntilTheWorkerDelaysThem(t *testing.T) {
	const ballotTime = 400 * time.Millisecond
	for _, admittedPerSecond := range []float64{1, 20, 1000} {
		size, duration := minReturnBatchSize, time.Duration(0)
		for range 20 {
			duration = ballotTime + time.Duration(float64(size)/admittedPerSecond*float64(time.Second))
			require.Less(t, duration, stepTimeout/2, "%v ballots a second", admittedPerSecond)
			size = getNextReturnBatchSize(size, duration)
		}
		require.Equal(t, admittedPerSecond == 1000, size == maxReturnBatchSize && duration < maxReturnStepTime)
	}
}

func TestOneRoundExaminesABoundedPartOfReturnsThatMustWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const stripeCount = maxExaminedCount + 100
		g := newGroupWithSecrets(t, slices.Repeat([][]byte{[]byte("secret")}, stripeCount))
		agent := g.agents[0]
		agent.IsReachable = func(node placement.NodeID) bool { return node.Group == 0 }
		scheduler, moved := newTestScheduler(agent), agent.Map.Get().CreateSuccessor()
		for _, name := range g.names {
			record, err := agent.Replica.GetRecord(name.Key)
			require.NoError(t, err)
			record.Committed.Ballot.Time++
			stripe, _ := agent.Map.FindStripe(name.Key, 0)
			moved.Ranges[name.Key.GetRange()][stripe] = 1
			record.Committed.State.Locations[stripe] = register.StripeLocation{PrimaryGroup: 1, IsHandedOff: true}
			require.NoError(t, agent.Replica.MergeRecord(&record))
			scheduler.returns.addKey(newBlankFinding(stripeID(name)))
		}
		agent.Map, scheduler.primaryGroups[1] = placement.NewLiveMap(moved), groupReachability{declinedAt: time.Now()}
		scheduler.returnQueuedStripes(t.Context(), nil)
		require.Len(t, scheduler.returns.takeKeys(time.Now(), stripeCount), stripeCount-maxExaminedCount)
	})
}
