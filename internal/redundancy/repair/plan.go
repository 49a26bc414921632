// Package repair restores the stripes of a group from inside the group.
//
// For each key one member, the owner, compares what the stripe should have with
// what it has ([PlanRepair]), and orders the targets to rebuild their items from
// masked contributions of 3 helpers. Every message is sealed under the key of
// the active epoch and goes to a member of the same group.
//
// [Agent] performs single steps and has no goroutine or timer. [Scheduler.Run] is the
// reconciliation loop that decides when they run. Its state is a table of the members
// and a queue of keys, to which events and scans add. Both outlive epochs.
package repair

import (
	"slices"

	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/sharing"
	"github.com/wayward-custody/sharevault/internal/storage/replica"
)

// StripeStatus is what the members of one epoch reported about one stripe.
type StripeStatus struct {
	Key          placement.KeyID
	Stripe       replica.Stripe
	Positions    placement.Positions
	Incarnations [placement.GroupSize]placement.Incarnation
	// Answered holds the members whose Holdings are valid: at least 7.
	Answered placement.MemberSet
	// Awaited holds the members that did not answer but are expected back soon.
	// Their slots do not move to spares.
	Awaited placement.MemberSet
	// Deferred holds the members outside the epoch whose slots count as missing, but do not move to spares yet.
	Deferred placement.MemberSet
	// Isolated holds the members that cannot send the items of a handoff stripe to its primary group.
	// Spares get copies of those.
	Isolated placement.MemberSet
	// IsOverdue is true if earlier steps have postponed an order with 4 helpers without progress.
	IsOverdue bool
	// Slow holds the members, the slowest first, that help only if no 3 others can.
	Slow     []placement.MemberIndex
	Holdings [placement.GroupSize]Holding
}

// getWritableMembers returns the members that answered and can store an item.
func (s *StripeStatus) getWritableMembers() (members placement.MemberSet) {
	for member := range s.Answered.All() {
		if !s.Holdings[member].CannotStore {
			members = members.Add(member)
		}
	}
	return members
}

// Plan is the next step for one stripe.
type Plan struct {
	// Bindings is the union of the members' bindings, and of those that the targets of Orders
	// will claim. NeedsBind is true if a member lacks one of the former.
	Bindings  replica.Bindings
	NeedsBind bool
	Orders    []Order
	// Releases names the spares whose item its home also holds.
	Releases []Holder
	// Holders holds a member that stores each slot of Available.
	Holders   [placement.SlotsPerStripe]placement.MemberIndex
	Available sharing.SlotSet
	// Unknown holds the other slots whose home or assigned spare is awaited.
	Unknown sharing.SlotSet
	// AwaitingCount counts the items that are missing, or that await the move
	// from a spare back to their home.
	AwaitingCount int
	// UnplacedCount counts those of them whose home is absent, and for which no spare is eligible.
	UnplacedCount int
	// IsFinal is true if nothing remains to do once the orders and releases succeed.
	IsFinal bool
	// IsUndecodable is true if items are missing and the rest determine none of them, or only
	// some that have no target.
	IsUndecodable bool
	// hasDeferredSlot is true if a slot has no order only because of [StripeStatus.Deferred].
	hasDeferredSlot bool
	// hasPostponedOrder is true if Orders omits one because it has 4 helpers.
	hasPostponedOrder bool
}

// GetMissingCount returns the number of slots that are known to be on no member.
func (p *Plan) GetMissingCount() int {
	return placement.SlotsPerStripe - (p.Available | p.Unknown).Count()
}

// GetMissingShareCount returns the number of shares among them.
func (p *Plan) GetMissingShareCount() int {
	const shareSlots sharing.SlotSet = 1<<placement.SharesPerStripe - 1
	return (shareSlots &^ (p.Available | p.Unknown)).Count()
}

// getParticipants returns the targets and helpers of the orders.
func (p *Plan) getParticipants() (members placement.MemberSet) {
	for index := range p.Orders {
		members |= p.Orders[index].getHelperMembers().Add(p.Orders[index].Target.Member)
	}
	return members
}

// HasWork reports whether the stripe differs from its intended state.
func (p *Plan) HasWork() bool { return p.AwaitingCount > 0 || len(p.Releases) > 0 || p.NeedsBind }

// PlanRepair returns the next step for status. preference selects among equally
// good sets of helpers.
func PlanRepair(status *StripeStatus, preference uint32) Plan {
	plan, incarnations := Plan{IsFinal: true}, replica.GetSpareIncarnations(&status.Positions, &status.Incarnations)
	// Spares come first, so that a slot's home replaces its spare as the holder.
	for position := placement.GroupSize - 1; position >= 0; position-- {
		member := status.Positions[position]
		if !status.Answered.Contains(member) {
			continue
		}
		holding := &status.Holdings[member]
		plan.Bindings = plan.Bindings.Merge(holding.Bindings, incarnations)
		if holding.HasItem && (!status.Isolated.Contains(member) || !plan.Available.Contains(holding.Slot)) {
			plan.Holders[holding.Slot], plan.Available = member, plan.Available.Add(holding.Slot)
		}
	}
	for member := range status.Answered.All() {
		plan.NeedsBind = plan.NeedsBind || status.Holdings[member].Bindings != plan.Bindings
	}
	canDecode := false
	for slot := range sharing.Slot(placement.SlotsPerStripe) {
		canDecode = plan.addSlot(status, slot, preference) || canDecode
	}
	plan.deferFourHelperOrders(status)
	plan.IsUndecodable = plan.GetMissingCount() > 0 && plan.Unknown == 0 &&
		(!canDecode || len(plan.Orders) == 0 && !sharing.IsDecodable(int(status.Stripe.Index), plan.Available))
	return plan
}

// addSlot plans one slot, and reports whether it is missing but decodable.
func (p *Plan) addSlot(status *StripeStatus, slot sharing.Slot, preference uint32) (canDecode bool) {
	home, isAvailable := status.Positions[slot], p.Available.Contains(slot)
	switch {
	case isAvailable && status.Isolated.Contains(p.Holders[slot]):
		p.copyIsolatedItem(status, slot, preference)
		return false
	case isAvailable && status.Isolated.Contains(home):
		return false
	case isAvailable && p.Holders[slot] == home:
		for _, spare := range status.Positions[placement.SlotsPerStripe:] {
			if holding := &status.Holdings[spare]; status.Answered.Contains(spare) && holding.HasItem && holding.Slot == slot {
				p.Releases = append(p.Releases, Holder{Member: spare, Slot: slot})
			}
		}
		return false
	case isAvailable && !status.Answered.Contains(home):
		p.IsFinal = p.IsFinal && !status.Awaited.Contains(home)
		return false
	case status.Awaited.Contains(home) || !isAvailable && !status.Answered.Contains(home) && p.isSpareAwaited(status, slot):
		p.Unknown, p.IsFinal = p.Unknown.Add(slot), false
		return false
	}
	p.AwaitingCount++
	sources := p.Available.Remove(slot)
	helperSlots, hasHelpers := p.chooseHelpers(status, slot, preference)
	if !hasHelpers {
		_, canDecode = sharing.ChooseHelpers(int(status.Stripe.Index), slot, sources, preference)
		p.IsFinal = false
		return canDecode && !isAvailable
	}
	target, hasTarget := p.chooseTarget(status, slot)
	if hasTarget {
		p.addOrder(status.Key, &status.Stripe, Holder{Member: target, Slot: slot}, helperSlots)
	}
	// An item on a spare has yet to move to a home that answers.
	p.IsFinal = p.IsFinal && hasTarget && !isAvailable && (target == home || !status.Answered.Contains(home))
	return !isAvailable
}

// copyIsolatedItem orders slot onto a spare that can send it, if one is eligible.
func (p *Plan) copyIsolatedItem(status *StripeStatus, slot sharing.Slot, preference uint32) {
	helperSlots, hasHelpers := p.chooseHelpers(status, slot, preference)
	if !hasHelpers {
		return
	}
	if spare, isFound := p.bindSpare(status, slot, status.getWritableMembers()&^status.Isolated); isFound {
		p.AwaitingCount, p.IsFinal = p.AwaitingCount+1, false
		p.addOrder(status.Key, &status.Stripe, Holder{Member: spare, Slot: slot}, helperSlots)
	}
}

// selectHelperSlots returns those of slots whose holders can contribute.
func (p *Plan) selectHelperSlots(status *StripeStatus, slots sharing.SlotSet) sharing.SlotSet {
	for slot := range slots.All() {
		if status.Holdings[p.Holders[slot]].CannotHelp {
			slots = slots.Remove(slot)
		}
	}
	return slots
}

// chooseHelpers returns slots that determine slot, and whose holders can contribute. It omits as many slow
// members as 3 helpers permit.
func (p *Plan) chooseHelpers(status *StripeStatus, slot sharing.Slot, preference uint32) (helperSlots sharing.SlotSet, isFound bool) {
	for omittedCount := len(status.Slow); ; omittedCount-- {
		sources := p.selectHelperSlots(status, p.Available.Remove(slot))
		for source := range sources.All() {
			if slices.Contains(status.Slow[:omittedCount], p.Holders[source]) {
				sources = sources.Remove(source)
			}
		}
		helperSlots, isFound = sharing.ChooseHelpers(int(status.Stripe.Index), slot, sources, preference)
		if omittedCount == 0 || isFound && helperSlots.Count() < placement.SharesPerStripe {
			return helperSlots, isFound
		}
	}
}

// chooseTarget returns the home of slot if it can store the item, or else a spare if the item is missing.
func (p *Plan) chooseTarget(status *StripeStatus, slot sharing.Slot) (target placement.MemberIndex, isFound bool) {
	home, writable := status.Positions[slot], status.getWritableMembers()
	switch {
	case writable.Contains(home):
		return home, true
	case p.Available.Contains(slot):
		return 0, false
	case p.getSpareHistory(status).isSlotOf(slot, status.Deferred):
		p.hasDeferredSlot = true
		return 0, false
	}
	if target, isFound = p.bindSpare(status, slot, writable); !isFound && !status.Answered.Contains(home) {
		if _, isEligible := p.getSpareHistory(status).chooseSpare(slot, status.Awaited); !isEligible {
			p.UnplacedCount++
		}
	}
	return target, isFound
}

func (p *Plan) addOrder(key placement.KeyID, stripe *replica.Stripe, target Holder, helperSlots sharing.SlotSet) {
	helpers := make([]Holder, 0, helperSlots.Count())
	for slot := range helperSlots.All() {
		helpers = append(helpers, Holder{Member: p.Holders[slot], Slot: slot})
	}
	p.Orders = append(p.Orders, Order{Key: key, WriteID: stripe.WriteID, Stripe: stripe.Index, Target: target, Helpers: helpers})
}

// deferFourHelperOrders keeps an order with 4 helpers only as the last resort: a
// later step needs 3 once another item is rebuilt or a late member answers. Neither
// need ever happen, so an overdue stripe keeps all its orders.
func (p *Plan) deferFourHelperOrders(status *StripeStatus) {
	hasFourHelpers := func(order Order) bool { return len(order.Helpers) == placement.SharesPerStripe }
	hasThreeHelpers := func(order Order) bool { return !hasFourHelpers(order) }
	p.hasPostponedOrder = !status.IsOverdue && slices.ContainsFunc(p.Orders, hasFourHelpers) &&
		(status.Awaited != 0 || p.hasDeferredSlot || slices.ContainsFunc(p.Orders, hasThreeHelpers))
	if p.hasPostponedOrder {
		p.Orders, p.IsFinal = slices.DeleteFunc(p.Orders, hasFourHelpers), false
	}
}

func (p *Plan) getSpareHistory(status *StripeStatus) spareHistory {
	return spareHistory{stripe: &status.Stripe, positions: &status.Positions, incarnations: &status.Incarnations, bindings: &p.Bindings}
}

// isSpareAwaited reports whether an awaited spare was assigned slot, and so may hold it.
// Binding a second spare to slot would leave one fewer for the next loss.
func (p *Plan) isSpareAwaited(status *StripeStatus, slot sharing.Slot) bool {
	return p.getSpareHistory(status).isSlotOf(slot, status.Awaited.Remove(status.Positions[slot]))
}

func (p *Plan) bindSpare(status *StripeStatus, slot sharing.Slot, candidates placement.MemberSet) (placement.MemberIndex, bool) {
	spare, isFound := p.getSpareHistory(status).chooseSpare(slot, candidates)
	if !isFound {
		return 0, false
	}
	member := status.Positions[placement.SlotsPerStripe+spare]
	p.Bindings[spare] = replica.Binding{Incarnation: status.Incarnations[member], Slots: sharing.SlotSet(0).Add(slot)}
	return member, true
}

// spareHistory tells which slots of one write each spare was ever assigned.
type spareHistory struct {
	stripe       *replica.Stripe
	positions    *placement.Positions
	incarnations *[placement.GroupSize]placement.Incarnation
	bindings     *replica.Bindings
}

func (h spareHistory) getSlots(spare int) sharing.SlotSet {
	slots := h.stripe.WriterSpares[spare]
	if binding := h.bindings[spare]; binding.Incarnation >= h.incarnations[h.positions[placement.SlotsPerStripe+spare]] {
		slots |= binding.Slots
	}
	return slots
}

// chooseSpare returns the spare among candidates that had slot before, or else
// the first that never had any.
func (h spareHistory) chooseSpare(slot sharing.Slot, candidates placement.MemberSet) (spare int, isFound bool) {
	for _, expected := range []sharing.SlotSet{sharing.SlotSet(0).Add(slot), 0} {
		for spare, member := range h.positions[placement.SlotsPerStripe:] {
			if candidates.Contains(member) && h.getSlots(spare) == expected {
				return spare, true
			}
		}
	}
	return 0, false
}

// isSlotOf reports whether the home of slot, or a spare that was assigned it, is among members.
func (h spareHistory) isSlotOf(slot sharing.Slot, members placement.MemberSet) bool {
	spare, isFound := h.chooseSpare(slot, members)
	return members.Contains(h.positions[slot]) || isFound && h.getSlots(spare) != 0
}

// GetOwner returns the member that reconciles a key: the first spare among members,
// which is usually also the target of a repair, or else the last home.
func GetOwner(positions *placement.Positions, members placement.MemberSet) placement.MemberIndex {
	if spare := slices.IndexFunc(positions[placement.SlotsPerStripe:], members.Contains); spare >= 0 {
		return positions[placement.SlotsPerStripe+spare]
	}
	position := placement.SlotsPerStripe - 1
	for position > 0 && !members.Contains(positions[position]) {
		position--
	}
	return positions[position]
}
