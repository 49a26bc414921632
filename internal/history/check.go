package history

import (
	"fmt"
	"io"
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
	switch porcupine.CheckOperationsTimeout(model, history, timeout) {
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
	version, value     uint64
	isDeleted          bool
	pendingPutCount    int
	pendingDeleteCount int
	remaining          observationCounts
}

func buildProblem(operations []Operation) (porcupine.Model, []porcupine.Operation) {
	var history []porcupine.Operation
	counts := map[uint64]observationCounts{}
	for _, operation := range reduceHistory(operations) {
		history = append(history, porcupine.Operation{Input: operation, Call: int64(operation.CalledAt), Return: int64(operation.ReturnedAt)})
		if operation.isObservation() {
			count := counts[operation.Version]
			if count.total++; operation.isValueRead() {
				count.valueReads++
			}
			counts[operation.Version] = count
		}
	}
	return porcupine.Model{
		Init: func() any { return registerState{remaining: counts[0]} },
		Step: func(state, input, _ any) (bool, any) {
			next := state.(registerState)
			isLegal := next.applyOperation(input.(Operation), counts)
			return isLegal, next
		},
		DescribeOperation: func(input, _ any) string { return input.(Operation).String() },
		DescribeState:     func(state any) string { return fmt.Sprintf("%+v", state) },
	}, history
}

// applyOperation reports whether operation, from a reduced history, is legal in s.
func (s *registerState) applyOperation(operation Operation, counts map[uint64]observationCounts) bool {
	switch {
	case operation.isObservation():
		s.remaining.total--
		return operation.Version == s.version && s.applyObservation(operation)
	case operation.Kind == Delete && operation.Outcome == Indeterminate:
		s.pendingDeleteCount++
		return true
	case operation.Kind == Delete:
		return s.version == 0 || s.applyDelete()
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
	s.version, s.value, s.isDeleted, s.remaining = operation.Version, operation.Value, false, counts[operation.Version]
	return isLegal
}

func (s *registerState) applyObservation(operation Operation) bool {
	switch {
	case operation.Outcome == Conflict:
		return operation.ExpectedVersion != s.version
	case operation.isValueRead():
		s.remaining.valueReads--
		return !s.isDeleted && operation.Value == s.value
	case s.isDeleted:
		return true
	default:
		// An indeterminate delete takes effect just before this get.
		s.pendingDeleteCount--
		return s.pendingDeleteCount >= 0 && s.version > 0 && s.applyDelete()
	}
}

func (s *registerState) applyDelete() bool {
	s.isDeleted = true
	return s.remaining.valueReads == 0
}
