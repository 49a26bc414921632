package client

import (
	"hash/maphash"
	"sync/atomic"
)

// contentionTable predicts whether an operation on a path will meet a write in
// progress. Like a branch predictor, it keeps a saturating counter per entry.
// A wrong prediction costs messages or a round trip, never correctness.
type contentionTable struct {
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

type contentionEntry struct {
	word *atomic.Uint64
	tag  uint64
}

func newContentionTable() *contentionTable { return &contentionTable{seed: maphash.MakeSeed()} }

func (t *contentionTable) getEntry(path string) contentionEntry {
	hash := maphash.String(t.seed, path)
	return contentionEntry{word: &t.entries[hash%uint64(len(t.entries))], tag: hash &^ counterMask}
}

func (e contentionEntry) getCounter() uint64 {
	if word := e.word.Load(); word&^counterMask == e.tag {
		return word & counterMask
	}
	return 0
}

func (e contentionEntry) isContended() bool { return e.getCounter() >= contendedThreshold }

func (e contentionEntry) recordResult(isContended bool) {
	if counter := e.getCounter(); isContended {
		e.word.Store(e.tag | min(counter+contendedStep, counterMask))
	} else if counter > 0 {
		e.word.Store(e.tag | (counter - 1))
	}
}
