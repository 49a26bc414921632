package catchup

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/suspension"
	"github.com/wayward-custody/sharevault/internal/storage/replica"
)

// restoredSiteCount sites may have been rolled back while no group of theirs has caught up.
const restoredSiteCount = 2

var errStateChanged = errors.New("a donor knows a later suspension state")

// hasDonorState reports whether the node has each installed suspension state that donors, which are members of its
// group, held. If not, it asks them again, because two that report the same state are believed.
func (s *Service) hasDonorState(ctx context.Context, donors placement.MemberSet) bool {
	if !s.Suspensions.HasStateOf(s.Self.Group, donors) {
		s.pullStatuses(ctx, s.Self.Group, placement.AllMembers.Remove(s.Self.Member))
	}
	return s.Suspensions.HasStateOf(s.Self.Group, donors)
}

// confirmState returns a state that is at least the highest installed one, unless [findStateGap] finds a gap in the
// returned evidence. That is nil in a cluster without failovers.
func (s *Service) confirmState(ctx context.Context, clusterMap *placement.Map) (*suspension.State, []groupEvidence) {
	if state := s.Suspensions.GetState(); !state.IsArmed() && clusterMap.SurvivalGoal != placement.GoalRegion {
		return state, nil
	}
	evidence := make([]groupEvidence, len(clusterMap.Groups))
	s.RunAll(len(clusterMap.Sites), func(site int) {
		for _, group := range clusterMap.ListSiteGroups(site) {
			if !clusterMap.IsRemoved(group) {
				evidence[group] = s.pullStatuses(ctx, group, placement.AllMembers)
			}
			// Each group of a site holds a state that is installed there.
			if evidence[group].isCurrent(0) && s.Suspensions.GetState().Topology.Groups.Contains(group) {
				break
			}
		}
	})
	for group := range evidence {
		if !s.Suspensions.HasStateOf(placement.GroupID(group), evidence[group].merged) {
			evidence[group].merged = 0
		}
	}
	return s.Suspensions.GetState(), evidence
}

// findStateGap returns the zero gap if evidence includes a holder of each installed state. Any state is installed
// outside a tolerable set of sites, and a site that has not caught up may have lost it.
func findStateGap(clusterMap *placement.Map, state *suspension.State, evidence []groupEvidence) (gap EvidenceGap) {
	if evidence == nil {
		return gap
	}
	topology := state.Topology
	if !state.IsArmed() {
		topology = suspension.PlanTopology(clusterMap)
	}
	isHeard := func(group placement.GroupID) bool { return evidence[group].countCompleteDisks() >= minCoveringCount }
	current := topology.SelectSites(clusterMap,
		func(group placement.GroupID) bool { return evidence[group].isCurrent(0) })
	heard := topology.SelectSites(clusterMap, isHeard)
	for group := range placement.GroupID(len(evidence)) {
		if topology.Groups.Contains(group) && !heard.Contains(clusterMap.GetSite(group)) &&
			!clusterMap.IsRemoved(group) && !evidence[group].hasLostDisks() {
			gap.AbsentGroups = append(gap.AbsentGroups, group)
		}
	}
	covering := topology.SelectSites(clusterMap, func(group placement.GroupID) bool { return evidence[group].isCovering() })
	hasCoveringHolder := topology.IncludesHolder(current, covering, 0)
	if !hasCoveringHolder || !topology.IncludesHolder(current, heard, restoredSiteCount) {
		if len(gap.AbsentGroups) == 0 {
			// The sites that have lost or restored their disks may have suspended all the others.
			gap.LacksDisks = topology.IsTolerable(covering)
		} else {
			// One rollback, or none, may have hidden a suspension, and so the writes of its pairs.
			gap.LacksDisks = !hasCoveringHolder || !topology.IncludesHolder(current, heard, restoredSiteCount-1)
		}
		return gap
	}
	return EvidenceGap{}
}

// isRestoredByPartner reports whether the other group of the pair of primaries, the present or previous groups of a key
// range, holds all votes that group has cast in their quorums. They have no other quorum while the suspension is
// active, and the partner has merged the earlier votes. model/pair_recovery.pml checks this during a move.
func isRestoredByPartner(
	clusterMap *placement.Map, state *suspension.State, index placement.RangeIndex,
	primaries [placement.StripeCount]placement.GroupID, group placement.GroupID, evidence []groupEvidence,
) bool {
	partner, hasPartner := findPartner(clusterMap, state, primaries, group)
	if !hasPartner {
		return false
	}
	_, isMoving := clusterMap.FindMove(index)
	return evidence[partner].countDonors(func(status DonorStatus) bool {
		merged := status.Suspension.Merged
		mergedVersion := merged.MapVersion
		if isMoving {
			mergedVersion = merged.MoveMapVersion
		}
		return status.IsReady && isCompleteAndDurable(status) && status.Suspension.State == *state &&
			merged.Term == state.Term && mergedVersion >= clusterMap.GetRangeVersion(index)
	}) >= placement.MinActiveMemberCount
}

// findPartner returns the other group of the active pair of primaries, if group is one of that pair.
func findPartner(
	clusterMap *placement.Map, state *suspension.State, primaries [placement.StripeCount]placement.GroupID,
	group placement.GroupID,
) (partner placement.GroupID, hasPartner bool) {
	omitted, ownStripe := state.GetOmittedStripes(clusterMap, primaries), slices.Index(primaries[:], group)
	if state.Phase != suspension.PhaseActive ||
		omitted.Count() != placement.SuspendedStripeCount || ownStripe < 0 || omitted.Contains(ownStripe) {
		return 0, false
	}
	for stripe, other := range primaries {
		if stripe != ownStripe && !omitted.Contains(stripe) {
			partner = other
		}
	}
	return partner, true
}

// createMergeMark returns the mark of a complete merge under clusterMap. That of a pair has the moving key ranges
// apart, because their merge counts only until the move ends, which does not raise the version of a range.
func createMergeMark(clusterMap *placement.Map, state *suspension.State) suspension.MergeMark {
	mark := suspension.MergeMark{Term: state.Term, MapVersion: clusterMap.Version}
	if state.Phase == suspension.PhaseActive && len(clusterMap.Moves) > 0 {
		mark.MapVersion, mark.MoveMapVersion = getSettledVersion(clusterMap), clusterMap.Version
	}
	return mark
}

// AttemptSuspensionMerge makes one attempt at the merge that the suspension state asks of this node, if any. While
// that is active, the groups of each pair merge each other, so that one can recover from the other. While it is
// merging, the suspended groups merge others, each of which holds all writes of the pairs. Calls must not be
// concurrent.
func (s *Service) AttemptSuspensionMerge(ctx context.Context) error {
	clusterMap, own := s.Map.Get(), s.Suspensions.GetReplica()
	state, mark := &own.State, createMergeMark(clusterMap, &own.State)
	if state.Sites == 0 || own.Merged == mark || !s.Replica.IsReady() || !clusterMap.HasGroup(s.Self.Group) {
		return nil
	}
	isReturning := state.Phase == suspension.PhaseMerging && state.IsSuspended(clusterMap, s.Self.Group)
	if !isReturning && (state.Phase != suspension.PhaseActive || state.Topology.HasGroupIn(clusterMap, s.Self.Group, state.Sites)) {
		return nil
	}
	var merges []rangeMerge
	var ranges []placement.RangeIndex
	for _, index := range s.allRanges {
		if merge, isNeeded := planRangeMerge(clusterMap, state, index, s.Self.Group); isNeeded {
			merges, ranges = append(merges, merge), append(ranges, index)
		}
	}
	// The moving key ranges come last, so that an absent source or target delays no other.
	if own.Merged.Term != mark.Term || own.Merged.MapVersion != mark.MapVersion {
		if err := s.runMerges(ctx, clusterMap, state, merges); err != nil {
			return err
		}
		if isReturning {
			// A pair may have promised a higher ballot, so that an earlier vote must not complete a later pair's quorum.
			s.Replica.DiscardVotes(ranges)
		}
		if err := s.completeMerge(ctx, suspension.MergeMark{Term: mark.Term, MapVersion: mark.MapVersion}); err != nil {
			return err
		}
	}
	if mark.MoveMapVersion != 0 {
		if err := s.runMerges(ctx, clusterMap, state, planMoveMerges(clusterMap, state, s.Self.Group)); err != nil {
			return err
		}
		if err := s.completeMerge(ctx, mark); err != nil {
			return err
		}
	}
	s.Logger.Info("merged the records for a suspension", "phase", state.Phase, "ranges", len(ranges))
	return nil
}

func (s *Service) completeMerge(ctx context.Context, mark suspension.MergeMark) error {
	if err := s.syncStorage(ctx); err != nil {
		return err
	}
	s.Suspensions.MarkMerged(mark)
	return nil
}

// planMoveMerges returns a merge for each partner that group has among the present or previous groups of a moving key
// range, in the order of the key ranges. A removed partner never recovers, and needs none.
func planMoveMerges(clusterMap *placement.Map, state *suspension.State, group placement.GroupID) (merges []rangeMerge) {
	for index := range placement.RangeIndex(len(clusterMap.Ranges)) {
		if _, isMoving := clusterMap.FindMove(index); !isMoving {
			continue
		}
		var partners []placement.GroupID
		for _, primaries := range clusterMap.ListVotingGroups(index) {
			partner, hasPartner := findPartner(clusterMap, state, primaries, group)
			if hasPartner && !clusterMap.IsRemoved(partner) && !slices.Contains(partners, partner) {
				partners = append(partners, partner)
			}
		}
		if len(partners) > 0 {
			merges = append(merges, rangeMerge{index: index, donors: partners, neededCount: len(partners)})
		}
	}
	return merges
}

// rangeMerge is complete once neededCount of donors are merged.
type rangeMerge struct {
	index       placement.RangeIndex
	donors      []placement.GroupID
	neededCount int
}

// planRangeMerge returns the merge of a key range by group in an active or merging state. In the former,
// [planMoveMerges] has the key ranges that are moving.
//
// Invariant: a returning group and its donors have each write of a pair. One group that is not suspended has them
// all, and so do any 3 groups. The source of a move merges too: once its site has left the suspension, the groups that
// stay in it are no longer known to have missed the same writes.
func planRangeMerge(
	clusterMap *placement.Map, state *suspension.State, index placement.RangeIndex, group placement.GroupID,
) (merge rangeMerge, isNeeded bool) {
	if state.Phase == suspension.PhaseActive {
		partner, hasPartner := findPartner(clusterMap, state, clusterMap.Ranges[index], group)
		if merge = (rangeMerge{index: index, neededCount: 1}); hasPartner && !clusterMap.IsRemoved(partner) {
			merge.donors = []placement.GroupID{partner}
		}
		_, isMoving := clusterMap.FindMove(index)
		return merge, hasPartner && !isMoving
	}
	if !clusterMap.KeepsRange(group, index) {
		return merge, false
	}
	primaries := clusterMap.Ranges[index]
	voters := slices.DeleteFunc(primaries[:], func(other placement.GroupID) bool {
		return other == group || clusterMap.IsRemoved(other) || isMovingTo(clusterMap, index, other)
	})
	current := slices.DeleteFunc(slices.Clone(voters), func(other placement.GroupID) bool { return state.IsSuspendedIn(clusterMap, index, other) })
	if len(current) > 0 {
		return rangeMerge{index: index, donors: current, neededCount: 1}, true
	}
	return rangeMerge{index: index, donors: voters, neededCount: placement.WriteGroupCount - 1}, true
}

// runMerges pulls from all donors at once. It marks the node as blocked as soon as one of merges cannot complete,
// because the other pulls can take minutes, for which the failover of those donors would wait.
func (s *Service) runMerges(ctx context.Context, clusterMap *placement.Map, state *suspension.State, merges []rangeMerge) error {
	shared := make([][]placement.RangeIndex, len(clusterMap.Groups))
	for _, merge := range merges {
		for _, group := range merge.donors {
			shared[group] = append(shared[group], merge.index)
		}
	}
	hasFailed := make([]atomic.Bool, len(shared))
	checkDonors := func() error {
		for _, merge := range merges {
			remaining := slices.DeleteFunc(slices.Clone(merge.donors), func(group placement.GroupID) bool { return hasFailed[group].Load() })
			if len(remaining) < merge.neededCount {
				s.Suspensions.MarkBlocked(state.Term)
				return fmt.Errorf("too few members of the groups %v of key range %d answer in the present suspension", merge.donors, merge.index)
			}
		}
		return nil
	}
	s.RunAll(len(shared), func(index int) {
		source := partner{group: placement.GroupID(index), ranges: shared[index]}
		if len(source.ranges) > 0 && !s.pullFencedVoters(ctx, clusterMap, state, source) {
			hasFailed[index].Store(true)
			_ = checkDonors() // The last call returns the error.
		}
	})
	return checkDonors()
}

// pullFencedVoters reports whether it has merged 8 voters of source that had reached the term of state at one instant.
// That group then completes no quorum of an earlier term, and this node has each vote that it has cast in one.
func (s *Service) pullFencedVoters(
	ctx context.Context, clusterMap *placement.Map, state *suspension.State, source partner,
) bool {
	var donors groupEvidence
	for offset := range placement.GroupSize {
		if donors.merged.Count()+placement.GroupSize-offset < placement.WriteMemberCount ||
			donors.merged.Count() == placement.WriteMemberCount {
			break
		}
		// The members start at different donors, which share the transfer.
		member := (s.Self.Member + placement.MemberIndex(offset)) % placement.GroupSize
		donor := placement.NodeID{Group: source.group, Member: member}
		isFenced := func(status DonorStatus) bool {
			lacksVotes := func(index placement.RangeIndex) bool { return !hasOwnVotes(clusterMap, index, donor, &status) }
			return status.IsReady && status.Suspension.State.Term == state.Term && !slices.ContainsFunc(source.ranges, lacksVotes)
		}
		status, err := s.pullRecords(ctx, donor, source.ranges, replica.ScopeAll, isFenced)
		if err == nil && isFenced(status) {
			donors.addDonor(member, status)
		}
	}
	s.removeRestartedDonors(ctx, source.group, &donors)
	return donors.merged.Count() >= placement.WriteMemberCount
}
