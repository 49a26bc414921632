package repair

import (
	"context"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/base/timing"
	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/protocol"
	"github.com/wayward-custody/sharevault/internal/core/sharing"
	"github.com/wayward-custody/sharevault/internal/storage/replica"
)

const (
	deadMember, slowMember, lyingMember placement.MemberIndex = 0, 5, 7
	slowMemberDelay                                           = time.Second
)

// unevenGroup lacks deadMember, and slowMember answers each call of another member after slowMemberDelay.
type unevenGroup struct {
	*slowGroup
	detached sync.WaitGroup
	// changeReply, if set, may alter each reply of lyingMember.
	changeReply func(protocol.Type, *Envelope)
}

func newUnevenGroup(t *testing.T) *unevenGroup {
	g := &unevenGroup{slowGroup: newSlowGroup(t, 400, func(protocol.Type) time.Duration { return time.Millisecond })}
	for _, agent := range g.agents {
		call := agent.Call
		agent.StartDetachedTask = func(task func(context.Context)) { g.detached.Go(func() { task(t.Context()) }) }
		agent.Call = func(ctx context.Context, node placement.NodeID, request protocol.Request, reply codec.Message) error {
			if node.Member == slowMember && node != agent.Self && timing.SleepFor(ctx, slowMemberDelay) != nil {
				return ctx.Err()
			}
			err := call(ctx, node, request, reply)
			if err == nil && node.Member == lyingMember && g.changeReply != nil {
				g.changeReply(request.GetType(), reply.(*Envelope))
			}
			return err
		}
	}
	g.enableClaims()
	g.view.Members = placement.AllMembers.Remove(deadMember)
	t.Cleanup(g.detached.Wait)
	return g
}

// listLostWrites returns the writes that owner owns, and of which deadMember is a home.
func (g *unevenGroup) listLostWrites(owner placement.MemberIndex) (ids []stripeID) {
	for _, name := range g.names {
		positions := placement.GetPositions(name.Key, 0)
		if GetOwner(&positions, g.view.Members) == owner && positions.FindPosition(deadMember) < placement.SlotsPerStripe {
			ids = append(ids, stripeID(name))
		}
	}
	return ids
}

// createOwner returns the scheduler of member 1 after a claim, which shows that slowMember is slow.
func (g *unevenGroup) createOwner(t *testing.T) *Scheduler {
	scheduler := NewScheduler(g.agents[1], func() Budget { return Budget{Pace: 1e9, Limit: 1e9} }, nil)
	session{Agent: g.agents[1], view: g.view}.collectGrants(t.Context(), claimRequest{})
	g.detached.Wait()
	require.Equal(t, []placement.MemberIndex{slowMember}, g.agents[1].lateness.listSlowMembers(g.view.Members, time.Now()))
	return scheduler
}

func (g *unevenGroup) countRebuiltItems(ids []stripeID) (itemCount int) {
	for _, id := range ids {
		if g.agents[1].Replica.HasItem(id.WriteID) {
			itemCount++
		}
	}
	return itemCount
}

// needsHelper reports whether member is in every set of 3 helpers for the item that deadMember held of id.
func (g *unevenGroup) needsHelper(id stripeID, member placement.MemberIndex) bool {
	positions, available := placement.GetPositions(id.Key, 0), sharing.AllSlots
	if position := positions.FindPosition(member); position < placement.SlotsPerStripe {
		available = available.Remove(sharing.Slot(position))
	}
	stripe, _ := g.agents[1].Map.FindStripe(id.Key, 0)
	slot := sharing.Slot(positions.FindPosition(deadMember))
	helpers, _ := sharing.ChooseHelpers(stripe, slot, available.Remove(slot), 0)
	return helpers.Count() != 3
}

// runScan runs a scan of member 1 in steps of stepSize keys. It returns the items that the steps without a wait for
// slowMember have rebuilt, and the number of the other steps.
func (g *unevenGroup) runScan(t *testing.T, stepSize int, changeSurvey func(*Survey)) (promptItemCount, slowStepCount int) {
	scheduler, state, ids := g.createOwner(t), &groupState{view: g.view}, g.listLostWrites(1)
	scheduler.startScan(t.Context(), state)
	pass := scheduler.scans.latest.Load()
	for changeSurvey(pass.survey); pass.hasKeys(); {
		scheduler.sizer.keyLimit = stepSize
		pass.size.keyCount.Store(int64(stepSize))
		startedAt, previousCount := time.Now(), g.countRebuiltItems(ids)
		if scheduler.runScanStep(t.Context(), state, pass, 0); time.Since(startedAt) < slowMemberDelay {
			promptItemCount += g.countRebuiltItems(ids) - previousCount
		} else {
			slowStepCount++
		}
	}
	require.True(t, pass.isFinished())
	require.Equal(t, len(ids), g.countRebuiltItems(ids))
	require.Zero(t, scheduler.queue.getBacklog())
	return promptItemCount, slowStepCount
}

func TestOnlyStripesThatNeedASlowMemberWaitForIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const stepSize = 4
		g := newUnevenGroup(t)
		ids := g.listLostWrites(1)
		independent := slices.DeleteFunc(slices.Clone(ids), func(id stripeID) bool { return g.needsHelper(id, slowMember) })
		promptItemCount, slowStepCount := g.runScan(t, stepSize, func(survey *Survey) {
			key := independent[0].Key
			survey.suspects[key.GetRange()][replica.GetSectionInRange(key)] = placement.MemberSet(0).Add(slowMember)
		})
		require.Equal(t, len(independent)-1, promptItemCount, "the inventory of one stripe needs the slow member")
		require.Equal(t, (len(ids)-promptItemCount+stepSize-1)/stepSize, slowStepCount)
		g.detached.Wait()
		for _, id := range ids {
			require.Equal(t, g.agents[1].Replica.GetBindings(id.WriteID), g.agents[slowMember].Replica.GetBindings(id.WriteID))
		}
	})
}

func TestEarlyEndOfAClaimToleratesALiar(t *testing.T) {
	for name, test := range map[string]struct {
		changeReply    func(*claimReply)
		needsAllGrants bool
	}{
		"false tags": {func(reply *claimReply) { reply.tags = attestations{} }, false},
		"no grant":   {func(reply *claimReply) { clear(reply.isGranted) }, true},
	} {
		synctest.Test(t, func(t *testing.T) {
			g := newUnevenGroup(t)
			g.changeReply = func(messageType protocol.Type, envelope *Envelope) {
				var reply batch[claimReply, *claimReply]
				if messageType == protocol.TypeClaim && codec.Decode(envelope.Sealed, &reply) == nil {
					test.changeReply(&reply.elements[0])
					envelope.Sealed = codec.Encode(&reply)
				}
			}
			promptItemCount, _ := g.runScan(t, maxBatchSize, func(*Survey) {})
			require.Equal(t, test.needsAllGrants, promptItemCount == 0, name)
		})
	}
}

// For some stripes, every set of helpers without the slow member includes the liar.
func TestSlowMemberHelpsAfterAFailedStep(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := newUnevenGroup(t)
		g.changeReply = func(messageType protocol.Type, envelope *Envelope) {
			if messageType == protocol.TypeContribute {
				envelope.Sealed = nil
			}
		}
		scheduler := g.createOwner(t)
		ids := slices.DeleteFunc(g.listLostWrites(1), func(id stripeID) bool { return g.needsHelper(id, lyingMember) })
		for _, id := range ids {
			scheduler.queue.addKey(newBlankFinding(id))
		}
		for range 50 {
			scheduler.runStep(t.Context(), &groupState{view: g.view})
			time.Sleep(minRetryDelay << maxRetryShift)
		}
		require.Equal(t, len(ids), g.countRebuiltItems(ids))
	})
}

func TestClaimsOfABackloggedMemberAreBounded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := newUnevenGroup(t)
		id, target := g.listLostWrites(1)[0], session{Agent: g.agents[1], view: g.view}
		slot := sharing.Slot(placement.GetPositions(id.Key, 0).FindPosition(deadMember))
		request := claimRequest{claims: []claim{{WriteName: sharing.WriteName(id), slot: slot}}}
		for range 2 * maxPendingClaimCount {
			require.Equal(t, sufficientGrantCount, target.collectGrants(t.Context(), request).getGrants(0).Count())
		}
		require.EqualValues(t, maxPendingClaimCount, target.pendingClaims[slowMember].Load())

		g.unready.Store(uint32(placement.MemberSet(0).Add(lyingMember)))
		require.True(t, target.collectGrants(t.Context(), request).getGrants(0).Contains(slowMember), "its grant is now needed")
	})
}

func TestOnlyOutliersAreSlow(t *testing.T) {
	const millisecond = time.Millisecond
	for name, test := range map[string]struct {
		means    [placement.GroupSize]time.Duration
		expected []placement.MemberIndex
	}{
		"quiet":              {[placement.GroupSize]time.Duration{3: 5 * millisecond}, nil},
		"three slow members": {[placement.GroupSize]time.Duration{2: 20 * millisecond, 4: time.Second, 6: 50 * millisecond}, []placement.MemberIndex{4, 6}},
		"all are late":       {[placement.GroupSize]time.Duration(append(slices.Repeat([]time.Duration{50 * millisecond}, 9), 90*millisecond)), nil},
	} {
		var tracker latenessTracker
		now := time.Now()
		for member, mean := range test.means {
			tracker.members[member] = memberLateness{mean: mean, measuredAt: now}
		}
		require.True(t, slices.Equal(test.expected, tracker.listSlowMembers(placement.AllMembers, now)), name)
		require.Empty(t, tracker.listSlowMembers(placement.AllMembers, now.Add(2*latenessLifetime)), name)
	}
}
