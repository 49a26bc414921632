package main

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

type mutations map[string]func(*fixture)

func refuseOperation(name string) func(*fixture) {
	return func(f *fixture) { f.getOperation(name).Outcome = outcomeRefused }
}

// violationsByPromise has, for each promise, changes of the fixture that its check must reject.
var violationsByPromise = map[string]mutations{
	"linearizable": {
		"stale read":                          func(f *fixture) { f.setResult("get after rewrite", outcomeSuccess, 1, 2) },
		"old value under the new version":     func(f *fixture) { f.setResult("get after rewrite", outcomeSuccess, 2, 2) },
		"read of a later write":               func(f *fixture) { f.setResult("get after rewrite", outcomeSuccess, 3, 5) },
		"existing secret not found":           func(f *fixture) { f.setResult("get after rewrite", outcomeNotFound, unknownVersion, 0) },
		"check-and-set on an old version":     func(f *fixture) { f.getOperation("check-and-set").ExpectedVersion = 2 },
		"conflict on the current version":     func(f *fixture) { f.getOperation("conflict").ExpectedVersion = 2 },
		"conflict names an old version":       func(f *fixture) { f.getOperation("conflict").Version = 1 },
		"deleted secret returns":              func(f *fixture) { f.setResult("final churn", outcomeSuccess, 1, 6) },
		"destroyed secret is restored":        func(f *fixture) { f.setResult("final undo", outcomeSuccess, 1, 21) },
		"refused undelete applies":            refuseOperation("undelete"),
		"undelete of another version applies": func(f *fixture) { f.getOperation("undelete").ExpectedVersion = 2 },
		"delete destroys":                     func(f *fixture) { f.getOperation("get of deleted").IsDestroyed = new(true) },
		"CLI restores a destroyed secret":     func(f *fixture) { f.getOperation("undelete of destroyed").UsesCLI = true },
		"refused delete applies":              refuseOperation("delete"),
		"version without a write":             func(f *fixture) { f.appendOperation("", "", kindPut, testHotPath, outcomeSuccess, 6, 9) },
		"indeterminate write applies twice":   func(f *fixture) { f.setResult("final hot", outcomeSuccess, 5, 5) },
	},
	"values": {
		"mixed bytes":           func(f *fixture) { f.getOperation("final hot").ValueID = corruptValueID },
		"value of another path": func(f *fixture) { f.getOperation("final hot").ValueID = 1 },
	},
	"at-most-once": {
		"refused put applies":         func(f *fixture) { f.setResult("final hot", outcomeSuccess, 5, 7) },
		"conflicting put applies":     func(f *fixture) { f.setResult("final hot", outcomeSuccess, 5, 4) },
		"one value with two versions": func(f *fixture) { f.setResult("final hot", outcomeSuccess, 5, 5) },
	},
	"settlement": {
		"put follows a check-and-set": func(f *fixture) { f.setResult("final hot", outcomeSuccess, 5, 5); f.VersionReads = nil },
	},
	"no-loss": {
		"lost rewrite":           func(f *fixture) { f.setResult("final hot", outcomeSuccess, 2, 3) },
		"lost secret":            func(f *fixture) { f.setResult("final static", outcomeNotFound, 0, 0) },
		"lost undelete":          func(f *fixture) { f.setResult("final hidden", outcomeNotFound, 1, 0) },
		"unreadable secret":      refuseOperation("final static"),
		"deleted secret returns": func(f *fixture) { f.setResult("final churn", outcomeSuccess, 1, 6) },

		"unreadable until the wait ends": refuseOperation("read before final static"),
		"stale until the wait ends":      func(f *fixture) { f.setResult("read before final hot", outcomeSuccess, 2, 3) },
		"not read before the wait":       func(f *fixture) { f.getOperation("read before final hot").IsAfterLoad = false },
	},
	"durable": {
		"share missing after the crash": func(f *fixture) { delete(f.Recoveries[1].Secrets, testStaticPath) },
		"put acknowledged by 3 sites":   func(f *fixture) { f.setResult("put to 3 sites", outcomeSuccess, 4, 7) },
	},
	"any-8": {
		"15 holders":               func(f *fixture) { delete(f.ShareCounts[testHotPath], formatNodeName(0, 0)) },
		"two sites fail":           func(f *fixture) { delete(f.Recoveries[8].Secrets, testHotPath) },
		"deleted secret recovered": func(f *fixture) { f.Recoveries[8].Secrets[testChurnPath] = recoveredSecret{ValueID: 6} },
		"8 holders fail":           func(f *fixture) { f.failProbe(topicAnyEight) },
	},
	"listing": {
		"omitted path":  func(f *fixture) { f.getOperation("list after put").Paths = nil },
		"deleted path":  func(f *fixture) { f.getOperation("list after delete").Paths = []string{testChurnPath} },
		"repeated path": func(f *fixture) { f.getOperation("list after put").Paths = []string{testChurnPath, testChurnPath} },
		"unknown path":  func(f *fixture) { f.getOperation("list after delete").Paths = []string{churnDirectory + "/9"} },
	},
	"soft-delete": {
		"not restored": func(f *fixture) { f.setResult("final hidden", outcomeNotFound, 1, 0) },
		"no expiry":    func(f *fixture) { f.failProbe(topicExpiry) },
	},
	"versions": {
		"lost version":              func(f *fixture) { f.VersionReads[1].Outcome = outcomeNotFound },
		"unreadable version":        func(f *fixture) { f.VersionReads[2].Outcome = outcomeRefused },
		"value of another version":  func(f *fixture) { f.VersionReads[1].ValueID = 2 },
		"value of a refused put":    func(f *fixture) { f.VersionReads[0].ValueID = 7 },
		"latest instead of the one": func(f *fixture) { f.VersionReads[0].Version, f.VersionReads[0].ValueID = 4, 8 },
		"two evicted versions stay": func(f *fixture) {
			f.getOperation("final hot").Version = 6
			f.VersionReads = f.VersionReads[:2]
		},
		"destroyed version stays": func(f *fixture) { f.failProbe(topicVersions) },
	},
	"degraded-reads": {
		"refused get":       refuseOperation("degraded get"),
		"repair for a read": func(f *fixture) { f.Statuses[5].Groups[degradedSite].RebuiltCount++ },
	},
	"spares": {
		"item without a spare": func(f *fixture) { f.Statuses[6].Groups[renewalSite].UnplacedCount++ },
		"refused get":          refuseOperation("get during deaths"),
	},
	"collector": {
		"not proved":             func(f *fixture) { f.Statuses[7].Collectors[0].IsProved = false },
		"refused get":            refuseOperation("get without collector"),
		"segments stay on nodes": func(f *fixture) { f.failProbe(topicShipping) },
	},
	"lost-logs": {
		"gap of another node":   func(f *fixture) { f.Audit.Gaps[0].Subject = "node 0/4" },
		"gap outlasts the loss": func(f *fixture) { f.Audit.Gaps[0].Until = time.Unix(102, 0) },
		"gap from the start":    func(f *fixture) { f.Audit.Gaps[0].From = time.Time{} },
		"proof does not resume": func(f *fixture) { f.failProbe(topicAudit) },
	},
	"accusations":    {"honest node": func(f *fixture) { f.Statuses[0].Accusations = make([]struct{ Node, Sent string }, 1) }},
	"slow-nodes":     {"refused get": refuseOperation("slow get")},
	"minority":       {"answer": func(f *fixture) { f.setResult("minority get", outcomeSuccess, 1, 6) }},
	"rack-loss":      {"indeterminate write": func(f *fixture) { f.getOperation("rewrite").Outcome = outcomeIndeterminate }},
	"one-site-down":  {"refused put": refuseOperation("majority put")},
	"two-sites-down": {"refused get": refuseOperation("get from 3 sites")},
	"maintenance":    {"refused delete": refuseOperation("delete")},
	"convergence": {
		"timeout":              func(f *fixture) { f.AbortReason = "timeout" },
		"unhealthy at the end": func(f *fixture) { f.Statuses = append(f.Statuses, statusSample{}) },
	},
	"local-repair": {
		"traffic between sites": func(f *fixture) { f.Statuses[3].CrossSiteBytes = 1 },
		"wrong rebuilt item":    func(f *fixture) { f.Statuses[3].DigestMismatches = 1 },
		"more than 3 helpers":   func(f *fixture) { f.Statuses[0].Groups[0].RebuiltFrom3Count-- },
		"violated claim":        func(f *fixture) { f.setClaimStatus("repair_locality", "violated") },
	},
	"epochs": {
		"6 members repair": func(f *fixture) { f.Statuses[2].Groups[0].RebuiltCount++ },
		"6 members serve":  func(f *fixture) { f.Statuses[2].Groups[0].IsServing = true },
		"violated claim":   func(f *fixture) { f.setClaimStatus("repair_epoch", "violated") },
	},
	"merge": {
		"two keys in one epoch": func(f *fixture) { f.Statuses[2].Groups[0].KeyFingerprint = "x" },
		"key reused":            func(f *fixture) { f.Statuses[3].Groups[0].KeyFingerprint = "a" },
		"violated claim":        func(f *fixture) { f.setClaimStatus("key_confirmation", "violated") },
	},
	"secrecy": {
		"gap in the logs":              func(f *fixture) { f.setClaimStatus("secrecy", "gap") },
		"reconstructed without a loss": func(f *fixture) { f.FirstAudit.Claims[0].Status = "reconstructed" },
		"gap after a single loss":      func(f *fixture) { f.EarlyAudit.Claims[1].Status = "gap" },
		"site with rank 5":             func(f *fixture) { f.Audit.Worst["site"] = struct{ Rank int }{5} },
		"writes missing in the audit":  func(f *fixture) { f.Audit.History.Writes = 1 },
		"two shares on a node":         func(f *fixture) { f.ShareCounts[testHotPath][formatNodeName(0, 0)] = 2 },
		"one site recovers":            func(f *fixture) { f.Recoveries[0].Secrets[testHotPath] = recoveredSecret{ValueID: 8} },
		"audit ignores a missing log":  func(f *fixture) { f.failProbe(topicAudit) },
	},
	"refresh": {
		"changed creation time": func(f *fixture) { f.getOperation("final static").CreatedTime = "later" },
		"unchanged write ID": func(f *fixture) {
			for _, result := range f.Recoveries[8:] {
				result.Secrets[testStaticPath] = f.Recoveries[1].Secrets[testStaticPath]
			}
		},
	},
	"plaintext":    {"failed probe": func(f *fixture) { f.failProbe(topicPlaintext) }},
	"tokens":       {"failed probe": func(f *fixture) { f.failProbe(topicTokens) }},
	"certificates": {"failed probe": func(f *fixture) { f.failProbe(topicCertificates) }},
	"backup":       {"failed probe": func(f *fixture) { f.failProbe(topicBackup) }},
	"interface": {
		"rate limit without a limit": func(f *fixture) { f.getOperation("minority get").Status = statusRateLimited },
		"failed probe":               func(f *fixture) { f.failProbe(topicInput) },
		"undocumented status":        func(f *fixture) { f.getOperation("minority get").Outcome = outcomeUndocumented },
	},
}

// unattendedViolations has changes of newUnattendedFixture, for the promises that violationsByPromise lacks.
var unattendedViolations = map[string]mutations{
	"joins": {
		"failed probe": func(f *fixture) { f.failProbe(topicJoins) },
		"refused get":  refuseOperation(string(faultJoins)),
		"gap":          func(f *fixture) { f.EarlyAudit.Claims[0].Status = "gap" },
	},
	"dead-disks": {"8 shares of one write": func(f *fixture) { f.DeadShares[testStaticPath]["first"]++ }},
	"automatic-rebuild": {
		"refused get": refuseOperation(string(faultLostStripes)),
		"wrong item":  func(f *fixture) { f.Statuses[0].DigestMismatches = 1 },
	},
	"increments": {
		"missed put":    func(f *fixture) { f.getRestoredRead(testHotPath).ValueID = 5 },
		"missed secret": func(f *fixture) { f.getRestoredRead(testHotPath).Outcome = outcomeNotFound },
		"missed delete": func(f *fixture) { f.getRestoredRead(testChurnPath).Outcome = outcomeSuccess },
		"unread path":   func(f *fixture) { f.RestoredReads = f.RestoredReads[1:] },
		"missing link":  func(f *fixture) { f.failProbe(topicIncrements) },
	},
	"rate-limits": {
		"burst refused": func(f *fixture) { f.getOperation("admitted put").Status = statusRateLimited },
		"above the rate": func(f *fixture) {
			f.Operations = append(f.Operations, slices.Repeat([]operation{*f.getOperation("admitted put")}, 100)...)
		},
	},
	"overload": {
		"no Retry-After":      func(f *fixture) { f.getOperation("overloaded put").RetryAfter = "" },
		"refused put applies": func(f *fixture) { f.setResult("final overloaded put", outcomeSuccess, 1, 58) },
		"refusals continue":   refuseOperation(string(faultAfterOverload)),
	},
	"rollback": {"failed probe": func(f *fixture) { f.failProbe(topicRollback) }},
}

func TestCorrectRecordPasses(t *testing.T) {
	var output strings.Builder
	require.True(t, printReport(&output, scenarioPlans[0], &newFixture().record), output.String())
	output.Reset()
	require.True(t, printReport(&output, scenarioPlans[2], &newUnattendedFixture().record), output.String())
	for _, goal := range []survivalGoal{goalSite, goalRegion} {
		output.Reset()
		require.True(t, printReport(&output, scenarioPlans[1], &newRegionFixture(goal).record), output.String())
	}
}

func TestRegionChecksRejectDoctoredRecords(t *testing.T) {
	answerInside := func(f *fixture) { f.setResult("inside get", outcomeSuccess, 1, 1) }
	testCases := []struct {
		name   string
		goal   survivalGoal
		mutate func(*fixture)
		check  func(*record, *verdict)
	}{
		{"read in a partition", goalSite, refuseOperation("static get, region isolated"), checkRegionAvailability},
		{"read after a kill", goalSite, refuseOperation("static get, region killed"), checkRegionAvailability},
		{"put in a partition", goalRegion, refuseOperation("late put, region isolated"), checkRegionAvailability},
		{"put after a kill", goalRegion, refuseOperation("late put, region killed"), checkRegionAvailability},
		{"put after a restart", goalRegion, refuseOperation("late put, " + string(faultSiteRestarted)),
			checkRegionAvailability},
		{"answer inside", goalRegion, answerInside, checkIsolatedRegion},
		{"no answer inside", goalSite, refuseOperation("inside get"), checkIsolatedRegion},
		{"put inside", goalSite, func(f *fixture) { f.getOperation("inside put").Outcome = outcomeSuccess },
			checkIsolatedRegion},
		{"reconstructed claim", goalSite, func(f *fixture) { f.EarlyAudit.Claims[0].Status = "reconstructed" },
			checkCompleteAudit},
		{"gap", goalSite, func(f *fixture) { f.EarlyAudit.Gaps = make([]auditGap, 1) }, checkCompleteAudit},
		{"unaudited writes", goalSite, func(f *fixture) { f.EarlyAudit.History.Writes = 1 }, checkCompleteAudit},
		{"read during a loss", goalSite, refuseOperation("get in loss"), checkRegionLoss},
		{"put after a removal", goalSite, refuseOperation("put after removal"), checkRegionLoss},
		{"violated claim", goalSite, func(f *fixture) { f.setClaimStatus("secrecy", "violated") }, checkRegionLoss},
		{"unaudited loss", goalSite, func(f *fixture) { f.Audit.History.Writes = 1 }, checkRegionLoss},
	}
	for _, testCase := range testCases {
		f := newRegionFixture(testCase.goal)
		testCase.mutate(f)
		var v verdict
		testCase.check(&f.record, &v)
		require.NotEmpty(t, v.violations, testCase.name)
	}
}

func TestEachCheckRejectsDoctoredRecords(t *testing.T) {
	for _, p := range checkedPromises {
		requireRejections(t, p, violationsByPromise[p.name], newFixture)
	}
	for _, p := range unattendedPromises {
		if violationsByPromise[p.name] == nil {
			requireRejections(t, p, unattendedViolations[p.name], newUnattendedFixture)
		}
	}
}

func requireRejections(t *testing.T, p promise, violations mutations, createFixture func() *fixture) {
	require.NotEmpty(t, violations, "no doctored record for %s", p.name)
	for name, mutate := range violations {
		t.Run(p.name+"/"+name, func(t *testing.T) {
			f := createFixture()
			mutate(f)
			var v verdict
			p.check(&f.record, &v)
			require.NotEmpty(t, v.violations)
			require.NotContains(t, v.violations[0], "not exercised")
		})
	}
}

func TestNoCheckPassesWithoutEvidence(t *testing.T) {
	for _, p := range slices.Concat(checkedPromises, regionPromises, unattendedPromises, requestPromises) {
		var v verdict
		p.check(&record{}, &v)
		require.NotEmpty(t, v.violations, p.name)
	}
}

func TestPermittedHistoriesAreLinearizable(t *testing.T) {
	for name, mutate := range (mutations{
		"concurrent read returns the old version": func(f *fixture) {
			f.setResult("get after rewrite", outcomeSuccess, 1, 2)
			f.getOperation("get after rewrite").Start = f.getOperation("rewrite").Start
		},
		"indeterminate put applies unseen": refuseOperation("get of indeterminate"),
		"indeterminate put never applies":  func(f *fixture) { f.getOperation("put to 3 sites").Outcome = outcomeIndeterminate },
		"indeterminate put applies after a later write": func(f *fixture) {
			f.getOperation("put to 3 sites").Outcome = outcomeIndeterminate
			f.setResult("final hot", outcomeSuccess, 5, 7)
		},
		"indeterminate undelete applies": func(f *fixture) { f.getOperation("undelete").Outcome = outcomeIndeterminate },
		"indeterminate delete applies":   func(f *fixture) { f.getOperation("delete").Outcome = outcomeIndeterminate },
	}) {
		f := newFixture()
		mutate(f)
		var v verdict
		checkLinearizability(&f.record, &v)
		require.Empty(t, v.violations, name)
	}
}

func TestStarvationIsLabelledAndStillFails(t *testing.T) {
	for pressure, expected := range map[float64]string{0.1: `(?m)^FAIL +maintenance`, 0.9: `(?m)^STARVED +maintenance`} {
		f := newFixture()
		f.getOperation("list after delete").Outcome = outcomeRefused
		lastWindow := &f.Windows[len(f.Windows)-1]
		lastWindow.End, lastWindow.CPUPressure = f.getEndTime(), pressure
		var output strings.Builder
		require.False(t, printReport(&output, scenarioPlans[0], &f.record))
		require.Regexp(t, expected, output.String())
	}
}
