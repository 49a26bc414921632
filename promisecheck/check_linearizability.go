package main

import (
	"maps"
	"math"
	"slices"
	"time"

	"github.com/anishathalye/porcupine"
)

const (
	searchTimeout = time.Minute
	endOfHistory  = math.MaxInt64 - 2
)

// A registerState is the state of one path. A delete keeps the version, and moves valueID to hiddenValueID.
type registerState struct {
	version, valueID, hiddenValueID int
	// isClosed is set after all answered operations. An undecided write then has no effect.
	isClosed bool
}

// applyOperation is the sequential specification of a path. An undecided write either applies or
// follows the end of the history. It cannot have created one of knownVersions, which prunes the search.
func applyOperation(state registerState, o operation, knownVersions map[int]bool) (bool, registerState) {
	isCurrentVersion := o.Version == state.version || o.Version == unknownVersion
	meetsCondition := o.Kind != kindCheckAndSet || o.ExpectedVersion == state.version
	written := registerState{version: state.version + 1, valueID: o.ValueID}
	switch {
	case state.isClosed:
		return true, state
	case o.isWrite() && !o.hasValueToWrite():
		return applyDeletion(state, o)
	case o.isUndecidedWrite():
		return meetsCondition && !knownVersions[written.version], written
	case o.isAcknowledgedPut():
		return meetsCondition && o.Version == written.version, written
	case o.Outcome == outcomeConflict:
		return !meetsCondition && isCurrentVersion, state
	case o.Outcome == outcomeNotFound:
		hasSameDeletion := o.IsDestroyed == nil || *o.IsDestroyed == (state.hiddenValueID == 0)
		return o.Kind == kindGet && state.valueID == 0 && isCurrentVersion && hasSameDeletion, state
	default:
		return o.ValueID == state.valueID && o.Version == state.version, state
	}
}

// applyDeletion specifies a delete, an undelete and a destroy. An undecided one that would change
// nothing follows the end of the history instead.
func applyDeletion(state registerState, o operation) (bool, registerState) {
	next, storedValueID := registerState{version: state.version}, max(state.valueID, state.hiddenValueID)
	switch {
	case o.Kind == kindDelete:
		next.hiddenValueID = storedValueID
	case !o.UsesCLI && o.ExpectedVersion != state.version:
		next = state
	case o.Kind == kindUndelete:
		next.valueID = storedValueID
	}
	switch {
	case o.isUndecidedWrite():
		return next != state, next
	case o.Kind == kindUndelete && o.UsesCLI && storedValueID == 0:
		return o.Outcome == outcomeNotFound, next
	default:
		return o.Outcome == outcomeSuccess, next
	}
}

func searchLinearization(operations []operation) porcupine.CheckResult {
	readVersions := map[int]int{}
	for _, o := range operations {
		if o.hasReturnedValue() {
			readVersions[o.ValueID] = o.Version
		}
	}
	knownVersions := map[int]bool{}
	history := []porcupine.Operation{{Call: endOfHistory, Return: endOfHistory + 1}}
	for _, o := range operations {
		end := int64(o.End)
		if o.isUndecidedWrite() {
			end = math.MaxInt64
			if version, isRead := readVersions[o.ValueID]; isRead && o.hasValueToWrite() {
				o.Outcome, o.Version, end = outcomeSuccess, version, endOfHistory-1
			}
		}
		if o.isAcknowledgedPut() {
			knownVersions[o.Version] = true
		}
		if o.isAnswered() || o.isUndecidedWrite() {
			history = append(history, porcupine.Operation{Input: &o, Call: int64(o.Start), Return: end})
		}
	}
	return porcupine.CheckOperationsTimeout(porcupine.Model{
		Init: func() any { return registerState{} },
		Step: func(state, input, _ any) (bool, any) {
			if input == nil {
				return true, registerState{isClosed: true}
			}
			return applyOperation(state.(registerState), *input.(*operation), knownVersions)
		},
	}, history, searchTimeout)
}

// groupByPath omits listings.
func groupByPath(operations []operation) map[string][]operation {
	histories := map[string][]operation{}
	for _, o := range operations {
		if o.Kind != kindList {
			histories[o.Path] = append(histories[o.Path], o)
		}
	}
	return histories
}

func checkLinearizability(r *record, v *verdict) {
	histories := groupByPath(r.Operations)
	for _, path := range slices.Sorted(maps.Keys(histories)) {
		switch searchLinearization(histories[path]) {
		case porcupine.Illegal:
			v.addViolation("the history of %s is not linearizable", path)
		case porcupine.Unknown:
			v.addViolation("the search of %s exceeded %v", path, searchTimeout)
		}
	}
	v.addEvidence(len(histories), "paths")
	v.addEvidence(countOperations(r, operation.isAnswered), "answered operations")
}
