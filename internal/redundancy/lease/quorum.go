// Package lease records the leases of a member in other sites, and collects them after its start.
//
// A member grants bindings only under a lease that [Witnesses.RecordLeases] has recorded. After a start,
// it may trust its disk only if that has closed the latest lease that [Witnesses.CollectLeases] finds.
// The two quorums share at least two witnesses, so a rollback of the member's site is detected even if
// one witness has lost its disks too. model/lease.pml checks this.
package lease

import (
	"cmp"
	"slices"

	"github.com/wayward-custody/sharevault/internal/core/placement"
)

const (
	// maxRequestCount bounds the witnesses that are asked first to record a lease. A majority of them must.
	maxRequestCount = 5
	// minIntersectionCount witnesses of a lease answer a starting member.
	minIntersectionCount = 2
)

// ListWitnessGroups returns the groups that may record the leases of self, one in each other site: the
// lower identifiers in descending order, then the higher ones. An added group, which has no history,
// thus displaces none. Earlier releases recorded leases only in the first 3.
func ListWitnessGroups(clusterMap *placement.Map, self placement.GroupID) (witnesses []placement.GroupID) {
	sites := placement.SiteSet(0).Add(clusterMap.GetSite(self))
	for index := range clusterMap.Groups {
		group := placement.GroupID(index)
		if group < self {
			group = self - 1 - group
		}
		if site := clusterMap.GetSite(group); !sites.Contains(site) && !clusterMap.IsRemoved(group) {
			witnesses, sites = append(witnesses, group), sites.Add(site)
		}
	}
	return witnesses
}

// quorum holds the rules for the leases of one group under one map.
type quorum struct {
	clusterMap *placement.Map
	ownRegion  string
	witnesses  []placement.GroupID
	// A lease needs recordCount witnesses, of which remoteCount are outside ownRegion.
	recordCount, remoteCount int
}

func newQuorum(clusterMap *placement.Map, self placement.GroupID) *quorum {
	q := &quorum{clusterMap: clusterMap, witnesses: ListWitnessGroups(clusterMap, self)}
	q.ownRegion = q.getRegion(self)
	// Half of 4 witnesses suffice, because leases need not intersect each other.
	q.recordCount = max((min(len(q.witnesses), maxRequestCount)+1)/2, minIntersectionCount)

	// All sites of the own region may return from snapshots together, and so count as one witness,
	// unless the outage of one other region would then prevent leases.
	remoteCounts, largestCount := map[string]int{}, 0
	for _, group := range q.witnesses {
		if region := q.getRegion(group); region != q.ownRegion {
			remoteCounts[region]++
			largestCount = max(largestCount, remoteCounts[region])
		}
	}
	if q.countRemote(q.witnesses)-largestCount >= q.recordCount-1 {
		q.remoteCount = q.recordCount - 1
	}
	return q
}

func (q *quorum) getRegion(group placement.GroupID) string {
	return q.clusterMap.Sites[q.clusterMap.GetSite(group)].Region
}

func (q *quorum) countRemote(groups []placement.GroupID) (count int) {
	for _, group := range groups {
		if q.getRegion(group) != q.ownRegion {
			count++
		}
	}
	return count
}

// selectRecorders returns those of the reachable groups, which it reorders, that are asked to record a
// lease. It takes from the regions in turn, and from the own region last.
func (q *quorum) selectRecorders(groups []placement.GroupID) []placement.GroupID {
	ranks, regionCounts := map[placement.GroupID]int{}, map[string]int{}
	for _, group := range groups {
		region := q.getRegion(group)
		if ranks[group] = 2 * regionCounts[region]; region == q.ownRegion {
			ranks[group]++
		}
		regionCounts[region]++
	}
	slices.SortStableFunc(groups, func(a, b placement.GroupID) int { return cmp.Compare(ranks[a], ranks[b]) })
	return groups[:min(len(groups), maxRequestCount)]
}

// isRecordQuorum reports whether a lease may be used once groups, which are distinct witnesses, hold it.
func (q *quorum) isRecordQuorum(groups []placement.GroupID) bool {
	return len(groups) >= q.recordCount && q.countRemote(groups) >= q.remoteCount
}

// isCollectQuorum reports whether groups, which are distinct witnesses, know every lease that a disk may
// lack. Unless hasSameMap is true, such a lease may be of a release or a map with a smaller record quorum.
func (q *quorum) isCollectQuorum(groups []placement.GroupID, hasSameMap bool) bool {
	absentCount := len(q.witnesses) - len(groups)
	return absentCount == 0 || hasSameMap && q.recordCount-absentCount >= minIntersectionCount
}
