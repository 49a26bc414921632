package audit

import (
	"bytes"
	"encoding/gob"
	"errors"
	"log"
	"runtime"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"

	"github.com/wayward-custody/sharevault/internal/core/codec"
)

// keyPrefix is the first byte of a key in the database of the saved state.
type keyPrefix byte

const (
	// prefixProgress is the whole key of the progress.
	prefixProgress keyPrefix = 'c'
	// prefixMask starts the records of masks, which only the formats before 6 have.
	prefixMask keyPrefix = 'm'
	// prefixWrite precedes the ID of a writeRecord.
	prefixWrite keyPrefix = 'w'
	// prefixAwaited starts the keys of [awaitedLog.getKey].
	prefixAwaited keyPrefix = 'a'
)

const (
	// blockCacheSize holds the filters and indexes of the design size. Data blocks use the page cache.
	blockCacheSize = 1 << 30
	memtableSize   = 16 << 20
	tableSize      = 16 << 20
	// maxManifestSize bounds the bytes that each snapshot copies.
	maxManifestSize    = 1 << 20
	maxCompactionCount = 4
	bloomBitCount      = 10

	backgroundRetryDelay = 250 * time.Millisecond
)

// databaseLogger drops informational messages.
type databaseLogger struct{}

func (databaseLogger) Infof(string, ...any)                   {}
func (databaseLogger) Errorf(format string, arguments ...any) { log.Printf(format, arguments...) }
func (databaseLogger) Fatalf(format string, arguments ...any) { log.Panicf(format, arguments...) }

// openDatabase returns a database whose batches are atomic, and durable after the next flush.
// The message logs stand in for its write-ahead log.
func (c *Continuous) openDatabase(disk vfs.FS, directory string, isPreview bool) (*pebble.DB, error) {
	c.fileSystem = &manifestFS{FS: disk, directory: directory, failures: make(chan error)}
	defer c.fileSystem.isOpen.Store(true)
	options := &pebble.Options{
		DisableWAL: true, Logger: databaseLogger{}, FS: c.fileSystem,
		FormatMajorVersion: pebble.FormatColumnarBlocks, CacheSize: blockCacheSize, MemTableSize: memtableSize,
		MaxManifestFileSize: maxManifestSize, L0CompactionThreshold: 2, LBaseMaxBytes: 16 * tableSize,
		CompactionConcurrencyRange: func() (int, int) { return 1, min(maxCompactionCount, runtime.GOMAXPROCS(0)) },
		EventListener: &pebble.EventListener{
			// The default would end the process.
			DataCorruption:  func(information pebble.DataCorruptionInfo) { c.corruptFile.Store(&information.Path) },
			BackgroundError: c.fileSystem.delayRetry,
		},
	}
	options.DisableTableStats = isPreview
	options.TargetFileSizes[0] = tableSize
	options.Levels[0].FilterPolicy = bloom.FilterPolicy(bloomBitCount)
	options.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionNone })
	return pebble.Open(directory, options)
}

// newIterator ranges over the keys with prefix.
func newIterator(database *pebble.DB, prefix keyPrefix) (*pebble.Iterator, error) {
	return database.NewIter(&pebble.IterOptions{LowerBound: []byte{byte(prefix)}, UpperBound: []byte{byte(prefix + 1)}})
}

// loadProgress leaves saved unchanged if no round has been committed.
func loadProgress(database *pebble.DB, saved *progress) (isSaved bool, err error) {
	value, closer, err := database.Get([]byte{byte(prefixProgress)})
	if errors.Is(err, pebble.ErrNotFound) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	defer closer.Close()
	return true, gob.NewDecoder(bytes.NewReader(value)).Decode(saved)
}

// transaction collects the changes that one commit applies together with the progress.
type transaction struct {
	database *pebble.DB
	// isImport commits changes early. Without a progress, the next attempt discards them.
	isImport bool

	mutex sync.Mutex
	batch *pebble.Batch
	// recordCount counts the records that the round has created, or in which it has noted erasures.
	recordCount int
	// These facts are not in the database. The next round evaluates some of them again.
	epochKeys   []epochKey
	checkpoints []checkpoint
}

func (t *transaction) commitChanges(saved *progress) error {
	var value bytes.Buffer
	if err := gob.NewEncoder(&value).Encode(saved); err != nil {
		return err
	}
	if err := t.batch.Set([]byte{byte(prefixProgress)}, value.Bytes(), nil); err != nil {
		return err
	}
	return t.commitBatch()
}

func (t *transaction) commitBatch() error {
	committed := t.batch
	t.batch = t.database.NewBatch()
	return errors.Join(committed.Commit(pebble.NoSync), committed.Close())
}

// stateWriter buffers the changes of one worker. A nil stateWriter discards them.
type stateWriter struct {
	shared      *transaction
	batch       *pebble.Batch
	recordCount int
	epochKeys   []epochKey
	checkpoints []checkpoint
	err         error
	// iterator serves all lookups, which are cheaper in the order of their keys.
	iterator *pebble.Iterator
	// The remaining fields are reused memory.
	key, encoding, facts []byte
}

func (t *transaction) newStateWriter() *stateWriter {
	return &stateWriter{shared: t, batch: t.database.NewBatch()}
}

func (w *stateWriter) getKey(prefix keyPrefix, id []byte) []byte {
	w.key = append(append(w.key[:0], byte(prefix)), id...)
	return w.key
}

// getValue returns the committed value, which is valid until the next call, or else nil.
func (w *stateWriter) getValue(prefix keyPrefix, id []byte) ([]byte, error) {
	if w.iterator == nil {
		var err error
		if w.iterator, err = w.shared.database.NewIter(nil); err != nil {
			return nil, err
		}
	}
	if !w.iterator.SeekPrefixGE(w.getKey(prefix, id)) {
		return nil, w.iterator.Error()
	}
	return w.iterator.ValueAndErr()
}

// closeWriter discards the changes that were not submitted.
func (w *stateWriter) closeWriter() {
	// The lookup that failed has returned the error of the iterator.
	if _ = w.batch.Close(); w.iterator != nil {
		_ = w.iterator.Close()
	}
}

// setRecord returns the first error of any change.
func (w *stateWriter) setRecord(prefix keyPrefix, id []byte, record codec.Message) error {
	w.encoding = codec.Append(w.encoding[:0], record)
	w.setValue(w.getKey(prefix, id), w.encoding)
	return w.err
}

func (w *stateWriter) setValue(key, value []byte) {
	w.err = errors.Join(w.err, w.batch.Set(key, value, nil))
}
func (w *stateWriter) deleteKey(key []byte) { w.err = errors.Join(w.err, w.batch.Delete(key, nil)) }

func (w *stateWriter) carryEpochKeys(keys ...epochKey) {
	if w != nil {
		w.epochKeys = append(w.epochKeys, keys...)
	}
}

func (w *stateWriter) carryCheckpoint(signed *checkpoint) {
	if w != nil {
		w.checkpoints = append(w.checkpoints, *signed)
	}
}

// submitChanges moves the buffered changes to the transaction.
func (w *stateWriter) submitChanges() error {
	if w == nil {
		return nil
	}
	t := w.shared
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.recordCount, w.recordCount = t.recordCount+w.recordCount, 0
	t.epochKeys, t.checkpoints = append(t.epochKeys, w.epochKeys...), append(t.checkpoints, w.checkpoints...)
	err := errors.Join(w.err, t.batch.Apply(w.batch, nil))
	w.batch.Reset()
	if w.epochKeys, w.checkpoints = nil, nil; err == nil && t.isImport {
		return t.commitBatch()
	}
	return err
}
