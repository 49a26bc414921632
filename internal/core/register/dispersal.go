package register

import (
	"cmp"
	"math/bits"
	"slices"
	"time"

	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/sharing"
)

// minStoreTimeout is the least wait for a store before a spare also gets the slot.
const minStoreTimeout = 700 * time.Millisecond

// maxStoreDelay is the reply delay above which a member counts as failed, not as slow.
const maxStoreDelay = 3 * time.Second

// unlimitedTime exceeds every reply time.
const unlimitedTime = 1000 * time.Hour

// dispersal stores the 28 items of one write. It sends each node at most one
// slot, and each site at most one stripe.
//
// A member that has not failed loses its slot only if it delays the write by more than
// acceptedDelay, or is suspected while the [SpareBudget] lasts.
type dispersal struct {
	environment Environment
	clusterMap  *placement.Map
	layout      *placement.Layout
	sendItem    func(node placement.NodeID, stripe int, slot sharing.Slot)
	// farthestRoundTrip is that of the primary groups, and usualDelay the delay that any member may have.
	farthestRoundTrip, usualDelay time.Duration
	// acceptedDelay is maxStoreDelay while the spare budget is exhausted and the write is not overdue, and otherwise
	// minAvoidedDelay. A write thus waits that long only once: a second wait, for a spare, would exceed its timeout.
	acceptedDelay time.Duration
	// waitsForLateHomes makes every available member count as prompt.
	waitsForLateHomes bool
	// attempts starts with the primary group of each stripe.
	attempts []*stripeAttempt
	// completed holds, by stripe, the first attempt that stored all slots.
	completed [placement.StripeCount]*stripeAttempt
	// hasReplacedLateHome is true once a spare or a handoff group has taken the slot of an available home.
	hasReplacedLateHome bool
}

// stripeAttempt stores one stripe in one group.
type stripeAttempt struct {
	stripe    int
	group     placement.GroupID
	positions placement.Positions
	spares    SpareSlots
	stored    sharing.SlotSet
	reports   stripeReports
	// holders holds the member that most recently was sent each slot.
	holders [placement.SlotsPerStripe]placement.MemberIndex
	sentAt  [placement.SlotsPerStripe]time.Duration
	// pending holds the members with an outstanding reply.
	pending placement.MemberSet
	// failed holds the members whose store was refused or whose call failed.
	failed placement.MemberSet
	// sent holds the members that were sent a slot.
	sent placement.MemberSet
	// isExhausted is true once a slot needed a spare and none was left.
	isExhausted bool
	// isSkipped is true while a slow primary group has been sent nothing.
	isSkipped bool
	// isSlow is true if a slow primary group got the stripe because no handoff group qualified.
	isSlow bool
}

func (d *dispersal) startStores() {
	d.environment.GetSpareBudget().addPut()
	d.updateAcceptedDelay()
	paces, loadDelay := d.measurePrimaries()
	d.usualDelay = max(d.environment.GetTolerance(), loadDelay)
	for stripe, group := range d.layout.Primaries {
		d.attempts = append(d.attempts, &stripeAttempt{stripe: stripe, group: group, positions: d.layout.Positions[stripe]})
		if paces[stripe].canHoldStripe() {
			d.farthestRoundTrip = max(d.farthestRoundTrip, paces[stripe].roundTrip)
		}
	}
	// Slow groups come last, so that their optional handoffs take no site from a required one.
	var slowAttempts []*stripeAttempt
	for stripe, attempt := range d.attempts[:placement.StripeCount] {
		if d.isSlowGroup(&paces, stripe) {
			slowAttempts = append(slowAttempts, attempt)
		} else {
			d.startAttempt(attempt, paces[stripe])
		}
	}
	d.handOffFailedStripes()
	// The slowest group, which may be stalled, selects its handoff site first.
	slices.SortStableFunc(slowAttempts, func(a, b *stripeAttempt) int {
		return cmp.Compare(paces[b.stripe].getStripeTime(), paces[a.stripe].getStripeTime())
	})
	for _, attempt := range slowAttempts {
		if pace := paces[attempt.stripe]; d.handOffWithin(attempt, pace.getStripeTime()-minHandoffGain) {
			attempt.isSkipped, d.hasReplacedLateHome = true, true
			d.chargeItems(placement.SlotsPerStripe)
		} else {
			attempt.isSlow = true
			d.startAttempt(attempt, pace)
			d.handOffFailedStripes()
		}
	}
}

func (d *dispersal) updateAcceptedDelay() {
	if d.acceptedDelay = minAvoidedDelay; d.environment.GetSpareBudget().isExhausted() && !d.isOverdue() {
		d.acceptedDelay = maxStoreDelay
	}
}

func (d *dispersal) isOverdue() bool { return d.environment.GetElapsedTime() > maxStoreDelay }

func (d *dispersal) hasBudget() bool { return d.acceptedDelay < maxStoreDelay }

// chargeItems records that itemCount items avoid members that have not failed. Without budget, only
// members that delay the write beyond maxStoreDelay are avoided, and those count as failed.
func (d *dispersal) chargeItems(itemCount int) {
	if d.hasBudget() && !d.isOverdue() {
		d.environment.GetSpareBudget().chargeItems(itemCount)
	}
}

// getTimeLimit returns the reply time above which the write avoids a member.
func (d *dispersal) getTimeLimit() time.Duration {
	if d.waitsForLateHomes {
		return unlimitedTime
	}
	return d.farthestRoundTrip + max(d.usualDelay, d.acceptedDelay)
}

// measureGroup returns the pace of group. Without budget, its paused members count as available.
func (d *dispersal) measureGroup(group placement.GroupID) *groupPace {
	pace := measurePace(d.environment, group)
	if !d.hasBudget() {
		pace.available |= pace.getPausedMembers()
	}
	return pace
}

// getLiveMembers returns the members of pace that may still store an item of a.
func (a *stripeAttempt) getLiveMembers(pace *groupPace) placement.MemberSet {
	return (pace.available | pace.getPausedMembers()) &^ a.failed
}

// measurePrimaries returns the pace of each primary group, and the delay that general load explains.
func (d *dispersal) measurePrimaries() (paces [placement.StripeCount]*groupPace, loadDelay time.Duration) {
	for stripe, group := range d.layout.Primaries {
		paces[stripe] = d.measureGroup(group)
	}
	return paces, measureLoadDelay(&paces)
}

// isSlowGroup reports whether the group of stripe delays the write as a whole, and far more than two
// other groups. If they are slow too, the cause is probably this client, or overload.
func (d *dispersal) isSlowGroup(paces *[placement.StripeCount]*groupPace, stripe int) bool {
	slow := paces[stripe]
	if slow.getPromptMembers(d.getTimeLimit()+minHandoffGain).Count() >= slow.getRetainedCount() || !slow.canHoldStripe() {
		return false
	}
	fasterCount := 0
	for _, pace := range paces {
		if pace.canHoldStripe() && minSlownessRatio*pace.getStripeDelay() < slow.getStripeDelay() {
			fasterCount++
		}
	}
	return fasterCount >= placement.StripeCount/2
}

func (d *dispersal) startAttempt(attempt *stripeAttempt, pace *groupPace) {
	if !pace.canHoldStripe() {
		d.handOff(attempt)
		return
	}
	preferred := pace.getPreferredMembers(d.getTimeLimit())
	for slot := range sharing.Slot(placement.SlotsPerStripe) {
		if home := attempt.positions[slot]; preferred.Contains(home) {
			d.sendSlot(attempt, slot, home)
		} else {
			d.sendToSpare(attempt, slot, pace)
		}
	}
}

func (d *dispersal) sendSlot(attempt *stripeAttempt, slot sharing.Slot, member placement.MemberIndex) {
	attempt.holders[slot], attempt.sentAt[slot] = member, d.environment.GetElapsedTime()
	attempt.pending, attempt.sent = attempt.pending.Add(member), attempt.sent.Add(member)
	d.sendItem(placement.NodeID{Group: attempt.group, Member: member}, attempt.stripe, slot)
}

// sendToSpare prefers a prompt spare. Without any spare, it turns to a home that was avoided.
func (d *dispersal) sendToSpare(attempt *stripeAttempt, slot sharing.Slot, pace *groupPace) {
	home := attempt.positions[slot]
	isHomeLate := pace.available.Contains(home) && (pace.states[home].IsLate() || attempt.pending.Contains(home))
	for _, candidates := range [...]placement.MemberSet{pace.getPreferredMembers(d.getTimeLimit()), pace.available} {
		for spare, member := range attempt.positions[placement.SlotsPerStripe:] {
			if attempt.spares[spare] == 0 && candidates.Contains(member) {
				attempt.spares[spare] = attempt.spares[spare].Add(slot)
				d.hasReplacedLateHome = d.hasReplacedLateHome || isHomeLate
				if attempt.getLiveMembers(pace).Contains(home) {
					d.chargeItems(1)
				}
				d.sendSlot(attempt, slot, member)
				return
			}
		}
	}
	if (pace.available &^ attempt.sent).Contains(home) {
		d.sendSlot(attempt, slot, home)
		return
	}
	d.handOff(attempt)
}

// handOff starts the stripe of exhausted in an unused site within the region limit, or else in its primary
// group if that was skipped. Replies to the exhausted attempt can still complete it.
func (d *dispersal) handOff(exhausted *stripeAttempt) {
	if exhausted.isExhausted {
		return
	}
	exhausted.isExhausted = true
	if exhausted.getLiveMembers(d.measureGroup(exhausted.group)).Count() >= placement.SlotsPerStripe {
		d.chargeItems(placement.SlotsPerStripe)
	}
	if primary := d.attempts[exhausted.stripe]; !d.handOffWithin(exhausted, unlimitedTime) && primary.isSkipped {
		primary.isSkipped, primary.isExhausted = false, false
		d.startAttempt(primary, d.measureGroup(primary.group))
	}
}

// handOffFailedStripes reports whether it has started a stripe whose groups have all failed.
func (d *dispersal) handOffFailedStripes() (hasStarted bool) {
	for stripe, primary := range d.attempts[:placement.StripeCount] {
		hasWorkingGroup := func(a *stripeAttempt) bool { return a.stripe == stripe && !d.hasGroupFailed(a) }
		if d.completed[stripe] != nil || slices.ContainsFunc(d.attempts, hasWorkingGroup) {
			continue
		}
		hasStarted = d.handOffWithin(primary, unlimitedTime) || hasStarted
	}
	return hasStarted
}

// hasGroupFailed reports whether attempt is exhausted or slow, and too few members could store its slots within maxStoreDelay.
func (d *dispersal) hasGroupFailed(attempt *stripeAttempt) bool {
	if !attempt.isExhausted && !attempt.isSlow {
		return false
	}
	pace := d.measureGroup(attempt.group)
	working := pace.available &^ attempt.failed
	if d.environment.GetElapsedTime()-slices.Min(attempt.sentAt[:]) > maxStoreDelay {
		working &^= attempt.pending
	}
	for member := range working.All() {
		if pace.states[member].Typical > maxStoreDelay {
			working = working.Remove(member)
		}
	}
	return working.Count() < placement.SlotsPerStripe
}

// exceedsRegionLimit reports whether the region of group may hold too many stripes if group takes stripe.
// Each attempt counts: an exhausted one can still complete, and a stripe returns to its primary group.
func (d *dispersal) exceedsRegionLimit(stripe int, group placement.GroupID) bool {
	stripeMask := uint(1) << stripe
	for _, attempt := range d.attempts {
		if d.clusterMap.GetRegion(attempt.group) == d.clusterMap.GetRegion(group) {
			stripeMask |= 1 << attempt.stripe
		}
	}
	return d.clusterMap.ExceedsRegionLimit(bits.OnesCount(stripeMask))
}

// handOffWithin reports whether it has started the stripe of exhausted in a handoff group that keeps the region
// limit and stores it within maxTime. It takes the first group that does not delay the write, or else the fastest.
func (d *dispersal) handOffWithin(exhausted *stripeAttempt, maxTime time.Duration) bool {
	var selected placement.GroupID
	var selectedPace *groupPace
	for _, group := range d.clusterMap.ListHandoffGroups(d.layout.Key) {
		if d.exceedsRegionLimit(exhausted.stripe, group) {
			continue
		}
		pace := d.measureGroup(group)
		if d.findAttempt(group) == nil && pace.canHoldStripe() && pace.getStripeTime() < maxTime {
			selected, selectedPace, maxTime = group, pace, pace.getStripeTime()
			if d.waitsForLateHomes || maxTime <= d.farthestRoundTrip+d.usualDelay {
				break
			}
		}
	}
	if selectedPace == nil {
		return false
	}
	exhausted.isExhausted = true
	attempt := &stripeAttempt{stripe: exhausted.stripe, group: selected, positions: placement.GetPositions(d.layout.Key, selected)}
	d.attempts = append(d.attempts, attempt)
	d.startAttempt(attempt, selectedPace)
	return true
}

func (d *dispersal) findAttempt(group placement.GroupID) *stripeAttempt {
	if index := slices.IndexFunc(d.attempts, func(a *stripeAttempt) bool { return a.group == group }); index >= 0 {
		return d.attempts[index]
	}
	return nil
}

// handleStoreReply records vote, which is nil if the call failed.
func (d *dispersal) handleStoreReply(node placement.NodeID, slot sharing.Slot, vote *Vote) {
	attempt := d.findAttempt(node.Group)
	attempt.pending = attempt.pending.Remove(node.Member)
	isStored := vote != nil && vote.IsReady
	if !isStored {
		attempt.failed = attempt.failed.Add(node.Member)
	}
	switch {
	case d.completed[attempt.stripe] != nil:
	case isStored:
		attempt.reports[node.Member] = ItemReport{Epoch: vote.Epoch, Slots: sharing.SlotSet(0).Add(slot)}
		if attempt.stored = attempt.stored.Add(slot); attempt.stored == sharing.AllSlots {
			d.completed[attempt.stripe] = attempt
		}
	case attempt.holders[slot] == node.Member && !attempt.stored.Contains(slot) && !attempt.isExhausted:
		d.sendToSpare(attempt, slot, d.measureGroup(attempt.group))
	}
}

// handleTick sends each slot whose holder is unavailable, late or overdue to a spare.
// A spare can take only one slot of a write, ever, so none is spent when the
// spares cannot cover the late slots: the group or this client is then at fault.
func (d *dispersal) handleTick() {
	d.updateAcceptedDelay()
	_, loadDelay := d.measurePrimaries()
	now, timeout := d.environment.GetElapsedTime(), minStoreTimeout+max(4*d.environment.GetQueueingDelay(), loadDelay)
	for _, attempt := range d.attempts {
		if d.completed[attempt.stripe] != nil || attempt.isExhausted {
			continue
		}
		pace := d.measureGroup(attempt.group)
		working := pace.available &^ pace.getStalledMembers(d.acceptedDelay+loadDelay)
		if working.Count() < pace.getRetainedCount() || d.waitsForLateHomes {
			working = pace.available
		}
		lateSlots := attempt.getLateSlots(working, now-max(timeout, d.acceptedDelay))
		if lateSlots.Count() <= placement.SpareCount {
			for slot := range lateSlots.All() {
				d.sendToSpare(attempt, slot, pace)
			}
		} else if attempt.getLateSlots(pace.available, now-max(2*timeout, d.acceptedDelay)).Count() > placement.SpareCount {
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
			attempt.pending&d.measureGroup(attempt.group).available != 0 {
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

// createItemCheck returns the evidence in the replies to the stores. The dispersal must be complete.
func (d *dispersal) createItemCheck(command *Command) *itemCheck {
	check := newItemCheck(d.environment, d.clusterMap, sharing.WriteName{Key: d.layout.Key, WriteID: command.WriteID}, &command.Locations)
	for stripe, attempt := range d.completed {
		check.reports[stripe] = attempt.reports
	}
	return check
}
