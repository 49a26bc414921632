// Package store keeps a node's records in an encrypted append-only log with an
// in-memory index and group commit. specification.go specifies the format.
//
// [Store.Put] and [Store.Delete] are visible to [Store.Get] at once and become
// durable in call order. A caller must wait for [Store.OnDurable] or
// [Store.Sync] before it acknowledges a write. All methods are safe for
// concurrent use.
package store

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/wayward-custody/sharevault/internal/base/background"
	"github.com/wayward-custody/sharevault/internal/base/diskio"
	"github.com/wayward-custody/sharevault/internal/storage/keyvalue"
)

// Table is a namespace of IDs, below [TableCount]. Its meaning is the caller's.
type Table = keyvalue.Table

// ID identifies a record within a table.
type ID = keyvalue.ID

const (
	// TableCount is the number of tables.
	TableCount = 8
	// MaxValueSize is the size limit of a value, in bytes.
	MaxValueSize = 1 << 20
	// DefaultErasureDelay is the default of [Options.ErasureDelay].
	DefaultErasureDelay = 20 * time.Second
	// DeferredErasureDelay replaces it after [Store.DeferErasure].
	DeferredErasureDelay = 10 * time.Minute
	// UnreadableRetention is how long the store keeps unreadable bytes that it could discard: a value
	// of [Options.BulkTables] that awaits its replacement, or a segment that Open could not scan.
	UnreadableRetention = time.Hour
)

var (
	// ErrNotFound reports that the table has no record with the ID.
	ErrNotFound = errors.New("record not found")
	// ErrCorrupt reports a record that fails authentication, or lies in a bad sector. The
	// error of a bad sector matches [ErrUnreadable] too.
	ErrCorrupt = keyvalue.ErrCorrupt
	// ErrUnreadable reports an I/O error. The bytes may be intact, and a later read may succeed.
	ErrUnreadable = diskio.ErrUnreadable
	// ErrNotCached reports a read that [ReadOptions.IsCachedOnly] prevented.
	ErrNotCached = diskio.ErrNotCached
	// ErrFull reports a write that was rejected without effect and may be retried.
	ErrFull = errors.New("disk or write queue is full")
	// ErrWrongKey reports a segment that was written under another node key.
	ErrWrongKey = errors.New("node key does not match the data directory")
	// ErrLocked reports a directory that another store has open.
	ErrLocked = errors.New("data directory is locked by another store")
	// ErrReadOnly reports a write to a store from [OpenReadOnly].
	ErrReadOnly = errors.New("store is read-only")
	// ErrClosed reports a call after [Store.Close].
	ErrClosed = errors.New("store is closed")
	// ErrFailed wraps the I/O error that stopped the store.
	ErrFailed = errors.New("store stopped after an I/O error")
)

// Options configures [Open] and [OpenReadOnly].
type Options struct {
	// Directory holds the segments. Files of other packages are left unchanged.
	Directory string
	// NodeKey is the root of all segment keys.
	NodeKey [32]byte
	// PreviousNodeKeys decrypt older segments, which compaction rewrites at once.
	PreviousNodeKeys [][32]byte
	// FS is the file system; nil selects the operating system's.
	FS FS
	// OnFatal, if set, is called once when an I/O error stops the store. It must
	// not wait for [Store.Close].
	OnFatal func(error)
	// Logger receives damage and disk-full reports; nil discards them.
	Logger *slog.Logger
	// ErasedTables have confidential values, which the store overwrites on the disk once they are
	// deleted or superseded. The obsolete values of other tables stay until compaction needs their space.
	ErasedTables []Table
	// ErasureDelay is the time within which it does so. A longer one spreads the writes, and lets
	// more values share one; 0 selects [DefaultErasureDelay].
	ErasureDelay time.Duration
	// Gate, if set, lets requests run between the records that compaction copies.
	Gate *background.Gate
	// BulkTables have large values. Compaction moves these to segments of their own, so
	// that the other tables occupy few pages on disk and in the page cache.
	BulkTables []Table
	// GrowthTables are those that fill the disk. They cannot use its last quarter or 256 MiB,
	// whichever is less, which remains for the other tables and for compaction.
	GrowthTables []Table

	minSegmentSize        int64 // 0 selects defaultMinSegmentSize
	maxPendingChangeCount int   // 0 selects defaultMaxPendingChangeCount
}

// Statistics is a snapshot of a store's counters.
type Statistics struct {
	// LiveBytes is the disk use of all current records: 78 bytes plus the value each.
	LiveBytes int64
	// DiskBytes is the size of all segment and summary files.
	DiskBytes int64
	// SyncCount is the number of group commits since Open.
	SyncCount int64
	// DamagedRecordCount is a lower bound on the damaged records that Open found.
	// Open verifies only segments without a summary; Scrub verifies all.
	DamagedRecordCount int64
	// UnreadableRecordCount is the number of current records whose last read failed.
	UnreadableRecordCount int
	// CompactedBytes is the size of the records that compaction copied since Open.
	CompactedBytes int64
	// IsDiskFull is true while Put fails for lack of disk space, at least in [Options.GrowthTables].
	IsDiskFull bool
	// IsOutOfSpace is true while Put fails for lack of disk space in every table.
	IsOutOfSpace bool
	// IsWaitingForSpace is true while writes are queued on a full disk, so that [Store.Sync] may block.
	IsWaitingForSpace bool
	// IsOutOfDescriptors is true while an operation waits for a free file descriptor.
	IsOutOfDescriptors bool
}

// Store is an open log.
type Store struct {
	options       Options
	directoryLock io.Closer
	createProbe   func(path string) (diskio.ProbeFile, error)

	writerSignal    chan struct{}
	pacer           *syncPacer
	compactorSignal chan struct{}
	erasers         [urgencyCount]eraser
	// lifetime is canceled by Close and by a fatal error.
	lifetime       context.Context
	cancelLifetime context.CancelFunc
	workers        sync.WaitGroup
	closeOnce      func() error
	readAheadMutex sync.Mutex
	erasureMutex   sync.Mutex
	erasureBuffer  []byte // guarded by erasureMutex

	descriptorWaiterCount atomic.Int32
	foregroundVisitCount  atomic.Int32
	// space may be nil. isInReserve is true while Options.GrowthTables may not grow.
	space       spaceReporter
	isInReserve atomic.Bool
	// smallGarbageLimit is 0 if the size of the file system is unknown.
	smallGarbageLimit int64

	// A change of tables holds indexMutex inside mutex. Scans hold only indexMutex, for reading, so
	// they run on several processors and delay no lookup.
	indexMutex sync.RWMutex
	// mutex guards the fields below and the mutable fields of segments and
	// batches. It is never held during I/O. Lookups are too short to gain from a
	// sync.RWMutex, whose readers park without spinning whenever a Put waits.
	mutex             sync.Mutex
	tables            [TableCount]index
	segments          map[segmentNumber]*segment
	handles           []*segment // by segmentHandle; nil if unused
	activeSegment     *segment   // nil until the next append
	lastSegmentNumber segmentNumber
	lastOutputNumber  segmentNumber // the numbers from here to activeSegment are unused
	queue             []*batch      // not yet durable, in log order
	idleBatches       []*batch      // nil while the store is idle
	queuedBytes       int
	usedBytes         int64              // sum over segments
	postponedBytes    int64              // garbage that postponed segments retained at the last chooseVictims
	lazySyncTimer     *time.Timer        // nil while the store is idle
	syncTimer         *time.Timer        // expires at the dueAt of the last batch; nil before its first use
	hasRecentAppend   bool               // since lazySyncTimer last expired
	statistics        Statistics         // DiskBytes is computed on demand
	visitCount        int                // calls of VisitValues in progress
	suspects          map[recordKey]bool // true once reported as unreadable
	deferrals         deferralIndex
	isReadOnly        bool
	isClosed          bool
	fatalError        error
}

// Put sets the record's value. It copies value and does not wait for the disk.
func (s *Store) Put(table Table, id ID, value []byte) error {
	if len(value) > MaxValueSize {
		return fmt.Errorf("value size %d exceeds the limit of %d bytes", len(value), MaxValueSize)
	}
	if err := checkTable(table); err != nil {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.appendRecord(recordHeader{table: table, id: id, valueSize: uint32(len(value))}, value)
}

// Delete removes the record, if it exists. It does not wait for the disk.
func (s *Store) Delete(table Table, id ID) error {
	if err := checkTable(table); err != nil {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	defer func() { s.deferrals.hasNext = false }()
	if _, exists := s.tables[table].findLocation(id); !exists {
		return s.checkWritable()
	}
	return s.appendTombstone(table, id)
}

// Has reports whether the index contains the record. It does not read the disk.
func (s *Store) Has(table Table, id ID) bool {
	if table >= TableCount {
		return false
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	_, exists := s.tables[table].findLocation(id)
	return exists
}

// Prefetch loads the index entries of the first [PrefetchCount] of ids into the CPU
// cache, which makes their next lookups several times faster. It has no other effect.
func (s *Store) Prefetch(table Table, ids []ID) {
	if table >= TableCount {
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	prefetchEntries(&s.tables, min(len(ids), PrefetchCount), func(index int) (Table, *ID) { return table, &ids[index] })
}

// HasEach sets results[index] to [Store.Has] of ids[index]. It locks the store once, so
// ids should have at most [PrefetchCount] elements.
func (s *Store) HasEach(table Table, ids []ID, results []bool) {
	clear(results)
	if table >= TableCount {
		return
	}
	s.indexMutex.RLock()
	defer s.indexMutex.RUnlock()
	prefetchEntries(&s.tables, min(len(ids), PrefetchCount), func(index int) (Table, *ID) { return table, &ids[index] })
	for index, id := range ids {
		_, results[index] = s.tables[table].findLocation(id)
	}
}

// Count returns the number of records in table.
func (s *Store) Count(table Table) int {
	if table >= TableCount {
		return 0
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.tables[table].count
}

// ListIDs returns, in no defined order, the IDs in table whose first two bytes
// are prefix in big-endian order.
func (s *Store) ListIDs(table Table, prefix uint16) []ID {
	if table >= TableCount {
		return nil
	}
	s.indexMutex.RLock()
	defer s.indexMutex.RUnlock()
	return s.tables[table].listIDs(prefix)
}

// GetStatistics returns the current counters.
func (s *Store) GetStatistics() Statistics {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	statistics := s.statistics
	statistics.IsOutOfDescriptors = s.descriptorWaiterCount.Load() > 0
	statistics.IsOutOfSpace = statistics.IsDiskFull
	statistics.IsWaitingForSpace = statistics.IsDiskFull && len(s.queue) > 0
	statistics.IsDiskFull = statistics.IsDiskFull || s.isInReserve.Load()
	statistics.UnreadableRecordCount = len(s.suspects)
	for _, current := range s.segments {
		statistics.DiskBytes += current.fileSize + current.summarySize
	}
	return statistics
}

// Close makes all writes durable and releases the directory. It returns an
// error if an accepted write is not durable.
func (s *Store) Close() error { return s.closeOnce() }

func (s *Store) shutDown() error {
	s.mutex.Lock()
	s.isClosed = true
	s.sealActiveSegment()
	if s.lazySyncTimer != nil {
		s.lazySyncTimer.Stop()
	}
	s.mutex.Unlock()
	s.cancelLifetime()
	s.workers.Wait()

	s.mutex.Lock()
	err := s.fatalError
	if err == nil && s.queuedBytes > 0 {
		err = fmt.Errorf("%w: %d queued bytes were not written", ErrFull, s.queuedBytes)
	}
	s.mutex.Unlock()
	for _, current := range s.segments {
		if current.file != nil {
			err = errors.Join(err, current.file.Close())
		}
	}
	return errors.Join(err, s.directoryLock.Close())
}

// stopWithError stops the store permanently. A failed fsync may have discarded
// the dirty pages, so a retry that succeeds would prove nothing.
func (s *Store) stopWithError(cause error) {
	err := fmt.Errorf("%w: %w", ErrFailed, cause)
	s.mutex.Lock()
	isFirst := s.fatalError == nil
	if isFirst {
		s.fatalError = err
	}
	s.mutex.Unlock()
	s.cancelLifetime()
	if isFirst && s.options.OnFatal != nil {
		s.options.OnFatal(err)
	}
}

// checkWritable returns the permanent reason, if any, for which the store
// rejects writes. The caller holds mutex.
func (s *Store) checkWritable() error {
	switch {
	case s.fatalError != nil:
		return s.fatalError
	case s.isClosed:
		return ErrClosed
	case s.isReadOnly:
		return ErrReadOnly
	}
	return nil
}

func checkTable(table Table) error {
	if table >= TableCount {
		return fmt.Errorf("table %d is outside the range 0 to %d", table, TableCount-1)
	}
	return nil
}

// sendSignal wakes the goroutine that receives from signal, without blocking.
func sendSignal(signal chan<- struct{}) {
	select {
	case signal <- struct{}{}:
	default:
	}
}
