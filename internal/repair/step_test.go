package repair

import (
	"context"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"sharevault/internal/catchup"
	"sharevault/internal/codec"
	"sharevault/internal/placement"
	"sharevault/internal/protocol"
	"sharevault/internal/replica"
	"sharevault/internal/sharing"
	"sharevault/internal/timing"
)

type symmetricKeys struct {
	plaintextKeys
	self placement.MemberIndex
}

func (k symmetricKeys) GetPairwiseKey(member placement.MemberIndex) [32]byte {
	return [32]byte{1, byte(min(k.self, member)), byte(max(k.self, member))}
}

// stepGroup is a surveyGroup that can rebuild items.
type stepGroup struct {
	*surveyGroup
	// intercept runs after each exchange with another member. The reply is not encrypted.
	intercept func(member placement.MemberIndex, messageType protocol.Type, reply *Envelope)
}

const lostMember, ownerMember = 0, 1

// newStepGroup has keyCount keys that ownerMember owns. lostMember has lost its item of each.
func newStepGroup(t *testing.T, keyCount int) *stepGroup {
	g := &stepGroup{surveyGroup: newFilteredGroup(t, keyCount, func(positions placement.Positions) bool {
		return positions[placement.SlotsPerStripe] == ownerMember &&
			positions.FindPosition(lostMember) < placement.SlotsPerStripe
	})}
	g.intercept = func(placement.MemberIndex, protocol.Type, *Envelope) {}
	for _, name := range g.names {
		require.NoError(t, g.agents[lostMember].Replica.RemoveItem(name.Key, name.WriteID))
	}
	for _, agent := range g.agents {
		callMember := agent.Call
		agent.MarkBindingsComplete()
		agent.RunAll, agent.GetUnixSeconds = timing.System.RunAll, func() uint64 { return 1 }
		agent.SynchronizeMembers = func(context.Context) {}
		agent.GetDeclaredIncarnation = func(placement.MemberIndex) placement.Incarnation { return 0 }
		agent.Sync = func(context.Context) error { return nil }
		agent.GetView = func() *View {
			return &View{Epoch: g.view.Epoch, Members: g.view.Members, Keys: symmetricKeys{self: agent.Self.Member}}
		}
		agent.Call = func(ctx context.Context, node placement.NodeID, request protocol.Request, reply codec.Message) error {
			if comparison, isWitness := request.(*catchup.CompareRequest); isWitness {
				answer := reply.(*catchup.CompareReply)
				answer.IsReady, answer.Leases = true, comparison.Leases
				return nil
			}
			err := callMember(ctx, node, request, reply)
			if node != agent.Self {
				g.intercept(node.Member, request.GetType(), reply.(*Envelope))
			}
			return err
		}
	}
	return g
}

func (g *stepGroup) newScheduler() *Scheduler {
	getBudget := func() Budget { return Budget{Pace: 1_500_000, Limit: 1_000_000_000} }
	return NewScheduler(g.agents[ownerMember], getBudget, func(placement.MemberSet) time.Duration { return 0 })
}

// runScan runs the owner's scan in steps of about 20 keys, and returns the number of items that are
// rebuilt and of those that it has queued.
func (g *stepGroup) runScan(ctx context.Context) (rebuiltCount, queuedCount int) {
	scheduler := g.newScheduler()
	scheduler.scanKeys(ctx, scheduler.agent.GetView(), false)
	for _, agent := range g.agents {
		rebuiltCount += int(agent.rebuiltCounts[3].Load())
	}
	return rebuiltCount, scheduler.queue.getBacklog().ItemCount
}

func TestFewStepsWaitForASlowMember(t *testing.T) {
	const slowMember, keyCount = 2, 1000
	for name, members := range map[string]placement.MemberSet{
		"replacement": placement.AllMembers, "spares": placement.AllMembers.Remove(lostMember),
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				g := newStepGroup(t, keyCount)
				g.view.Members = members
				var mutex sync.Mutex
				var callCounts [placement.GroupSize]int
				g.intercept = func(member placement.MemberIndex, messageType protocol.Type, _ *Envelope) {
					if messageType == protocol.TypeClaim || messageType == protocol.TypeContribute {
						mutex.Lock()
						callCounts[member]++
						mutex.Unlock()
					}
					if time.Sleep(5 * time.Millisecond); member == slowMember {
						time.Sleep(300 * time.Millisecond)
					}
				}
				rebuiltCount, queuedCount := g.runScan(t.Context())
				require.Equal(t, keyCount, rebuiltCount+queuedCount)
				require.Less(t, queuedCount, keyCount/10)
				require.Less(
					t,
					3*callCounts[slowMember],
					callCounts[slowMember+1],
					"calls to each member: %v",
					callCounts,
				)
				t.Log(callCounts)
			})
		})
	}
}

func TestMemberIsSlowFromSeveralLateRepliesUntilAPromptOne(t *testing.T) {
	var tracker speedTracker
	durations := callDurations{time.Second, 30 * time.Millisecond, 10 * time.Millisecond, 10 * time.Millisecond}
	for range slowRoundCount {
		require.Zero(t, tracker.getSlowMembers())
		tracker.recordRound(durations.compareSpeeds(placement.AllMembers))
	}
	durations[0] = 0
	tracker.recordRound(durations.compareSpeeds(placement.AllMembers))
	require.Equal(t, placement.MemberSet(0).Add(0), tracker.getSlowMembers(), "after a round without the member")
	durations[0] = time.Millisecond
	tracker.recordRound(durations.compareSpeeds(placement.AllMembers))
	require.Zero(t, tracker.getSlowMembers())
}

func TestPlanAvoidsAMemberOnlyIfThreeHelpersRemain(t *testing.T) {
	status := StripeStatus{Positions: placement.Positions{0, 1, 2, 3, 4, 5, 6, 7, 8, 9}, Answered: placement.AllMembers}
	for slot := range sharing.AllSlots.Remove(0).All() {
		status.Holdings[slot] = Holding{HasItem: true, Slot: slot}
	}
	for status.Avoided = range placement.AllMembers + 1 {
		orders := PlanRepair(&status, uint32(status.Avoided)).Orders
		require.Len(t, orders, 1)
		require.Len(t, orders[0].Helpers, 3)
		if status.Avoided.Count() == 1 {
			require.Zero(t, orders[0].getHelperMembers()&status.Avoided)
		}
	}
}

func TestOneHelperCannotChangeTheMetadataOfAnItem(t *testing.T) {
	const keyCount = 10
	for name, changeTerm := range map[string]func(*contribution){
		"birth": func(term *contribution) {
			if term.metadata != nil {
				term.metadata.birth++
			}
		},
		"digest of another slot": func(term *contribution) {
			if term.metadata != nil {
				term.metadata.digests[0][0]++
			}
		},
		"no metadata": func(term *contribution) { term.metadata = nil },
		"other hash":  func(term *contribution) { term.metadataHash[0]++ },
	} {
		t.Run(name, func(t *testing.T) {
			g := newStepGroup(t, keyCount)
			g.intercept = func(_ placement.MemberIndex, messageType protocol.Type, envelope *Envelope) {
				var reply batch[contributeReply, *contributeReply]
				if messageType == protocol.TypeContribute && codec.Decode(envelope.Sealed, &reply) == nil {
					for index := range reply.elements[0].contributions {
						changeTerm(&reply.elements[0].contributions[index])
					}
					envelope.Sealed = codec.Encode(&reply)
				}
			}
			rebuiltCount, _ := g.runScan(t.Context())
			require.Zero(t, rebuiltCount)
			require.EqualValues(t, keyCount, g.agents[lostMember].digestMismatchCount.Load())

			g.intercept = func(placement.MemberIndex, protocol.Type, *Envelope) {}
			rebuiltCount, _ = g.runScan(t.Context())
			require.Equal(t, keyCount, rebuiltCount)
		})
	}
}

func TestScanOfRepairAndLaterChangesYieldTheMargins(t *testing.T) {
	const keyCount = 40
	g := newStepGroup(t, keyCount)
	g.view.Members = placement.AllMembers.Remove(lostMember)
	owner := g.agents[ownerMember]
	// The last spare of each of these is bound to the slot of a member that is present.
	wasteSpare := func(name sharing.WriteName) {
		slot := sharing.Slot(placement.GetPositions(name.Key, 0).FindPosition(lostMember)+1) % placement.SlotsPerStripe
		bindings := replica.Bindings{2: {Slots: sharing.SlotSet(0).Add(slot)}}
		_, err := owner.Replica.MergeBindings(name, bindings, replica.SpareIncarnations{})
		require.NoError(t, err)
	}
	wasteSpare(g.names[0])
	scheduler := g.newScheduler()
	owner.Replica.OnStripeChange = scheduler.HandleStripeChange
	require.True(t, scheduler.scanKeys(t.Context(), owner.GetView(), false))
	wasteSpare(g.names[1])
	verifyCounts := func(expected MarginCounts) {
		t.Helper()
		scheduler.updateMargins(t.Context())
		counts, isKnown := scheduler.GetMarginCounts()
		require.True(t, isKnown)
		require.Equal(t, expected, counts)
	}
	verifyCounts(MarginCounts{2: 2})

	// The returned home lacks its items, so the first scans inspect each key, and the last ones none.
	g.view.Members = placement.AllMembers
	for range 4 {
		g.view.Epoch.Number++
		_, isKnown := scheduler.GetMarginCounts()
		require.False(t, isKnown)
		require.True(t, scheduler.scanKeys(t.Context(), owner.GetView(), false))
		verifyCounts(MarginCounts{2: 2, 3: keyCount - 2})
	}
}

func TestOneScanRefillsAHomeAndReleasesItsSpares(t *testing.T) {
	const keyCount = 20
	g := newStepGroup(t, keyCount)
	g.view.Members = placement.AllMembers.Remove(lostMember)
	g.runScan(t.Context())
	require.Equal(t, keyCount, g.agents[ownerMember].Replica.Storage.Count(replica.TableItems))

	var mutex sync.Mutex
	var bound placement.MemberSet
	g.intercept = func(member placement.MemberIndex, messageType protocol.Type, _ *Envelope) {
		mutex.Lock()
		defer mutex.Unlock()
		if messageType == protocol.TypeBind {
			bound = bound.Add(member)
		}
	}
	g.view.Members, g.view.Epoch.Number = placement.AllMembers, 2
	_, queuedCount := g.runScan(t.Context())
	require.Zero(t, queuedCount)
	require.Equal(t, keyCount, g.agents[lostMember].Replica.Storage.Count(replica.TableItems))
	require.Equal(t, keyCount, g.agents[lostMember].Replica.CountBindings())
	require.Zero(t, g.agents[ownerMember].Replica.Storage.Count(replica.TableItems))
	require.Equal(t, placement.MemberSet(0).Add(lostMember), bound, "members that were sent bindings")
}

func TestRetryAsksASlowMemberWhoseGrantIsNeeded(t *testing.T) {
	g := newStepGroup(t, 1)
	g.view.Members = placement.AllMembers.Remove(lostMember)
	// A spare is no helper, so no other call measures it.
	positions := placement.GetPositions(g.names[0].Key, 0)
	slow := placement.MemberSet(0).Add(positions[placement.GroupSize-1])
	for range slowRoundCount {
		g.agents[ownerMember].speedTracker.recordRound(roundSpeeds{measured: slow, late: slow})
	}
	refusing := slices.Collect((g.view.Members &^ slow).Remove(ownerMember).All())[:2]
	for _, member := range refusing {
		g.agents[member].recovery.state.Store(uint32(bindingsLost))
	}
	for expectedCount := range 2 {
		rebuiltCount, _ := g.runScan(t.Context())
		require.Equal(t, expectedCount, rebuiltCount)
	}
}
