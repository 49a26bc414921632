// Package pathindex keeps a node's paths in byte order, in little memory.
//
// The index is a log-structured merge tree. It is derived from the register
// records at each start and never outlives the process: a large run is a file
// without a name, encrypted under a key that exists only in memory.
package pathindex

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"

	"github.com/wayward-custody/sharevault/internal/base/diskio"
)

// Presence is what one node's record says about the existence of a secret.
type Presence uint8

const (
	// Absent means never written, or deleted.
	Absent Presence = iota
	// Present means that the committed and the latest accepted state hold a secret.
	Present
	// Uncertain means that only one of the two holds a secret.
	Uncertain
)

// SoftDeletedPrefix precedes a path in the entry that says whether it is soft-deleted. No UTF-8 has
// that byte, so these entries follow all paths, and a listing after a mass delete steps over none.
const SoftDeletedPrefix = "\xff"

// ErasedPrefix precedes a written path of which no version has a secret. These entries come last.
const ErasedPrefix = SoftDeletedPrefix + "\xff"

const (
	// maxPendingCount is the number of unsorted changes at which they become a run.
	maxPendingCount = 8192
	// All runs are merged once minPurgedCount paths, and one in maxEntriesPerPurge, are deleted.
	// A page after a mass delete then steps over few, and a delete rewrites few other entries.
	minPurgedCount     = 32768
	maxEntriesPerPurge = 128
)

// ErrNotReady reports that [Index.Run] has not loaded the index, or has ended.
var ErrNotReady = errors.New("path index is not loaded")

type entry struct {
	path     string
	presence Presence
}

// LoadFunc passes each path that is not [Absent] to add, with a presence at least
// as new as at the start of the call, unless it calls [Index.SetPresence] for it.
type LoadFunc func(ctx context.Context, add func(path string, presence Presence) error) error

// Index is safe for concurrent use.
type Index struct {
	createFile fileFactory
	// wakeup asks Run to merge runs, or to end with err.
	wakeup chan struct{}

	// pendingMutex is the only lock of the write path, and is never held for long.
	pendingMutex sync.Mutex
	pending      []entry
	isRecording  bool

	// runsMutex is held during a scan. Only Run removes runs.
	runsMutex sync.Mutex
	// runs are ordered from the oldest to the newest.
	runs    []*run
	isReady bool
	err     error
}

// New returns an index that creates its files in directory.
func New(directory string) *Index {
	return &Index{createFile: func() (*os.File, error) { return createUnnamedFile(directory) }, wakeup: make(chan struct{}, 1)}
}

// SetPresence records a change for all later scans. It performs no I/O. The
// caller orders the calls for one path, and makes each after the change is
// visible to a [LoadFunc].
func (x *Index) SetPresence(path string, presence Presence) {
	x.pendingMutex.Lock()
	defer x.pendingMutex.Unlock()
	if !x.isRecording {
		return
	}
	if x.pending = append(x.pending, entry{path, presence}); len(x.pending) >= maxPendingCount {
		x.requestMerge()
	}
}

func (x *Index) requestMerge() {
	select {
	case x.wakeup <- struct{}{}:
	default:
	}
}

// Scan calls visit with a cursor at the first path at or after start. Scans run
// one at a time. After an error, the entries that visit saw are wrong.
func (x *Index) Scan(start string, visit func(*Cursor)) error {
	x.runsMutex.Lock()
	defer x.runsMutex.Unlock()
	if !x.isReady {
		return ErrNotReady
	}
	x.sortPendingLocked()
	cursor := newCursor(x.runs, start)
	visit(cursor)
	if err := cursor.getError(); err != nil {
		x.isReady, x.err = false, fmt.Errorf("read path index: %w", err)
		x.requestMerge()
	}
	return x.err
}

func (x *Index) sortPendingLocked() {
	x.pendingMutex.Lock()
	pending := x.pending
	x.pending = nil
	x.pendingMutex.Unlock()
	if len(pending) > 0 {
		x.runs = append(x.runs, sortEntries(pending))
		x.requestMerge()
	}
}

// sortEntries returns a run in memory with the last entry of each path.
func sortEntries(entries []entry) *run {
	order := make([]int32, len(entries))
	for index := range order {
		order[index] = int32(index)
	}
	slices.SortFunc(order, func(a, b int32) int {
		if comparison := strings.Compare(entries[a].path, entries[b].path); comparison != 0 {
			return comparison
		}
		return int(b - a)
	})
	writer := newRunWriter(nil) // Without a file, it cannot fail.
	var path []byte
	for position, index := range order {
		if current := entries[index]; position == 0 || current.path != string(path) {
			path = append(path[:0], current.path...)
			_ = writer.appendEntry(path, current.presence)
		}
	}
	sorted, _ := writer.finishRun(nil)
	return sorted
}

// Run loads the index and maintains it until ctx ends or a file fails. It then
// discards the index, and may be called again.
func (x *Index) Run(ctx context.Context, load LoadFunc) error {
	x.resetIndex(true)
	defer x.resetIndex(false)
	err := x.loadRuns(ctx, load)
	for err == nil {
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-x.wakeup:
		}
		x.runsMutex.Lock()
		x.sortPendingLocked()
		err = x.err
		x.runsMutex.Unlock()
		if err == nil {
			err = x.mergeRuns(ctx)
		}
	}
	return err
}

func (x *Index) resetIndex(isRecording bool) {
	x.runsMutex.Lock()
	defer x.runsMutex.Unlock()
	x.pendingMutex.Lock()
	x.pending, x.isRecording = nil, isRecording
	x.pendingMutex.Unlock()
	closeRuns(x.runs...)
	x.runs, x.isReady, x.err = nil, false, nil
}

// loadRuns leaves concurrent changes pending, so that they override what it loads.
func (x *Index) loadRuns(ctx context.Context, load LoadFunc) error {
	var entries []entry
	addRun := func() error {
		sorted := sortEntries(entries)
		x.runsMutex.Lock()
		x.runs, entries = append(x.runs, sorted), entries[:0]
		x.runsMutex.Unlock()
		return errors.Join(x.mergeRuns(ctx), ctx.Err())
	}
	err := load(ctx, func(path string, presence Presence) error {
		if entries = append(entries, entry{path, presence}); len(entries) < maxPendingCount {
			return nil
		}
		return addRun()
	})
	if err == nil {
		err = addRun()
	}
	x.runsMutex.Lock()
	defer x.runsMutex.Unlock()
	x.isReady = err == nil
	return err
}

// findFirstMergedRun returns the index from which runs are to be merged, or len(runs). Each run
// must have more entries than all newer ones together, which leaves a logarithmic number of runs.
func findFirstMergedRun(runs []*run) int {
	first, newerCount, absentCount := len(runs), 0, 0
	for index, current := range slices.Backward(runs) {
		if current.entryCount <= newerCount {
			first = index
		}
		newerCount, absentCount = newerCount+current.entryCount, absentCount+current.absentCount
	}
	switch {
	case absentCount >= max(minPurgedCount, newerCount/maxEntriesPerPurge):
		return 0
	case first >= len(runs)-1:
		return len(runs)
	default:
		return first
	}
}

// mergeRuns keeps the merged run in memory if the disk is full.
func (x *Index) mergeRuns(ctx context.Context) error {
	if err := x.mergeRunsInto(ctx, x.createFile); !diskio.IsSpaceError(err) {
		return err
	}
	return x.mergeRunsInto(ctx, nil)
}

func (x *Index) mergeRunsInto(ctx context.Context, createFile fileFactory) error {
	x.runsMutex.Lock()
	runs := slices.Clone(x.runs)
	x.runsMutex.Unlock()
	first := findFirstMergedRun(runs)
	if first == len(runs) {
		return nil
	}
	writer, cursor := newRunWriter(createFile), newCursor(runs[first:], "")
	var err error
	for ; cursor.IsValid() && err == nil; cursor.SkipEntry() {
		// An absent entry hides the entries of older runs, if there are any.
		if path, presence := cursor.GetEntry(); presence != Absent || first > 0 {
			err = writer.appendEntry(path, presence)
		}
		if err == nil && writer.entryCount%maxPendingCount == 0 {
			err = ctx.Err()
		}
	}
	merged, err := writer.finishRun(errors.Join(err, cursor.getError()))
	if err != nil {
		return err
	}
	x.runsMutex.Lock()
	x.runs = slices.Replace(x.runs, first, len(runs), merged)
	x.runsMutex.Unlock()
	closeRuns(runs[first:]...)
	return nil
}
