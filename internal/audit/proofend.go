package audit

import (
	"cmp"
	"maps"
	"slices"

	"sharevault/internal/placement"
)

// findProofEnd returns the time after which nodes of two sites could have restarted and exchanged material
// without a record in any log that the audit has, or else never. Statements do not extend it, because
// one can follow such a life.
func (a *auditor) findProofEnd() uint64 {
	var latest uint64
	logEnds := map[placement.NodeID]uint64{}
	for _, life := range a.chains {
		if node := life.Owner.Node; life.Owner.isNode() {
			logEnds[node] = max(logEnds[node], life.StartedAt, life.EndedAt)
			latest = max(latest, logEnds[node])
		}
	}
	if siteEnds := a.listSiteEnds(logEnds); len(siteEnds) > 1 {
		return min(latest, siteEnds[1])
	}
	return cmp.Or(latest, never)
}

// listSiteEnds returns, in ascending order, the time for each site after which one of its groups has enough
// members without a log for an active epoch.
func (a *auditor) listSiteEnds(logEnds map[placement.NodeID]uint64) []uint64 {
	siteEnds := map[int]uint64{}
	for group := range placement.GroupID(len(a.options.Map.Groups)) {
		var memberEnds []uint64
		for member := range placement.AllMembers.All() {
			memberEnds = append(memberEnds, logEnds[placement.NodeID{Group: group, Member: member}])
		}
		slices.Sort(memberEnds)
		// checkContinuity reports the members that have no log at all.
		if groupEnd := memberEnds[placement.MinActiveMemberCount-1]; groupEnd != 0 && !a.isOutsideCluster(group) {
			site := a.options.Map.Groups[group].Site
			siteEnds[site] = min(cmp.Or(siteEnds[site], never), max(groupEnd, a.getGroup(group).AddedAt))
		}
	}
	return slices.Sorted(maps.Values(siteEnds))
}

// listEndedLogs returns the names of the nodes in service whose logs end at or before instant.
func (a *auditor) listEndedLogs(instant uint64) (names []string) {
	for subject := range a.lives {
		if a.isClusterNode(&subject) && !a.isOutOfService(subject.Node) && a.findLastEvidence(subject, never) <= instant {
			names = append(names, subject.String())
		}
	}
	return names
}
