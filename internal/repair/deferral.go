package repair

import (
	"time"

	"sharevault/internal/placement"
	"sharevault/internal/sharing"
)

// spareDelays holds, for each absent member, the time from which spares may take its slots.
type spareDelays struct {
	// members are those of the last view.
	members placement.MemberSet
	bindAt  [placement.GroupSize]time.Time
}

// updateMembers starts the delay of each member that has left. A departure can shorten the delays
// of the other absent members, but never extends them.
func (d *spareDelays) updateMembers(members placement.MemberSet, getDelay func(placement.MemberSet) time.Duration, now time.Time) {
	departed, remaining := d.members&^members, members
	if d.members == 0 {
		// This node has just started, so the absent members are probably starting too.
		departed, remaining = placement.AllMembers&^members, placement.AllMembers
	}
	if d.members = members; departed == 0 {
		return
	}
	bindAt := now.Add(getDelay(remaining))
	for member := range (placement.AllMembers &^ members).All() {
		if departed.Contains(member) || bindAt.Before(d.bindAt[member]) {
			d.bindAt[member] = bindAt
		}
	}
}

// deferral describes the absent members whose slots no spare may take yet.
type deferral struct {
	members placement.MemberSet
	// endAt is the latest time at which one of members ceases to be deferred.
	endAt time.Time
}

// getDeferral returns the deferral at now, if drained is also awaited until holdUntil.
func (d *spareDelays) getDeferral(drained placement.MemberSet, holdUntil, now time.Time) (current deferral) {
	for member := range (placement.AllMembers &^ d.members).All() {
		bindAt := d.bindAt[member]
		if drained.Contains(member) && holdUntil.After(bindAt) {
			bindAt = holdUntil
		}
		if !now.Before(bindAt) {
			continue
		}
		if current.members = current.members.Add(member); bindAt.After(current.endAt) {
			current.endAt = bindAt
		}
	}
	return current
}

// isSlotOf reports whether the home of slot, or a spare that was assigned it, is among members.
func (h spareHistory) isSlotOf(slot sharing.Slot, members placement.MemberSet) bool {
	spare, isFound := h.chooseSpare(slot, members)
	return members.Contains(h.positions[slot]) || isFound && h.getSlots(spare) != 0
}

// classifyLosses sets the fields of the finding of t that depend on the deferred members.
func (t *stripeTask) classifyLosses(view *View, deferred placement.MemberSet) {
	if deferred == 0 {
		return
	}
	plan, deferredCount := &t.plan, 0
	history := spareHistory{stripe: &t.status.Stripe, positions: &t.status.Positions, incarnations: &view.Incarnations, bindings: &plan.Bindings}
	for slot := range (sharing.AllSlots &^ plan.Available &^ plan.Unknown).All() {
		if !history.isSlotOf(slot, deferred) {
			t.finding.hasUnexplainedLoss = true
		} else if !view.Members.Contains(t.status.Positions[slot]) {
			deferredCount++
		}
	}
	t.finding.isDeferred = deferredCount > 0 && deferredCount == plan.AwaitingCount &&
		plan.Unknown == 0 && len(plan.Releases) == 0 && !plan.NeedsBind && !plan.IsUndecodable
}
