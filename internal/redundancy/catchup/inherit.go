package catchup

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/register"
	"github.com/wayward-custody/sharevault/internal/core/suspension"
	"github.com/wayward-custody/sharevault/internal/storage/replica"
)

// A group that joins a key range takes the place of another acceptor, so each member
// must hold every vote that counted before. It merges a write quorum of the previous
// primary groups, from donors that have installed the new map. That quorum intersects
// every quorum of the previous range version, which therefore can neither hide a vote
// from the member nor form again. docs/reference/map-changes.md has the argument.

// getSettledVersion returns the highest version up to which every move has finished. It covers each finished move,
// because `rebalance` finishes moves in the order of their join versions.
func getSettledVersion(clusterMap *placement.Map) uint64 {
	version := clusterMap.Version
	for _, move := range clusterMap.Moves {
		version = min(version, clusterMap.GetRangeVersion(move.Range)-1)
	}
	return version
}

// getJoinVersion returns the map version at which group, a present or previous primary group of a key range, joined it.
func getJoinVersion(clusterMap *placement.Map, index placement.RangeIndex, group placement.GroupID) uint64 {
	if stripe := slices.Index(clusterMap.Ranges[index][:], group); stripe >= 0 {
		return clusterMap.GetJoinVersion(index, stripe)
	}
	move, _ := clusterMap.FindMove(index)
	return move.FromJoinVersion
}

// isMovingTo reports whether an unfinished move gives a key range to group.
func isMovingTo(clusterMap *placement.Map, index placement.RangeIndex, group placement.GroupID) bool {
	move, isMoving := clusterMap.FindMove(index)
	return isMoving && clusterMap.Ranges[index][move.Stripe] == group
}

// hasLostRanges reports whether the node has caught up without the votes of a finished move to its group.
func (s *Service) hasLostRanges() bool {
	clusterMap := s.Map.Get()
	if !s.Replica.IsReady() {
		return false
	}
	ranges, _ := s.listJoinedRanges(clusterMap, s.Replica.GetInheritedVersion())
	return slices.ContainsFunc(ranges, func(index placement.RangeIndex) bool { return !isMovingTo(clusterMap, index, s.Self.Group) })
}

func (s *Service) markInherited(version uint64) {
	s.inheritanceMutex.Lock()
	defer s.inheritanceMutex.Unlock()
	// A lying donor must not cover the moves of later maps.
	if version = min(version, s.Map.Get().Version); version > s.Replica.GetInheritedVersion() {
		s.Replica.MarkInherited(version)
	}
}

// addInheritedVersion records that the node has merged member, which had inherited version. The
// node has then inherited what sourceCount merged members have.
func (s *Service) addInheritedVersion(member placement.MemberIndex, version uint64) {
	s.inheritanceMutex.Lock()
	s.inheritedVersions[member] = max(s.inheritedVersions[member], min(version, s.Map.Get().Version))
	versions := s.inheritedVersions
	s.inheritanceMutex.Unlock()
	slices.Sort(versions[:])
	s.markInherited(versions[len(versions)-sourceCount])
}

// listJoinedRanges returns the key ranges that this group joined after the map version
// since, and the highest version at which it joined one.
func (s *Service) listJoinedRanges(clusterMap *placement.Map, since uint64) (ranges []placement.RangeIndex, highestVersion uint64) {
	for _, index := range s.allRanges {
		if stripe := slices.Index(clusterMap.Ranges[index][:], s.Self.Group); stripe >= 0 && clusterMap.GetJoinVersion(index, stripe) > since {
			ranges, highestVersion = append(ranges, index), max(highestVersion, clusterMap.GetJoinVersion(index, stripe))
		}
	}
	return ranges, highestVersion
}

// NeedsInheritance reports whether the node abstains in a key range that its group joined.
func (s *Service) NeedsInheritance() bool {
	clusterMap, since := s.Map.Get(), s.Replica.GetInheritedVersion()
	if since >= clusterMap.Version {
		return false
	}
	ranges, _ := s.listJoinedRanges(clusterMap, since)
	return len(ranges) > 0
}

// AttemptInheritance makes one attempt to inherit the votes of the key ranges that the
// group joined. It merges sourceCount members that have them. If there are fewer and mayUseOtherGroups is
// true, it merges the previous primary groups. It also does so if sourceCount members could inherit only some of the key
// ranges, which they do not pass on. Calls must not be concurrent.
func (s *Service) AttemptInheritance(ctx context.Context, mayUseOtherGroups bool) error {
	clusterMap, view := s.Map.Get(), s.GetView()
	ranges, joinVersion := s.listJoinedRanges(clusterMap, s.Replica.GetInheritedVersion())
	if len(ranges) == 0 || view == nil || !s.Replica.IsReady() {
		return nil
	}
	isDonor := func(status DonorStatus) bool {
		return status.IsReady && status.InheritedVersion > s.Replica.GetInheritedVersion()
	}
	var donors, partialHeirs placement.MemberSet
	for member := range view.Members.Remove(s.Self.Member).All() {
		if status, err := s.pullStatus(ctx, s.getMember(member)); err == nil && isDonor(status) {
			donors = donors.Add(member)
		} else if err == nil && status.HasPartialInheritance {
			partialHeirs = partialHeirs.Add(member)
		}
	}
	if donors.Count() < sourceCount {
		donors = 0
	}
	for member := range donors.All() {
		status, err := s.pullRecords(ctx, s.getMember(member), ranges, replica.ScopeAll, isDonor)
		if err != nil || !isDonor(status) {
			continue
		}
		if err := s.syncStorage(ctx); err != nil {
			return err
		}
		s.addInheritedVersion(member, min(status.InheritedVersion, clusterMap.Version))
		if s.Replica.GetInheritedVersion() >= joinVersion {
			return nil
		}
	}
	if !mayUseOtherGroups && partialHeirs.Count() < sourceCount {
		return nil
	}
	ranges, _ = s.listJoinedRanges(clusterMap, s.Replica.GetInheritedVersion())
	inherited, pullError := s.pullPreviousPrimaries(ctx, view, clusterMap, ranges)
	if pullError != nil && len(inherited) == 0 {
		return pullError
	}
	if err := s.syncStorage(ctx); err != nil {
		return err
	}
	if pullError != nil {
		s.markRangesInherited(clusterMap, inherited)
		return pullError
	}
	s.markInherited(clusterMap.Version)
	return nil
}

func (s *Service) markRangesInherited(clusterMap *placement.Map, ranges []placement.RangeIndex) {
	s.inheritanceMutex.Lock()
	defer s.inheritanceMutex.Unlock()
	for _, index := range ranges {
		s.Replica.MarkRangeInherited(index, getJoinVersion(clusterMap, index, s.Self.Group))
	}
	s.partialVersion.Store(clusterMap.Version)
}

// pullPreviousPrimaries merges the previous primary groups of ranges. It returns the key ranges that had a donor quorum,
// and an error unless all had one.
func (s *Service) pullPreviousPrimaries(
	ctx context.Context, view *View, clusterMap *placement.Map, ranges []placement.RangeIndex,
) (inherited []placement.RangeIndex, firstError error) {
	shared := make([][]placement.RangeIndex, len(clusterMap.Groups))
	for _, index := range ranges {
		if !isMovingTo(clusterMap, index, s.Self.Group) {
			// A group that lost its disks can have recovered under a map without the range.
			// The other members merge those that recover it.
			_ = s.requestRecovery(ctx, view) // The next attempt repeats it.
			return nil, fmt.Errorf("the move of key range %d has finished, and too few members that have its votes answer", index)
		}
		for _, group := range clusterMap.GetPreviousPrimaries(index) {
			shared[group] = append(shared[group], index)
		}
	}
	// A donor whose suspension closes during the pulls may have been merged before it had the writes of a pair.
	state, donors := s.Suspensions.GetState(), make([]groupEvidence, len(shared))
	s.RunAll(len(shared), func(index int) {
		if group := placement.GroupID(index); len(shared[group]) > 0 && !clusterMap.IsRemoved(group) {
			donors[group] = s.pullVoters(ctx, clusterMap, partner{group: group, ranges: shared[group]})
		}
	})
	// A donor that restarted before the last pull from any group may have lost the new map,
	// and caught up from nodes that had not installed it yet.
	s.RunAll(len(donors), func(index int) { s.removeRestartedDonors(ctx, placement.GroupID(index), &donors[index]) })
	for _, index := range ranges {
		if err := s.checkInheritance(clusterMap, state, index, donors); err != nil {
			firstError = cmp.Or(firstError, err)
		} else {
			inherited = append(inherited, index)
		}
	}
	return inherited, firstError
}

// checkInheritance returns an error unless donors have each vote that has counted in a key range.
func (s *Service) checkInheritance(
	clusterMap *placement.Map, state *suspension.State, index placement.RangeIndex, donors []groupEvidence,
) error {
	if s.isInheritedFromPair(clusterMap, state, index, donors) {
		return nil
	}
	var voters placement.VoterSet
	previous := clusterMap.GetPreviousPrimaries(index)
	for stripe, group := range previous {
		voters[stripe] = donors[group].merged
	}
	if !placement.IsDonorQuorum(voters, clusterMap.SelectRemovedStripes(previous)) {
		return fmt.Errorf("too few members of the previous primary groups %v of key range %d answer", previous, index)
	}
	if partner, isMissing := findMissingPartner(clusterMap, state, index, voters); isMissing {
		return fmt.Errorf("too few members of group %d answer, which may alone have a write of key range %d", partner, index)
	}
	if partner, isMissing := findUnfencedPartner(clusterMap, index, donors); isMissing {
		return fmt.Errorf("too few members of group %d answer, which is in a pair of key range %d and may lack its move", partner, index)
	}
	return nil
}

// isInheritedFromPair reports whether the active pair of the previous primary groups of a key range suffices as the
// donors of this node.
//
// The donors intersect each write quorum of the previous groups. They have the new map in the active term, so the
// suspended groups answer no read until a merge has given them that map.
func (s *Service) isInheritedFromPair(
	clusterMap *placement.Map, state *suspension.State, index placement.RangeIndex, donors []groupEvidence,
) bool {
	previous := clusterMap.GetPreviousPrimaries(index)
	omitted := state.GetOmittedStripes(clusterMap, previous)
	if state.Phase != suspension.PhaseActive || omitted.Count() != placement.SuspendedStripeCount ||
		s.mayLackOwnVotes(clusterMap, state, index, donors) {
		return false
	}
	isInTerm := func(status DonorStatus) bool { return status.Suspension.State == *state }
	for stripe, group := range previous {
		if !omitted.Contains(stripe) &&
			(state.IsSuspendedIn(clusterMap, index, group) || donors[group].countDonors(isInTerm) < placement.MinActiveMemberCount) {
			return false
		}
	}
	return true
}

// mayLackOwnVotes reports whether only the suspended groups may have a write that this group, the target of a move, has
// accepted and lost. donors must hold the active pair of the previous primary groups.
//
// A substitute has lost no vote. Unless the source is one of that pair, the pair intersects each later write quorum.
// Otherwise its other group is the partner of this one, and has these votes once it has merged them.
func (s *Service) mayLackOwnVotes(
	clusterMap *placement.Map, state *suspension.State, index placement.RangeIndex, donors []groupEvidence,
) bool {
	move, _ := clusterMap.FindMove(index)
	return !clusterMap.IsSubstitute(index, s.Self, s.Life) &&
		!state.GetOmittedStripes(clusterMap, clusterMap.GetPreviousPrimaries(index)).Contains(int(move.Stripe)) &&
		!isRestoredByPartner(clusterMap, state, index, clusterMap.Ranges[index], s.Self.Group, donors)
}

// findUnfencedPartner returns a previous primary group of a key range that is not among donors, and may be the partner of
// one of them. That donor can lose the new map, recover from its partner alone, and write with it under the previous map.
//
// Invariant: the donors of an inheritance intersect the donors of each later recovery.
func findUnfencedPartner(
	clusterMap *placement.Map, index placement.RangeIndex, donors []groupEvidence,
) (partner placement.GroupID, isMissing bool) {
	previous := clusterMap.GetPreviousPrimaries(index)
	for stripe, group := range previous {
		if clusterMap.IsRemoved(group) || donors[group].merged.Count() >= placement.MinActiveMemberCount {
			continue
		}
		for donorStripe, donor := range previous {
			// A donor that its partner has merged knows that term, or a later one that may not be installed.
			isPaired := func(status DonorStatus) bool {
				return status.Suspension.State.MayHavePair(clusterMap, previous, 1<<stripe|1<<donorStripe)
			}
			if donorStripe != stripe && donors[donor].countDonors(isPaired) >= register.WitnessCount {
				return group, true
			}
		}
	}
	return 0, false
}

// findMissingPartner returns a group with which the target of a move may have been a pair, unless donors include it.
// The target may have inherited before, have written with that group alone, and have lost its disks and the map.
func findMissingPartner(
	clusterMap *placement.Map, state *suspension.State, index placement.RangeIndex, donors placement.VoterSet,
) (partner placement.GroupID, isMissing bool) {
	move, _ := clusterMap.FindMove(index)
	suspended := state.GetSuspendedStripes(clusterMap, index, clusterMap.Ranges[index])
	for stripe, group := range clusterMap.Ranges[index] {
		others := suspended &^ (1<<stripe | 1<<move.Stripe)
		if stripe != int(move.Stripe) && others.Count() == placement.SuspendedStripeCount &&
			!clusterMap.IsRemoved(group) && donors[stripe].Count() < placement.MinActiveMemberCount {
			return group, true
		}
	}
	return 0, false
}

// pullVoters merges every member of source that votes on its ranges, and returns them.
func (s *Service) pullVoters(ctx context.Context, clusterMap *placement.Map, source partner) groupEvidence {
	var joinVersion uint64
	for _, index := range source.ranges {
		joinVersion = max(joinVersion, getJoinVersion(clusterMap, index, source.group))
	}
	isVoter := func(status DonorStatus) bool { return status.IsReady && status.InheritedVersion >= joinVersion }
	var donors groupEvidence
	for member := range placement.AllMembers.All() {
		donor := placement.NodeID{Group: source.group, Member: member}
		if status, err := s.pullRecords(ctx, donor, source.ranges, replica.ScopeAll, isVoter); err == nil && isVoter(status) {
			donors.addDonor(member, status)
		}
	}
	return donors
}
