package register

import (
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/sharing"
)

// MoveStep is what a value needs next to be in the primary groups of a cluster map. Of
// the steps of its stripes, the highest comes first.
type MoveStep uint8

const (
	// MoveNone means that each stripe is in its primary group, or on its way there.
	MoveNone MoveStep = iota
	// MoveAfterReturn means that a target site still holds another stripe, or its region too many.
	MoveAfterReturn
	// MoveAfterRefresh means that a target site may have received items of the write
	// before. A refresh gives the value items that it has not seen.
	MoveAfterRefresh
	// MoveByCommand means that a [CommandMove] can start a move.
	MoveByCommand
	// MoveByRefresh means that stripes await each other's sites or regions. One refresh
	// puts all stripes of a new write into their primary groups.
	MoveByRefresh
)

// PlanMove returns the next step for value, a state of key. With [MoveByCommand] it
// returns the command, and otherwise only sets the command's Stripe.
//
// The command records the target before any item is sent there. A move then is a
// handoff: the holder returns the stripe to its new primary group. A stripe whose holder
// is removed is left to a rebuild.
//
// Invariant: no step gives up a stripe that a remaining group holds before its successor is durable.
func PlanMove(clusterMap *placement.Map, key placement.KeyID, value *Value) (step MoveStep, command Command) {
	if !value.HasSecret() || !value.Locations.areInMap(clusterMap) {
		return MoveNone, command
	}
	targets := clusterMap.GetPrimaries(key)
	// The move of one lost stripe would leave it without items, and so prevent the refresh that another needs.
	for stripe, location := range value.Locations {
		if !clusterMap.IsRemoved(location.GetHolder()) || value.Locations.countLostStripes(clusterMap) < 2 {
			continue
		}
		if _, stripeStep := value.Locations.planStripe(clusterMap, targets, stripe); stripeStep == MoveAfterRefresh {
			return stripeStep, Command{Stripe: uint8(stripe)}
		}
	}
	for stripe := range targets {
		location, stripeStep := value.Locations.planStripe(clusterMap, targets, stripe)
		if stripeStep == MoveByCommand {
			return stripeStep, Command{Kind: CommandMove, WriteID: value.WriteID, Locations: value.Locations, Stripe: uint8(stripe), Target: location}
		}
		if stripeStep > step {
			step, command.Stripe = stripeStep, uint8(stripe)
		}
	}
	if step == MoveAfterReturn && clusterMap.SelectRemovedStripes(targets) == 0 && !value.Locations.hasStripeInTransit(clusterMap, targets) {
		step = MoveByRefresh
	}
	return step, command
}

// RefreshAwaitsRebuild reports whether the next step of value is a refresh that may need a rebuild first: a stripe
// that has left a removed group has no items until then. A rebuild can restore each stripe of such a value
// whose primary group in clusterMap is not removed.
func RefreshAwaitsRebuild(clusterMap *placement.Map, key placement.KeyID, value *Value) (awaitsRebuild bool) {
	if step, _ := PlanMove(clusterMap, key, value); step != MoveAfterRefresh {
		return false
	}
	targets := clusterMap.GetPrimaries(key)
	for stripe, location := range value.Locations {
		if clusterMap.IsRemoved(location.GetHolder()) && !clusterMap.IsRemoved(targets[stripe]) {
			return false
		}
		for _, group := range clusterMap.Groups {
			awaitsRebuild = awaitsRebuild || group.State == placement.GroupRemoved && location.OtherSites.Contains(group.Site)
		}
	}
	return awaitsRebuild
}

// NewHandoffEnd returns the [CommandEndHandoff] of a stripe of v. It applies only while the stripe
// has its location in v.
func (v *Value) NewHandoffEnd(stripe uint8) Command {
	return Command{Kind: CommandEndHandoff, WriteID: v.WriteID, Stripe: stripe, Locations: v.Locations}
}

// AddSpares returns command, or if that is no [CommandMove] one for a handed-off stripe of
// value, with a spare for each slot whose new home is unavailable. The holder copies such a
// slot to that spare. isChanged is false if no slot needed and found one.
func AddSpares(key placement.KeyID, value *Value, command Command, isAvailable func(placement.NodeID) bool) (result Command, isChanged bool) {
	if command.Kind == CommandMove {
		isChanged = command.Target.addSpares(key, isAvailable)
		return command, isChanged
	}
	for stripe, location := range value.Locations {
		if value.HasSecret() && location.addSpares(key, isAvailable) {
			return Command{Kind: CommandMove, WriteID: value.WriteID, Locations: value.Locations, Stripe: uint8(stripe), Target: location}, true
		}
	}
	return command, false
}

// IsChoiceOfSpares reports whether m is a [CommandMove] that only gives one slot each to unused spares
// of the primary group of a handed-off stripe.
func (m *Command) IsChoiceOfSpares() bool {
	present := m.Locations[m.Stripe]
	expected := present
	for spare, slots := range m.Target.PrimarySpares {
		if present.PrimarySpares[spare] == 0 && slots.Count() == 1 {
			expected.PrimarySpares[spare] = slots
		}
	}
	return m.Kind == CommandMove && present.IsHandedOff && m.Target == expected && m.Target != present
}

// addSpares changes only a handed-off stripe, whose primary group binds no spare itself.
func (l *StripeLocation) addSpares(key placement.KeyID, isAvailable func(placement.NodeID) bool) (isChanged bool) {
	positions := placement.GetPositions(key, l.PrimaryGroup)
	for slot := range sharing.AllSlots.All() {
		if _, isFound := l.PrimarySpares.FindReceiver(key, l.PrimaryGroup, slot, isAvailable); isFound || !l.IsHandedOff {
			continue
		}
		for spare, member := range positions[placement.SlotsPerStripe:] {
			if l.PrimarySpares[spare] == 0 && isAvailable(placement.NodeID{Group: l.PrimaryGroup, Member: member}) {
				l.PrimarySpares[spare], isChanged = l.PrimarySpares[spare].Add(slot), true
				break
			}
		}
	}
	return isChanged
}

func (l *Locations) countLostStripes(clusterMap *placement.Map) (count int) {
	for stripe := range l {
		if clusterMap.IsRemoved(l[stripe].GetHolder()) {
			count++
		}
	}
	return count
}

func (l *Locations) areInMap(clusterMap *placement.Map) bool {
	for stripe := range l {
		if !clusterMap.HasGroup(l[stripe].PrimaryGroup) || !clusterMap.HasGroup(l[stripe].GetHolder()) {
			return false
		}
	}
	return true
}

func (l *Locations) planStripe(clusterMap *placement.Map, targets [placement.StripeCount]placement.GroupID, stripe int) (StripeLocation, MoveStep) {
	location, target := l[stripe], targets[stripe]
	if location.PrimaryGroup == target && location.IsHandedOff && clusterMap.IsRemoved(location.HandoffGroup) {
		location.endHandoff()
		return location, MoveByCommand
	}
	if location.PrimaryGroup == target || clusterMap.IsRemoved(target) {
		return location, MoveNone
	}
	moved := StripeLocation{PrimaryGroup: target, OtherSites: location.OtherSites.Add(clusterMap.GetSite(location.PrimaryGroup))}
	spares := location.PrimarySpares
	if location.IsHandedOff {
		spares = location.HandoffSpares
	}
	holder := location.GetHolder()
	if holder == target {
		moved.PrimarySpares = spares
		return moved, MoveByCommand
	}
	if !clusterMap.IsRemoved(holder) {
		moved.IsHandedOff, moved.HandoffGroup, moved.HandoffSpares = true, holder, spares
		if l.awaitsRegion(clusterMap, targets, stripe) {
			return moved, MoveAfterReturn
		}
	}
	return moved, l.checkSite(clusterMap, stripe, clusterMap.GetSite(target))
}

// awaitsRegion reports whether stripe would exceed the limit of its target's region until a stripe
// with a target elsewhere, or a removed one, has left that region.
func (l *Locations) awaitsRegion(clusterMap *placement.Map, targets [placement.StripeCount]placement.GroupID, stripe int) bool {
	isInRegion := func(group placement.GroupID) bool {
		return !clusterMap.IsRemoved(group) && clusterMap.GetRegion(group) == clusterMap.GetRegion(targets[stripe])
	}
	stripeCount, hasLeavingStripe := 1, false
	for other, location := range l {
		// Stripes return in any order, so one that is yet to return to the region counts too.
		if other != stripe && (isInRegion(location.GetHolder()) || isInRegion(location.PrimaryGroup)) {
			stripeCount++
			hasLeavingStripe = hasLeavingStripe || !isInRegion(targets[other])
		}
	}
	return hasLeavingStripe && !isInRegion(l[stripe].GetHolder()) && clusterMap.ExceedsRegionLimit(stripeCount)
}

// checkSite permits a site that has received no other stripe, and this one only in its
// present primary group. A group that had it earlier has forgotten the slots of its spares.
// A removed holder blocks its site too, because it stays in the locations of a refresh.
func (l *Locations) checkSite(clusterMap *placement.Map, stripe, site int) MoveStep {
	step := MoveByCommand
	for other := range l {
		location := &l[other]
		switch {
		case other != stripe && clusterMap.GetSite(location.GetHolder()) == site:
			return MoveAfterReturn
		case location.OtherSites.Contains(site), other != stripe && clusterMap.GetSite(location.PrimaryGroup) == site:
			step = MoveAfterRefresh
		}
	}
	return step
}
