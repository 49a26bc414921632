package register

import (
	"cmp"
	"slices"
	"time"

	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/protocol"
	"github.com/wayward-custody/sharevault/internal/core/sharing"
)

// ItemCheckRequest asks a node whether it holds an item of a write.
type ItemCheckRequest struct{ sharing.WriteName }

// GetType implements [protocol.Request].
func (*ItemCheckRequest) GetType() protocol.Type { return protocol.TypeCheckItem }

// NewReply implements [Call].
func (*ItemCheckRequest) NewReply() codec.Message { return new(ItemReport) }

// ItemReport is what one node held of a write in Epoch. With a zero Epoch it says nothing.
type ItemReport struct {
	Epoch placement.Epoch
	// Slots has at most one element.
	Slots sharing.SlotSet
}

// Code implements [codec.Message].
func (m *ItemReport) Code(c *codec.Codec) {
	m.Epoch.Code(c)
	codec.Index(c, &m.Slots, sharing.AllSlots)
	c.Require(m.Slots.Count() <= 1)
}

// ItemEpochs holds, by stripe, the epoch in which the primary group was seen to hold its stripe
// of a proposal's write, or zero. Each loss of a disk starts another epoch, in which the members
// refuse the proposal, so a proposer that pauses cannot commit on evidence from before the loss.
type ItemEpochs [placement.StripeCount]placement.Epoch

// Code implements [codec.Message].
func (e *ItemEpochs) Code(c *codec.Codec) {
	for stripe := range e {
		e[stripe].Code(c)
	}
}

// IsOutdated reports whether the group of stripe, which is in epoch, must refuse the proposal.
func (e *ItemEpochs) IsOutdated(stripe int, epoch placement.Epoch) bool {
	return !e[stripe].IsZero() && e[stripe] != epoch
}

// stripeReports holds the report of each member of the group that holds a stripe.
type stripeReports [placement.GroupSize]ItemReport

func (r *stripeReports) getSlots() (slots sharing.SlotSet) {
	for _, report := range r {
		slots |= report.Slots
	}
	return slots
}

// findEpoch returns the latest epoch since which the reports show a decodable stripe, or zero.
func (r *stripeReports) findEpoch(stripe int) placement.Epoch {
	countReports := func(epoch placement.Epoch) (reportCount int) {
		for _, report := range r {
			if report.Epoch == epoch {
				reportCount++
			}
		}
		return reportCount
	}
	// A liar's epoch with the true number comes after the true epoch.
	sorted := *r
	slices.SortFunc(sorted[:], func(a, b ItemReport) int {
		if a.Epoch == b.Epoch {
			return 0
		}
		return cmp.Or(cmp.Compare(b.Epoch.Number, a.Epoch.Number), countReports(b.Epoch)-countReports(a.Epoch))
	})
	var slots sharing.SlotSet
	for _, report := range sorted {
		if slots |= report.Slots; isDecodable(stripe, slots) {
			return report.Epoch
		}
	}
	return placement.Epoch{}
}

func isDecodable(stripe int, slots sharing.SlotSet) bool {
	return slots.Count() >= placement.SharesPerStripe && sharing.IsDecodable(stripe, slots)
}

// itemCheck collects what the holders of one write have of it.
type itemCheck struct {
	environment Environment
	clusterMap  *placement.Map
	request     ItemCheckRequest
	locations   Locations
	startedAt   time.Duration
	reports     [placement.StripeCount]stripeReports
	// pending holds, by stripe, the members whose reply is outstanding.
	pending [placement.StripeCount]placement.MemberSet
	// needsEveryReply is true if 8 shares of any two stripes do not suffice.
	needsEveryReply bool
}

func newItemCheck(environment Environment, clusterMap *placement.Map, name sharing.WriteName, locations *Locations) *itemCheck {
	return &itemCheck{
		environment: environment, clusterMap: clusterMap, request: ItemCheckRequest{name}, locations: *locations,
		startedAt: environment.GetElapsedTime(),
	}
}

// askHolders asks each available member that has neither reported nor a reply outstanding.
func (c *itemCheck) askHolders() {
	for stripe := range c.locations {
		group := c.locations[stripe].GetHolder()
		if !c.clusterMap.HasGroup(group) || c.clusterMap.IsRemoved(group) {
			continue
		}
		for member := range (getAvailableMembers(c.environment, group) &^ c.pending[stripe]).All() {
			if c.reports[stripe][member].Epoch.IsZero() {
				c.pending[stripe] = c.pending[stripe].Add(member)
				c.environment.Send(placement.NodeID{Group: group, Member: member}, &c.request)
			}
		}
	}
}

// handleReply reports whether request belongs to c, which may be nil. reply is nil if the call failed.
func (c *itemCheck) handleReply(node placement.NodeID, request *ItemCheckRequest, reply codec.Message) bool {
	if c == nil || request != &c.request {
		return false
	}
	for stripe := range c.locations {
		if c.locations[stripe].GetHolder() != node.Group {
			continue
		}
		c.pending[stripe] = c.pending[stripe].Remove(node.Member)
		if report, _ := reply.(*ItemReport); report != nil && !report.Epoch.IsZero() {
			c.reports[stripe][node.Member] = *report
		}
	}
	return true
}

// awaitsReply reports whether an available member has yet to answer for a stripe that is not decodable, or
// for any stripe of a write that is not verified.
func (c *itemCheck) awaitsReply() bool {
	hasPendingMember := false
	for stripe, pending := range c.pending {
		if pending == 0 || pending&getAvailableMembers(c.environment, c.locations[stripe].GetHolder()) == 0 {
			continue
		}
		if hasPendingMember = true; !isDecodable(stripe, c.reports[stripe].getSlots()) {
			return true
		}
	}
	return hasPendingMember && (c.needsEveryReply || !c.isVerified())
}

// isPending ends the wait for an overdue holder if the other replies permit a decision.
func (c *itemCheck) isPending() bool {
	return c.awaitsReply() && (!c.isOverdue() || !c.isVerified() && !c.hasLostStripe())
}

func (c *itemCheck) isOverdue() bool {
	return c.environment.GetElapsedTime()-c.startedAt > GetVoteTimeout(c.environment.GetQueueingDelay())
}

// isRecoverable reports whether the reported items give enough shares for a read.
func (c *itemCheck) isRecoverable() bool {
	shareCount := 0
	for stripe := range c.reports {
		shareCount += CountShares(stripe, c.reports[stripe].getSlots())
	}
	return shareCount >= placement.ShareThreshold
}

// isVerified reports whether the items give enough shares for a read, even if one member of each group lies.
func (c *itemCheck) isVerified() bool {
	shareCount := 0
	for stripe := range c.reports {
		shareCount += c.reports[stripe].countVerifiedShares(stripe)
	}
	return shareCount >= placement.ShareThreshold
}

// isVerifiedApartFrom is isVerified for the items that no node erases if it commits successor.
func (c *itemCheck) isVerifiedApartFrom(successor *itemCheck) bool {
	shareCount := 0
	for stripe, reports := range c.reports {
		// Only a group that successor names for this stripe awaits a confirmation. Another may hold a different one.
		if successor.countPossibleShares(stripe) == placement.SharesPerStripe ||
			!successor.locations[stripe].NamesGroup(c.locations[stripe].GetHolder()) {
			continue
		}
		successorSlots := successor.reports[stripe].getSlots()
		for member := range reports {
			reports[member].Slots &^= successorSlots
		}
		shareCount += reports.countVerifiedShares(stripe)
	}
	return shareCount >= placement.ShareThreshold
}

// isUnrecoverable reports whether the shares are too few even if each member without a report has an item.
func (c *itemCheck) isUnrecoverable() bool {
	shareCount := 0
	for stripe := range c.reports {
		shareCount += c.countPossibleShares(stripe)
	}
	return shareCount < placement.ShareThreshold
}

// countPossibleShares returns an upper bound on the shares that the holders of stripe can supply.
func (c *itemCheck) countPossibleShares(stripe int) int {
	slots, unreportedCount := c.reports[stripe].getSlots(), 0
	for _, report := range c.reports[stripe] {
		if report.Epoch.IsZero() {
			unreportedCount++
		}
	}
	if group := c.locations[stripe].GetHolder(); unreportedCount == 0 || c.clusterMap.HasGroup(group) && c.clusterMap.IsRemoved(group) {
		return CountShares(stripe, slots)
	}
	return min(slots.Count()+unreportedCount, placement.SharesPerStripe)
}

// countVerifiedShares returns the fewest shares of stripe that a read obtains if one report is false.
func (r *stripeReports) countVerifiedShares(stripe int) int {
	var reported, repeated sharing.SlotSet
	for member := range r {
		slots := r[member].Slots
		reported, repeated = reported|slots, repeated|reported&slots
	}
	if reported == sharing.AllSlots {
		return placement.SharesPerStripe // Any 6 slots are decodable.
	}
	shareCount := CountShares(stripe, reported)
	for slot := range (reported &^ repeated).All() {
		shareCount = min(shareCount, CountShares(stripe, reported&^sharing.SlotSet(0).Add(slot)))
	}
	return shareCount
}

// CountShares returns the number of shares that a read obtains from slots of stripe.
func CountShares(stripe int, slots sharing.SlotSet) int {
	const shareSlots sharing.SlotSet = 1<<placement.SharesPerStripe - 1
	if isDecodable(stripe, slots) {
		return placement.SharesPerStripe
	}
	return (slots & shareSlots).Count()
}

// hasLostStripe reports whether a stripe is undecodable even if each member without a report has its item.
func (c *itemCheck) hasLostStripe() bool {
	for stripe, location := range c.locations {
		slots, spares := c.reports[stripe].getSlots(), location.PrimarySpares
		if isDecodable(stripe, slots) {
			continue
		}
		if location.IsHandedOff {
			spares = location.HandoffSpares
		}
		for position, member := range placement.GetPositions(c.request.Key, location.GetHolder()) {
			switch {
			case !c.reports[stripe][member].Epoch.IsZero():
			case position < placement.SlotsPerStripe:
				slots = slots.Add(sharing.Slot(position))
			default:
				slots |= spares[position-placement.SlotsPerStripe]
			}
		}
		if !isDecodable(stripe, slots) {
			return true
		}
	}
	return false
}

// getEpochs returns the evidence for the voters of layout.
func (c *itemCheck) getEpochs(layout *placement.Layout) (epochs ItemEpochs) {
	for stripe := range c.locations {
		if voterStripe, isPrimary := layout.FindStripe(c.locations[stripe].GetHolder()); isPrimary {
			epochs[voterStripe] = c.reports[stripe].findEpoch(stripe)
		}
	}
	return epochs
}
