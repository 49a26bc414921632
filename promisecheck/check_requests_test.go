package main

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func (f *fixture) getRequest(name string) *request {
	index, isKnown := f.indexByName[name]
	if !isKnown {
		panic("the fixture has no request " + name)
	}
	return &f.Requests[index]
}

// appendRequest appends q, which overlaps no other request.
func (f *fixture) appendRequest(name string, kind operationKind, result outcome, version int, q request) {
	q.Kind, q.Path, q.Outcome, q.Version = kind, requestDirectory+"/0", result, version
	q.Start = time.Duration(len(f.Requests)) * time.Second
	q.End = q.Start + time.Millisecond
	f.indexByName[name] = len(f.Requests)
	f.Requests = append(f.Requests, q)
}

// newRequestFixture has one path, whose history satisfies each promise of the scenario "requests".
func newRequestFixture() *fixture {
	f := newFixture()
	f.Operations, f.Windows, f.indexByName = nil, nil, map[string]int{}
	first, patched := request{Content: document{1, -2, -2}}, document{1, 2, -2}
	settings := pathSettings{2, true, labelSet{"a", "b"}}
	f.appendRequest("put", kindPut, outcomeSuccess, 1, first)
	f.appendRequest("patch", kindPatch, outcomeSuccess, 2, request{Content: document{FirstPatchID: 2}})
	f.appendRequest("get of patched", kindGet, outcomeSuccess, 2, request{Content: patched})
	f.appendRequest("isolated get", kindGet, outcomeRefused, unknownVersion, request{operation: operation{Site: isolatedSite}})
	f.appendRequest("delete", kindDelete, outcomeSuccess, unknownVersion, request{Versions: []int{1, 2}})
	f.appendRequest("patch of deleted", kindPatch, outcomeNotFound, unknownVersion, request{Content: document{FirstPatchID: 3}})
	f.appendRequest("destroy", kindDestroy, outcomeSuccess, unknownVersion, request{Versions: []int{1}})
	f.appendRequest("CLI undelete", kindUndelete, outcomeNotFound, unknownVersion,
		request{operation: operation{UsesCLI: true}, Versions: []int{1, 2}})
	f.appendRequest("metadata of deleted", kindGetMetadata, outcomeSuccess, 2,
		request{Statuses: map[int]versionStatus{2: versionDeleted}})
	f.appendRequest("undelete", kindUndelete, outcomeSuccess, unknownVersion, request{Versions: []int{1, 2}})
	f.appendRequest("get of destroyed", kindGet, outcomeNotFound, unknownVersion, request{operation: operation{RequestedVersion: 1}})
	f.appendRequest("settings", kindPutMetadata, outcomeSuccess, unknownVersion,
		request{Change: settingsChange{new(2), new(true), &labelSet{First: "a"}}})
	f.appendRequest("metadata patch", kindPatchMetadata, outcomeSuccess, unknownVersion,
		request{Change: settingsChange{Labels: &labelSet{Second: "b"}}})
	f.appendRequest("patch without cas", kindPatch, outcomeConflict, unknownVersion, request{Content: document{FirstPatchID: 4}})
	for version := 2; version <= 3; version++ {
		f.appendRequest("put with cas", kindPut, outcomeSuccess, version+1,
			request{operation: operation{ExpectedVersion: version}, HasCondition: true, Content: document{PutID: version + 3}})
	}
	f.appendRequest("metadata", kindGetMetadata, outcomeSuccess, 4,
		request{Settings: settings, Statuses: map[int]versionStatus{3: versionReadable, 4: versionReadable}})
	f.appendRequest("purge", kindPurge, outcomeSuccess, unknownVersion, request{})
	f.appendRequest("cas after purge", kindPut, outcomeConflict, unknownVersion,
		request{operation: operation{ExpectedVersion: 4}, HasCondition: true, Content: document{PutID: 7}})
	f.appendRequest("metadata patch after purge", kindPatchMetadata, outcomeNotFound, unknownVersion, request{})
	f.appendRequest("early read", kindGetMetadata, outcomeNotFound, unknownVersion, request{operation: operation{IsAfterLoad: true}})
	f.appendRequest("indeterminate put", kindPut, outcomeIndeterminate, unknownVersion, request{Content: document{PutID: 8}})
	f.appendRequest("final read", kindGet, outcomeSuccess, 5, request{operation: operation{IsFinal: true}, Content: document{PutID: 8}})
	f.Windows = []window{
		{Fault: faultRackLost},
		{Fault: faultSiteDown, Start: time.Second, End: time.Second},
		{Fault: faultSiteIsolated, Start: 2 * time.Second, End: 3 * time.Second, IsolatedSite: isolatedSite},
	}
	return f
}

func setRequestOutcome(name string, result outcome) func(*fixture) {
	return func(f *fixture) { f.getRequest(name).Outcome = result }
}

var requestViolations = map[string]mutations{
	"requests": {
		"patch loses a member":            func(f *fixture) { f.getRequest("get of patched").Content.SecondPatchID = 0 },
		"patch skips a version":           func(f *fixture) { f.getRequest("patch").Version = 3 },
		"patch undoes a delete":           setRequestOutcome("patch of deleted", outcomeSuccess),
		"patch ignores cas_required":      setRequestOutcome("patch without cas", outcomeSuccess),
		"refused patch applies":           setRequestOutcome("patch", outcomeRefused),
		"CLI undeletes an erased version": setRequestOutcome("CLI undelete", outcomeSuccess),
		"failed undelete applies in part": func(f *fixture) { f.getRequest("metadata of deleted").Statuses[2] = versionReadable },
		"destroyed version stays":         func(f *fixture) { f.getRequest("metadata of deleted").Statuses[1] = versionDeleted },
		"destroy erases another version":  func(f *fixture) { f.getRequest("destroy").Versions = []int{2} },
		"evicted version stays":           func(f *fixture) { f.getRequest("metadata").Statuses[2] = versionReadable },
		"retained version is lost":        func(f *fixture) { delete(f.getRequest("metadata").Statuses, 3) },
		"metadata patch loses a label":    func(f *fixture) { f.getRequest("metadata").Settings.Labels.First = "" },
		"metadata patch outlives a purge": setRequestOutcome("metadata patch after purge", outcomeSuccess),
		"settings outlive a purge":        setRequestOutcome("early read", outcomeSuccess),
		"cas recreates a purged secret":   setRequestOutcome("cas after purge", outcomeSuccess),
		"versions restart after a purge":  func(f *fixture) { f.getRequest("final read").Version = 1 },
		"indeterminate put applies twice": func(f *fixture) { f.getRequest("final read").Version = 6 },
		"undocumented status":             setRequestOutcome("isolated get", outcomeUndocumented),
		"undelete revives a destroyed one": func(f *fixture) {
			read := f.getRequest("get of destroyed")
			read.Outcome, read.Version, read.Content = outcomeSuccess, 1, f.getRequest("put").Content
		},
	},
	"request-answers": {
		"refused patch":                  setRequestOutcome("patch", outcomeRefused),
		"isolated site answers":          setRequestOutcome("isolated get", outcomeSuccess),
		"unreadable until the wait ends": setRequestOutcome("early read", outcomeRefused),
		"unreadable after the wait":      setRequestOutcome("final read", outcomeRefused),
	},
	"mount":    {"failed probe": func(f *fixture) { f.failProbe(topicMount) }},
	"rollback": {"failed probe": func(f *fixture) { f.failProbe(topicRollback) }},
	"restore":  {"failed probe": func(f *fixture) { f.failProbe(topicRestore) }},
}

func TestCorrectRequestsPass(t *testing.T) {
	for name, mutate := range (mutations{
		"unchanged":                       func(*fixture) {},
		"indeterminate put never applies": setRequestOutcome("final read", outcomeNotFound),
		"metadata patch precedes a concurrent purge": func(f *fixture) {
			patch := f.getRequest("metadata patch after purge")
			patch.Outcome, patch.Start = outcomeSuccess, f.getRequest("purge").Start
		},
	}) {
		f := newRequestFixture()
		mutate(f)
		var output strings.Builder
		require.True(t, printReport(&output, scenarioPlans[3], &f.record), "%s\n%s", name, &output)
	}
}

func TestRequestChecksRejectDoctoredRecords(t *testing.T) {
	for _, p := range slices.DeleteFunc(slices.Clone(requestPromises), func(p promise) bool { return violationsByPromise[p.name] != nil }) {
		requireRejections(t, p, requestViolations[p.name], newRequestFixture)
	}
}

func TestDecodeDocumentRequiresTheMemberOrder(t *testing.T) {
	require.Equal(t, document{1, 2, 3}, decodeDocument([]byte(`{"z":1,"y":2,"x":3}`)))
	for _, text := range []string{`{"x":3,"y":2,"z":1}`, `{"z":1,"w":2}`, `null`} {
		require.Equal(t, corruptValueID, decodeDocument([]byte(text)).PutID, text)
	}
}
