package repair

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/protocol"
	"github.com/wayward-custody/sharevault/internal/core/sharing"
	"github.com/wayward-custody/sharevault/internal/network/rpc"
	"github.com/wayward-custody/sharevault/internal/storage/replica"
)

// A target that is the home of one key and a spare of another claims the spare's slot first.
func TestStalledClaimLeavesTimeForTheOrderOfAHome(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := newSurveyGroup(t)
		g.enableRepairs()
		positions := placement.GetPositions(g.names[0].Key, 0)
		absent, target := positions[0], g.agents[positions[7]]
		target.RunAll, g.view.Members = rpc.RunAll, placement.AllMembers.Remove(absent)
		g.wrapCalls(func(ctx context.Context, call CallFunc, node placement.NodeID, request protocol.Request, reply codec.Message) error {
			if request.GetType() == protocol.TypeClaim {
				<-ctx.Done()
				return ctx.Err()
			}
			return call(ctx, node, request, reply)
		})
		for _, name := range g.names {
			homes := placement.GetPositions(name.Key, 0)
			if homes.FindPosition(target.Self.Member) >= placement.SlotsPerStripe || homes.FindPosition(absent) < placement.SlotsPerStripe {
				continue
			}
			require.NoError(t, target.Replica.RemoveItem(name.Key, name.WriteID))
			ctx, cancel := context.WithTimeout(t.Context(), stepTimeout)
			startedAt := time.Now()
			target.repairStripes(ctx, g.view, []stripeID{{Key: g.names[0].Key}, {Key: name.Key}})
			cancel()
			require.Positive(t, time.Since(startedAt), "no claim stalled")
			require.True(t, target.Replica.HasItem(name.WriteID))
			return
		}
		t.Fatal("no key has the target as a home and the absent member as a spare")
	})
}

// planLargeRepair returns a step, and its task for an item above its size limit.
func planLargeRepair(t *testing.T) (*surveyGroup, session, []*stripeTask) {
	g := newGroupWithSecrets(t, [][]byte{make([]byte, 60_000)})
	g.enableRepairs()
	name := g.names[0]
	require.NoError(t, g.agents[placement.GetPositions(name.Key, 0)[0]].Replica.RemoveItem(name.Key, name.WriteID))
	step := session{Agent: g.agents[0], view: g.view, wireBytes: new(atomic.Int64)}
	_, tasks := step.planStripes(t.Context(), []stripeID{{Key: name.Key}})
	require.Len(t, tasks, 1)
	return g, step, tasks
}

func TestOversizedOrderThatIsNeverSentLeavesItsStripeIncomplete(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g, step, tasks := planLargeRepair(t)
		runContext, stopRun := context.WithCancel(t.Context())
		defer stopRun()
		step.pacer = &orderPacer{Scheduler: NewScheduler(step.Agent, func() Budget { return Budget{Pace: 1e6, Limit: 1e6} }, nil), runContext: runContext}
		step.pacer.sizer.bytesPerKey = 1
		g.wrapCalls(func(ctx context.Context, call CallFunc, node placement.NodeID, request protocol.Request, reply codec.Message) error {
			if request.GetType() == protocol.TypeRebuild {
				defer stopRun()
			}
			return call(ctx, node, request, reply)
		})
		step.executePlans(t.Context(), tasks, false)
		require.NotEmpty(t, tasks[0].oversizedOrders)
		require.False(t, tasks[0].finding.IsComplete)
	})
}

func TestSizeReportForAnOrderWithoutALimitIsAFailure(t *testing.T) {
	g, step, tasks := planLargeRepair(t)
	g.wrapCalls(func(_ context.Context, _ CallFunc, _ placement.NodeID, _ protocol.Request, reply codec.Message) error {
		results := &batch[result, *result]{elements: []result{{itemSize: 60_000}}}
		return codec.Decode(codec.Encode(&Envelope{Type: protocol.TypeRebuild, Epoch: g.view.Epoch, Sealed: codec.Encode(results)}), reply)
	})
	task := tasks[0]
	task.finding.IsComplete, task.oversizedOrders = true, task.plan.Orders
	step.callTargets(t.Context(), tasks, func(task *stripeTask) []Order { return task.oversizedOrders }, 0)
	require.False(t, task.finding.IsComplete)
}

// Slot 4 has 3 helpers only with slot 0, whose home is awaited.
func TestOverduePendingWriteKeepsItsOrderWithFourHelpers(t *testing.T) {
	g := newSurveyGroup(t)
	write, positions := &replica.PendingWrite{WriteName: g.names[0], IsAccepted: true}, placement.GetPositions(g.names[0].Key, 0)
	for isOverdue, expectedCount := range map[bool]int{false: 0, true: 1} {
		status := &StripeStatus{Answered: placement.AllMembers.Remove(positions[0]), Awaited: placement.MemberSet(0).Add(positions[0])}
		for slot := range sharing.AllSlots.Remove(0).Remove(4).All() {
			status.Holdings[positions[slot]] = Holding{HasItem: true, Slot: slot}
		}
		step := session{Agent: g.agents[0], view: g.view, isOverdue: func(stripeID) bool { return isOverdue }}
		require.Len(t, step.planPendingWrite(write, status).plan.Orders, expectedCount, "overdue: %t", isOverdue)
	}
}

func TestProgressRestartsThePostponement(t *testing.T) {
	var keys queue
	finding := &Finding{hasPostponedOrder: true}
	keys.addKey(finding)
	for range maxPostponementCount {
		keys.finishStep(finding, time.Now())
	}
	require.True(t, keys.isOverdue(finding.getID()))
	keys.finishStep(&Finding{HasProgressed: true}, time.Now())
	require.False(t, keys.isOverdue(finding.getID()))
}
