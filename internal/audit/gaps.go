package audit

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"github.com/wayward-custody/sharevault/internal/storage/msglog"
)

// gap is a period without a log, in Unix microseconds. It is part of the saved state.
type gap struct {
	Subject     party
	From, Until uint64
	// ActiveUntil, unless it is zero, is the earlier time from which the node was in no epoch.
	ActiveUntil uint64
	// SilentChain is set if a client's chain ends at From, and nobody declared a loss.
	SilentChain msglog.ChainID
	// IsOverdue marks the undeclared tail of a node that is in no epoch. It is never saved.
	IsOverdue bool
	// HasUnknownEpochs marks a gap from the state of format 1.
	HasUnknownEpochs bool
}

func (g *gap) isWithin(other gap) bool {
	return g.Subject == other.Subject && g.SilentChain == other.SilentChain && other.From <= g.From &&
		g.Until <= other.Until
}

func (g *gap) getActiveEnd() uint64 { return cmp.Or(g.ActiveUntil, g.Until) }

// deficiency is a part of a log that is absent or damaged, and existed at the time ExistedAt.
type deficiency struct {
	Gap         gap
	ExistedAt   uint64
	Description string
	// IsDamage is true if the part is corrupt. Each round reads it again.
	IsDamage bool
	// IsAmbiguous is true if a crash, a late log or a declared loss can have left the same evidence. The
	// result is then a gap, and never a violation.
	IsAmbiguous bool
}

// getChainStart returns the time in the identifier of a chain, in Unix microseconds.
func getChainStart(id msglog.ChainID) uint64 { return id.GetStartUnixMicroseconds() }

// subtractMargin returns the earliest time, at its origin, of what a peer logged at instant.
func (a *auditor) subtractMargin(instant uint64) uint64 { return instant - min(a.margin, instant) }

// newDeficiency describes a log that lacks a part from the time from until its next life.
func (a *auditor) newDeficiency(subject party, from, existedAt uint64, format string, arguments ...any) deficiency {
	lost := gap{Subject: subject, From: from, Until: a.findNextLife(subject, from)}
	return deficiency{Gap: lost, ExistedAt: existedAt, Description: fmt.Sprintf(format, arguments...)}
}

// addDeficiency resolves a part that some record names.
func (a *auditor) addDeficiency(subject party, from, existedAt uint64, format string, arguments ...any) bool {
	return a.resolveDeficiency(a.newDeficiency(subject, from, existedAt, format, arguments...))
}

// addAmbiguity resolves a part that may never have been written.
func (a *auditor) addAmbiguity(subject party, from, existedAt uint64, format string, arguments ...any) {
	lacking := a.newDeficiency(subject, from, existedAt, format, arguments...)
	lacking.IsAmbiguous = true
	a.resolveDeficiency(lacking)
}

// isTail reports whether lacking follows all that has arrived of the log of a node.
func (a *auditor) isTail(lacking *deficiency) bool {
	subject := lacking.Gap.Subject
	lives := a.lives[subject]
	return subject.isNode() && !lacking.IsDamage && (len(lives) == 0 || lacking.Gap.From >= lives[len(lives)-1].EndedAt)
}

// resolveDeficiency records a gap if an operator declared a loss after the part existed.
// Otherwise it is a finding, unless a continuous audit can still expect that part.
func (a *auditor) resolveDeficiency(lacking deficiency) (isDeclared bool) {
	subject := lacking.Gap.Subject
	if !a.round.mayBeUnread(&lacking.Gap) && a.addDeclaredGap(lacking.Gap, lacking.ExistedAt) {
		return true
	}
	if a.round == nil && !lacking.IsDamage && a.isUndeclaredReplacement(&lacking.Gap) {
		a.addOverlap(allClaims, lacking.Gap.Until, "%v was replaced, and no statement describes its log: %s", subject, lacking.Description)
	} else if a.round == nil || !a.awaitLog(&lacking) {
		// A saved state receives each log as it grows, so a tail may be in transit.
		if until := min(lacking.Gap.Until, a.until); lacking.IsAmbiguous || a.round != nil && a.isTail(&lacking) {
			a.revocable.addOverlap(allClaims, until, "%v: %s", subject, lacking.Description)
		} else {
			a.revocable.addViolation(ClaimLogIntegrity, "%v: %s", subject, lacking.Description)
			a.revocable.extendAffectedPeriod(until)
		}
		a.updateReport(func(*Report) {
			if !slices.ContainsFunc(a.undeclaredParts, lacking.Gap.isWithin) {
				a.undeclaredParts = append(a.undeclaredParts, lacking.Gap)
			}
		})
	}
	return false
}

// mayBeInDeficientPart reports whether a send near receivedAt can be in a damaged or missing
// part of the log of sender. Its absence then contradicts only log_integrity.
func (a *auditor) mayBeInDeficientPart(sender party, receivedAt uint64) bool {
	return slices.ContainsFunc(a.deficientParts, func(lost gap) bool {
		return lost.Subject == sender.getSubject() && lost.From <= receivedAt+a.margin && a.subtractMargin(receivedAt) <= lost.Until
	})
}

// mayBeInClientTail reports whether a send near receivedAt can be in a part of a client's log that has left no trace.
// Its chains are not linked, and no peer holds their checkpoints.
func (a *auditor) mayBeInClientTail(sender party, receivedAt uint64) bool {
	return !sender.isNode() && (a.HasUnidentifiedChain || slices.ContainsFunc(a.lives[sender], func(life *chain) bool {
		return life.Seal != msglog.SealClosed && life.StartedAt <= receivedAt+a.margin && life.EndedAt <= receivedAt+a.margin
	}))
}

// addScanDeficiency is for the first phase. A round resolves lacking after that phase.
func (a *auditor) addScanDeficiency(lacking deficiency) {
	if a.round == nil {
		a.resolveDeficiency(lacking)
	} else {
		a.updateReport(func(*Report) { a.round.Deficiencies = append(a.round.Deficiencies, lacking) })
	}
}

// findNextLife returns the first start of the node subject after instant, or else the largest time.
func (a *auditor) findNextLife(subject party, instant uint64) uint64 {
	for _, life := range a.lives[subject] {
		if subject.isNode() && life.StartedAt > instant {
			return life.StartedAt
		}
	}
	return math.MaxUint64
}

// addGapForSend reports whether a declared loss explains why the log of sender lacks
// the send of a payload that was received at receivedAt. No loss does if that part survives.
func (a *auditor) addGapForSend(sender party, receivedAt uint64) (isExplained bool) {
	subject := sender.getSubject()
	if a.round != nil && !subject.isNode() {
		return a.addClientGap(subject, receivedAt)
	}
	earliest, latest := a.subtractMargin(receivedAt), receivedAt+a.margin
	a.updateReport(func(*Report) {
		isExplained = slices.ContainsFunc(a.Gaps, func(lost gap) bool {
			return lost.Subject == subject && lost.From <= latest && earliest <= lost.Until
		}) || a.isInLastTail(sender, latest)
	})
	switch {
	case a.round != nil && isExplained || a.round.isRetiredLoss(subject, earliest):
		return true
	case slices.ContainsFunc(a.lives[subject], func(life *chain) bool {
		return life.StartedAt <= earliest && latest <= life.EndedAt
	}):
		return isExplained
	}
	// If some life covers receivedAt, the send is in the adjacent gap, with which this one merges.
	lost := gap{Subject: subject, From: a.findLastEvidence(subject, receivedAt), Until: receivedAt}
	if lost.From < receivedAt {
		lost.Until = a.findNextLife(subject, lost.From)
	}
	return a.addDeclaredGap(lost, earliest)
}

// isInLastTail reports whether instant follows the lost tail of a replaced incarnation. A
// paused receiver can log the last payloads of that node much later.
func (a *auditor) isInLastTail(sender party, instant uint64) bool {
	lives := a.lives[sender.getSubject()]
	index := slices.IndexFunc(lives, func(life *chain) bool { return life.Owner.Incarnation > sender.Incarnation })
	return index > 0 && lives[index-1].Owner == sender && lives[index-1].EndedAt <= instant &&
		a.isTailLost(lives[index-1])
}

// isTailLost reports whether a gap follows the last block of life.
func (a *auditor) isTailLost(life *chain) bool {
	return life.Seal != msglog.SealClosed && slices.ContainsFunc(a.Gaps, func(lost gap) bool {
		return lost.Subject == life.Owner.getSubject() && lost.From <= life.EndedAt && life.EndedAt <= lost.Until
	})
}

// addUnlocatedLosses gives each declared loss that no gap accounts for the whole
// period since the previous declaration.
func (a *auditor) addUnlocatedLosses() {
	for subject, statements := range a.statements {
		slices.SortFunc(statements, func(first, second *statement) int {
			return cmp.Compare(first.unixMicroseconds, second.unixMicroseconds)
		})
		period := gap{Subject: subject}
		for _, declared := range statements {
			if !declared.isLoss {
				continue
			}
			period.From, period.Until = cmp.Or(declared.since, period.Until), declared.unixMicroseconds
			if !slices.ContainsFunc(a.Gaps, func(lost gap) bool {
				return lost.Subject == subject && lost.From <= period.Until && lost.Until > period.From
			}) {
				a.Gaps = append(a.Gaps, period)
			}
		}
	}
}

// addDeclaredGap records lost, up to the first declaration of a loss after
// existedAt, and returns false if there is none.
func (a *auditor) addDeclaredGap(lost gap, existedAt uint64) (isDeclared bool) {
	for _, declared := range a.statements[lost.Subject] {
		if declared.isLoss && declared.unixMicroseconds > existedAt {
			lost.Until, isDeclared = min(lost.Until, declared.unixMicroseconds), true
		}
	}
	if isDeclared {
		a.addGap(lost)
	}
	return isDeclared
}

func (a *auditor) setActiveEnd(lost *gap) {
	if leftAt := a.findExclusion(lost.Subject, lost.From); leftAt != 0 && leftAt < lost.Until {
		lost.ActiveUntil = leftAt
	}
}

func (a *auditor) addGap(lost gap) {
	lost.Until = max(lost.From, lost.Until)
	a.updateReport(func(*Report) {
		// Each round finds a declared loss again, for as long as the saved state has its chains.
		if a.round != nil && lost.isDeclared() && lost.Until <= a.round.ForgottenGapsUntil ||
			slices.ContainsFunc(a.Gaps, lost.isWithin) {
			return
		}
		a.setActiveEnd(&lost)
		// A lost log yields one gap for each record that refers to it.
		if a.Gaps = append(a.Gaps, lost); len(a.Gaps) == cap(a.Gaps) {
			a.mergeGaps()
			a.Gaps = slices.Grow(a.Gaps, len(a.Gaps))
		}
	})
}

// mergeGaps joins the gaps of one subject that are within the margin of each other,
// and sorts all by their start.
func (a *auditor) mergeGaps() {
	slices.SortFunc(a.Gaps, func(first, second gap) int {
		return cmp.Or(compareParties(&first.Subject, &second.Subject),
			slices.Compare(first.SilentChain[:], second.SilentChain[:]), cmp.Compare(first.From, second.From))
	})
	merged := a.Gaps[:0]
	for _, next := range a.Gaps {
		margin := a.margin
		if a.round != nil && next.Subject.isNode() {
			margin = 0 // The collected chains give the exact ends of each loss.
		}
		if len(merged) == 0 || !merged[len(merged)-1].absorbGap(&next, margin) {
			merged = append(merged, next)
		}
	}
	a.Gaps = merged
	slices.SortStableFunc(a.Gaps, func(first, second gap) int { return cmp.Compare(first.From, second.From) })
}

// absorbGap extends g by next, which does not start earlier, if they are one loss.
func (g *gap) absorbGap(next *gap, margin uint64) bool {
	if g.Subject != next.Subject || g.SilentChain != next.SilentChain || g.IsOverdue != next.IsOverdue ||
		next.From > g.Until+margin {
		return false
	}
	g.ActiveUntil, g.Until = max(g.getActiveEnd(), next.getActiveEnd()), max(g.Until, next.Until)
	g.HasUnknownEpochs = g.HasUnknownEpochs || next.HasUnknownEpochs
	return true
}

// checkAnchors requires each position that a successor or a statement names.
func (a *auditor) checkAnchors() {
	for _, required := range a.missingChains {
		a.addDeficiency(required.subject, getChainStart(required.position.Chain), required.unixMicroseconds,
			"chain %v is missing, but %s names it", required.position.Chain, required.source)
	}
	for _, current := range a.chains {
		for _, anchors := range current.anchors {
			for _, required := range anchors {
				if !required.isFound {
					a.addDeficiency(required.subject, current.EndedAt, required.unixMicroseconds,
						"chain %v ends at block %d, and lacks block %d as %s names it", current.id, current.End.BlockCount, required.position.BlockCount, required.source)
				}
			}
		}
	}
}

// checkContinuity requires a log of every node incarnation, without a missing life
// and with evidence for the end of each.
func (a *auditor) checkContinuity() {
	a.applyLoggedRemovals()
	for node := range a.options.Map.AllNodesWithRemoved() {
		if a.isUnusedGroup(node.Group) {
			continue
		}
		subject := getNodeParty(node, 0)
		lives := a.lives[subject]
		if len(lives) == 0 {
			// A group receives no material before the map has it.
			lacking := a.newDeficiency(subject, a.getGroup(node.Group).AddedAt, 0, "no log was found")
			_, wasInEpoch := a.Incarnations[getNodeParty(node, 1)]
			lacking.IsAmbiguous = !wasInEpoch
			a.resolveDeficiency(lacking)
		}
		for index, life := range lives {
			var successor *chain
			if index+1 < len(lives) {
				successor = lives[index+1]
			}
			a.checkChainEnd(life, successor)
		}
		a.checkLaterLife(subject)
	}
	for named, namedAt := range a.Incarnations {
		subject, existedAt := named.getSubject(), a.subtractMargin(namedAt)
		if a.round != nil {
			// The statement about its predecessor must not excuse a log that is in transit.
			existedAt = namedAt
		}
		hasLog := slices.ContainsFunc(a.lives[subject], func(life *chain) bool { return life.Owner == named })
		if namedAt <= a.until && !hasLog && !a.isUnusedGroup(named.Node.Group) && !a.round.isRetired(named, msglog.ChainID{}) {
			a.addDeficiency(subject, max(a.findLastEvidence(subject, namedAt), a.getGroup(named.Node.Group).AddedAt), existedAt,
				"incarnation %d was in an epoch, but has no log", named.Incarnation)
		}
	}
	for _, current := range a.chains {
		if !current.Owner.isNode() {
			if current.IsFinished = current.Seal == msglog.SealClosed; !current.IsFinished {
				a.report.OpenClientChainCount++
			}
		}
	}
	a.deficientParts = slices.Clone(a.undeclaredParts)
	// The processes of one client run concurrently and are not linked, so its loss has no known start.
	// With a saved state, the receipts without a send locate it.
	for subject, statements := range a.statements {
		for _, declared := range statements {
			if declared.isLoss && !subject.isNode() && a.round == nil {
				a.addDeclaredGap(gap{Subject: subject, Until: declared.unixMicroseconds}, declared.unixMicroseconds-1)
			}
		}
	}
}

// findLastEvidence returns the last time, up to instant, that a log of subject covers.
func (a *auditor) findLastEvidence(subject party, instant uint64) (last uint64) {
	for _, life := range a.lives[subject] {
		if life.StartedAt <= instant {
			last = max(last, min(life.EndedAt, instant))
		}
	}
	return last
}

// findTailDeclaration returns the time of the last declared loss after the end of the logs of subject, or else never.
func (a *auditor) findTailDeclaration(subject party) (declaredAt uint64) {
	for _, declared := range a.statements[subject] {
		if declared.isLoss && declared.unixMicroseconds > a.findLastEvidence(subject, never) {
			declaredAt = max(declaredAt, declared.unixMicroseconds)
		}
	}
	return cmp.Or(declaredAt, never)
}

// isUndeclaredReplacement reports whether lost ends with the start of a later incarnation, and no statement
// describes it. The certificate names no end of the earlier log, so only a saved state lets it excuse the loss.
func (a *auditor) isUndeclaredReplacement(lost *gap) bool {
	lives := a.lives[lost.Subject]
	index := slices.IndexFunc(lives, func(life *chain) bool { return life.StartedAt == lost.Until })
	if index < 0 || lives[index].Owner.Incarnation <= 1 || index > 0 && lives[index-1].Owner == lives[index].Owner {
		return false
	}
	return lives[index].Predecessor == nil && !slices.ContainsFunc(a.statements[lost.Subject], func(declared *statement) bool {
		return declared.unixMicroseconds >= lost.From
	})
}

// mayBeInReplacedTail reports whether sender was replaced, and its log may lack a send near receivedAt.
func (a *auditor) mayBeInReplacedTail(sender *party, receivedAt uint64) bool {
	for _, life := range slices.Backward(a.lives[sender.getSubject()]) {
		if life.Owner == *sender {
			return a.isReplaced(sender) && !life.IsFinished && life.Seal != msglog.SealClosed && life.EndedAt <= receivedAt+a.margin
		}
	}
	return a.isReplaced(sender)
}

// isStopped reports whether an operator signed that life ends where its log does.
func (a *auditor) isStopped(life *chain) bool {
	return slices.ContainsFunc(a.statements[life.Owner.getSubject()], func(declared *statement) bool {
		return !declared.isLoss && slices.Contains(declared.ends, life.End)
	})
}

// checkChainEnd requires evidence that neither a tail of life nor a life before
// successor is missing. successor is nil for the last life of a node.
func (a *auditor) checkChainEnd(life, successor *chain) {
	subject := life.Owner.getSubject()
	switch {
	case life.hasBacklog:
		a.addAmbiguity(subject, life.EndedAt, life.EndedAt, "chain %v has unread blocks", life.id)
	case a.isStopped(life), life.isLinkedTo(successor), successor == nil && life.Seal == msglog.SealClosed:
		life.IsFinished = true
	case successor != nil:
		isDeclared := a.addDeficiency(subject, life.EndedAt, life.EndedAt,
			"chain %v does not continue from block %d of chain %v; the log was wiped, rolled back or edited",
			successor.id, life.End.BlockCount, life.id)
		life.IsFinished = life.IsFinished || isDeclared
	case max(life.StartedAt, life.SignedAt) < a.until:
		a.addAmbiguity(subject, life.EndedAt, life.EndedAt,
			"chain %v ends at %s without a seal; it is truncated, or the process is down and no statement says so",
			life.id, formatTime(getTime(life.EndedAt)))
	}
}
