package audit

import (
	"cmp"
	"slices"

	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/storage/msglog"
)

// unknownInterval is a time, from From to just before Until, in which a node can have run without leaving a
// record in the audited logs. That is the default for all time between the addition and the removal of its
// group. Only a chain, or the link between two chains, is evidence against it.
type unknownInterval struct {
	gap
	// isAwaited is true if that evidence is still expected: the node is in service, and no loss is declared.
	isAwaited bool
}

// listUnknownIntervals returns those of node. They may overlap.
func (a *auditor) listUnknownIntervals(node placement.NodeID) (intervals []unknownInterval) {
	subject, group := getNodeParty(node, 0), a.getGroup(node.Group)
	addInterval := func(from, until uint64, isAwaited bool) {
		// The clock of a replacement can be behind, and no interval is empty.
		from = max(from, group.AddedAt)
		if until = max(until, from+1); group.RemovedAt != 0 {
			until = min(until, group.RemovedAt)
		}
		if from < until {
			intervals = append(intervals, unknownInterval{gap{Subject: subject, From: from, Until: until}, isAwaited})
		}
	}
	lives, previous := a.lives[subject], new(chain)
	for index, life := range lives {
		if from := a.findUnknownStart(lives, index); from != never {
			addInterval(from, life.StartedAt, previous.hasBacklog)
		}
		previous = life
	}
	// A seal or a declared stop fixes the end of one chain, and excludes no later life.
	addInterval(previous.EndedAt, never,
		previous.hasBacklog || !a.isOutOfService(node) && a.findTailDeclaration(subject) == never)
	for _, lost := range a.Gaps {
		if lost.Subject == subject {
			addInterval(lost.From, lost.Until, false)
		}
	}
	for _, lost := range a.listRetiredLosses(subject, lives, a.round.getRetirement(subject).EndedAt) {
		addInterval(lost.From, lost.Until, false)
	}
	return intervals
}

// listRetiredLosses returns [retirement.Losses], and the periods before lives of the loss statements
// that were signed before signedBefore. The last period is the latest.
func (a *auditor) listRetiredLosses(subject party, lives []*chain, signedBefore uint64) []gap {
	losses := slices.Clone(a.round.getRetirement(subject).Losses)
	for _, declared := range a.statements[subject] {
		if !declared.isLoss || declared.unixMicroseconds >= signedBefore || len(lives) == 0 {
			continue
		}
		lost := gap{
			Subject: subject, From: a.findLossStart(declared, lives),
			Until: min(declared.unixMicroseconds, lives[0].StartedAt),
		}
		if lost.From < lost.Until && !slices.ContainsFunc(losses, lost.isWithin) {
			losses = append(losses, lost)
		}
	}
	slices.SortFunc(losses, func(first, second gap) int { return cmp.Compare(first.Until, second.Until) })
	return losses
}

// isLinkedTo reports whether successor, which may be nil, names the end of c.
func (c *chain) isLinkedTo(successor *chain) bool {
	return successor != nil && successor.Predecessor != nil && *successor.Predecessor == c.End
}

// findUnknownStart returns the start of the unknown interval before lives[index]. It returns never if the link
// in its header shows that the node was stopped, and no statement revokes that link.
func (a *auditor) findUnknownStart(lives []*chain, index int) uint64 {
	life, stoppedAt := lives[index], uint64(0)
	retiredAt := a.round.getRetirement(life.Owner).EndedAt
	// The findings about the time up to the end of a retired life's stop are already permanent.
	isLinked := life.Predecessor == nil && life.Owner.Incarnation <= 1 || retiredAt != 0
	if index > 0 {
		isLinked, stoppedAt = lives[index-1].isLinkedTo(life), lives[index-1].EndedAt
	}
	if !isLinked {
		return stoppedAt
	}
	var from uint64 = never
	for _, declared := range a.statements[life.Owner.getSubject()] {
		start := a.findLossStart(declared, lives)
		if declared.isLoss && max(stoppedAt, retiredAt) < declared.unixMicroseconds && start < life.StartedAt {
			from = min(from, max(start, stoppedAt))
		}
	}
	return from
}

// findLossStart returns the earliest time that the loss in declared can concern. That is the time from the operator,
// also in a later statement whose period contains declared. Otherwise it is the start of the last of lives that visibly
// lacks its end. If none does, the loss can be anywhere: a restored disk has valid links, because it names the end that
// it had when it was copied.
func (a *auditor) findLossStart(declared *statement, lives []*chain) uint64 {
	if since := declared.findDeclaredStart(a.statements[declared.subject]); since != 0 {
		return since
	}
	for index, life := range slices.Backward(lives) {
		isBroken := life.Seal != msglog.SealClosed && life.EndedAt < declared.unixMicroseconds
		if index+1 < len(lives) {
			// A replaced machine can log for a moment after the statement.
			isBroken = !life.isLinkedTo(lives[index+1]) && a.subtractMargin(life.EndedAt) <= declared.unixMicroseconds
		}
		if isBroken && life.StartedAt <= declared.unixMicroseconds {
			return life.StartedAt
		}
	}
	retired := a.round.getRetirement(declared.subject)
	// A state before format 5 has no UnlinkedAt.
	if retired.EndedAt != 0 && lives[0].Predecessor == nil {
		return lives[0].StartedAt
	}
	return max(retired.UnlinkedAt, retired.LostUntil)
}
