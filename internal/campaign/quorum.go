package campaign

import (
	"slices"

	"sharevault/internal/placement"
)

const (
	readQuorumGroupCount  = 2
	writeQuorumGroupCount = 3
)

// availability tells which requests have their quorums under a set of faults. It
// counts only groups that can hold an active epoch.
type availability struct {
	// getMap returns the latest map, which may have more groups than the faults know.
	getMap func() *placement.Map
	// firstGroups holds the first group of each site, whose faults a later group shares.
	firstGroups     map[int]placement.GroupID
	isGroupActive   []bool
	isSiteIsolated  []bool
	activeSiteCount int
	hasFaults       bool
}

func newAvailability(clusterMap *placement.Map, faults []Fault) *availability {
	a := &availability{
		getMap:         func() *placement.Map { return clusterMap },
		firstGroups:    map[int]placement.GroupID{},
		isGroupActive:  make([]bool, len(clusterMap.Groups)),
		isSiteIsolated: make([]bool, len(clusterMap.Sites)),
		hasFaults:      len(faults) > 0,
	}
	unavailable := memberSets{}
	for _, fault := range faults {
		// These nodes run until the end of the round.
		if fault.Kind != Rollback && fault.Kind != Corrupt && !fault.Kind.isSlowdown() {
			unavailable.addNodes(fault.nodes)
		}
		if fault.Kind == Partition && fault.isSite {
			a.isSiteIsolated[clusterMap.GetSite(fault.nodes[0].Group)] = true
		}
	}
	activeSites := map[int]bool{}
	for index, group := range slices.Backward(clusterMap.Groups) {
		if group.State == placement.GroupRemoved {
			continue
		}
		a.firstGroups[group.Site] = placement.GroupID(index)
		if placement.GroupSize-unavailable[placement.GroupID(index)].Count() >= placement.MinActiveMemberCount {
			a.isGroupActive[index], activeSites[group.Site] = true, true
		}
	}
	a.activeSiteCount = len(activeSites)
	return a
}

func (a *availability) hasQuorum(clientSite int, path string, isWrite bool) bool {
	activeCount, clusterMap := 0, a.getMap()
	for _, group := range clusterMap.GetPrimaries(clusterMap.HashPath(path)) {
		if clusterMap.IsRemoved(group) {
			continue
		}
		if int(group) >= len(a.isGroupActive) {
			group = a.firstGroups[clusterMap.GetSite(group)]
		}
		if a.isGroupActive[group] {
			activeCount++
		}
	}
	switch {
	case a.isSiteIsolated[clientSite]:
		return false
	case isWrite:
		return activeCount >= writeQuorumGroupCount && a.activeSiteCount >= placement.StripeCount
	default:
		return activeCount >= readQuorumGroupCount
	}
}
