package main

import "math"

func isInFailedRegion(w window, o operation) bool { return o.Site/sitesPerRegion == w.FailedRegion }

// isUncontendedRead tells whether o reads a path that no fault can have left with an interrupted write.
func isUncontendedRead(o operation) bool {
	return o.Kind == kindGet && o.isInDirectory(staticDirectory)
}

// checkRegionAvailability requires answers outside the failed region: to each uncontended read under
// both goals, and under goalRegion to each operation after maxFailoverDuration.
func checkRegionAvailability(r *record, v *verdict) {
	faults := []faultKind{faultRegionIsolated, faultRegionKilled}
	if r.SurvivalGoal == goalRegion {
		faults = append(faults, faultSiteRestarted) // Under goalSite the restarted site waits for the region.
	}
	hasFailedOver := func(w window, o operation) bool {
		return r.SurvivalGoal == goalRegion && (w.Fault == faultSiteRestarted || o.Start >= w.Start+maxFailoverDuration)
	}
	checkRequiredAnswers(func(w window, o operation) bool {
		return !isInFailedRegion(w, o) && o.ShortTimeout == 0 && (isUncontendedRead(o) || hasFailedOver(w, o))
	}, faults...)(r, v)
	if r.SurvivalGoal == goalRegion {
		v.addEvidence(countOperations(r, func(o operation) bool {
			w, isInWindow := findWindow(r, o, faults...)
			return isInWindow && hasFailedOver(w, o) && o.isAcknowledgedPut()
		}), "puts acknowledged after a failover")
	}
}

// checkIsolatedRegion forbids each answer under goalRegion. Under goalSite the region must answer some
// read from its own 8 shares, which the check of linearizability covers, and acknowledge no put.
func checkIsolatedRegion(r *record, v *verdict) {
	refusalCount, answeredReadCount := 0, 0
	for _, o := range r.Operations {
		w, isInWindow := findWindow(r, o, faultRegionIsolated)
		switch {
		case !isInWindow || !isInFailedRegion(w, o):
		case !o.isAnswered():
			refusalCount++
		case r.SurvivalGoal == goalRegion || o.isAcknowledgedPut():
			v.addViolation("the isolated region answered %v", o)
		case o.hasReturnedValue():
			answeredReadCount++
		}
	}
	v.addEvidence(refusalCount, "requests without an answer")
	if r.SurvivalGoal == goalSite {
		v.addEvidence(answeredReadCount, "reads answered from the region's own shares")
	}
}

// checkCompleteAudit permits no gap and no reconstruction, because no disk was lost before r.EarlyAudit.
func checkCompleteAudit(r *record, v *verdict) {
	for _, claim := range r.EarlyAudit.Claims {
		if claim.Status != "proved" {
			v.addViolation("the claim %s has the status %s, expected proved", claim.Name, claim.Status)
		}
	}
	for _, gap := range r.EarlyAudit.Gaps {
		v.addViolation("%s has a gap from %v until %v", gap.Subject, gap.From, gap.Until)
	}
	requireAuditedPuts(r, v, r.EarlyAudit, r.AuditStart)
	v.addEvidence(len(r.EarlyAudit.Claims), "claims")
	v.addEvidence(r.EarlyAudit.History.Writes, "audited writes")
}

// checkRegionLoss requires reads during the loss of a region, and every answer after its removal. The check
// of any 8 shares covers the rebuilt stripes. The lost logs may leave gaps, but no violation.
func checkRegionLoss(r *record, v *verdict) {
	checkRequiredAnswers(func(_ window, o operation) bool { return isUncontendedRead(o) }, faultRegionLost)(r, v)
	checkAvailability(faultRegionRemoved)(r, v)
	for _, claim := range r.Audit.Claims {
		if !r.Audit.hasStatus(claim.Name, "proved", "reconstructed", "gap") {
			v.addViolation("the claim %s has the status %s", claim.Name, claim.Status)
		}
	}
	requireAuditedPuts(r, v, r.Audit, math.MaxInt64)
	v.addEvidence(len(r.Audit.Claims), "claims")
}
