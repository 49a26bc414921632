package campaign

import (
	"slices"
	"time"

	"github.com/wayward-custody/sharevault/internal/core/placement"
)

const readQuorumGroupCount = 2

// availability tells which requests have their quorums under a set of faults. It
// counts only groups that can hold an active epoch.
type availability struct {
	// getMap returns the latest map, which may have more groups than the faults know.
	getMap func() *placement.Map
	// firstGroups holds the first group of each site, whose faults a later group shares.
	firstGroups map[int]placement.GroupID
	// workingMembers holds, by group, the members without a fault, or none if they cannot hold an active epoch.
	workingMembers []placement.MemberSet
	isSiteIsolated []bool
	// activeSites holds the sites that have a group with working members.
	activeSites placement.SiteSet
	hasFaults   bool
	startedAt   time.Time
}

func newAvailability(clusterMap *placement.Map, faults []Fault) *availability {
	a := &availability{
		getMap:         func() *placement.Map { return clusterMap },
		firstGroups:    map[int]placement.GroupID{},
		workingMembers: make([]placement.MemberSet, len(clusterMap.Groups)),
		isSiteIsolated: make([]bool, len(clusterMap.Sites)),
		hasFaults:      len(faults) > 0,
		startedAt:      time.Now(),
	}
	unavailable := memberSets{}
	for _, fault := range faults {
		// These nodes run until the end of the round.
		if fault.Kind != Rollback && fault.Kind != Corrupt && !fault.Kind.isSlowdown() {
			unavailable.addNodes(fault.nodes)
		}
		if fault.Kind == Partition && fault.isSite {
			for _, node := range fault.nodes {
				a.isSiteIsolated[clusterMap.GetSite(node.Group)] = true
			}
		}
	}
	for index, group := range slices.Backward(clusterMap.Groups) {
		if group.State == placement.GroupRemoved {
			continue
		}
		a.firstGroups[group.Site] = placement.GroupID(index)
		members := placement.AllMembers &^ unavailable[placement.GroupID(index)]
		if members.Count() >= placement.MinActiveMemberCount {
			a.workingMembers[index], a.activeSites = members, a.activeSites.Add(group.Site)
		}
	}
	return a
}

func (a *availability) hasQuorum(clientSite int, path string, isWrite bool) bool {
	clusterMap := a.getMap()
	layout := clusterMap.GetLayout(clusterMap.HashPath(path))
	var voters placement.VoterSet
	activeCount := 0
	for stripe, group := range layout.Primaries {
		if clusterMap.IsRemoved(group) {
			continue
		}
		if int(group) >= len(a.workingMembers) {
			group = a.firstGroups[clusterMap.GetSite(group)]
		}
		if voters[stripe] = a.workingMembers[group]; voters[stripe] != 0 {
			activeCount++
		}
	}
	switch {
	case a.isSiteIsolated[clientSite]:
		return false
	case isWrite:
		// The sites of such a cluster suffice for two handoffs.
		if layout.Pair = a.findPair(clusterMap, layout.Key); layout.Pair.Term != 0 {
			return layout.IsWriteQuorum(voters)
		}
		failedStripe := slices.Index(voters[:], 0)
		return layout.IsWriteQuorum(voters) && (failedStripe < 0 || a.hasHandoffSite(clusterMap, &layout, failedStripe))
	default:
		return activeCount >= readQuorumGroupCount && a.canConfirmReads(clusterMap)
	}
}

// hasHandoffSite reports whether an active site without a primary group can take stripe within the region limit.
func (a *availability) hasHandoffSite(clusterMap *placement.Map, layout *placement.Layout, stripe int) bool {
	return slices.ContainsFunc(clusterMap.ListHandoffGroups(layout.Key), func(group placement.GroupID) bool {
		stripeCount := 1
		for other, primary := range layout.Primaries {
			if other != stripe && clusterMap.GetRegion(primary) == clusterMap.GetRegion(group) {
				stripeCount++
			}
		}
		return a.activeSites.Contains(clusterMap.GetSite(group)) && !clusterMap.ExceedsRegionLimit(stripeCount)
	})
}
