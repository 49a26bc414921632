package repair

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"sharevault/internal/placement"
	"sharevault/internal/replica"
	"sharevault/internal/sharing"
)

func TestOwnerIsAStragglerOnceSeveralMembersHaveFinished(t *testing.T) {
	var tracker finishTracker
	epoch, now := placement.Epoch{Number: 1}, time.Unix(1e9, 0)
	advanceTime := func(working placement.MemberSet) placement.MemberSet {
		now = now.Add(minIdleTime)
		for member := range working.All() {
			tracker.recordRequest(epoch, member, now)
		}
		return tracker.getFinishedMembers(epoch, 0, now)
	}
	require.Zero(t, advanceTime(0b111111), "members that have yet to start")
	require.Zero(t, advanceTime(0b111000), "two others are idle")
	require.Zero(t, advanceTime(0b001110), "two are idle, and the earlier ones work again")
	require.EqualValues(t, 0b111000, advanceTime(0b000110))
	require.EqualValues(t, 0b111000, advanceTime(0b111110), "they work for the stragglers")
	epoch.Number++
	require.Zero(t, advanceTime(0))
	require.Zero(t, advanceTime(0b10))
}

func TestStragglerPrefersAFinishedSpareUnlessOneIsBound(t *testing.T) {
	const lostSlot, firstSpare, secondSpare, thirdSpare = 2, 7, 8, 9
	status := &StripeStatus{Answered: placement.AllMembers.Remove(lostSlot)}
	for member := range placement.AllMembers.All() {
		status.Positions[member], status.Incarnations[member] = member, 1
		if member < placement.SlotsPerStripe {
			status.Holdings[member] = Holding{HasItem: true, Slot: sharing.Slot(member)}
		}
	}
	getTarget := func(finished placement.MemberSet) int {
		status.Finished = finished
		return int(PlanRepair(status, 0).Orders[0].Target.Member)
	}
	require.Equal(t, firstSpare, getTarget(0b11))
	require.Equal(t, thirdSpare, getTarget(1<<thirdSpare))
	status.Holdings[0].Bindings[1] = replica.Binding{Incarnation: 1, Slots: 1 << lostSlot}
	require.Equal(t, secondSpare, getTarget(1<<thirdSpare), "a second spare for the slot would be wasted")
	status.Holdings[0].Bindings[1].Slots = 1
	require.Equal(t, firstSpare, getTarget(1<<secondSpare), "the finished spare has had another slot")
}

func TestStragglersShareThePaceOfIdleOwners(t *testing.T) {
	var owners finishTracker
	view, start := &View{Epoch: placement.Epoch{Number: 1}, Members: placement.AllMembers.Remove(9)}, time.Unix(1, 0)
	recordRequests := func(memberCount placement.MemberIndex, now time.Time) {
		for member := range memberCount {
			owners.recordRequest(view.Epoch, member, now)
		}
	}
	require.InDelta(t, 1, owners.getStragglerSpeedup(view, 0, start), 0, "before any request")
	for index, step := range []struct {
		activeCount     placement.MemberIndex
		expectedSpeedup float64
	}{{9, 1}, {6, 1.5}, {1, maxStragglerSpeedup}, {9, 1}, {6, 1.5}} {
		start = start.Add(minIdleTime)
		recordRequests(step.activeCount, start)
		require.InDelta(t, step.expectedSpeedup, owners.getStragglerSpeedup(view, 0, start), 0, "step %d", index)
	}
	nextView, fullView := *view, *view
	nextView.Epoch.Number, fullView.Members = 2, placement.AllMembers
	require.InDelta(t, 1, owners.getStragglerSpeedup(&nextView, 0, start), 0, "in another epoch")
	require.InDelta(t, 1, owners.getStragglerSpeedup(&fullView, 0, start), 0, "without an absent member")
}
