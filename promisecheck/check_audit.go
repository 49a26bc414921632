package main

import (
	"slices"
	"time"
)

// maxLostLogDuration bounds the start of a gap. A node ships each second, and signs an idle log every 5 s.
const maxLostLogDuration = 10 * time.Second

func (a *auditReport) hasStatus(name string, statuses ...string) bool {
	return slices.ContainsFunc(a.Claims, func(claim auditClaim) bool {
		return claim.Name == name && slices.Contains(statuses, claim.Status)
	})
}

// requireClaims permits one gap: no log shows the last exchanges between members of one group
// that lose their disks together. Those add nothing to what their site knows. The probes of
// topicAudit confine that gap to the time of the loss.
func requireClaims(r *record, v *verdict, names ...string) {
	for _, name := range names {
		if !r.FirstAudit.hasStatus(name, "proved") {
			v.addViolation("the audit does not prove %s before any disk is lost", name)
		}
		if !r.EarlyAudit.hasStatus(name, "proved", "reconstructed") {
			v.addViolation("the audit does not prove %s while each group has lost at most one disk", name)
		}
		isPermittedGap := name != "secrecy" && name != "one_stripe_per_site" && r.Audit.hasStatus(name, "gap")
		if !r.Audit.hasStatus(name, "proved", "reconstructed") && !isPermittedGap {
			v.addViolation("the audit does not prove %s", name)
		}
	}
}

// requireAuditedPuts requires report to cover as many writes as puts were acknowledged before endTime.
func requireAuditedPuts(r *record, v *verdict, report auditReport, endTime time.Duration) {
	putCount := countOperations(r, func(o operation) bool { return o.isAcknowledgedPut() && o.End < endTime })
	if report.History.Writes < putCount {
		v.addViolation("the audit covers %d writes, but %d puts were acknowledged", report.History.Writes, putCount)
	}
}

// checkLostLogs requires each gap to belong to a disk that the scenario destroyed, and to end with that loss.
func checkLostLogs(r *record, v *verdict) {
	for _, gap := range r.Audit.Gaps {
		isExplained := slices.ContainsFunc(r.DiskLosses, func(loss diskLoss) bool {
			return loss.Subject == gap.Subject && !gap.Until.After(loss.End) &&
				gap.From.After(loss.Start.Add(-maxLostLogDuration))
		})
		if !isExplained {
			v.addViolation("no disk loss explains the gap of %s from %v until %v", gap.Subject, gap.From, gap.Until)
		}
	}
	v.addEvidence(len(r.Audit.Gaps), "gaps")
	v.addEvidence(len(r.DiskLosses), "lost disks")
	checkProbes(topicAudit)(r, v)
}

func checkCollector(r *record, v *verdict) {
	catchUpCount, pruningCount := 0, 0
	var previous collectorStatus
	for _, sample := range r.Statuses {
		for _, collector := range sample.Collectors {
			if collector.AuditedUntil.IsZero() {
				continue // It is down or starting.
			}
			if collector.LogBytes < previous.LogBytes {
				pruningCount++
			}
			if sample.Label == labelAudited {
				catchUpCount++
				if !collector.IsProved {
					v.addViolation("the collector does not prove the time of its outage: %s", collector.Failure)
				}
			}
			previous = collector
		}
	}
	v.addEvidence(catchUpCount, "outage audited afterwards")
	v.addEvidence(pruningCount, "observed prunings")
	checkAvailability(faultNoCollector)(r, v)
	checkProbes(topicShipping)(r, v)
}
