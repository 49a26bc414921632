package history

import (
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/anishathalye/porcupine"
)

// Verdict is the result of [CheckHistory].
type Verdict string

// The verdicts. Undecided means that the search exceeded its timeout.
const (
	Linearizable    Verdict = "linearizable"
	NotLinearizable Verdict = "not linearizable"
	Undecided       Verdict = "undecided"
)

// CheckHistory decides whether operations is linearizable.
func CheckHistory(operations []Operation, timeout time.Duration) Verdict {
	model, history := buildProblem(operations)
	return convertResult(porcupine.CheckOperationsTimeout(model, history, timeout))
}

func convertResult(result porcupine.CheckResult) Verdict {
	switch result {
	case porcupine.Ok:
		return Linearizable
	case porcupine.Illegal:
		return NotLinearizable
	default:
		return Undecided
	}
}

// WriteVisualization writes Porcupine's HTML view of the reduced history.
func WriteVisualization(output io.Writer, operations []Operation, timeout time.Duration) error {
	model, history := buildProblem(operations)
	_, linearizations := porcupine.CheckOperationsVerbose(model, history, timeout)
	return porcupine.Visualize(model, linearizations, output)
}

// observationCounts counts the observations of one version. A step that would
// make one of them impossible is rejected at once, which prunes the search.
type observationCounts struct {
	total, valueReads int
}

type registerState struct {
	version, value         uint64
	isDeleted, isDestroyed bool
	// expiresAt is the earliest expiry of the current soft deletion, and pendingExpiresAt that of any indeterminate delete.
	expiresAt, pendingExpiresAt time.Duration
	// The pending counts are of indeterminate operations, which take effect when one is needed.
	pendingPutCount, pendingDeleteCount, pendingDestroyCount, pendingUndeleteCount int
	remaining                                                                      observationCounts
}

func buildProblem(operations []Operation) (porcupine.Model, []porcupine.Operation) {
	operations = slices.DeleteFunc(slices.Clone(operations), Operation.isVersioned)
	var history []porcupine.Operation
	counts := map[uint64]observationCounts{}
	isDeleteFinal := !hasUndelete(operations)
	for _, operation := range reduceHistory(operations) {
		if isDeleteFinal && operation.Kind == Delete {
			operation.Kind = Destroy // This prunes the search.
		}
		history = append(history, porcupine.Operation{Input: operation, Call: int64(operation.CalledAt), Return: int64(operation.ReturnedAt)})
		if operation.isObservation() {
			count := counts[operation.Version]
			if count.total++; operation.isValueRead() {
				count.valueReads++
			}
			counts[operation.Version] = count
		}
	}
	model := porcupine.NondeterministicModel{
		Init: func() []any { return []any{registerState{pendingExpiresAt: never, remaining: counts[0]}} },
		Step: func(state, input, _ any) (results []any) {
			operation := input.(Operation)
			for _, next := range state.(registerState).listStatesBefore(operation) {
				if next.applyOperation(operation, counts) {
					results = append(results, next)
				}
			}
			return results
		},
		DescribeOperation: func(input, _ any) string { return input.(Operation).String() },
		DescribeState:     func(state any) string { return fmt.Sprintf("%+v", state) },
	}
	return model.ToModel(), history
}

// listStatesBefore returns s, or if operation needs it, s after each pending operation that can explain the result.
func (s registerState) listStatesBefore(operation Operation) (states []registerState) {
	if operation.isValueRead() && s.isDeleted && !s.isDestroyed && s.pendingUndeleteCount > 0 {
		s.isDeleted, s.pendingUndeleteCount = false, s.pendingUndeleteCount-1
	}
	if operation.Outcome != Deleted || s.isDeleted || s.version == 0 {
		return []registerState{s}
	}
	deleted, destroyed := s, s
	if s.pendingDeleteCount > 0 {
		deleted.isDeleted, deleted.pendingDeleteCount, deleted.expiresAt = true, s.pendingDeleteCount-1, s.pendingExpiresAt
		states = append(states, deleted)
	}
	if s.pendingDestroyCount > 0 && destroyed.applyDestroy() {
		destroyed.pendingDestroyCount--
		states = append(states, destroyed)
	}
	return states
}

// applyOperation reports whether operation, from a reduced history, is legal in s.
func (s *registerState) applyOperation(operation Operation, counts map[uint64]observationCounts) bool {
	switch {
	case operation.isObservation():
		s.remaining.total--
		return operation.Version == s.version && s.applyObservation(operation)
	case operation.Kind == Undelete:
		s.pendingUndeleteCount++
		return true
	case operation.Kind == Delete && operation.Outcome == Indeterminate:
		s.pendingDeleteCount++
		s.pendingExpiresAt = min(s.pendingExpiresAt, operation.getEarliestExpiry())
		return true
	case operation.Kind == Destroy && operation.Outcome == Indeterminate:
		s.pendingDestroyCount++
		return true
	case operation.Kind == Delete:
		s.applyDelete(operation.getEarliestExpiry())
		return true
	case operation.Kind == Destroy:
		return s.version == 0 || s.applyDestroy()
	case operation.Outcome == Succeeded:
		return s.applyWrite(operation, counts)
	case operation.Version == 0:
		s.pendingPutCount++
		return true
	case operation.Version <= s.version:
		// The version's other candidate wrote it.
		return true
	case operation.Kind == Put:
		s.pendingPutCount--
		return s.pendingPutCount >= 0 && s.applyWrite(operation, counts)
	default:
		return s.applyWrite(operation, counts)
	}
}

func (s *registerState) applyWrite(operation Operation, counts map[uint64]observationCounts) bool {
	isLegal := operation.Version == s.version+1 && s.remaining.total == 0 &&
		(operation.Kind == Put || operation.ExpectedVersion == s.version)
	s.version, s.value, s.remaining = operation.Version, operation.Value, counts[operation.Version]
	s.isDeleted, s.isDestroyed, s.expiresAt = false, false, 0
	return isLegal
}

func (s *registerState) applyObservation(operation Operation) bool {
	switch {
	case operation.Outcome == Conflict:
		return operation.ExpectedVersion != s.version
	case operation.isValueRead():
		s.remaining.valueReads--
		return !s.isDeleted && operation.Value == s.value
	case operation.Kind == Get:
		return s.isDeleted
	case operation.Outcome == Succeeded:
		s.isDeleted = false
		return s.version != 0 && !s.isDestroyed
	default:
		return s.version == 0 || s.isDeleted && s.applyErasure(operation.ReturnedAt)
	}
}

// applyDelete changes the expiry of a deleted version only if a pending undelete can precede it.
func (s *registerState) applyDelete(expiresAt time.Duration) {
	if !s.isDeleted {
		s.isDeleted, s.expiresAt = s.version != 0, expiresAt
	} else if s.pendingUndeleteCount > 0 {
		s.expiresAt = min(s.expiresAt, expiresAt)
	}
}

// applyErasure reports whether a destroy or an expiry explains an undelete that has failed by returnedAt.
func (s *registerState) applyErasure(returnedAt time.Duration) bool {
	// A pending delete may have preceded the acknowledged one.
	isExpired := returnedAt >= s.expiresAt || s.pendingDeleteCount > 0 && returnedAt >= s.pendingExpiresAt
	if !s.isDestroyed && !isExpired {
		s.pendingDestroyCount--
	}
	return s.pendingDestroyCount >= 0 && s.applyDestroy()
}

func (s *registerState) applyDestroy() bool {
	s.isDeleted, s.isDestroyed = true, true
	return s.remaining.valueReads == 0
}
