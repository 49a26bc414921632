package audit

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"math"
	"slices"

	"sharevault/internal/msglog"
)

// gap is a period without a log, in Unix microseconds. It is part of the saved state.
type gap struct {
	Subject     party
	From, Until uint64
}

// getChainStart returns the time in the identifier of a chain, in Unix microseconds.
func getChainStart(id msglog.ChainID) uint64 { return binary.BigEndian.Uint64(id[:]) / 1000 }

// subtractMargin returns the earliest time, at its origin, of what a peer logged at instant.
func (a *auditor) subtractMargin(instant uint64) uint64 { return instant - min(a.margin, instant) }

// addDeficiency handles a part of the log of subject that is absent or damaged from
// the time from, and that existed at the time existedAt. It is a gap if an operator
// declared a loss after that, and otherwise a violation.
func (a *auditor) addDeficiency(subject party, from, existedAt uint64, format string, arguments ...any) {
	a.addDeficiencyUntil(subject, from, a.findNextLife(subject, from), existedAt, format, arguments...)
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

// addGapForSend reports whether a declared loss explains why the log of subject lacks
// the send of a payload that was received at receivedAt. No loss does if that part survives.
func (a *auditor) addGapForSend(subject party, receivedAt uint64) (isExplained bool) {
	earliest, latest := a.subtractMargin(receivedAt), receivedAt+a.margin
	if !slices.ContainsFunc(a.lives[subject], func(life *chain) bool { return life.StartedAt <= earliest && latest <= life.EndedAt }) {
		// If some life covers receivedAt, the send is in the adjacent gap, with which this one merges.
		lost := gap{subject, a.findLastEvidence(subject, receivedAt), receivedAt}
		if lost.From < receivedAt {
			lost.Until = a.findNextLife(subject, lost.From)
		}
		return a.addDeclaredGap(lost, earliest)
	}
	a.updateReport(func(*Report) {
		isExplained = slices.ContainsFunc(a.gaps, func(lost gap) bool { return lost.Subject == subject && lost.From <= latest && earliest <= lost.Until })
	})
	return isExplained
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
			period.From, period.Until = period.Until, declared.unixMicroseconds
			if !slices.ContainsFunc(a.gaps, func(lost gap) bool {
				return lost.Subject == subject && lost.From <= period.Until && lost.Until > period.From
			}) {
				a.gaps = append(a.gaps, period)
			}
		}
	}
}

// addDeficiencyUntil is like addDeficiency for a log that resumes at the time until.
func (a *auditor) addDeficiencyUntil(subject party, from, until, existedAt uint64, format string, arguments ...any) {
	if !a.addDeclaredGap(gap{subject, from, until}, existedAt) {
		a.addViolation(ClaimLogIntegrity, "%v: %s", subject, fmt.Sprintf(format, arguments...))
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
		lost.Until = max(lost.From, lost.Until)
		a.updateReport(func(*Report) {
			// A lost log yields one gap for each record that refers to it.
			if a.gaps = append(a.gaps, lost); len(a.gaps) == cap(a.gaps) {
				a.mergeGaps()
				a.gaps = slices.Grow(a.gaps, len(a.gaps))
			}
		})
	}
	return isDeclared
}

// mergeGaps joins the gaps of one subject that are within the margin of each other,
// and sorts all by their start.
func (a *auditor) mergeGaps() {
	slices.SortFunc(a.gaps, func(first, second gap) int {
		return cmp.Or(compareParties(&first.Subject, &second.Subject), cmp.Compare(first.From, second.From))
	})
	merged := a.gaps[:0]
	for _, next := range a.gaps {
		if last := len(merged) - 1; last >= 0 && merged[last].Subject == next.Subject && next.From <= merged[last].Until+a.margin {
			merged[last].Until = max(merged[last].Until, next.Until)
		} else {
			merged = append(merged, next)
		}
	}
	a.gaps = merged
	slices.SortStableFunc(a.gaps, func(first, second gap) int { return cmp.Compare(first.From, second.From) })
}

// checkAnchors requires each position that a successor or a statement names.
func (a *auditor) checkAnchors() {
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
	for node := range a.options.Map.AllNodesWithRemoved() {
		subject := getNodeParty(node, 0)
		lives := a.lives[subject]
		if len(lives) == 0 {
			a.addDeficiency(subject, 0, 0, "no log was found")
		}
		for index, life := range lives {
			var successor *chain
			if index+1 < len(lives) {
				successor = lives[index+1]
			}
			a.checkChainEnd(life, successor)
		}
	}
	for named, namedAt := range a.incarnations {
		if namedAt <= a.until && !slices.ContainsFunc(a.lives[named.getSubject()], func(life *chain) bool { return life.Owner == named }) {
			a.addDeficiency(named.getSubject(), a.findLastEvidence(named.getSubject(), namedAt), a.subtractMargin(namedAt),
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
	// The processes of one client run concurrently and are not linked, so its loss has no known start.
	for subject, statements := range a.statements {
		for _, declared := range statements {
			if declared.isLoss && !subject.isNode() {
				a.addDeclaredGap(gap{subject, 0, declared.unixMicroseconds}, declared.unixMicroseconds-1)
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

// checkChainEnd requires evidence that neither a tail of life nor a life before
// successor is missing. successor is nil for the last life of a node.
func (a *auditor) checkChainEnd(life, successor *chain) {
	subject := life.Owner.getSubject()
	isStopped := slices.ContainsFunc(a.statements[subject], func(declared *statement) bool {
		return !declared.isLoss && slices.Contains(declared.ends, life.End)
	})
	switch {
	case isStopped, successor != nil && successor.Predecessor != nil && *successor.Predecessor == life.End, successor == nil && life.Seal == msglog.SealClosed:
		life.IsFinished = true
	case successor != nil:
		life.IsFinished = true
		a.addDeficiency(subject, life.EndedAt, life.EndedAt,
			"chain %v does not continue from block %d of chain %v; the log was wiped, rolled back or edited", successor.id, life.End.BlockCount, life.id)
	case max(life.StartedAt, life.SignedAt) < a.until:
		a.addDeficiency(subject, life.EndedAt, life.EndedAt,
			"chain %v ends at %s without a seal; it is truncated, or the process is down and no statement says so", life.id, formatTime(getTime(life.EndedAt)))
	}
}

var (
	// allClaims rest on complete logs. The last does not rest on matching.
	allClaims = []ClaimName{
		ClaimSecrecy, ClaimOneSlotPerNode, ClaimOneStripe, ClaimUniqueMasks, ClaimRepairLocality, ClaimRepairEpoch, ClaimKeyConfirmation, ClaimMatching, ClaimLogIntegrity,
	}
	// spanClaims treat distinct writes and sums as independent.
	spanClaims = []ClaimName{ClaimSecrecy, ClaimOneSlotPerNode, ClaimOneStripe}
	// siteClaims are those that no exchange inside one site can break: it adds nothing to
	// the site's span, which contains that of each of its groups and nodes.
	siteClaims = []ClaimName{ClaimSecrecy, ClaimOneStripe}
)

// concludeGaps lowers the claims that the gaps and damaged logs affect. An exchange
// is in some log unless both of its ends have a gap at that time.
func (a *auditor) concludeGaps() {
	a.addUnlocatedLosses()
	a.mergeGaps()
	for index, first := range a.gaps {
		reported := Gap{Subject: first.Subject.String(), Until: getTime(first.Until)}
		if first.From != 0 {
			reported.From = getTime(first.From)
		}
		a.report.Gaps = append(a.report.Gaps, reported)
		for _, name := range allClaims {
			if claim := a.report.GetClaim(name); claim.Status == StatusProved {
				claim.Status = StatusReconstructed
			}
		}
		for _, second := range a.gaps[index+1:] {
			if second.From > first.Until+a.margin {
				break
			}
			a.concludeOverlap(first.Subject, second.Subject, cmp.Or(second.From, min(first.Until, second.Until)))
		}
	}
	a.lowerDependents(ClaimLogIntegrity, allClaims)
	a.lowerDependents(ClaimMatching, allClaims[:len(allClaims)-1])
	a.lowerDependents(ClaimUniqueMasks, spanClaims)
}

func (a *auditor) lowerDependents(prerequisite ClaimName, dependents []ClaimName) {
	for _, name := range dependents {
		if a.report.GetClaim(prerequisite).Status == StatusViolated && a.report.GetClaim(name).Status != StatusGap {
			a.lowerStatus(name, StatusGap, "depends on %s", prerequisite)
		}
	}
}

func (a *auditor) concludeOverlap(first, second party, instant uint64) {
	if !first.isNode() && !second.isNode() {
		return
	}
	isOneSite := a.isClusterNode(&first) && a.isClusterNode(&second) && a.options.Map.GetSite(first.Node.Group) == a.options.Map.GetSite(second.Node.Group)
	for _, name := range allClaims {
		if !isOneSite || !slices.Contains(siteClaims, name) {
			a.lowerStatus(name, StatusGap, "%v and %v both lack a log near %s, so an exchange between them could be in neither", first, second, formatTime(getTime(instant)))
		}
	}
}
