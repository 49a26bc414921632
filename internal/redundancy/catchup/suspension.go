package catchup

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/suspension"
	"github.com/wayward-custody/sharevault/internal/storage/replica"
)

const (
	// restoredSiteCount sites may have been rolled back while no group of theirs has caught up.
	restoredSiteCount = 2
	pairGroupCount    = placement.StripeCount - placement.SuspendedStripeCount
)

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

// isRestoredByPartner reports whether the other group of the pair of a key range holds all votes of group. No other
// quorum exists while the suspension is active, and the partner has merged the earlier votes.
func isRestoredByPartner(
	clusterMap *placement.Map, state *suspension.State, index placement.RangeIndex, group placement.GroupID,
	evidence []groupEvidence,
) bool {
	_, isMoving := clusterMap.FindMove(index)
	if state.Phase != suspension.PhaseActive || isMoving {
		return false
	}
	partners := listUnsuspended(clusterMap, state, index)
	if len(partners) != pairGroupCount || !slices.Contains(partners, group) {
		return false
	}
	partner := partners[1-slices.Index(partners, group)]
	return evidence[partner].countDonors(func(status DonorStatus) bool {
		merged := status.Suspension.Merged
		return status.IsReady && isCompleteAndDurable(status) && status.Suspension.State == *state &&
			merged.Term == state.Term && merged.MapVersion >= clusterMap.GetRangeVersion(index)
	}) >= placement.MinActiveMemberCount
}

func listUnsuspended(
	clusterMap *placement.Map, state *suspension.State, index placement.RangeIndex,
) []placement.GroupID {
	primaries := clusterMap.Ranges[index]
	return slices.DeleteFunc(primaries[:], func(group placement.GroupID) bool {
		return state.IsSuspended(clusterMap, group)
	})
}

// createMergeMark returns the mark of a merge under clusterMap. That of a pair omits the key ranges that are moving,
// and the end of a move does not raise the version of its range.
func createMergeMark(clusterMap *placement.Map, state *suspension.State) suspension.MergeMark {
	if state.Phase == suspension.PhaseActive {
		return suspension.MergeMark{Term: state.Term, MapVersion: getSettledVersion(clusterMap)}
	}
	return suspension.MergeMark{Term: state.Term, MapVersion: clusterMap.Version}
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
	isReturning := state.IsSuspended(clusterMap, s.Self.Group)
	if isReturning && state.Phase != suspension.PhaseMerging || !isReturning && state.Phase != suspension.PhaseActive {
		return nil
	}
	ranges, shared := s.listMergedRanges(clusterMap, state)
	isMerged := make([]bool, len(shared))
	s.RunAll(len(shared), func(index int) {
		if source := (partner{group: placement.GroupID(index), ranges: shared[index]}); len(source.ranges) > 0 {
			isMerged[index] = s.pullFencedVoters(ctx, clusterMap, state, source)
		}
	})
	for _, index := range ranges {
		if !slices.ContainsFunc(listUnsuspended(clusterMap, state, index), func(group placement.GroupID) bool {
			return isMerged[group] && slices.Contains(shared[group], index)
		}) {
			return fmt.Errorf("too few members of the groups %v of key range %d answer in the present suspension",
				listUnsuspended(clusterMap, state, index), index)
		}
	}
	if isReturning {
		// A pair may have promised a higher ballot, so that an earlier vote must not complete a later pair's quorum.
		s.Replica.DiscardVotes(ranges)
	}
	if err := s.syncStorage(ctx); err != nil {
		return err
	}
	s.Suspensions.MarkMerged(mark)
	s.Logger.Info("merged the records for a suspension", "phase", state.Phase, "ranges", len(ranges))
	return nil
}

// listMergedRanges returns the key ranges that this group must merge, and those that each other group can donate.
func (s *Service) listMergedRanges(
	clusterMap *placement.Map, state *suspension.State,
) (ranges []placement.RangeIndex, shared [][]placement.RangeIndex) {
	shared = make([][]placement.RangeIndex, len(clusterMap.Groups))
	for _, index := range s.allRanges {
		donors := listUnsuspended(clusterMap, state, index)
		_, isMoving := clusterMap.FindMove(index)
		// No group recovers from its partner during a move.
		if !slices.Contains(clusterMap.Ranges[index][:], s.Self.Group) ||
			state.Phase == suspension.PhaseActive && (isMoving || len(donors) != pairGroupCount) {
			continue
		}
		ranges = append(ranges, index)
		for _, group := range donors {
			if group != s.Self.Group && !clusterMap.IsRemoved(group) && !isMovingTo(clusterMap, index, group) {
				shared[group] = append(shared[group], index)
			}
		}
	}
	return ranges, shared
}

// pullFencedVoters reports whether it has merged 8 voters of source that had reached the term of state at one instant.
// That group then completes no quorum of an earlier term.
func (s *Service) pullFencedVoters(
	ctx context.Context, clusterMap *placement.Map, state *suspension.State, source partner,
) bool {
	var joinVersion uint64
	for _, index := range source.ranges {
		joinVersion = max(joinVersion, getJoinVersion(clusterMap, index, source.group))
	}
	isFenced := func(status DonorStatus) bool {
		return status.IsReady && status.InheritedVersion >= joinVersion && status.Suspension.State.Term == state.Term
	}
	var donors groupEvidence
	for offset := range placement.GroupSize {
		if donors.merged.Count()+placement.GroupSize-offset < placement.WriteMemberCount ||
			donors.merged.Count() == placement.WriteMemberCount {
			break
		}
		// The members start at different donors, which share the transfer.
		member := (s.Self.Member + placement.MemberIndex(offset)) % placement.GroupSize
		donor := placement.NodeID{Group: source.group, Member: member}
		status, err := s.pullRecords(ctx, donor, source.ranges, replica.ScopeAll, isFenced)
		if err == nil && isFenced(status) {
			donors.addDonor(member, status)
		}
	}
	s.removeRestartedDonors(ctx, source.group, &donors)
	return donors.merged.Count() >= placement.WriteMemberCount
}
