package main

import (
	"fmt"
	"slices"
	"time"
)

const (
	testStaticPath = staticDirectory + "/0"
	testHotPath    = hotDirectory + "/0"
	testChurnPath  = churnDirectory + "/0"
	testUndoPath   = undoDirectory + "/0"
	testHiddenPath = hiddenDirectory + "/0"
)

// A fixture is a small record that satisfies every promise. Tests address its operations by name.
type fixture struct {
	record
	indexByName map[string]int
}

func (f *fixture) getOperation(name string) *operation {
	index, isKnown := f.indexByName[name]
	if !isKnown {
		panic("the fixture has no operation " + name)
	}
	return &f.Operations[index]
}

func (f *fixture) getEndTime() time.Duration { return time.Duration(len(f.Operations)) * time.Second }

// appendOperation appends an operation that overlaps no other, in a window of fault unless that is empty.
func (f *fixture) appendOperation(name string, fault faultKind, kind operationKind, path string, result outcome, version, valueID int) {
	start := f.getEndTime()
	f.indexByName[name] = len(f.Operations)
	f.Operations = append(f.Operations, operation{
		Kind: kind, Path: path, Start: start, End: start + time.Millisecond, Outcome: result, Version: version, ValueID: valueID,
	})
	if fault == "" {
		return
	}
	if len(f.Windows) == 0 || f.Windows[len(f.Windows)-1].Fault != fault {
		f.Windows = append(f.Windows, window{Name: string(fault), Fault: fault, Start: start, IsolatedSite: isolatedSite})
	}
	f.Windows[len(f.Windows)-1].End = start
}

func newFixture() *fixture {
	f := &fixture{indexByName: map[string]int{}}
	f.appendOperation("static put", "", kindPut, testStaticPath, outcomeSuccess, 1, 1)
	f.appendOperation("first put", "", kindPut, testHotPath, outcomeSuccess, 1, 2)
	f.appendOperation("rewrite", faultRackLost, kindPut, testHotPath, outcomeSuccess, 2, 3)
	f.appendOperation("get after rewrite", faultGroupSplit, kindGet, testHotPath, outcomeSuccess, 2, 3)
	f.appendOperation("conflict", faultBadDisks, kindCheckAndSet, testHotPath, outcomeConflict, 2, 4)
	f.appendOperation("indeterminate put", "", kindPut, testHotPath, outcomeIndeterminate, unknownVersion, 5)
	f.appendOperation("get of indeterminate", faultSiteDown, kindGet, testHotPath, outcomeSuccess, 3, 5)
	f.appendOperation("majority put", faultSiteIsolated, kindPut, testChurnPath, outcomeSuccess, 1, 6)
	f.appendOperation("minority get", faultSiteIsolated, kindGet, testChurnPath, outcomeRefused, unknownVersion, 0)
	f.appendOperation("get from 3 sites", faultTwoSitesDown, kindGet, testStaticPath, outcomeSuccess, 1, 1)
	f.appendOperation("put to 3 sites", faultTwoSitesDown, kindPut, testHotPath, outcomeRefused, unknownVersion, 7)
	f.appendOperation("degraded get", faultDeadHomes, kindGet, testStaticPath, outcomeSuccess, 1, 1)
	f.appendOperation("slow get", faultSlowNodes, kindGet, testStaticPath, outcomeSuccess, 1, 1)
	f.appendOperation("get during deaths", faultDeaths, kindGet, testStaticPath, outcomeSuccess, 1, 1)
	f.appendOperation("get without collector", faultNoCollector, kindGet, testStaticPath, outcomeSuccess, 1, 1)
	f.addDeletions()
	f.appendOperation("list after put", "", kindList, churnDirectory, outcomeSuccess, unknownVersion, 0)
	f.appendOperation("delete", faultMaintenance, kindDelete, testChurnPath, outcomeSuccess, unknownVersion, 0)
	f.appendOperation("list after delete", "", kindList, churnDirectory, outcomeNotFound, unknownVersion, 0)
	f.appendOperation("check-and-set", "", kindCheckAndSet, testHotPath, outcomeSuccess, 4, 8)
	f.appendOperation("final static", "", kindGet, testStaticPath, outcomeSuccess, 1, 1)
	f.appendOperation("final hot", "", kindGet, testHotPath, outcomeSuccess, 4, 8)
	f.appendOperation("final churn", "", kindGet, testChurnPath, outcomeNotFound, 1, 0)
	f.getOperation("conflict").ExpectedVersion = 1
	f.getOperation("check-and-set").ExpectedVersion = 3
	f.getOperation("minority get").Site = isolatedSite
	f.getOperation("list after put").Paths = []string{testChurnPath}
	for _, name := range []string{"final static", "final hot", "final churn", "final hidden", "final undo"} {
		f.getOperation(name).IsFinal = true
		f.addReadAfterLoad(name)
	}
	f.addVersionReads()
	f.addStatuses()
	f.addDisks()

	for _, name := range []string{
		"secrecy", "one_slot_per_node", "one_stripe_per_site", "unique_masks", "repair_locality",
		"repair_epoch", "key_confirmation", "matching", "log_integrity",
	} {
		f.Audit.Claims = append(f.Audit.Claims, auditClaim{name, "proved"})
	}
	f.FirstAudit.Claims, f.EarlyAudit.Claims = slices.Clone(f.Audit.Claims), slices.Clone(f.Audit.Claims)
	f.DiskLosses = []diskLoss{{"node 0/3", time.Unix(100, 0), time.Unix(101, 0)}}
	f.Audit.Gaps = []auditGap{{"node 0/3", time.Unix(99, 0), time.Unix(101, 0)}}
	f.Audit.Worst = map[string]struct{ Rank int }{"node": {1}, "group": {4}, "site": {4}}
	f.Audit.History.Writes, f.Audit.History.Repairs, f.Audit.History.Merges = 9, 9, 1
	for _, topic := range []probeTopic{
		topicInput, topicTokens, topicCertificates, topicBackup, topicPlaintext, topicAudit, topicAnyEight,
		topicExpiry, topicShipping, topicVersions, topicLogins, topicJoins, topicIncrements, topicRollback,
		topicRestore, topicMount,
	} {
		f.Probes = append(f.Probes, probe{topic, "probe", "0", "0"})
	}
	return f
}

// addReadAfterLoad adds a read with the result of the final read finalName, which it directly precedes.
func (f *fixture) addReadAfterLoad(finalName string) {
	read := *f.getOperation(finalName)
	read.IsFinal, read.IsAfterLoad = false, true
	read.Start, read.End = read.Start-2*time.Millisecond, read.Start-time.Millisecond
	f.indexByName["read before "+finalName] = len(f.Operations)
	f.Operations = append(f.Operations, read)
}

// addVersionReads reads the versions 3, 2 and 1 of testHotPath, whose latest is 4.
func (f *fixture) addVersionReads() {
	f.VersionReads = []operation{
		{Kind: kindGet, Path: testHotPath, RequestedVersion: 3, Outcome: outcomeSuccess, Version: 3, ValueID: 5},
		{Kind: kindGet, Path: testHotPath, RequestedVersion: 2, Outcome: outcomeSuccess, Version: 2, ValueID: 3},
		{Kind: kindGet, Path: testHotPath, RequestedVersion: 1, Outcome: outcomeNotFound},
	}
}

// newRegionFixture extends newFixture by the windows of the region scenario. Site 5 is outside the failed region.
func newRegionFixture(goal survivalGoal) *fixture {
	f := newFixture()
	f.SurvivalGoal, f.Audit.History.Writes, f.EarlyAudit.History.Writes = goal, 99, 99
	const path = warmDirectory + "/0"
	version := 0
	for _, fault := range []faultKind{faultRegionIsolated, faultRegionKilled, faultSiteRestarted} {
		appendOutside := func(name string, kind operationKind, path string, result outcome, version, valueID int) {
			f.appendOperation(fmt.Sprint(name, ", ", fault), fault, kind, path, result, version, valueID)
			f.Operations[len(f.Operations)-1].Site = 5
		}
		if fault != faultSiteRestarted {
			for range maxFailoverDuration / time.Second {
				appendOutside("early put", kindPut, path, outcomeRefused, unknownVersion, 30)
			}
		}
		version++
		appendOutside("static get", kindGet, testStaticPath, outcomeSuccess, 1, 1)
		appendOutside("late put", kindPut, path, outcomeSuccess, version, 30+version)
		if fault == faultRegionIsolated {
			f.appendOperation("inside put", fault, kindPut, testStaticPath, outcomeRefused, unknownVersion, 40)
			f.appendOperation("inside get", fault, kindGet, testStaticPath, outcomeRefused, unknownVersion, 0)
			appendOutside("rewrite", kindPut, path, outcomeSuccess, 2, 32)
			version++
		}
	}
	if goal == goalSite {
		f.setResult("inside get", outcomeSuccess, 1, 1)
	}
	f.AuditStart = f.getEndTime()
	f.appendOperation("get in loss", faultRegionLost, kindGet, testStaticPath, outcomeSuccess, 1, 1)
	version++
	f.appendOperation("put after removal", faultRegionRemoved, kindPut, path, outcomeSuccess, version, 30+version)
	f.appendFinalRead("final warm", path, version, 30+version)
	return f
}

// appendFinalRead appends the final read of path, and unless valueID is 0 puts that value on the disks.
func (f *fixture) appendFinalRead(name, path string, version, valueID int) {
	f.appendOperation(name, "", kindGet, path, outcomeNotFound, version, valueID)
	f.getOperation(name).IsFinal = true
	defer f.addReadAfterLoad(name)
	if valueID == 0 {
		return
	}
	f.getOperation(name).Outcome = outcomeSuccess
	f.ShareCounts[path] = f.ShareCounts[testStaticPath]
	for _, result := range f.Recoveries {
		result.Secrets[path] = recoveredSecret{ValueID: valueID}
	}
}

// newUnattendedFixture extends newFixture by the evidence of the unattended scenario.
func newUnattendedFixture() *fixture {
	f := newFixture()
	for _, fault := range []faultKind{faultJoins, faultLostStripes, faultAfterOverload} {
		f.appendOperation(string(fault), fault, kindGet, testStaticPath, outcomeSuccess, 1, 1)
	}
	valueID := 50
	appendPut := func(name, path, status string) {
		valueID++
		f.appendOperation(name, "", kindPut, path, outcomeByStatus[status], 1, valueID)
		f.getOperation(name).Status, f.getOperation(name).RetryAfter = status, "1"
		if status == "200" {
			f.appendFinalRead("final "+name, path, 1, valueID)
		} else {
			f.appendFinalRead("final "+name, path, 0, 0)
		}
	}
	for index := range tokenRateLimit {
		appendPut("admitted put", formatPath(limitedDirectory, index), "200")
	}
	appendPut("limited put", formatPath(limitedDirectory, tokenRateLimit), statusRateLimited)
	appendPut("surge put", formatPath(surgeDirectory, 0), "200")
	appendPut("overloaded put", formatPath(surgeDirectory, 1), statusOverloaded)
	for _, o := range f.Operations {
		if o.IsFinal {
			f.RestoredReads = append(f.RestoredReads, o)
		}
	}
	f.DeadShares = map[string]map[string]int{testStaticPath: {"first": shareThreshold - 1, "refreshed": 1}}
	f.Statuses = append(f.Statuses, statusSample{Label: labelRebuilt, IsHealthy: true, AutomaticRebuildCount: 4})
	return f
}

func (f *fixture) getRestoredRead(path string) *operation {
	return &f.RestoredReads[slices.IndexFunc(f.RestoredReads, func(o operation) bool { return o.Path == path })]
}

func (f *fixture) addDeletions() {
	appendAction := func(name string, kind operationKind, path string) {
		f.appendOperation(name, "", kind, path, outcomeSuccess, unknownVersion, 0)
		f.getOperation(name).ExpectedVersion = 1
	}
	f.appendOperation("hidden put", "", kindPut, testHiddenPath, outcomeSuccess, 1, 20)
	appendAction("soft delete", kindDelete, testHiddenPath)
	f.appendOperation("get of deleted", "", kindGet, testHiddenPath, outcomeNotFound, 1, 0)
	f.getOperation("get of deleted").IsDestroyed = new(false)
	appendAction("undelete", kindUndelete, testHiddenPath)
	f.appendOperation("final hidden", "", kindGet, testHiddenPath, outcomeSuccess, 1, 20)

	f.appendOperation("undo put", "", kindPut, testUndoPath, outcomeSuccess, 1, 21)
	appendAction("destroy", kindDestroy, testUndoPath)
	appendAction("undelete of destroyed", kindUndelete, testUndoPath)
	f.appendOperation("final undo", "", kindGet, testUndoPath, outcomeNotFound, 1, 0)
}

func (f *fixture) addStatuses() {
	listGroups := func(group groupStatus) []groupStatus { return slices.Repeat([]groupStatus{group}, siteCount) }
	listCollectors := func(logBytes int) []collectorStatus {
		return []collectorStatus{{AuditedUntil: time.Unix(1, 0), IsProved: true, LogBytes: logBytes}}
	}
	minority := groupStatus{Epoch: "2", KeyFingerprint: "b", RebuiltCount: 5}
	f.Statuses = []statusSample{
		{Label: labelRackRepaired, Groups: []groupStatus{{Epoch: "1", KeyFingerprint: "a", RebuiltCount: 9, RebuiltFrom3Count: 9}}},
		{Label: labelMinority, Groups: []groupStatus{minority}},
		{Label: labelMinority, Groups: []groupStatus{minority}},
		{Label: labelMerged, Groups: []groupStatus{{Epoch: "3", KeyFingerprint: "c", AwaitingCount: 4}}},
		{Label: labelDeadHomes, Groups: listGroups(groupStatus{}), Collectors: listCollectors(2)},
		{Label: labelDeadHomes, Groups: listGroups(groupStatus{})},
		{Label: labelRenewed, Groups: listGroups(groupStatus{SpareMargin: 1})},
		{Label: labelAudited, IsHealthy: true, Collectors: listCollectors(1)},
	}
}

// addDisks adds, after the crash and then at the end, a recovery from site 0 and from 6 pairs of sites.
func (f *fixture) addDisks() {
	for _, isFinal := range []bool{false, true} {
		f.Recoveries = append(f.Recoveries, recovery{isFinal, f.getEndTime(), []int{0}, map[string]recoveredSecret{}})
		for _, sites := range [][]int{{0, 1}, {0, 2}, {0, 3}, {1, 2}, {1, 3}, {2, 3}} {
			f.Recoveries = append(f.Recoveries, recovery{isFinal, f.getEndTime(), sites, map[string]recoveredSecret{
				testStaticPath: {1, fmt.Sprint("refreshed=", isFinal)},
				testHotPath:    {8, "hot"},
				testHiddenPath: {20, "hidden"},
			}})
		}
	}
	f.ShareCounts = map[string]map[string]int{testStaticPath: {}, testHotPath: {}, testHiddenPath: {}}
	for _, counts := range f.ShareCounts {
		for index := range shareCount {
			counts[formatNodeName(index/4, index%4)] = 1
		}
	}
}

func (f *fixture) setResult(name string, result outcome, version, valueID int) {
	o := f.getOperation(name)
	o.Outcome, o.Version, o.ValueID = result, version, valueID
}

func (f *fixture) setClaimStatus(name, status string) {
	f.Audit.Claims[slices.IndexFunc(f.Audit.Claims, func(claim auditClaim) bool { return claim.Name == name })].Status = status
}

func (f *fixture) failProbe(topic probeTopic) {
	f.Probes = append(f.Probes, probe{topic, "doctored probe", "0", "1"})
}
