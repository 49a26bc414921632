package main

import (
	"path/filepath"
	"slices"
	"time"

	"github.com/anishathalye/porcupine"
)

func countOperations(r *record, matches func(operation) bool) (count int) {
	for _, o := range r.Operations {
		if matches(o) {
			count++
		}
	}
	return count
}

// findWindow returns the window of one of faults in which o started.
func findWindow(r *record, o operation, faults ...faultKind) (window, bool) {
	for _, w := range r.Windows {
		if slices.Contains(faults, w.Fault) && w.containsOperation(o) {
			return w, true
		}
	}
	return window{}, false
}

func indexPutsByValue(r *record) map[int]operation {
	puts := map[int]operation{}
	for _, o := range r.Operations {
		if o.hasValueToWrite() {
			puts[o.ValueID] = o
		}
	}
	return puts
}

func indexFinalReads(r *record) map[string]operation {
	return indexReads(r, func(o operation) bool { return o.IsFinal })
}

func indexReads(r *record, matches func(operation) bool) map[string]operation {
	reads := map[string]operation{}
	for _, o := range r.Operations {
		if matches(o) {
			reads[o.Path] = o
		}
	}
	return reads
}

func checkValues(r *record, v *verdict) {
	puts := indexPutsByValue(r)
	for _, o := range r.Operations {
		if o.hasReturnedValue() && puts[o.ValueID].Path != o.Path {
			v.addViolation("no client wrote the bytes of %v", o)
		}
	}
	v.addEvidence(countOperations(r, operation.hasReturnedValue), "values compared")
	v.addEvidence(countOperations(r, func(o operation) bool {
		_, isInFault := findWindow(r, o, faultRackLost, faultGroupSplit, faultRegionIsolated, faultJoins)
		return isInFault && o.isAcknowledgedPut() && o.Version > 1
	}), "rewrites during repair or a partition")
}

func checkWritesApplyOnce(r *record, v *verdict) {
	puts, versions := indexPutsByValue(r), map[int]int{}
	isRejectedPut := func(o operation) bool {
		return o.hasValueToWrite() && (o.Outcome == outcomeRefused || o.Outcome == outcomeConflict)
	}
	for _, o := range r.Operations {
		if !o.hasReturnedValue() && !o.isAcknowledgedPut() {
			continue
		}
		if isRejectedPut(puts[o.ValueID]) {
			v.addViolation("%v returned the value of %v", o, puts[o.ValueID])
		}
		if version, isSeen := versions[o.ValueID]; isSeen && version != o.Version {
			v.addViolation("version %d also has the value of %v", version, o)
		}
		versions[o.ValueID] = o.Version
	}
	v.addEvidence(countOperations(r, operation.isAcknowledgedPut), "acknowledged puts")
	v.addEvidence(countOperations(r, isRejectedPut), "refused or conflicting")
	v.addEvidence(countOperations(r, operation.isUndecidedWrite), "indeterminate writes")
}

// checkSettlement requires that an indeterminate put, if it is ever read, precedes each check-and-set
// that began after the put had returned, and succeeded.
func checkSettlement(r *record, v *verdict) {
	readVersions, settledCount := map[int]int{}, 0
	for _, o := range slices.Concat(r.Operations, r.VersionReads) {
		if o.hasReturnedValue() {
			readVersions[o.ValueID] = o.Version
		}
	}
	for _, history := range groupByPath(r.Operations) {
		for _, put := range history {
			if !put.hasValueToWrite() || !put.isUndecidedWrite() {
				continue
			}
			isSettled := false
			for _, o := range history {
				if o.Kind != kindCheckAndSet || o.Outcome != outcomeSuccess || o.Start <= put.End {
					continue
				}
				if isSettled = true; readVersions[put.ValueID] > o.Version {
					v.addViolation("%v became version %d after %v", put, readVersions[put.ValueID], o)
				}
			}
			if isSettled {
				settledCount++
			}
		}
	}
	v.addEvidence(settledCount, "indeterminate puts before a successful check-and-set")
}

// findLatestWrites returns the writes in history whose effect an observation from start to end may
// show. The zero operation stands for the state before the first write.
func findLatestWrites(history []operation, start, end time.Duration) []operation {
	latestStart := time.Duration(-1) // Of a write that was acknowledged before start.
	for _, o := range history {
		if o.isWrite() && o.Outcome == outcomeSuccess && o.End < start {
			latestStart = max(latestStart, o.Start)
		}
	}
	var writes []operation
	if latestStart < 0 {
		writes = append(writes, operation{})
	}
	for _, o := range history {
		isUnsuperseded := o.isWrite() && o.Outcome == outcomeSuccess && o.End >= latestStart
		if o.Start <= end && (isUnsuperseded || o.isUndecidedWrite()) {
			writes = append(writes, o)
		}
	}
	return writes
}

func checkFinalReads(r *record, v *verdict) {
	checkReadOfEveryPath(r, v, indexReads(r, func(o operation) bool { return o.IsAfterLoad }), "at once after the load")
	checkReadOfEveryPath(r, v, indexFinalReads(r), "after the wait")
}

// checkReadOfEveryPath requires that reads has, for each written path, an answer that a latest write explains.
func checkReadOfEveryPath(r *record, v *verdict, reads map[string]operation, phase string) {
	for path, history := range groupByPath(r.Operations) {
		read := reads[path]
		hasSameValue := func(write operation) bool { return write.ValueID == read.ValueID }
		switch {
		case !slices.ContainsFunc(history, operation.isWrite):
		case !read.isAnswered():
			v.addViolation("the read of %s %s has no answer: %s", path, phase, read.Message)
		case slices.ContainsFunc(history, func(o operation) bool { return o.Kind == kindUndelete }):
			// The result of an undelete depends on earlier writes, so only a linearization explains the read.
			if searchLinearization(history) != porcupine.Ok {
				v.addViolation("no linearization explains %v", read)
			}
		case !slices.ContainsFunc(findLatestWrites(history, read.Start, read.End), hasSameValue):
			v.addViolation("no latest write explains %v", read)
		}
	}
	v.addEvidence(len(reads), "paths read "+phase)
}

// checkSoftDeletion requires the secrets that were deleted during all faults to be restored. The check
// of linearizability covers each result of a delete, an undelete and a destroy.
func checkSoftDeletion(r *record, v *verdict) {
	restoredCount := 0
	for _, read := range indexFinalReads(r) {
		if !read.isInDirectory(hiddenDirectory) {
			continue
		}
		restoredCount++
		if !read.hasReturnedValue() {
			v.addViolation("the undelete did not restore %v", read)
		}
	}
	v.addEvidence(restoredCount, "secrets deleted before the first fault and restored after the last")
	for _, kind := range []operationKind{kindDelete, kindUndelete, kindDestroy} {
		isAnswered := func(o operation) bool { return o.Kind == kind && o.isAnswered() }
		v.addEvidence(countOperations(r, isAnswered), "answers to "+string(kind))
	}
	checkProbes(topicExpiry)(r, v)
}

func checkListings(r *record, v *verdict) {
	histories, pathsByDirectory := groupByPath(r.Operations), map[string][]string{}
	for path := range histories {
		pathsByDirectory[filepath.Dir(path)] = append(pathsByDirectory[filepath.Dir(path)], path)
	}
	isAnsweredListing := func(o operation) bool { return o.Kind == kindList && o.isAnswered() }
	for _, listing := range r.Operations {
		if !isAnsweredListing(listing) {
			continue
		}
		isListed := map[string]bool{}
		for index, path := range listing.Paths {
			isListed[path] = true
			if histories[path] == nil || filepath.Dir(path) != listing.Path || index > 0 && listing.Paths[index-1] >= path {
				v.addViolation("%s is unknown, repeated or out of order in %v", path, listing)
			}
		}
		for _, path := range pathsByDirectory[listing.Path] {
			hasSamePresence := func(write operation) bool { return write.hasValueToWrite() == isListed[path] }
			if !slices.ContainsFunc(findLatestWrites(histories[path], listing.Start, listing.End), hasSamePresence) {
				v.addViolation("no latest write explains listed=%t of %s in %v", isListed[path], path, listing)
			}
		}
	}
	v.addEvidence(countOperations(r, isAnsweredListing), "listings")
}
