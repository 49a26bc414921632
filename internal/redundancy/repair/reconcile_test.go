package repair

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/base/timing"
	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/protocol"
	"github.com/wayward-custody/sharevault/internal/core/sharing"
	"github.com/wayward-custody/sharevault/internal/network/rpc"
)

func newSubject(key placement.KeyID) subject { return subject{stripeID: stripeID{Key: key}} }

// slowGroup is a [surveyGroup] in virtual time, whose calls are slow and whose epoch a test can change.
type slowGroup struct {
	*surveyGroup
	activeView atomic.Pointer[View]
	// unready holds the members that answer no call, as during a catch-up.
	unready atomic.Uint32

	mutex sync.Mutex
	// orderedKeys holds the key of each order, in the order of their sending.
	orderedKeys []placement.KeyID
	// orderedWrites holds the write IDs of the same orders.
	orderedWrites []sharing.WriteID
}

func newSlowGroup(t *testing.T, secretCount int, getLatency func(protocol.Type) time.Duration) *slowGroup {
	g := &slowGroup{surveyGroup: newGroupWithSecrets(t, slices.Repeat([][]byte{[]byte("secret")}, secretCount))}
	g.enableRepairs()
	g.activeView.Store(g.view)
	for _, agent := range g.agents {
		agent.GetView, agent.RunAll = g.activeView.Load, rpc.RunAll
		agent.MarkBindingsComplete()
	}
	g.wrapCalls(func(
		ctx context.Context, call CallFunc, node placement.NodeID, request protocol.Request, reply codec.Message,
	) error {
		if request.GetType() == protocol.TypeRebuild {
			g.recordOrders(t, request.(*Envelope))
		}
		if err := g.agents[0].Runtime.SleepFor(ctx, getLatency(request.GetType())); err != nil {
			return err
		}
		if placement.MemberSet(g.unready.Load()).Contains(node.Member) {
			return errNotReady
		}
		return call(ctx, node, request, reply)
	})
	return g
}

func (g *slowGroup) recordOrders(t *testing.T, envelope *Envelope) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	var orders batch[Order, *Order]
	if err := codec.Decode(envelope.Sealed, &orders); err != nil {
		t.Error(err)
	}
	for _, order := range orders.elements {
		g.orderedKeys, g.orderedWrites = append(g.orderedKeys, order.Key), append(g.orderedWrites, order.WriteID)
	}
}

func (g *slowGroup) installEpoch(members placement.MemberSet) {
	view := *g.activeView.Load()
	view.Epoch.Number, view.Members = view.Epoch.Number+1, members
	g.activeView.Store(&view)
}

func (g *slowGroup) startSchedulers(t *testing.T) {
	for _, agent := range g.agents {
		startScheduler(t, agent)
	}
}

func (g *slowGroup) removeItem(t *testing.T, name sharing.WriteName, slot int) {
	require.NoError(t, g.agents[placement.GetPositions(name.Key, 0)[slot]].Replica.RemoveItem(name.Key, name.WriteID))
}

// countMissingItems counts the items that the homes among members lack.
func (g *slowGroup) countMissingItems(members placement.MemberSet) (itemCount int) {
	for _, name := range g.names {
		positions := placement.GetPositions(name.Key, 0)
		for _, home := range positions[:placement.SlotsPerStripe] {
			if members.Contains(home) && !g.agents[home].Replica.HasItem(name.WriteID) {
				itemCount++
			}
		}
	}
	return itemCount
}

// No epoch lasts for a synchronization or a survey, but each lasts for a step.
func TestRepairFinishesAlthoughEveryEpochEndsBeforeItsSurvey(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const epochDuration = 2 * time.Second
		g := newSlowGroup(t, 200, func(messageType protocol.Type) time.Duration {
			if messageType == protocol.TypeSurvey {
				return 2 * epochDuration
			}
			return 100 * time.Millisecond
		})
		for _, agent := range g.agents {
			agent.SynchronizeMembers = func(ctx context.Context) { _ = agent.Runtime.SleepFor(ctx, 2*epochDuration) }
		}
		for _, name := range g.names {
			g.removeItem(t, name, 0)
			g.removeItem(t, name, 1)
		}
		g.startSchedulers(t)
		for range 10 {
			time.Sleep(epochDuration)
			g.installEpoch(placement.AllMembers)
		}
		require.Zero(t, g.countMissingItems(placement.AllMembers))
	})
}

func TestQueueIsServedWhileAScanWaits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := newSlowGroup(t, 1, func(protocol.Type) time.Duration { return time.Millisecond })
		name, positions := g.names[0], placement.GetPositions(g.names[0].Key, 0)
		g.unready.Store(uint32(placement.MemberSet(0).Add(positions[9])))
		scheduler := startScheduler(t, g.agents[positions[0]])
		g.removeItem(t, name, 0)
		scheduler.AddKey(name.Key)
		time.Sleep(time.Second)
		require.False(t, scheduler.hasScanned(g.view))
		require.Zero(t, g.countMissingItems(placement.AllMembers))
	})
}

// Member 0 loses its items before each replacement. Member 1 never catches up, or else member 2 leaves.
func TestMemberThatIsCatchingUpDelaysNoUrgentScan(t *testing.T) {
	for name, hasDeparture := range map[string]bool{"replacement has caught up": false, "member has left": true} {
		synctest.Test(t, func(t *testing.T) {
			g := newSlowGroup(t, 50, func(protocol.Type) time.Duration { return time.Millisecond })
			g.startSchedulers(t)
			g.installEpoch(placement.AllMembers)
			if !hasDeparture {
				time.Sleep(time.Second)
				g.installEpoch(placement.AllMembers.Remove(0))
			}
			time.Sleep(time.Second)
			for _, write := range g.names {
				homes := new(placement.GetPositions(write.Key, 0))[:placement.SlotsPerStripe]
				mayBeUndecodable := slices.Contains(homes, 1) && slices.Contains(homes, 2)
				if slot := slices.Index(homes, 0); slot >= 0 && !mayBeUndecodable {
					g.removeItem(t, write, slot)
				}
			}
			require.Positive(t, g.countMissingItems(0b1))
			g.unready.Store(0b10)
			members := placement.AllMembers
			if hasDeparture {
				members = members.Remove(2)
			}
			g.installEpoch(members)
			time.Sleep(readinessTimeout / 2)
			require.Zero(t, g.countMissingItems(0b1), name)
		})
	}
}

func TestStripesWithTheMostMissingItemsAreRepairedFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := newSlowGroup(t, 240, func(protocol.Type) time.Duration { return time.Millisecond })
		isMultiLoss := map[placement.KeyID]bool{}
		for index, name := range g.names {
			if g.removeItem(t, name, 0); index%3 == 0 {
				g.removeItem(t, name, 1)
				isMultiLoss[name.Key] = true
			}
		}
		scheduler := NewScheduler(g.agents[0], func() Budget { return Budget{Pace: 1e6, Limit: 1e6} }, nil)
		scheduler.RequestScan()
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		scheduler.Run(ctx)
		require.Zero(t, g.countMissingItems(placement.AllMembers))
		// During the scan, the other stripes get one step in stepCycleLength.
		precedingCount, remainingCount, isOrdered := 0, len(isMultiLoss), map[placement.KeyID]bool{}
		for _, key := range g.orderedKeys {
			if !isMultiLoss[key] && remainingCount > 0 {
				precedingCount++
			} else if isMultiLoss[key] && !isOrdered[key] {
				isOrdered[key], remainingCount = true, remainingCount-1
			}
		}
		require.Less(t, precedingCount, (len(g.names)-len(isMultiLoss))/2, "stripes that lack one item")
	})
}

func TestSmallBatchDoesNotWaitForLargeOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := newSlowGroup(t, 1, func(protocol.Type) time.Duration { return time.Millisecond })
		for _, agent := range g.agents {
			agent.RebuildSlots = timing.NewSignal() // Large batches hold every slot.
		}
		g.removeItem(t, g.names[0], 0)
		g.startSchedulers(t)
		time.Sleep(time.Second)
		require.Zero(t, g.countMissingItems(placement.AllMembers))
		require.Equal(t, g.agents[0].RebuildSlots, g.agents[0].chooseRebuildSlots(make([]Order, maxBatchSize)))
	})
}

func TestQueuedKeyKeepsItsPriorityAfterAnInterruptedStep(t *testing.T) {
	var keys queue
	minor, major, now := placement.KeyID{1}, placement.KeyID{2}, time.Now()
	keys.addKey(&Finding{subject: newSubject(minor), MissingCount: 1})
	keys.addKey(&Finding{subject: newSubject(major), MissingCount: 1})
	keys.addKey(&Finding{subject: newSubject(major), MissingCount: 2})
	require.Equal(t, []placement.KeyID{major}, listStripeKeys(keys.takeKeys(now, 1)))
	keys.finishStep(&Finding{subject: newSubject(major), IsUnverified: true}, now)
	keys.resumeKeys()
	require.Equal(t, []placement.KeyID{major, minor}, listStripeKeys(keys.takeKeys(now, 10)), "each key is taken once")
}

func TestScanLeavesAKeyToTheStepThatHasIt(t *testing.T) {
	var keys queue
	key, now := placement.KeyID{1}, time.Now()
	taken, hasQueuedKeys := keys.takeListedKeys([]stripeID{{Key: key}})
	require.Len(t, taken, 1)
	require.False(t, hasQueuedKeys)
	require.Equal(t, Backlog{}, keys.getBacklog())

	taken, _ = keys.takeListedKeys([]stripeID{{Key: key}})
	require.Empty(t, taken)
	keys.finishStep(&Finding{subject: newSubject(key), IsComplete: true}, now)
	require.Equal(t, Backlog{UnverifiedCount: 1}, keys.getBacklog(), "the step began before the second scan")

	_, hasQueuedKeys = keys.takeListedKeys([]stripeID{{Key: key}})
	require.True(t, hasQueuedKeys)
	keys.finishStep(&Finding{subject: newSubject(key), IsComplete: true}, now)
	require.Equal(t, Backlog{}, keys.getBacklog())
	require.Empty(t, keys.takeKeys(now, 1))
}

func TestOwnerListsItsUndecodableKeysUntilTheyAreRebuilt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := newSlowGroup(t, 2, func(protocol.Type) time.Duration { return time.Millisecond })
		name, positions := g.names[0], placement.GetPositions(g.names[0].Key, 0)
		var restoreItems []func() error
		for slot, home := range positions[:placement.SlotsPerStripe-2] {
			item, _ := g.agents[home].Replica.GetItem(name.Key, name.WriteID)
			restoreItems = append(restoreItems, func() error { return g.agents[home].Replica.AddRebuiltItem(item) })
			g.removeItem(t, name, slot)
		}
		owner := startScheduler(t, g.agents[GetOwner(&positions, placement.AllMembers)])
		time.Sleep(time.Minute)
		require.Equal(t, []placement.KeyID{name.Key}, owner.ListUndecodableKeys(placement.KeyID{}, 10))
		for _, restoreItem := range restoreItems {
			require.NoError(t, restoreItem())
		}
		time.Sleep(5 * time.Second)
		require.Empty(t, owner.ListUndecodableKeys(placement.KeyID{}, 10))
	})
}

// A target takes as long for any number of orders.
func TestOverloadedMembersGetFewLargeSteps(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const orderDuration, secretCount = 2 * time.Second, 250
		g := newSlowGroup(t, secretCount, func(protocol.Type) time.Duration { return time.Millisecond })
		var orderCount atomic.Int64
		g.wrapCalls(func(
			ctx context.Context, call CallFunc, node placement.NodeID, request protocol.Request, reply codec.Message,
		) error {
			if request.GetType() == protocol.TypeRebuild {
				orderCount.Add(1)
				time.Sleep(orderDuration)
			}
			return call(ctx, node, request, reply)
		})
		scheduler := startScheduler(t, g.agents[0])
		time.Sleep(time.Second)
		g.removeItem(t, g.names[0], 0)
		scheduler.AddKey(g.names[0].Key)
		time.Sleep(2 * orderDuration)
		for _, name := range g.names {
			g.removeItem(t, name, 0)
			scheduler.AddKey(name.Key)
		}
		time.Sleep(3 * orderDuration)
		require.Zero(t, g.countMissingItems(placement.AllMembers))
		require.LessOrEqual(t, int(orderCount.Load()), 1+3*placement.GroupSize)
	})
}
