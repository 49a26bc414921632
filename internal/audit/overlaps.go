package audit

import (
	"cmp"
)

var (
	// allClaims rest on complete logs. The last does not rest on matching.
	allClaims = []ClaimName{
		ClaimSecrecy, ClaimOneStripe, ClaimOneSlotPerNode, ClaimUniqueMasks, ClaimRepairLocality, ClaimRepairEpoch,
		ClaimKeyConfirmation, ClaimMatching, ClaimLogIntegrity,
	}
	// spanClaims treat distinct writes and sums as independent.
	spanClaims = allClaims[:3]
	// siteClaims are those that no exchange inside one site can break: it adds nothing to the
	// site's span, which contains that of each of its groups and nodes. nodeClaims are the others.
	siteClaims, nodeClaims = allClaims[:2], allClaims[2:]
)

// addOverlap lowers claims because two logs are lost at once, up to the time until.
func (f *findings) addOverlap(claims []ClaimName, until uint64, format string, arguments ...any) {
	for _, name := range claims {
		f.lowerStatus(name, StatusGap, format, arguments...)
	}
	f.extendAffectedPeriod(until)
}

// concludeGaps lowers the claims that the gaps and damaged logs affect. An exchange
// is in some log unless both of its ends have a gap at that time.
func (a *auditor) concludeGaps() {
	a.mergeGaps()
	for index, lost := range a.Gaps {
		reported := Gap{Subject: lost.Subject.String(), Until: getTime(lost.Until), IsOverdue: !lost.isDeclared()}
		if lost.From != 0 {
			reported.From = getTime(lost.From)
		}
		a.report.Gaps = append(a.report.Gaps, reported)
		a.concludeGap(index)
	}
	a.lowerDependents(ClaimLogIntegrity, allClaims)
	a.lowerDependents(ClaimMatching, allClaims[:len(allClaims)-1])
	a.lowerDependents(ClaimUniqueMasks, spanClaims)
}

func (g *gap) isDeclared() bool { return !g.IsOverdue && g.SilentChain == [16]byte{} }

// concludeGap compares a.Gaps[index] with the gaps that start later. A witness has logged the exchanges between two
// groups. [auditor.concludeEpochs] and [auditor.concludeUnobservedPeriods] judge the members of one group.
func (a *auditor) concludeGap(index int) {
	for _, name := range allClaims {
		if claim := a.report.GetClaim(name); claim.Status == StatusProved {
			claim.Status = StatusReconstructed
		}
	}
	first := &a.Gaps[index]
	for _, second := range a.Gaps[index+1:] {
		if second.From > a.round.getUpperBound(first.getActiveEnd())+a.margin {
			break
		}
		var claims []ClaimName
		switch {
		case first.Subject.isNode() != second.Subject.isNode():
			claims = allClaims
		case !first.Subject.isNode() || first.Subject == second.Subject:
		case first.HasUnknownEpochs && second.HasUnknownEpochs:
			claims = allClaims
		}
		if until := min(first.getActiveEnd(), second.getActiveEnd()); claims != nil {
			a.addOverlap(claims, max(until, second.From),
				"%v and %v both lack a log near %s, so an exchange between them could be in neither",
				first.Subject, second.Subject, formatTime(getTime(cmp.Or(second.From, until))))
		}
	}
}

func (a *auditor) lowerDependents(prerequisite ClaimName, dependents []ClaimName) {
	for _, name := range dependents {
		if a.report.GetClaim(prerequisite).Status == StatusViolated && a.report.GetClaim(name).Status != StatusGap {
			a.lowerStatus(name, StatusGap, "depends on %s", prerequisite)
		}
	}
}
