package main

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"github.com/anishathalye/porcupine"
)

// maxDrawnVersions is the highest max_versions that the load sets.
const maxDrawnVersions = 4

type retainedVersion struct {
	status  versionStatus
	content document
}

// A pathState is the state of one path according to docs/http-api.md, docs/versions.md and docs/reference/deletion.md.
type pathState struct {
	version int
	// retained[i] is the version with the number version-i.
	retained              [maxDrawnVersions]retainedVersion
	settings              pathSettings
	isPurged, hasSettings bool
	// isClosed is set after all answered requests. An undecided write then has no effect.
	isClosed bool
}

// getVisibleVersion returns the latest version as HTTP reports it.
func (s pathState) getVisibleVersion() int {
	if s.isPurged {
		return 0
	}
	return s.version
}

// findVersion returns a temporary erased version if s does not retain that number.
func (s *pathState) findVersion(version int) *retainedVersion {
	if index := s.version - version; index >= 0 && index < len(s.retained) {
		return &s.retained[index]
	}
	return &retainedVersion{}
}

// applyWrite returns the only correct answer to q in s, and the next state.
func (s pathState) applyWrite(q request) (outcome, pathState) {
	switch q.Kind {
	case kindPut, kindPatch:
		return s.applyPut(q)
	case kindPutMetadata, kindPatchMetadata:
		return s.applySettings(q)
	case kindPurge:
		return outcomeSuccess, pathState{version: s.version, isPurged: s.version > 0}
	default:
		return s.applyDeletion(q)
	}
}

func (s pathState) applyPut(q request) (outcome, pathState) {
	content, latest := q.Content, s.retained[0]
	switch {
	case q.Kind == kindPatch && s.getVisibleVersion() == 0:
		return outcomeNotFound, s
	case q.HasCondition && q.ExpectedVersion != s.getVisibleVersion(), !q.HasCondition && s.settings.RequiresCAS:
		return outcomeConflict, s
	case q.Kind == kindPatch && latest.status != versionReadable:
		return outcomeNotFound, s
	case q.Kind == kindPatch:
		content = document{
			latest.content.PutID, cmp.Or(content.FirstPatchID, latest.content.FirstPatchID),
			cmp.Or(content.SecondPatchID, latest.content.SecondPatchID),
		}
	}
	next := pathState{version: s.version + 1, settings: s.settings, hasSettings: s.hasSettings}
	next.retained[0] = retainedVersion{versionReadable, content}
	copy(next.retained[1:cmp.Or(s.settings.MaxVersions, defaultMaxVersions)], s.retained[:])
	return outcomeSuccess, next
}

func (s pathState) applySettings(q request) (outcome, pathState) {
	if q.Kind == kindPatchMetadata && s.getVisibleVersion() == 0 && !s.hasSettings {
		return outcomeNotFound, s
	}
	s.hasSettings = true
	if q.Change.MaxVersions != nil {
		s.settings.MaxVersions = *q.Change.MaxVersions
	}
	if q.Change.RequiresCAS != nil {
		s.settings.RequiresCAS = *q.Change.RequiresCAS
	}
	if labels, previous := q.Change.Labels, s.settings.Labels; labels != nil && q.Kind == kindPatchMetadata {
		s.settings.Labels = labelSet{cmp.Or(labels.First, previous.First), cmp.Or(labels.Second, previous.Second)}
	} else if labels != nil {
		s.settings.Labels = *labels
	}
	return outcomeSuccess, s
}

// applyDeletion skips erased versions, except that the CLI's undelete then changes nothing and fails.
func (s pathState) applyDeletion(q request) (outcome, pathState) {
	next, versions := s, q.Versions
	if versions == nil {
		if versions = []int{s.version}; q.Kind == kindDestroy {
			clear(next.retained[:])
		}
	}
	for _, version := range versions {
		switch target := next.findVersion(version); {
		case target.status == versionErased && q.Kind == kindUndelete && q.UsesCLI:
			return outcomeNotFound, s
		case target.status == versionErased:
		case q.Kind == kindDestroy:
			*target = retainedVersion{}
		case q.Kind == kindDelete:
			target.status = versionDeleted
		default:
			target.status = versionReadable
		}
	}
	return outcomeSuccess, next
}

// isCorrectRead tells whether q, which is answered, has the only correct answer in s.
func (s pathState) isCorrectRead(q request) bool {
	if q.Kind == kindGet {
		version := cmp.Or(q.RequestedVersion, s.version)
		if target := s.findVersion(version); target.status == versionReadable {
			return q.Outcome == outcomeSuccess && q.Version == version && q.Content == target.content
		}
		return q.Outcome == outcomeNotFound
	}
	if s.getVisibleVersion() == 0 && !s.hasSettings {
		return q.Outcome == outcomeNotFound
	}
	statuses := map[int]versionStatus{}
	for index, retained := range s.retained {
		if retained.status != versionErased {
			statuses[s.version-index] = retained.status
		}
	}
	return q.Outcome == outcomeSuccess && q.Version == s.getVisibleVersion() && q.Settings == s.settings &&
		maps.Equal(q.Statuses, statuses)
}

// applyRequest is applyOperation for requests.
func applyRequest(state pathState, q request, knownVersions map[int]bool) (bool, pathState) {
	if state.isClosed {
		return true, state
	} else if !q.isWrite() {
		return state.isCorrectRead(q), state
	}
	expectedOutcome, next := state.applyWrite(q)
	hasCreatedVersion := next.version != state.version
	if q.isUndecidedWrite() {
		return next != state && (!hasCreatedVersion || !knownVersions[next.version]), next
	}
	return q.Outcome == expectedOutcome && (!hasCreatedVersion || q.Version == next.version), next
}

func searchRequestLinearization(requests []request) porcupine.CheckResult {
	knownVersions := map[int]bool{}
	history := []porcupine.Operation{{Call: endOfHistory, Return: endOfHistory + 1}}
	for _, q := range requests {
		if q.isWrite() && q.Outcome == outcomeSuccess {
			knownVersions[q.Version] = true
		}
		if q.isAnswered() {
			history = append(history, porcupine.Operation{Input: &q, Call: int64(q.Start), Return: int64(q.End)})
		} else if q.isUndecidedWrite() {
			history = append(history, porcupine.Operation{Input: &q, Call: int64(q.Start), Return: math.MaxInt64})
		}
	}
	return porcupine.CheckOperationsTimeout(porcupine.Model{
		Init: func() any { return pathState{} },
		Step: func(state, input, _ any) (bool, any) {
			if input == nil {
				return true, pathState{isClosed: true}
			}
			return applyRequest(state.(pathState), *input.(*request), knownVersions)
		},
	}, history, searchTimeout)
}

// checkRequests requires a linearization of each path, and a success of each kind of request.
func checkRequests(r *record, v *verdict) {
	histories, successCounts, undecidedCount := map[string][]request{}, map[operationKind]int{}, 0
	for _, q := range r.Requests {
		histories[q.Path] = append(histories[q.Path], q)
		switch {
		case q.Outcome == outcomeUndocumented:
			v.addViolation("undocumented result: %v", q)
		case q.Outcome == outcomeSuccess:
			successCounts[q.Kind]++
		case q.isUndecidedWrite():
			undecidedCount++
		}
	}
	paths := slices.Sorted(maps.Keys(histories))
	results := make([]porcupine.CheckResult, len(paths))
	runConcurrently(len(paths), func(index int) { results[index] = searchRequestLinearization(histories[paths[index]]) })
	for index, path := range paths {
		switch results[index] {
		case porcupine.Illegal:
			v.addViolation("the history of %s is not linearizable", path)
		case porcupine.Unknown:
			v.addViolation("the search of %s exceeded %v", path, searchTimeout)
		}
	}
	v.addEvidence(len(paths), "paths")
	for _, kind := range slices.Compact(slices.Clone(requestKinds)) {
		v.addEvidence(successCounts[kind], "successes of "+string(kind))
	}
	v.addEvidence(undecidedCount, "indeterminate writes")
}

// checkRequestAnswers requires an answer to each request during a tolerated fault, and to each read after the load.
func checkRequestAnswers(r *record, v *verdict) {
	projected, earlyCount, finalCount := record{Windows: r.Windows}, 0, 0
	for _, q := range r.Requests {
		projected.Operations = append(projected.Operations, q.operation)
		if q.IsAfterLoad {
			earlyCount++
		} else if q.IsFinal {
			finalCount++
		}
		if (q.IsAfterLoad || q.IsFinal) && !q.isAnswered() {
			v.addViolation("a read after the load has no answer: %v", q)
		}
	}
	checkAvailability(faultRackLost, faultSiteDown, faultSiteIsolated)(&projected, v)
	checkMinority(&projected, v)
	v.addEvidence(earlyCount, "reads at once after the load")
	v.addEvidence(finalCount, "reads after the wait")
}
