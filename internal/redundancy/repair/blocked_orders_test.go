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
	"github.com/wayward-custody/sharevault/internal/core/register"
	"github.com/wayward-custody/sharevault/internal/core/sharing"
	"github.com/wayward-custody/sharevault/internal/network/rpc"
	"github.com/wayward-custody/sharevault/internal/redundancy/catchup"
)

func (plaintextKeys) GetPairwiseKey(placement.MemberIndex) [32]byte { return [32]byte{1} }

// enableRepairs lets orders to homes succeed.
func (g *surveyGroup) enableRepairs() {
	for _, agent := range g.agents {
		agent.Sync, agent.SynchronizeMembers = func(context.Context) error { return nil }, func(context.Context) {}
		agent.HasWorker = func() bool { return true }
	}
}

// enableClaims lets orders to spares succeed: the witnesses record every lease.
func (g *surveyGroup) enableClaims() {
	for _, agent := range g.agents {
		call := agent.Call
		agent.MarkBindingsComplete()
		agent.Call = func(
			ctx context.Context, node placement.NodeID, request protocol.Request, reply codec.Message,
		) error {
			comparison, isComparison := request.(*catchup.CompareRequest)
			if !isComparison {
				return call(ctx, node, request, reply)
			}
			answer := reply.(*catchup.CompareReply)
			answer.IsReady, answer.Leases = true, comparison.Leases
			return nil
		}
	}
}

// wrapCalls passes every repair message through handle, and fails all other calls.
func (g *surveyGroup) wrapCalls(handle func(context.Context, CallFunc, placement.NodeID, protocol.Request, codec.Message) error) {
	for _, agent := range g.agents {
		call := agent.Call
		agent.Call = func(ctx context.Context, node placement.NodeID, request protocol.Request, reply codec.Message) error {
			if _, isEnvelope := request.(*Envelope); !isEnvelope || ctx.Err() != nil {
				return errNotReady
			}
			return handle(ctx, call, node, request, reply)
		}
	}
}

// homeFault is the state of the home of one slot.
type homeFault int

const (
	faultNone homeFault = iota
	faultWiped
	faultAbsent
	faultAwaited
	faultDeferred
	faultWipedAndFull
	// faultWipedAndFailing accepts no item, although its inventory does not say so.
	faultWipedAndFailing
	faultCannotHelp
	faultCount
)

func newFaultyStatus(faults *[placement.SlotsPerStripe]homeFault) *StripeStatus {
	status := newWholeStatus()
	for slot, fault := range faults {
		member := placement.MemberIndex(slot)
		status.Holdings[slot].HasItem = fault == faultNone || fault == faultCannotHelp
		status.Holdings[slot].CannotHelp, status.Holdings[slot].CannotStore = fault == faultCannotHelp, fault == faultCannotHelp || fault == faultWipedAndFull
		if fault == faultAbsent || fault == faultAwaited || fault == faultDeferred {
			status.Answered = status.Answered.Remove(member)
		}
		if fault == faultAwaited {
			status.Awaited = status.Awaited.Add(member)
		}
		if fault == faultDeferred {
			status.Deferred = status.Deferred.Add(member)
		}
	}
	return status
}

// checkAllPossibleOrdersRun executes the plans for faults through a queue, and requires that no slot
// stays missing that has helpers and a working target.
func checkAllPossibleOrdersRun(t *testing.T, stripe uint8, faults *[placement.SlotsPerStripe]homeFault, canClaim bool) {
	status, now := newFaultyStatus(faults), time.Now()
	status.Stripe.Index = stripe
	var keys queue
	var plan Plan
	keys.addKey(new(Finding))
	for range 3 * (maxPostponementCount + 2) {
		now = now.Add(time.Minute)
		keys.takeKeys(now, 1)
		status.IsOverdue = keys.isOverdue(stripeID{Key: status.Key})
		plan = PlanRepair(status, 0)
		finding := &Finding{hasPostponedOrder: plan.hasPostponedOrder}
		for _, order := range plan.Orders {
			member := order.Target.Member
			if isHome := member < placement.SlotsPerStripe; isHome && faults[member] == faultWiped || !isHome && canClaim {
				status.Holdings[member].HasItem, status.Holdings[member].Slot, finding.HasProgressed = true, order.Target.Slot, true
				status.Stripe.WriterSpares = addSpareSlot(status.Stripe.WriterSpares, order.Target)
			}
		}
		keys.finishStep(finding, now)
		keys.addKey(new(Finding)) // The scan of a new epoch must not restart the postponement.
	}
	for slot := range (sharing.AllSlots &^ plan.Available).All() {
		_, hasHelpers := sharing.ChooseHelpers(int(stripe), slot, plan.selectHelperSlots(status, plan.Available), 0)
		hasTarget := faults[slot] == faultWiped || canClaim && (faults[slot] == faultAbsent || faults[slot] == faultWipedAndFull)
		if hasHelpers && hasTarget {
			t.Fatalf("slot %d of stripe %d stays missing with faults %v and canClaim %t", slot, stripe, *faults, canClaim)
		}
	}
}

func addSpareSlot(slots register.SpareSlots, holder Holder) register.SpareSlots {
	if holder.Member >= placement.SlotsPerStripe {
		slots[holder.Member-placement.SlotsPerStripe] = sharing.SlotSet(0).Add(holder.Slot)
	}
	return slots
}

func TestNoOrderWaitsForOneThatCannotSucceed(t *testing.T) {
	var faults [placement.SlotsPerStripe]homeFault
	var addFaults func(firstSlot, count int)
	addFaults = func(firstSlot, count int) {
		for stripe := range uint8(placement.StripeCount) {
			checkAllPossibleOrdersRun(t, stripe, &faults, false)
			checkAllPossibleOrdersRun(t, stripe, &faults, true)
		}
		for slot := firstSlot; slot < len(faults) && count > 0; slot++ {
			for faults[slot] = faultWiped; faults[slot] < faultCount; faults[slot]++ {
				addFaults(slot+1, count-1)
			}
			faults[slot] = faultNone
		}
	}
	addFaults(0, 3)
}

// Slot 4 has 3 helpers only with slot 0, whose home is unusable.
func TestHomeRegainsItsItemBesideAnUnusableMember(t *testing.T) {
	for name, test := range map[string]struct {
		isAbsent, isStalled bool
		timeout             time.Duration
	}{
		"absent, and claims fail":   {isAbsent: true, timeout: 10 * time.Second},
		"absent, and claims stall":  {isAbsent: true, isStalled: true, timeout: time.Minute},
		"never catches up":          {timeout: fullGroupReadinessTimeout + 10*time.Second},
		"never answers any request": {isStalled: true, timeout: 2 * fullGroupReadinessTimeout},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				g := newGroupWithSecrets(t, [][]byte{[]byte("secret")})
				g.enableRepairs()
				for _, agent := range g.agents {
					agent.RunAll = rpc.RunAll
					agent.MarkBindingsComplete()
				}
				name, positions := g.names[0], placement.GetPositions(g.names[0].Key, 0)
				if test.isAbsent {
					g.view.Members = g.view.Members.Remove(positions[0])
				}
				g.wrapCalls(func(ctx context.Context, call CallFunc, node placement.NodeID, request protocol.Request, reply codec.Message) error {
					if node.Member != positions[0] && request.GetType() != protocol.TypeClaim {
						return call(ctx, node, request, reply)
					}
					if test.isStalled {
						<-ctx.Done()
					}
					return errNotReady
				})
				home := g.agents[positions[4]].Replica
				require.NoError(t, home.RemoveItem(name.Key, name.WriteID))
				startScheduler(t, g.agents[positions[7]])
				time.Sleep(test.timeout)
				require.True(t, home.HasItem(name.WriteID))
			})
		})
	}
}

func TestMemberThatNeverCatchesUpDelaysOneScanOnly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := newSurveyGroup(t)
		g.enableRepairs()
		var isReady atomic.Bool
		var activeView atomic.Pointer[View]
		for _, agent := range g.agents {
			agent.GetView = activeView.Load
		}
		g.wrapCalls(func(ctx context.Context, call CallFunc, node placement.NodeID, request protocol.Request, reply codec.Message) error {
			if node.Member == 9 && !isReady.Load() {
				return errNotReady
			}
			return call(ctx, node, request, reply)
		})
		scheduler := startScheduler(t, g.agents[0])
		measureWait := func() time.Duration {
			g.view.Epoch.Number++
			activeView.Store(new(*g.view))
			return measureScanDelay(scheduler, g.view)
		}
		require.Equal(t, fullGroupReadinessTimeout, measureWait())
		require.Zero(t, measureWait())
		isReady.Store(true)
		require.Zero(t, measureWait())
		isReady.Store(false)
		require.Equal(t, fullGroupReadinessTimeout, measureWait(), "wait for the next restart")
	})
}

func TestFailingStripesDoNotStarveLessUrgentOnes(t *testing.T) {
	var keys queue
	failing, repairable, now := &Finding{subject: newSubject(placement.KeyID{1}), MissingCount: 2}, &Finding{subject: newSubject(placement.KeyID{2}), MissingCount: 1}, time.Now()
	keys.addKey(failing)
	keys.addKey(repairable)
	for range maxRetryShift + 1 {
		require.Equal(t, []placement.KeyID{failing.Key}, listStripeKeys(keys.takeKeys(now, 1)))
		keys.finishStep(failing, now)
		now = now.Add(time.Minute)
	}
	require.Equal(t, []placement.KeyID{repairable.Key}, listStripeKeys(keys.takeKeys(now, 1)))
}
