package register

import (
	"slices"
	"time"

	"sharevault/internal/placement"
	"sharevault/internal/sharing"
)

// minStoreTimeout is the least wait for a store before a spare also gets the slot.
const minStoreTimeout = 700 * time.Millisecond

// dispersal stores the 28 items of one write. It sends each node at most one
// slot, and each site at most one stripe.
type dispersal struct {
	environment Environment
	clusterMap  *placement.Map
	layout      *placement.Layout
	sendItem    func(node placement.NodeID, stripe int, slot sharing.Slot)
	// attempts starts with the primary group of each stripe.
	attempts []*stripeAttempt
	// completed holds, by stripe, the first attempt that stored all slots.
	completed [placement.StripeCount]*stripeAttempt
}

// stripeAttempt stores one stripe in one group.
type stripeAttempt struct {
	stripe    int
	group     placement.GroupID
	positions placement.Positions
	spares    SpareSlots
	stored    sharing.SlotSet
	// holders holds the member that most recently was sent each slot.
	holders [placement.SlotsPerStripe]placement.MemberIndex
	sentAt  [placement.SlotsPerStripe]time.Duration
	// pending holds the members with an outstanding reply.
	pending placement.MemberSet
	// isExhausted is true once a slot needed a spare and none was left.
	isExhausted bool
}

func (d *dispersal) startStores() {
	for stripe, group := range d.layout.Primaries {
		d.attempts = append(d.attempts, &stripeAttempt{stripe: stripe, group: group, positions: d.layout.Positions[stripe]})
	}
	for _, attempt := range d.attempts[:placement.StripeCount] {
		d.startAttempt(attempt)
	}
}

func (d *dispersal) startAttempt(attempt *stripeAttempt) {
	responsive := getResponsiveMembers(d.environment, attempt.group)
	if responsive.Count() < placement.SlotsPerStripe {
		d.handOff(attempt)
		return
	}
	for slot := range sharing.Slot(placement.SlotsPerStripe) {
		if home := attempt.positions[slot]; responsive.Contains(home) {
			d.sendSlot(attempt, slot, home)
		} else {
			d.sendToSpare(attempt, slot)
		}
	}
}

func (d *dispersal) sendSlot(attempt *stripeAttempt, slot sharing.Slot, member placement.MemberIndex) {
	attempt.holders[slot], attempt.sentAt[slot] = member, d.environment.GetElapsedTime()
	attempt.pending = attempt.pending.Add(member)
	d.sendItem(placement.NodeID{Group: attempt.group, Member: member}, attempt.stripe, slot)
}

func (d *dispersal) sendToSpare(attempt *stripeAttempt, slot sharing.Slot) {
	responsive := getResponsiveMembers(d.environment, attempt.group)
	for spare, member := range attempt.positions[placement.SlotsPerStripe:] {
		if attempt.spares[spare] == 0 && responsive.Contains(member) {
			attempt.spares[spare] = attempt.spares[spare].Add(slot)
			d.sendSlot(attempt, slot, member)
			return
		}
	}
	d.handOff(attempt)
}

// handOff starts the stripe of exhausted in an unused site, if one is available.
// Replies to the exhausted attempt can still complete it.
func (d *dispersal) handOff(exhausted *stripeAttempt) {
	if exhausted.isExhausted {
		return
	}
	exhausted.isExhausted = true
	for _, group := range d.clusterMap.ListHandoffGroups(d.layout.Key) {
		if d.findAttempt(group) == nil && getAvailableMembers(d.environment, group).Count() >= placement.SlotsPerStripe {
			attempt := &stripeAttempt{stripe: exhausted.stripe, group: group, positions: placement.GetPositions(d.layout.Key, group)}
			d.attempts = append(d.attempts, attempt)
			d.startAttempt(attempt)
			return
		}
	}
}

func (d *dispersal) findAttempt(group placement.GroupID) *stripeAttempt {
	if index := slices.IndexFunc(d.attempts, func(a *stripeAttempt) bool { return a.group == group }); index >= 0 {
		return d.attempts[index]
	}
	return nil
}

func (d *dispersal) handleStoreReply(node placement.NodeID, slot sharing.Slot, isStored bool) {
	attempt := d.findAttempt(node.Group)
	attempt.pending = attempt.pending.Remove(node.Member)
	switch {
	case d.completed[attempt.stripe] != nil:
	case isStored:
		if attempt.stored = attempt.stored.Add(slot); attempt.stored == sharing.AllSlots {
			d.completed[attempt.stripe] = attempt
		}
	case attempt.holders[slot] == node.Member && !attempt.stored.Contains(slot) && !attempt.isExhausted:
		d.sendToSpare(attempt, slot)
	}
}

// handleTick sends each slot whose holder is unavailable, late or overdue to a spare.
// A spare can take only one slot of a write, ever, so none is spent when the
// spares cannot cover the late slots: the group or this client is then at fault.
func (d *dispersal) handleTick() {
	now, timeout := d.environment.GetElapsedTime(), minStoreTimeout+4*d.environment.GetQueueingDelay()
	for _, attempt := range d.attempts {
		if d.completed[attempt.stripe] != nil || attempt.isExhausted {
			continue
		}
		available := getAvailableMembers(d.environment, attempt.group)
		lateSlots := attempt.getLateSlots(getResponsiveMembers(d.environment, attempt.group), now-timeout)
		if lateSlots.Count() <= placement.SpareCount {
			for slot := range lateSlots.All() {
				d.sendToSpare(attempt, slot)
			}
		} else if attempt.getLateSlots(available, now-2*timeout).Count() > placement.SpareCount {
			d.handOff(attempt)
		}
	}
}

// getLateSlots returns the unstored slots that were sent before overdueAt, or
// whose holder is not in available.
func (a *stripeAttempt) getLateSlots(available placement.MemberSet, overdueAt time.Duration) (slots sharing.SlotSet) {
	for slot := range (sharing.AllSlots &^ a.stored).All() {
		if a.sentAt[slot] < overdueAt || !available.Contains(a.holders[slot]) {
			slots = slots.Add(slot)
		}
	}
	return slots
}

func (d *dispersal) isComplete() bool { return !slices.Contains(d.completed[:], nil) }

// hasFailed reports whether some stripe is incomplete with no reply outstanding
// from an available node.
func (d *dispersal) hasFailed() bool {
	var canComplete [placement.StripeCount]bool
	for _, attempt := range d.attempts {
		if !attempt.isExhausted || d.completed[attempt.stripe] != nil ||
			attempt.pending&getAvailableMembers(d.environment, attempt.group) != 0 {
			canComplete[attempt.stripe] = true
		}
	}
	return slices.Contains(canComplete[:], false)
}

// getLocations returns where the items were sent. The dispersal must be complete.
func (d *dispersal) getLocations() Locations {
	locations := GetHomeLocations(d.layout.Primaries)
	for _, attempt := range d.attempts[placement.StripeCount:] {
		location := &locations[attempt.stripe]
		location.OtherSites = location.OtherSites.Add(d.clusterMap.GetSite(attempt.group))
	}
	for stripe, attempt := range d.completed {
		locations[stripe].PrimarySpares = d.attempts[stripe].spares
		if attempt != d.attempts[stripe] {
			locations[stripe].IsHandedOff = true
			locations[stripe].HandoffGroup, locations[stripe].HandoffSpares = attempt.group, attempt.spares
		}
	}
	return locations
}
