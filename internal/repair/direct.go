package repair

import (
	"context"
	"slices"

	"sharevault/internal/placement"
	"sharevault/internal/sharing"
)

// Demand is a share for which a read is waiting on the member that should hold it.
type Demand struct {
	Key  placement.KeyID
	Slot sharing.Slot
}

// FindDemand returns the share of key that this member should hold and lacks: as
// its home, or as the spare for one of missingSlots. Between epochs, it assumes
// that every reachable member is in the next one.
func (a *Agent) FindDemand(key placement.KeyID, missingSlots sharing.SlotSet) (demand Demand, isFound bool) {
	s := session{Agent: a, view: a.GetView()}
	position := s.getPosition(key)
	if position >= placement.SharesPerStripe && (position < placement.SlotsPerStripe || missingSlots == 0) {
		return Demand{}, false
	}
	stripe, isHeld := a.Replica.GetStripe(key)
	if !isHeld || a.Replica.HasItem(stripe.WriteID) {
		return Demand{}, false
	}
	if s.view == nil {
		if s.view = a.lastView.Load(); s.view == nil || s.getReachableMembers().Count() < placement.MinActiveMemberCount {
			return Demand{}, false
		}
	}
	if position < placement.SharesPerStripe {
		return Demand{Key: key, Slot: sharing.Slot(position)}, true
	}
	history, candidates := s.getSpareHistory(key, &stripe), s.getReachableMembers()
	for slot := range (missingSlots & (1<<placement.SharesPerStripe - 1)).All() {
		spare, isFound := history.chooseSpare(slot, candidates)
		if isFound && spare == position-placement.SlotsPerStripe {
			return Demand{Key: key, Slot: slot}, true
		}
		candidates = candidates.Remove(history.positions[placement.SlotsPerStripe+spare])
	}
	return Demand{}, false
}

// RebuildDirectly rebuilds the shares of demands on this member, and reports for
// each whether it is now stored. It takes no inventory, but assumes that the
// reachable homes have their items and that this member knows all bindings. The
// members check both, and [Agent.RepairStripes] handles the other cases.
func (a *Agent) RebuildDirectly(ctx context.Context, view *View, demands []Demand) (isStored []bool) {
	s := session{Agent: a, view: view, isUrgent: true}
	reachable, findings := s.getReachableMembers(), make([]Finding, len(demands))
	var tasks []*stripeTask
	for index, demand := range demands {
		if task := s.planDirectly(demand, reachable); task != nil {
			task.finding, tasks = &findings[index], append(tasks, task)
		}
	}
	s.sendOrders(ctx, tasks)
	for index := range findings {
		isStored = append(isStored, findings[index].HasProgressed)
	}
	return isStored
}

// preferGrantingHelpers changes the helpers of a direct order to 3 homes among grants, if there
// are such. The other members are slow at the moment.
func (s session) preferGrantingHelpers(order *Order, grants placement.MemberSet) {
	positions := placement.GetPositions(order.Key, s.Self.Group)
	var slots sharing.SlotSet
	for slot := range sharing.AllSlots.Remove(order.Target.Slot).All() {
		if grants.Contains(positions[slot]) {
			slots = slots.Add(slot)
		}
	}
	helperSlots, canDecode := sharing.ChooseHelpers(int(order.Stripe), order.Target.Slot, slots, uint32(order.Key[15]))
	if canDecode && helperSlots.Count() < placement.SharesPerStripe {
		order.Helpers = order.Helpers[:0]
		for slot := range helperSlots.All() {
			order.Helpers = append(order.Helpers, Holder{Member: positions[slot], Slot: slot})
		}
	}
}

// planDirectly returns nil if demand needs an inventory.
func (s session) planDirectly(demand Demand, reachable placement.MemberSet) *stripeTask {
	stripe, isHeld := s.Replica.GetStripe(demand.Key)
	history := s.getSpareHistory(demand.Key, &stripe)
	task := &stripeTask{status: taskStatus{Key: demand.Key, Stripe: stripe, Positions: *history.positions, Answered: reachable}}
	for slot := range sharing.AllSlots.Remove(demand.Slot).All() {
		if home := history.positions[slot]; reachable.Contains(home) {
			task.plan.Holders[slot], task.plan.Available = home, task.plan.Available.Add(slot)
		}
	}
	helperSlots, canDecode := sharing.ChooseHelpers(int(stripe.Index), demand.Slot, task.plan.Available, uint32(demand.Key[15]))
	if !isHeld || !canDecode || helperSlots.Count() == placement.SharesPerStripe {
		return nil
	}
	if spare := slices.Index(history.positions[placement.SlotsPerStripe:], s.Self.Member); spare >= 0 {
		// A client's word that the home is down is no reason to use up a spare.
		slots := sharing.SlotSet(0).Add(demand.Slot)
		if reachable.Contains(history.positions[demand.Slot]) || history.getSlots(spare)&^slots != 0 {
			return nil
		}
	}
	task.plan.addOrder(demand.Key, &stripe, Holder{Member: s.Self.Member, Slot: demand.Slot}, helperSlots)
	task.plan.Orders[0].isDirect = true
	return task
}
