package refresh

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/register"
	"github.com/wayward-custody/sharevault/internal/core/sharing"
	"github.com/wayward-custody/sharevault/internal/core/suspension"
	"github.com/wayward-custody/sharevault/internal/storage/replica"
)

const itemCount = placement.StripeCount * placement.SlotsPerStripe

// survey is what the nodes reported about one write of a path.
type survey struct {
	layout placement.Layout
	// latest is the reply with the highest ballot that two members of a group agree on.
	latest LocateReply
	// isFresh is true if a read quorum votes under the dealer's map, and has no higher ballot.
	isFresh bool
	// committed has the highest ballot of those that two members of a group agree on.
	committed CommittedSummary
	// mayHaveWriteQuorum is true if 3 primary groups answered, or one reported the pair of a failover.
	mayHaveWriteQuorum bool
	// sources holds the node that stores each slot of found, and holders the node that gets each slot of the new write.
	sources, holders [placement.StripeCount][placement.SlotsPerStripe]placement.NodeID
	found            stripeSlots
	itemSize         int
	// vacant holds the active members that hold no slot of found, in the groups of incomplete stripes.
	vacant [placement.StripeCount]placement.MemberSet
	// answered holds the caught-up members of those groups.
	answered [placement.StripeCount]placement.MemberSet
	// isRelocated is true for a stripe whose holders are not its sources.
	isRelocated [placement.StripeCount]bool
	// restored holds, for each slot whose holder lacks the old item, that item or else the sums of paddedSums in sequence.
	restored   [placement.StripeCount][placement.SlotsPerStripe][]byte
	paddedSums [placement.StripeCount][placement.SlotsPerStripe]*sumSet
	// isSkipped is true for a lost stripe, which a rebuild restores after the refresh.
	isSkipped [placement.StripeCount]bool
}

// locateValue asks the 28 homes of path, and the spares if those are no read quorum.
// If the survey is fresh, its state is not older than any acknowledged one.
func (d *Dealer) locateValue(ctx context.Context, path string, filter WriteFilter) (*survey, error) {
	s := &survey{layout: d.Map.GetLayout(d.Map.HashPath(path))}
	var callErr error
	for _, positionCount := range []int{placement.SlotsPerStripe, placement.GroupSize} {
		var nodes []placement.NodeID
		for stripe := range placement.StripeCount {
			for position := range positionCount {
				nodes = append(nodes, s.layout.GetNode(stripe, position))
			}
		}
		var replies []LocateReply
		replies, callErr = d.callLocate(ctx, nodes, &LocateRequest{Path: path, Filter: filter})
		s.latest, s.committed = selectLatest(nodes, replies), selectCommitted(nodes, replies)
		var answered, voters placement.VoterSet
		var terms suspension.Evidence
		for index, reply := range replies {
			if stripe := index / positionCount; reply.IsReady {
				answered[stripe] = answered[stripe].Add(nodes[index].Member)
				terms.SetReport(d.Map, nodes[index], reply.Role.Suspension)
				pair, _ := reply.Role.Suspension.GetPair()
				s.mayHaveWriteQuorum = s.mayHaveWriteQuorum || pair != placement.Pair{}
				if reply.Role.IsVoterOf(&s.layout) && !reply.Ballot.IsAbove(s.latest.Ballot) {
					voters[stripe] = voters[stripe].Add(nodes[index].Member)
				}
			}
		}
		if !s.layout.IsReadQuorum(answered) {
			continue
		}
		silentGroups := slices.DeleteFunc(slices.Clone(answered[:]), func(members placement.MemberSet) bool { return members != 0 })
		s.mayHaveWriteQuorum = s.mayHaveWriteQuorum || len(silentGroups) < placement.SuspendedStripeCount
		for index := range replies {
			if index%positionCount < placement.SlotsPerStripe && replies[index].Value.WriteID == s.latest.Value.WriteID {
				s.addHolder(nodes[index], &replies[index])
			}
		}
		s.isFresh = terms.PermitsRead(s.layout.Primaries, voters) ||
			s.layout.IsReadQuorum(terms.SelectUnarmedVoters(s.layout.Primaries, voters))
		return s, nil
	}
	return nil, fmt.Errorf("%w: no read quorum answered: %w", ErrUnavailable, callErr)
}

// selectLatest ignores what only one member of a group reports. A false fence would enter the
// dealer's clock, and false locations the new write.
func selectLatest(nodes []placement.NodeID, replies []LocateReply) (latest LocateReply) {
	proposals, commits := register.Witnesses[LocateReply]{}, register.Witnesses[LocateReply]{}
	for index, reply := range replies {
		claim := LocateReply{Ballot: reply.Ballot, Value: reply.Value, Fence: reply.Fence, HasOlderMatch: reply.HasOlderMatch}
		if !reply.IsReady {
			continue
		}
		isCommitted := reply.IsCommitted && commits.AddClaim(nodes[index], claim)
		isWitnessed := proposals.AddClaim(nodes[index], claim)
		if isWitnessed && (claim.Ballot.IsAbove(latest.Ballot) || claim.Ballot == latest.Ballot && isCommitted) {
			latest, latest.IsCommitted = claim, isCommitted
		}
	}
	return latest
}

func selectCommitted(nodes []placement.NodeID, replies []LocateReply) (highest CommittedSummary) {
	witnesses := register.Witnesses[CommittedSummary]{}
	for index := range replies {
		if claim := replies[index].Committed; witnesses.AddClaim(nodes[index], claim) && claim.Ballot.IsAbove(highest.Ballot) {
			highest = claim
		}
	}
	return highest
}

// locateItems completes s.holders from all members of each group that holds an incomplete stripe.
func (d *Dealer) locateItems(ctx context.Context, target *Target, s *survey) error {
	var nodes []placement.NodeID
	var stripes []int
	for stripe, found := range s.found {
		if group := s.getGroup(stripe); found != sharing.AllSlots && d.Map.HasGroup(group) && !d.Map.IsRemoved(group) {
			// Homes precede spares, which give their copies back.
			for _, member := range placement.GetPositions(s.layout.Key, group) {
				nodes, stripes = append(nodes, placement.NodeID{Group: group, Member: member}), append(stripes, stripe)
			}
		}
	}
	replies, _ := d.callLocate(ctx, nodes, &LocateRequest{Path: target.Path, WriteID: s.latest.Value.WriteID}) // A failure leaves a slot without a holder.
	var unconfirmed [placement.StripeCount]sharing.SlotSet
	for index, reply := range replies {
		position := index % placement.GroupSize
		isSpare := position >= placement.SlotsPerStripe
		if !isSpare || isSpareConfirmed(replies[index-position:][:placement.GroupSize], position) {
			s.addHolder(nodes[index], &reply)
		} else if reply.ItemSize != 0 {
			unconfirmed[stripes[index]] = unconfirmed[stripes[index]].Add(reply.Slot)
		}
		if reply.IsReady {
			s.answered[stripes[index]] = s.answered[stripes[index]].Add(nodes[index].Member)
		}
		if reply.IsActive && (reply.ItemSize == 0 || isSpare) && !s.isHolder(stripes[index], nodes[index]) {
			s.vacant[stripes[index]] = s.vacant[stripes[index]].Add(nodes[index].Member)
		}
	}
	d.locateReturnedItems(ctx, target.Path, s)
	if err := d.relocateStripes(ctx, target, s); err != nil {
		return err
	}
	for stripe := range s.found {
		switch missing := s.getMissingSlots(stripe); {
		case missing == 0 || target.MayRestoreItems:
		case missing&^unconfirmed[stripe] == 0:
			// A member confirms a spare by its record, which the commit of any ballot brings up to date.
			d.Submit(ctx, target.Path, register.Command{Kind: register.CommandFence})
			return retryableError{s.newMissingItemError(stripe)}
		default:
			return s.newMissingItemError(stripe)
		}
	}
	return d.restoreItems(ctx, target.Path, s)
}

// locateReturnedItems asks the vacant homes of missing slots again. A spare erases its copy once
// the home has the item, which can happen between the home's reply and the spare's.
func (d *Dealer) locateReturnedItems(ctx context.Context, path string, s *survey) {
	var homes []placement.NodeID
	var stripes []int
	for stripe := range s.found {
		for slot := range s.getMissingSlots(stripe).All() {
			group := s.getGroup(stripe)
			if member := placement.GetPositions(s.layout.Key, group)[slot]; s.vacant[stripe].Contains(member) {
				homes, stripes = append(homes, placement.NodeID{Group: group, Member: member}), append(stripes, stripe)
			}
		}
	}
	if len(homes) == 0 {
		return
	}
	replies, _ := d.callLocate(ctx, homes, &LocateRequest{Path: path, WriteID: s.latest.Value.WriteID}) // A failure leaves a slot without a holder.
	for index, home := range homes {
		if s.addHolder(home, &replies[index]); s.isHolder(stripes[index], home) {
			s.vacant[stripes[index]] = s.vacant[stripes[index]].Remove(home.Member)
		}
	}
}

// isSpareConfirmed reports whether enough others of replies, which are in position order, know only
// the slot that the spare at position reports. With the delta of another slot, and that slot of
// the new write from repair, the spare would have a second slot of the old write.
func isSpareConfirmed(replies []LocateReply, position int) bool {
	witnessCount := 0
	for other := range replies {
		if other != position && replies[other].SpareSlots[position-placement.SlotsPerStripe] == sharing.SlotSet(0).Add(replies[position].Slot) {
			witnessCount++
		}
	}
	return witnessCount >= replica.GrantQuorum
}

func (s *survey) getMissingSlots(stripe int) sharing.SlotSet {
	if s.isSkipped[stripe] || s.isRelocated[stripe] {
		return 0
	}
	return sharing.AllSlots &^ s.found[stripe]
}

// MissingItemsError reports a stripe of which only FoundCount items were found. It wraps [ErrUnavailable].
type MissingItemsError struct {
	Group              placement.GroupID
	Stripe, FoundCount int
}

func (e *MissingItemsError) Error() string {
	return fmt.Sprintf("%v: group %d has %d of the %d items of stripe %d", ErrUnavailable, e.Group, e.FoundCount, placement.SlotsPerStripe, e.Stripe)
}

func (e *MissingItemsError) Unwrap() error { return ErrUnavailable }

func (s *survey) newMissingItemError(stripe int) error {
	return &MissingItemsError{Group: s.getGroup(stripe), Stripe: stripe, FoundCount: s.found[stripe].Count()}
}

func (s *survey) isHolder(stripe int, node placement.NodeID) bool {
	for slot := range s.found[stripe].All() {
		if s.holders[stripe][slot] == node {
			return true
		}
	}
	return false
}

// callLocate returns the reply of each of nodes, which is zero if the call failed, and the first failure.
func (d *Dealer) callLocate(ctx context.Context, nodes []placement.NodeID, request *LocateRequest) ([]LocateReply, error) {
	replies, failures := make([]LocateReply, len(nodes)), make([]error, len(nodes))
	d.RunAll(len(nodes), func(index int) {
		if err := d.Call(ctx, nodes[index], request, &replies[index]); err != nil || !replies[index].IsReady {
			replies[index], failures[index] = LocateReply{}, fmt.Errorf("node %v: %w", nodes[index], cmp.Or(err, errNotReady))
		}
	})
	return replies, cmp.Or(failures...)
}

// getGroup returns the group that holds stripe.
func (s *survey) getGroup(stripe int) placement.GroupID {
	return s.latest.Value.Locations[stripe].GetHolder()
}

// addHolder records the item of reply if it is the first of its slot, has the size of
// the others, and is on a node that may hold the slot, can store its successor and reported no other.
func (s *survey) addHolder(node placement.NodeID, reply *LocateReply) {
	stripe, size := int(reply.Stripe), int(reply.ItemSize)
	position := placement.GetPositions(s.layout.Key, node.Group).FindPosition(node.Member)
	if !reply.IsActive || size == 0 || s.itemSize != 0 && size != s.itemSize || node.Group != s.getGroup(stripe) || s.found[stripe].Contains(reply.Slot) ||
		position < placement.SlotsPerStripe && position != int(reply.Slot) || s.isHolder(stripe, node) {
		return
	}
	s.sources[stripe][reply.Slot], s.holders[stripe][reply.Slot] = node, node
	s.found[stripe], s.itemSize = s.found[stripe].Add(reply.Slot), size
}

// getLocations returns the locations of a write whose items have been on s.holders only.
func (s *survey) getLocations(clusterMap *placement.Map, endsHandoffs bool) (locations register.Locations) {
	for stripe, holders := range s.holders {
		location, group := &locations[stripe], s.getGroup(stripe)
		if s.isRelocated[stripe] {
			group = holders[0].Group
		}
		location.PrimaryGroup = s.latest.Value.Locations[stripe].PrimaryGroup
		spares := &location.PrimarySpares
		if endsHandoffs {
			location.PrimaryGroup = group
		}
		if s.isSkipped[stripe] {
			continue
		}
		if location.PrimaryGroup != group {
			location.IsHandedOff, location.HandoffGroup, spares = true, group, &location.HandoffSpares
			location.OtherSites = location.OtherSites.Add(clusterMap.GetSite(group))
		}
		positions := placement.GetPositions(s.layout.Key, group)
		for slot, holder := range holders {
			if spare := positions.FindPosition(holder.Member) - placement.SlotsPerStripe; spare >= 0 {
				spares[spare] = spares[spare].Add(sharing.Slot(slot))
			}
		}
	}
	return locations
}
