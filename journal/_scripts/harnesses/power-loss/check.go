package main

import (
	"bufio"
	"encoding/json"
	"fmt"
	"maps"
	"math"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/anishathalye/porcupine"
)

// retentionMicroseconds must equal delete_retention_seconds of every client.
const retentionMicroseconds = 6_000_000

type registerState struct {
	version   uint64
	value     string
	state     string
	expiresAt int64
	isEnded   bool
	// observedCount counts the linearized operations that reported version.
	observedCount int
}

func isPut(o *Operation) bool {
	return slices.Contains([]string{"put", "cas", "replace", "patch"}, o.Kind)
}
func isRead(o *Operation) bool { return o.Kind == "get" || o.Kind == "meta" || o.Kind == "list" }
func isUnknown(o *Operation) bool {
	return o.Result == "" || o.Result == "indeterminate" || o.Result == "unexpected"
}

// applyOperation returns the next state, and whether the recorded result is possible in s.
func applyOperation(s registerState, o *Operation, owners map[uint64]string) (registerState, bool) {
	if isRead(o) || o.Kind == "patch" && o.Result == "notfound" {
		return s, strings.Contains(o.State, s.state) && (!o.HasVersion || o.Version == s.version) && (o.Kind != "get" || o.Value == "" || o.Value == s.value)
	}
	next, result := s, "ok"
	comparedVersion := s.version
	if o.Mode == "http" && o.Kind == "cas" && s.state == "purged" {
		comparedVersion = 0
	}
	switch {
	case o.HasExpected && o.Expected != comparedVersion:
		result = "conflict"
	case (o.Kind == "replace" || o.Kind == "patch") && s.state != "live":
		result = "conflict"
	case isPut(o):
		next = registerState{version: s.version + 1, value: o.Value, state: "live"}
	case o.Kind == "undelete" && (s.state == "soft" || s.state == "live"):
		next.state = "live"
	case o.Kind == "undelete":
		result = "notfound"
	case o.Kind == "delete" && s.state == "live":
		next.state, next.expiresAt = "soft", o.Call+retentionMicroseconds
	case o.Kind == "destroy" && s.state == "live":
		next.state = "destroyed"
	case o.Kind == "destroy" && s.state == "soft":
		next.state = "erased"
	case o.Kind == "purge" && s.state != "none":
		next.state = "purged"
	}
	if next.state != "soft" {
		next.expiresAt = 0
	}
	if isUnknown(o) {
		if isPut(o) && next != s {
			next.value = ""
		}
		return next, next != s && (!isPut(o) || owners[next.version] == "")
	}
	if o.Mode == "http" && !isPut(o) {
		result = "ok"
	}
	return next, result == o.Result && (!o.HasVersion || o.Version == next.version)
}

// removeRedundantObservations omits an operation without effect if its interval contains an equal observation.
func removeRedundantObservations(operations []*Operation) (kept []*Operation) {
	earliestReturns := map[string]int64{}
	for _, o := range slices.SortedFunc(slices.Values(operations), func(a, b *Operation) int { return int(b.Call - a.Call) }) {
		if o.Result == "conflict" && o.Mode == "http" && o.Kind == "cas" && o.HasVersion && o.Version != o.Expected {
			// Over HTTP a purged path has version 0, so the conflict is an observation of the state.
			copied := *o
			copied.Kind, copied.Result, copied.State = "meta", "ok", "live soft destroyed erased"
			if o.Version == 0 {
				copied.HasVersion, copied.State = false, "none purged"
			}
			o = &copied
		}
		key := fmt.Sprint(o.HasVersion, o.Version, o.State, o.Kind == "list")
		isMismatch := o.Result == "conflict" && o.HasVersion && o.Expected != o.Version
		if isRead(o) || isMismatch {
			if earliest, isFound := earliestReturns[key]; isFound && earliest <= o.Return {
				continue
			}
			earliestReturns[key] = o.Return
		}
		kept = append(kept, o)
	}
	return kept
}

func checkPath(operations []*Operation, owners map[uint64]string, hasListings bool) (porcupine.CheckResult, int64) {
	operations = removeRedundantObservations(operations)
	versionCounts := map[uint64]int{}
	for _, o := range operations {
		if o.HasVersion {
			versionCounts[o.Version]++
		}
	}
	// A version can end only after all operations that reported it, which prunes the search.
	applyOperation := func(s registerState, o *Operation, owners map[uint64]string) (registerState, bool) {
		next, isPossible := applyOperation(s, o, owners)
		if o.HasVersion {
			next.observedCount++
		}
		return next, isPossible && (!o.HasVersion || o.Version == next.version) && (next.version == s.version || s.observedCount == versionCounts[s.version])
	}
	model := porcupine.NondeterministicModel{
		Init: func() []any { return []any{registerState{state: "none"}} },
		Step: func(state, input, _ any) (states []any) {
			s, o := state.(registerState), input.(*Operation)
			if s.isEnded || o.Kind == "end" {
				return []any{registerState{isEnded: true}}
			}
			if next, isPossible := applyOperation(s, o, owners); isPossible {
				states = append(states, next)
			}
			if s.state == "soft" && o.Return >= s.expiresAt && !isUnknown(o) {
				s.state, s.expiresAt = "erased", 0
				if next, isPossible := applyOperation(s, o, owners); isPossible {
					states = append(states, next)
				}
			}
			return states
		},
	}
	history := []porcupine.Operation{{Input: &Operation{Kind: "end"}, Call: math.MaxInt64 - 3, Return: math.MaxInt64 - 2}}
	for _, o := range operations {
		returnTime := o.Return
		if isUnknown(o) {
			returnTime = math.MaxInt64
		}
		if hasListings || o.Kind != "list" {
			history = append(history, porcupine.Operation{Input: o, Call: o.Call, Return: returnTime})
		}
	}
	result := porcupine.CheckOperationsTimeout(model.ToModel(), history, 10*time.Second)
	failureTime := int64(0)
	if result != porcupine.Ok {
		_, info := porcupine.CheckOperationsVerbose(model.ToModel(), history, 3*time.Second)
		for _, partial := range info.PartialLinearizations()[0] {
			earliest, isLinearized := int64(math.MaxInt64), make([]bool, len(history))
			for _, index := range partial {
				isLinearized[index] = true
			}
			for index := range history {
				if !isLinearized[index] {
					earliest = min(earliest, history[index].Return)
				}
			}
			failureTime = max(failureTime, earliest)
		}
	}
	return result, failureTime
}

func checkRecords(files []string) (exitCode int) {
	all := map[string]*Operation{}
	for _, fileName := range files {
		file, _ := os.Open(fileName)
		scanner := bufio.NewScanner(file)
		for scanner.Scan() {
			if o := new(Operation); json.Unmarshal(scanner.Bytes(), o) == nil {
				all[o.ID] = o
			}
		}
	}
	var mutex sync.Mutex
	counts := map[string]int{}
	reportViolation := func(class string, details ...any) {
		text, _ := json.Marshal(details)
		if counts["VIOLATION "+class]++; counts["VIOLATION "+class] <= 6 {
			fmt.Printf("VIOLATION %s: %.900s\n", class, text)
		}
		exitCode = 1
	}
	byPath := map[string][]*Operation{}
	owners := map[string]map[uint64]string{}
	created, bases, appliedVersions := map[string]*Operation{}, map[string]string{}, map[string]*Operation{}
	var listings []*Operation
	for _, o := range all {
		counts["result "+o.Result]++
		counts["kind "+o.Kind]++
		counts["mode "+o.Mode]++
		if o.IsSettled {
			counts["settled "+o.Result]++
		}
		if o.Result == "unexpected" {
			reportViolation("unexpected error", o)
		}
		if o.Kind == "list" {
			listings = append(listings, o)
			continue
		}
		if owners[o.Path] == nil {
			owners[o.Path] = map[uint64]string{}
		}
		versionKey := fmt.Sprint(o.Path, "@", o.Version)
		if o.Result == "ok" && o.Created != 0 {
			if other := created[versionKey]; other != nil && other.Created != o.Created {
				reportViolation("created time differs", o, other)
			}
			created[versionKey] = o
		}
		if o.Result != "ok" || o.Value == "" {
			continue
		}
		if writer := all[o.Value]; writer == nil || writer.Path != o.Path || writer.Result != "ok" && !isUnknown(writer) {
			reportViolation("read of a refused or unknown write", o, writer)
			continue
		}
		if other := owners[o.Path][o.Version]; other != "" && other != o.Value {
			reportViolation("two values for one version", o, all[other])
		}
		other := appliedVersions[o.Value]
		if other != nil && other.Version != o.Version {
			reportViolation("write applied twice", o, other, all[o.Value])
		}
		if owners[o.Path][o.Version] = o.Value; other == nil || o.Return < other.Return {
			appliedVersions[o.Value] = o
		}
		if o.Kind == "get" {
			bases[versionKey] = o.Base
		} else if o.Kind != "patch" {
			bases[versionKey] = o.Value
		}
	}
	for _, o := range all {
		if observer := appliedVersions[o.ID]; observer != nil {
			if isUnknown(o) {
				counts["indeterminate put applied"]++
				o.Result, o.HasVersion, o.Version = "ok", true, observer.Version
			}
			o.Return = max(observer.Return, o.Call)
			base, previous := bases[fmt.Sprint(o.Path, "@", o.Version)], bases[fmt.Sprint(o.Path, "@", o.Version-1)]
			if o.Kind == "patch" && base != "" && previous != "" && base != previous {
				reportViolation("patch merged into another version", o)
			}
		}
		if o.Kind != "list" && o.Result != "unavailable" && !(isRead(o) && isUnknown(o)) {
			byPath[o.Path] = append(byPath[o.Path], o)
		}
	}
	paths := slices.Sorted(maps.Keys(owners))
	for _, o := range listings {
		if o.Result != "ok" {
			continue
		}
		if !slices.IsSorted(o.Paths) || len(slices.Compact(slices.Clone(o.Paths))) != len(o.Paths) || len(o.Paths) > o.Limit || len(o.Paths) > 0 && o.Paths[0] <= o.After {
			reportViolation("listing order", o)
		}
		start, _ := slices.BinarySearch(paths, o.Path)
		for _, path := range paths[start:] {
			if !strings.HasPrefix(path, o.Path) {
				break
			}
			entry := path
			if index := strings.Index(path[len(o.Path):], "/"); !o.IsRecursive && index >= 0 {
				entry = path[:len(o.Path)+index+1]
			}
			if entry <= o.After || len(o.Paths) == o.Limit && entry > o.Paths[o.Limit-1] {
				continue
			}
			observation := &Operation{ID: o.ID, Kind: "list", Result: "ok", Call: o.Call, Return: o.Return, State: absentStates}
			if slices.Contains(o.Paths, entry) {
				if observation.State = "live"; entry != path && strings.Contains(path, "/warm/") {
					continue // The subdirectory has two paths.
				}
			}
			byPath[path] = append(byPath[path], observation)
		}
	}
	var workers sync.WaitGroup
	semaphore := make(chan struct{}, 6)
	for path, operations := range byPath {
		semaphore <- struct{}{}
		workers.Go(func() {
			defer func() { <-semaphore }()
			class := "listing"
			result, failureTime := checkPath(operations, owners[path], true)
			if result != porcupine.Ok {
				if second, secondTime := checkPath(operations, owners[path], false); second != porcupine.Ok {
					class, result, failureTime = "linearizability", second, secondTime
				}
			}
			mutex.Lock()
			defer mutex.Unlock()
			counts["paths "+string(result)]++
			slices.SortFunc(operations, func(a, b *Operation) int { return int(b.Version) - int(a.Version) })
			var earliestHigher, earliest *Operation
			for index, o := range operations {
				if index > 0 && operations[index-1].Version != o.Version {
					earliestHigher = earliest
				}
				if o.HasVersion && !(o.Mode == "http" && o.Kind == "cas" && o.Version == 0) && earliestHigher != nil && earliestHigher.Return < o.Call {
					reportViolation("version decreased", o, earliestHigher)
				}
				if o.HasVersion && (earliest == nil || o.Return < earliest.Return) {
					earliest = o
				}
				if result != porcupine.Ok && o.Return == failureTime {
					reportViolation(class+" "+string(result), path, o)
				}
			}
		})
	}
	workers.Wait()
	fmt.Println("operations:", len(all), counts)
	return exitCode
}
