package audit

import (
	"slices"

	"sharevault/internal/placement"
)

// unloggedPeriod is a time in which a node can have run without leaving a chain in the audited logs.
type unloggedPeriod struct {
	period
	// life precedes the period.
	life *chain
}

// isLinkedTo reports whether successor, which may be nil, names the end of c.
func (c *chain) isLinkedTo(successor *chain) bool {
	return successor != nil && successor.Predecessor != nil && *successor.Predecessor == c.End
}

// listUnloggedPeriods returns the periods before unlinked successors, and those after last lives, which only a removal ends.
func (a *auditor) listUnloggedPeriods() (periods []unloggedPeriod) {
	for node := range a.options.Map.AllNodesWithRemoved() {
		lives := a.lives[getNodeParty(node, 0)]
		for index, life := range lives {
			from := max(life.EndedAt, a.getGroup(node.Group).AddedAt)
			switch isLast := index+1 == len(lives); {
			case life.hasBacklog:
			case isLast && !a.isOutsideCluster(node.Group):
				periods = append(periods, unloggedPeriod{period{from, never}, life})
			case isLast && from < a.getGroup(node.Group).RemovedAt:
				periods = append(periods, unloggedPeriod{period{from, a.getGroup(node.Group).RemovedAt}, life})
			case !isLast && life.IsFinished && !life.isLinkedTo(lives[index+1]):
				periods = append(periods, unloggedPeriod{period{from, lives[index+1].StartedAt}, life})
			}
		}
	}
	return periods
}

// checkUnlinkedStops lowers the claims if groups of two sites can have run between a declared stop and a
// successor that is not linked to it. The statement describes one chain, and excludes no later life.
func (a *auditor) checkUnlinkedStops() {
	periods, proofEnd := a.listUnloggedPeriods(), min(a.until, a.findProofEnd())
	isUnlinkedStop := func(p unloggedPeriod) bool { return p.until != never && a.isStopped(p.life) }
	if !slices.ContainsFunc(periods, isUnlinkedStop) {
		return
	}
	var latest uint64
	for _, candidate := range periods {
		if candidate.from >= proofEnd {
			continue
		}
		for _, overlapping := range a.selectUnloggedGroups(periods, candidate.from) {
			if isUnlinkedStop(overlapping) {
				overlapping.life.precedesUnloggedSites, latest = true, max(latest, overlapping.until)
			}
		}
	}
	if latest != 0 {
		a.revocable.addUnloggedSites(latest)
	}
}

// selectUnloggedGroups returns the periods that contain instant, of the groups in which they suffice for
// an active epoch. It returns nil unless those groups are in two sites.
func (a *auditor) selectUnloggedGroups(periods []unloggedPeriod, instant uint64) (selected []unloggedPeriod) {
	groups, sites := map[placement.GroupID][]unloggedPeriod{}, map[int]bool{}
	for _, p := range periods {
		if group := p.life.Owner.Node.Group; p.from <= instant && instant < p.until {
			groups[group] = append(groups[group], p)
		}
	}
	for group, members := range groups {
		if len(members) >= placement.MinActiveMemberCount {
			selected, sites[a.options.Map.Groups[group].Site] = append(selected, members...), true
		}
	}
	if len(sites) < 2 {
		return nil
	}
	return selected
}

func (f *findings) addUnloggedSites(until uint64) {
	f.addOverlap(allClaims, until, "groups of two sites can have run without logs before %s, when a chain started that is not linked to the stopped one",
		formatTime(getTime(until)))
}
