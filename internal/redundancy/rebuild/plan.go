package rebuild

import (
	"bytes"
	"cmp"
	"maps"
	"math/rand/v2"
	"slices"

	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/register"
	"github.com/wayward-custody/sharevault/internal/core/sharing"
	"github.com/wayward-custody/sharevault/internal/storage/replica"
)

// Reason tells why a stripe is not whole.
type Reason string

// The reasons are part of the JSON report.
const (
	ReasonRebuilding      Reason = "rebuild_in_progress"
	ReasonLocalRepair     Reason = "awaiting_local_repair"
	ReasonGroupDown       Reason = "group_unavailable"
	ReasonHomeDown        Reason = "home_unavailable"
	ReasonMissingRecord   Reason = "awaiting_record"
	ReasonUndecided       Reason = "awaiting_decision"
	ReasonMisplaced       Reason = "group_not_in_map"
	ReasonTooFewShares    Reason = "too_few_shares"
	ReasonUnverifiable    Reason = "unverifiable"
	ReasonDigestsDisagree Reason = "digests_disagree"
	ReasonMismatch        Reason = "wrong_contribution"
	ReasonInterrupted     Reason = "interrupted"

	ReasonPostponed Reason = "awaiting_latest_versions"
	// reasonLost applies to a replaced version with fewer than 8 independent items left. It is reported apart.
	reasonLost Reason = "lost"

	// Only a worker has these reasons.
	ReasonHolderAbsent  Reason = "awaiting_holder"
	ReasonNeedsOperator Reason = "awaiting_operator"
)

// minWitnessCount is the number of other members that must hold the stripe of a helper
// whose group the map does not name.
const minWitnessCount = 3

// keyView is what the nodes reported about one version of a key.
type keyView struct {
	key     placement.KeyID
	entries map[placement.NodeID]*Entry
	// latest is the entry with the highest ballot that two members of a group agree on.
	latest *Entry
	// depth counts the later versions of the key that two members of a group reported.
	depth int
	// isReplaced is true if one of those is not lost.
	isReplaced bool
	// isStale is true if one of those has a higher ballot, so that this version is probably gone.
	isStale bool
}

// groupEntries returns a view of each key of inventories, which describe one write of each.
func groupEntries(inventories map[placement.NodeID]*Inventory) map[placement.KeyID]*keyView {
	return groupEntriesBy(inventories, func(entry *Entry) placement.KeyID { return entry.Key })
}

// groupVersions returns a view of each version that inventories list, by key and from the latest.
func groupVersions(inventories map[placement.NodeID]*Inventory) []*keyView {
	byVersion := groupEntriesBy(inventories, func(entry *Entry) secretVersion {
		return secretVersion{entry.Key, entry.Value.Version}
	})
	views := slices.SortedFunc(maps.Values(byVersion), func(a, b *keyView) int {
		return cmp.Or(bytes.Compare(a.key[:], b.key[:]), cmp.Compare(b.latest.Value.Version, a.latest.Value.Version))
	})
	for index := 1; index < len(views); index++ {
		if view, previous := views[index], views[index-1]; view.key == previous.key {
			view.depth, view.isReplaced = previous.depth+1, previous.isReplaced || !previous.latest.Value.IsLost
			view.isStale = views[index-view.depth].latest.Ballot.IsAbove(view.latest.Ballot)
		}
	}
	return views
}

// groupEntriesBy returns a view of each name whose value two members of a group reported. One node
// could otherwise hide a key, or the loss of its stripe.
func groupEntriesBy[Name comparable](
	inventories map[placement.NodeID]*Inventory, getName func(*Entry) Name,
) map[Name]*keyView {
	views := map[Name]*keyView{}
	for node, inventory := range inventories {
		for index := range inventory.Entries {
			entry := &inventory.Entries[index]
			view := views[getName(entry)]
			if view == nil {
				view = &keyView{key: entry.Key, entries: make(map[placement.NodeID]*Entry, 4*placement.GroupSize)}
				views[getName(entry)] = view
			}
			if view.entries[node] == nil && entry.Slots.Count() <= 1 {
				view.addEntry(node, entry)
			}
		}
	}
	maps.DeleteFunc(views, func(_ Name, view *keyView) bool { return view.latest == nil })
	return views
}

func (v *keyView) addEntry(node placement.NodeID, entry *Entry) {
	if v.latest == nil || entry.Ballot.IsAbove(v.latest.Ballot) {
		claimCount := 1
		for member := range placement.AllMembers.All() {
			other := v.entries[placement.NodeID{Group: node.Group, Member: member}]
			if other != nil && other.Ballot == entry.Ballot && other.Value == entry.Value {
				claimCount++
			}
		}
		if claimCount >= register.WitnessCount {
			v.latest = entry
		}
	}
	v.entries[node] = entry
}

func (v *keyView) getWriteName() sharing.WriteName {
	return sharing.WriteName{Key: v.key, WriteID: v.latest.Value.WriteID}
}

func (v *keyView) getHolderGroup(stripe uint8) placement.GroupID {
	return v.latest.Value.Locations[stripe].GetHolder()
}

// isCurrent reports whether entry, which may be nil, has the latest write.
func (v *keyView) isCurrent(entry *Entry) bool {
	return entry != nil && entry.Value.IsCurrent(v.latest.Value.WriteID)
}

// awaitsDecision reports whether two members of a group hold an undecided write from
// before the last possible loss. It may have lost a stripe, and commit after the scan.
func (v *keyView) awaitsDecision() bool {
	var witnesses register.Witnesses[struct{}]
	for node, entry := range v.entries {
		if !entry.IsUndecided {
			continue
		}
		if witnesses == nil {
			witnesses = register.Witnesses[struct{}]{}
		}
		if witnesses.AddClaim(node, struct{}{}) {
			return true
		}
	}
	return false
}

// countListedItems returns the number of the latest write's items that lists show.
func (v *keyView) countListedItems() (count int) {
	var slots [placement.StripeCount]sharing.SlotSet
	for node, entry := range v.entries {
		for stripe := range uint8(placement.StripeCount) {
			if node.Group == v.getHolderGroup(stripe) && v.isCurrent(entry) {
				slots[stripe] |= entry.Slots
			}
		}
	}
	for _, stored := range slots {
		count += stored.Count()
	}
	return count
}

// stripeView is what the members of one group described.
type stripeView struct {
	group placement.GroupID
	// entries is indexed by position, and is nil for a member that did not answer.
	entries   [placement.GroupSize]*Entry
	positions placement.Positions
	stored    sharing.SlotSet
	// answerCount counts the entries that are not nil.
	answerCount int
}

func (v *keyView) getStripe(group placement.GroupID) *stripeView {
	view := &stripeView{group: group, positions: placement.GetPositions(v.key, group)}
	for position := range view.entries {
		if entry := v.entries[view.getNode(position)]; entry != nil {
			view.entries[position] = entry
			view.stored |= entry.Slots
			view.answerCount++
		}
	}
	return view
}

func (s *stripeView) getNode(position int) placement.NodeID {
	return placement.NodeID{Group: s.group, Member: s.positions[position]}
}

// isSpareConfirmed reports whether other members know that the spare at position
// was assigned exactly the slot that it reports. A spare that could name any slot
// would, together with a target, learn that share from the other 7 terms.
func (s *stripeView) isSpareConfirmed(position int) bool {
	slots, witnessCount := s.entries[position].Slots, 0
	for other, entry := range s.entries {
		if other != position && entry != nil && entry.SpareSlots != nil && entry.SpareSlots[position-placement.SlotsPerStripe] == slots {
			witnessCount++
		}
	}
	return slots.Count() == 1 && witnessCount >= replica.GrantQuorum
}

// isHolderConfirmed reports whether enough members hold items under value. A node that
// could name its group as a holder would, together with a target, learn the share for
// which it is a helper from the other 7 terms.
func (s *stripeView) isHolderConfirmed(value *register.Value) bool {
	holderCount := 0
	for _, entry := range s.entries {
		if entry != nil && entry.Item != nil && entry.Value == *value {
			holderCount++
		}
	}
	return holderCount > minWitnessCount
}

// findDigests returns the digests of the surviving items. It returns nil if there is none, or they differ.
func (s *stripeView) findDigests() (digests *sharing.StripeDigests) {
	for _, entry := range s.entries {
		if entry == nil || entry.Item == nil {
			continue
		}
		if digests != nil && *digests != entry.Item.Digests {
			return nil
		}
		digests = &entry.Item.Digests
	}
	return digests
}

// isKnownLost reports whether stripe stays undecodable even if each member that did not
// answer returns with every item that it may hold.
func (s *stripeView) isKnownLost(stripe uint8) bool {
	return !sharing.IsDecodable(int(stripe), s.getPossibleSlots())
}

// isKnownLost reports whether the write has fewer than 8 independent items, even if each absent member returns.
func (v *keyView) isKnownLost(clusterMap *placement.Map) bool {
	var basis sharing.Basis
	rank := 0
	for stripe, location := range v.latest.Value.Locations {
		slots, holder := v.getStripe(location.PrimaryGroup).stored, location.GetHolder()
		if !isRemoved(clusterMap, holder) {
			slots |= v.getStripe(holder).getPossibleSlots()
		}
		for slot := range slots.All() {
			if basis.AddItem(stripe, slot) {
				rank++
			}
		}
	}
	return rank < placement.ShareThreshold
}

// getPossibleSlots returns the stored slots, and those that the members which did not answer may hold.
func (s *stripeView) getPossibleSlots() sharing.SlotSet {
	slots := s.stored
	for position, entry := range s.entries {
		switch {
		case entry != nil:
		case position < placement.SlotsPerStripe:
			slots = slots.Add(sharing.Slot(position))
		default:
			for _, other := range s.entries {
				if other != nil && other.SpareSlots != nil {
					slots |= other.SpareSlots[position-placement.SlotsPerStripe]
				}
			}
		}
	}
	return slots
}

// workerScope selects the stripes that are rebuilt without an operator.
type workerScope struct {
	// group holds them.
	group placement.GroupID
	// allowsNoSurvivor is false if the group may have lost all its items.
	allowsNoSurvivor bool
}

// plannedTask is a task with its target group and the bytes of its terms.
type plannedTask struct {
	Task
	group     placement.GroupID
	byteCount int
	// hasSoleSurvivor is true if only one member, or a handoff group, reports the digests. No target
	// may then store its item unless all have verified theirs.
	hasSoleSurvivor bool
	// isReplaced is that of [keyView].
	isReplaced bool
}

// planner turns the descriptions of one key into tasks.
type planner struct {
	*keyView
	clusterMap       *placement.Map
	allowsUnverified bool
	// scope is nil for an operator.
	scope *workerScope
}

// stripePlan is the next step for one stripe. Its zero value means that the stripe is whole.
type stripePlan struct {
	reason Reason
	// task is set only with [ReasonRebuilding].
	task *plannedTask
	// endsHandoff is true if the primary group can serve a stripe that the handoff group has lost.
	endsHandoff bool
}

// planStripe plans a rebuild only in the primary group, also for a handed-off stripe.
func (p planner) planStripe(stripe uint8) stripePlan {
	locations := &p.latest.Value.Locations
	holder, primary := p.getStripe(p.getHolderGroup(stripe)), p.getStripe(locations[stripe].PrimaryGroup)
	switch {
	case holder.stored == sharing.AllSlots || p.scope != nil && p.scope.group != holder.group:
		return stripePlan{}
	case holder.answerCount < placement.MinActiveMemberCount:
		return stripePlan{reason: ReasonGroupDown}
	case (locations[stripe].IsHandedOff || p.scope != nil) && sharing.IsDecodable(int(stripe), holder.stored):
		return stripePlan{reason: ReasonLocalRepair}
	case p.scope != nil && !holder.isKnownLost(stripe):
		return stripePlan{reason: ReasonHolderAbsent}
	case p.scope != nil && !p.scope.allowsNoSurvivor && holder.stored|primary.stored == 0:
		return stripePlan{reason: ReasonNeedsOperator}
	}
	task, reason := p.planTask(stripe, primary)
	return stripePlan{reason: reason, task: task, endsHandoff: locations[stripe].IsHandedOff && reason == ReasonLocalRepair}
}

// planTask returns a task with [ReasonRebuilding]. view is of the primary group.
func (p planner) planTask(stripe uint8, view *stripeView) (*plannedTask, Reason) {
	task := &plannedTask{group: view.group, Task: Task{WriteName: p.getWriteName(), Stripe: stripe}}
	task.Digests = view.findDigests()
	// homes holds the slots of the homes that have the current record, and so can store an item.
	var homes sharing.SlotSet
	// holders holds the slots of those that report one.
	var holders sharing.SlotSet
	survivorCount, recordCount := 0, 0
	for position, entry := range view.entries {
		if entry == nil {
			continue
		}
		if p.isCurrent(entry) {
			if recordCount++; position < placement.SlotsPerStripe {
				homes = homes.Add(sharing.Slot(position))
			}
		}
		if entry.Item != nil {
			survivorCount++
			holders |= homes & sharing.SlotSet(1<<position)
		}
	}
	switch {
	case view.answerCount < placement.MinActiveMemberCount:
		return nil, ReasonGroupDown
	case recordCount < placement.MinActiveMemberCount:
		return nil, ReasonMissingRecord
	case survivorCount > 0 && task.Digests == nil:
		return nil, ReasonDigestsDisagree
	case sharing.IsDecodable(int(stripe), view.stored):
		return nil, ReasonLocalRepair
	case !mayRebuild(p.clusterMap, p.key, &p.latest.Value.Locations, stripe):
		return nil, ReasonMisplaced
	case survivorCount >= register.WitnessCount:
		task.Slots = chooseSlots(stripe, view.stored, homes)
	case homes == sharing.AllSlots:
		// Only the home of a slot may see its item, so only it can compute the digest, or check the
		// one that a sole survivor reports.
		task.Slots, task.hasSoleSurvivor = sharing.AllSlots&^holders, survivorCount == 1
	}
	switch {
	case task.Slots != 0:
		if task.Digests == nil && countShares(p.listCandidates(task)) <= placement.ShareThreshold {
			// The digests of a handoff group also verify a sum whose helpers have no substitute.
			task.Digests, task.hasSoleSurvivor = p.getStripe(p.getHolderGroup(stripe)).findDigests(), true
		}
		return p.addSources(task)
	case recordCount < view.answerCount:
		return nil, ReasonMissingRecord
	default:
		return nil, ReasonHomeDown
	}
}

// chooseSlots returns a smallest subset of candidates that makes stored decodable. The choice is
// random, so that a retry avoids a home that cannot store.
func chooseSlots(stripe uint8, stored, candidates sharing.SlotSet) (chosen sharing.SlotSet) {
	permutation := rand.N(sharing.AllSlots + 1)
	for slots := range sharing.AllSlots + 1 {
		slots ^= permutation
		isCandidate := slots&(stored|^candidates) == 0 && (stored|slots).Count() >= placement.SharesPerStripe
		if isCandidate && (chosen == 0 || slots.Count() < chosen.Count()) && sharing.IsDecodable(int(stripe), stored|slots) {
			chosen = slots
		}
	}
	return chosen
}
