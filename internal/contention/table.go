// Package contention predicts which paths have a write in progress.
package contention

import (
	"hash/maphash"
	"sync/atomic"
)

// Table predicts whether an operation on a path will meet a write in
// progress. Like a branch predictor, it keeps a saturating counter per entry.
// A wrong prediction costs messages or a round trip, never correctness.
type Table struct {
	seed maphash.Seed
	// Each entry holds the high bits of a path's hash, and the counter.
	entries [1 << 14]atomic.Uint64
}

const (
	counterMask = 0x1f
	// contendedStep is the increment for a contended operation; an uncontended
	// one subtracts 1. The counter rises if more than 1 in 9 are contended.
	contendedStep      = 8
	contendedThreshold = contendedStep + 1
)

// Entry is the counter of one path.
type Entry struct {
	word *atomic.Uint64
	tag  uint64
}

// NewTable returns a table that predicts no contention. It is safe for concurrent use.
func NewTable() *Table { return &Table{seed: maphash.MakeSeed()} }

// GetEntry returns the counter of path.
func (t *Table) GetEntry(path string) Entry {
	hash := maphash.String(t.seed, path)
	return Entry{word: &t.entries[hash%uint64(len(t.entries))], tag: hash &^ counterMask}
}

func (e Entry) getCounter() uint64 {
	if word := e.word.Load(); word&^counterMask == e.tag {
		return word & counterMask
	}
	return 0
}

// IsContended returns the prediction for the next operation.
func (e Entry) IsContended() bool { return e.getCounter() >= contendedThreshold }

// RecordResult adds the outcome of one operation.
func (e Entry) RecordResult(isContended bool) {
	if counter := e.getCounter(); isContended {
		e.word.Store(e.tag | min(counter+contendedStep, counterMask))
	} else if counter > 0 {
		e.word.Store(e.tag | (counter - 1))
	}
}
