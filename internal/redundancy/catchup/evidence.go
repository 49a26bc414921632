package catchup

import (
	"fmt"
	"slices"

	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/suspension"
)

// minCoveringCount members of a group have each write that it acknowledged. They can miss the 4 members of an
// accept quorum.
const minCoveringCount = suspension.CurrentMemberCount

// groupEvidence is what a recovery obtained from the members of one group.
type groupEvidence struct {
	// merged holds the members whose records were merged, and statuses what each reported before that.
	merged   placement.MemberSet
	statuses [placement.GroupSize]DonorStatus
	// isRemoved is true if the map has removed the group.
	isRemoved bool
}

// newEvidence returns an element without donors for each group of clusterMap.
func newEvidence(clusterMap *placement.Map) []groupEvidence {
	evidence := make([]groupEvidence, len(clusterMap.Groups))
	for group := range evidence {
		evidence[group].isRemoved = clusterMap.IsRemoved(placement.GroupID(group))
	}
	return evidence
}

func (e *groupEvidence) addDonor(member placement.MemberIndex, status DonorStatus) {
	e.merged, e.statuses[member] = e.merged.Add(member), status
}

func (e *groupEvidence) countDonors(isCounted func(DonorStatus) bool) (count int) {
	for member := range e.merged.All() {
		if isCounted(e.statuses[member]) {
			count++
		}
	}
	return count
}

// countCompleteDisks counts the donors whose disks are neither new nor damaged. Each may be a snapshot.
func (e *groupEvidence) countCompleteDisks() int {
	return e.countDonors(func(status DonorStatus) bool { return status.IsComplete })
}

// isCovering reports whether the donors have every acknowledged write that their group recorded, unless their disks
// were restored without any evidence.
func (e *groupEvidence) isCovering() bool {
	return e.countDonors(func(status DonorStatus) bool { return status.IsComplete && !status.Disk.IsRestored }) >= minCoveringCount
}

func hasDurableGenerations(status DonorStatus) bool { return !status.HasVolatileGenerations }

func isCompleteAndDurable(status DonorStatus) bool {
	return status.IsComplete && hasDurableGenerations(status)
}

// isCurrent reports whether the donors have every acknowledged write that their group recorded in a
// key range that it joined at joinVersion, whichever disks were rolled back.
func (e *groupEvidence) isCurrent(joinVersion uint64) bool {
	return e.selectCurrent(joinVersion).Count() >= minCoveringCount
}

func (e *groupEvidence) selectCurrent(joinVersion uint64) (members placement.MemberSet) {
	for member := range e.merged.All() {
		if status := &e.statuses[member]; status.IsComplete && status.IsReady && status.InheritedVersion >= joinVersion {
			members = members.Add(member)
		}
	}
	return members
}

// isCurrentIn is [groupEvidence.isCurrent] for group in one key range.
func (e *groupEvidence) isCurrentIn(clusterMap *placement.Map, index placement.RangeIndex, group placement.GroupID) bool {
	members := e.selectCurrent(0)
	for member := range members.All() {
		if !hasOwnVotes(clusterMap, index, placement.NodeID{Group: group, Member: member}, &e.statuses[member]) {
			members = members.Remove(member)
		}
	}
	return members.Count() >= minCoveringCount
}

// hasOwnVotes reports whether donor, which has caught up, has each vote that it has cast in a key range. A member that
// has not inherited it counts only as a substitute, because any other may have voted, and then have recovered under a
// map without the key range.
func hasOwnVotes(clusterMap *placement.Map, index placement.RangeIndex, donor placement.NodeID, status *DonorStatus) bool {
	return status.InheritedVersion >= getJoinVersion(clusterMap, index, donor.Group) ||
		isMovingTo(clusterMap, index, donor.Group) && clusterMap.IsSubstitute(index, donor, status.Life)
}

// hasLostDisks reports whether the group cannot supply 7 complete disks, however long a recovery waits.
func (e *groupEvidence) hasLostDisks() bool {
	return e.isRemoved || e.countDonors(hasDurableGenerations) >= placement.MinActiveMemberCount &&
		e.merged.Count()-e.countCompleteDisks() > placement.GroupSize-placement.MinActiveMemberCount
}

// findRangeGap returns what evidence, which is indexed by group, lacks for one set of primary groups of a key range.
//
// The current groups suffice if one of them holds each acknowledged write. A group that has restarted may have been
// rolled back, so otherwise the recovery must hear all 4, and those that are not known to be must hold each such
// write. A proposal that is only chosen is on 4 members of 2 groups.
// That takes 3 groups with 7 complete disks, or all that exist. Those must also store the generation, so a group with
// full disks can only be the fourth.
func findRangeGap(
	clusterMap *placement.Map, index placement.RangeIndex, primaries [placement.StripeCount]placement.GroupID,
	suspended placement.StripeSet, evidence []groupEvidence,
) EvidenceGap {
	var gap EvidenceGap
	var completeCount, heardCount int
	current, covering := suspension.Holders{MaybeSuspended: suspended}, suspension.Holders{MaybeSuspended: suspended}
	for stripe, group := range primaries {
		donors := &evidence[group]
		if donors.isCurrentIn(clusterMap, index, group) {
			current.Groups |= 1 << stripe
		}
		if donors.isCovering() {
			covering.Groups |= 1 << stripe
		}
		if donors.countCompleteDisks() >= minCoveringCount || donors.hasLostDisks() {
			heardCount++
		}
		if donors.countDonors(isCompleteAndDurable) >= placement.MinActiveMemberCount {
			completeCount++
		} else if !donors.hasLostDisks() {
			gap.AbsentGroups = append(gap.AbsentGroups, group)
		}
	}
	isFresh := current.CountFewest() > 0 || heardCount == placement.StripeCount && covering.CountFewest() > 0
	if completeCount >= placement.WriteGroupCount && isFresh {
		return EvidenceGap{}
	}
	// A write that only one covering group holds is lost by one rollback.
	gap.LacksDisks = !isFresh && covering.CountFewest() < restoredSiteCount
	return gap
}

// findGap returns what evidence lacks for the key ranges of this group. Until a move has
// finished, votes count under the previous primary groups as well as the new ones.
func (s *Service) findGap(
	clusterMap *placement.Map, state *suspension.State, evidence []groupEvidence,
) (EvidenceGap, error) {
	var gap EvidenceGap
	latest := s.Map.Get()
	for _, index := range s.allRanges {
		if latest.KeepsRange(s.Self.Group, index) && latest.GetRangeVersion(index) != clusterMap.GetRangeVersion(index) {
			return gap, fmt.Errorf("key range %d moved during the recovery", index)
		}
		for _, primaries := range clusterMap.ListVotingGroups(index) {
			if isRestoredByPartner(clusterMap, state, index, primaries, s.Self.Group, evidence) {
				continue
			}
			if slices.Contains(primaries[:], s.Self.Group) {
				gap.AddGap(findRangeGap(clusterMap, index, primaries,
					state.GetSuspendedStripes(clusterMap, index, primaries), evidence))
			}
		}
	}
	return gap, nil
}
