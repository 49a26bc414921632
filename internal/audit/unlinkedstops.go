package audit

import (
	"cmp"
	"slices"
	"sort"

	"sharevault/internal/placement"
)

// unloggedPeriod is a time in which a node can have run without leaving a chain in the audited logs.
type unloggedPeriod struct {
	period
	// life precedes the period.
	life *chain
	// isDeclared is true if a loss was declared for the period, or it lies between a declared stop and an unlinked
	// successor or a removal. The statement of a stop describes one chain, and excludes no later life.
	isDeclared bool
}

// isLinkedTo reports whether successor, which may be nil, names the end of c.
func (c *chain) isLinkedTo(successor *chain) bool {
	return successor != nil && successor.Predecessor != nil && *successor.Predecessor == c.End
}

// listUnloggedPeriods returns the periods before successors that are unlinked or follow a declared loss, and
// those after last lives, which only a removal ends.
func (a *auditor) listUnloggedPeriods() (periods []unloggedPeriod) {
	for node := range a.options.Map.AllNodesWithRemoved() {
		lives := a.lives[getNodeParty(node, 0)]
		for index, life := range lives {
			unlogged := period{from: max(life.EndedAt, a.getGroup(node.Group).AddedAt)}
			isLost := a.isLossDeclaredAfter(life, lives[index+1:])
			switch isLast := index+1 == len(lives); {
			case life.hasBacklog:
			case isLast && !a.isOutsideCluster(node.Group):
				unlogged.until = never
			case isLast:
				unlogged.until = a.getGroup(node.Group).RemovedAt
			case life.IsFinished && (isLost || !life.isLinkedTo(lives[index+1])):
				unlogged.until = lives[index+1].StartedAt
			}
			if unlogged.from < unlogged.until {
				periods = append(periods, unloggedPeriod{unlogged, life, isLost || unlogged.until != never && a.isStopped(life)})
			}
		}
	}
	return periods
}

// isLossDeclaredAfter reports whether a statement can describe a loss between life and the first of successors.
// A link does not exclude one, because a restored disk names the end that it had when it was copied.
func (a *auditor) isLossDeclaredAfter(life *chain, successors []*chain) bool {
	var until uint64 = never
	if len(successors) > 0 {
		next := successors[0]
		// A statement within the margin of a lost tail describes that tail.
		if until = next.EndedAt; len(successors) > 1 && !next.isLinkedTo(successors[1]) {
			until = max(next.StartedAt, a.subtractMargin(until))
		}
	}
	return slices.ContainsFunc(a.statements[life.Owner.getSubject()], func(declared *statement) bool {
		return declared.isLoss && life.EndedAt < declared.unixMicroseconds && declared.unixMicroseconds <= until
	})
}

// checkUnlinkedStops lowers the claims if groups of two sites can have run without logs, and the period of some
// member is declared. In a round, it follows [auditor.advanceProof], so that no log in transit counts.
func (a *auditor) checkUnlinkedStops() {
	checkedUntil := a.until
	if a.round != nil {
		// A run with an earlier deadline also retires the chains up to ProvedUntil.
		checkedUntil = max(checkedUntil, a.round.ProvedUntil)
	}
	periods, proofEnd := a.listUnloggedPeriods(), min(checkedUntil, a.findProofEnd())
	isDeclared := func(p unloggedPeriod) bool { return p.isDeclared }
	if !slices.ContainsFunc(periods, isDeclared) {
		return
	}
	var latest uint64
	for _, candidate := range periods {
		if candidate.from >= proofEnd {
			continue
		}
		selected := a.selectUnloggedGroups(periods, candidate.from)
		if !slices.ContainsFunc(selected, isDeclared) {
			continue
		}
		until := a.findOverlapEnd(selected)
		for _, overlapping := range selected {
			overlapping.life.unloggedSitesUntil = max(overlapping.life.unloggedSitesUntil, until)
		}
		if candidate.from < a.until {
			latest = max(latest, until)
		}
	}
	if latest != 0 {
		a.revocable.addUnloggedSites(latest)
	}
}

// findOverlapEnd returns the time from which too few of selected remain for [auditor.selectUnloggedGroups],
// or else a.until.
func (a *auditor) findOverlapEnd(selected []unloggedPeriod) uint64 {
	slices.SortFunc(selected, func(first, second unloggedPeriod) int { return cmp.Compare(first.until, second.until) })
	index := sort.Search(len(selected), func(index int) bool { return a.selectUnloggedGroups(selected, selected[index].until) == nil })
	if selected[index].until == never {
		return a.until
	}
	return selected[index].until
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
	f.addOverlap(allClaims, until, "groups of two sites can have run without logs before %s, and their later logs do not exclude that",
		formatTime(getTime(until)))
}
