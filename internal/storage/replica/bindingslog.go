package replica

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/core/sharing"
	"github.com/wayward-custody/sharevault/internal/storage/store"
)

// The bindings are in memory, and their changes are in numbered records of [TableBindings]: one for each
// batch of claims. A later change of a write replaces an earlier one, and any change replaces the
// record under the write's own ID, which only earlier releases wrote.
const (
	bindingLogFormatVersion = 1
	// bindingLogSuffix follows the number in the ID of a record.
	bindingLogSuffix = "bindings"
	// maxRecordChangeCount keeps the store's lock short.
	maxRecordChangeCount = 1024
	// recordOverhead is the disk use of an empty record, in changes.
	recordOverhead = 4
	// minCompactionSize, in changes, keeps a small log from being compacted often.
	minCompactionSize = 4096
	// compactionStepCount deletions or copies take about a millisecond.
	compactionStepCount = 4096
)

// WriteBindings holds the bindings of one write.
type WriteBindings struct {
	WriteID  sharing.WriteID
	Bindings Bindings
}

// Code implements [codec.Message].
func (w *WriteBindings) Code(c *codec.Codec) {
	c.Array(w.WriteID[:])
	w.Bindings.Code(c)
}

type bindingLogRecord struct {
	formatVersion uint64
	// changes has zero bindings for an erased write.
	changes []WriteBindings
}

func (r *bindingLogRecord) Code(c *codec.Codec) {
	codec.Uint(c, &r.formatVersion)
	codec.List(c, &r.changes, (*WriteBindings).Code)
}

// bindingLog holds the bindings, and the state of their records.
type bindingLog struct {
	// mutex guards the fields up to saveMutex. It is taken after a key range's, and after saveMutex.
	mutex  sync.Mutex
	shards [BindingShardCount]bindingShard
	count  int
	// unsaved holds the changes that no call of [Replica.SaveBindings] has taken yet.
	unsaved []WriteBindings

	saveMutex sync.Mutex
	// saving holds the changes that precede unsaved, and are in no record yet.
	saving []WriteBindings
	// The log consists of the records from firstNumber up to nextNumber, and has size in changes.
	firstNumber, nextNumber uint64
	size                    int
	// bounds is the last one that the store has received.
	bounds bindingBounds
	// hasSingleRecords is true while the store may have records under the IDs of writes.
	hasSingleRecords bool
	// compaction is nil unless one has started. It belongs to [Replica.CompactBindings].
	compaction *bindingCompaction
}

// bindingCompaction replaces the records before firstCopyNumber, which have replacedSize.
type bindingCompaction struct {
	firstCopyNumber uint64
	replacedSize    int
	nextShard       int
}

// getBindingLogID is little endian, because the store's index uses the first bytes.
func getBindingLogID(number uint64) (id store.ID) {
	copy(id[len(binary.LittleEndian.AppendUint64(id[:0], number)):], bindingLogSuffix)
	return id
}

func parseBindingLogID(id store.ID) (number uint64, isValid bool) {
	number = binary.LittleEndian.Uint64(id[:])
	return number, id == getBindingLogID(number)
}

// SaveBindings passes all earlier changes of bindings to the store. They are durable after its next sync.
func (r *Replica) SaveBindings() (err error) {
	l := &r.bindings
	l.saveMutex.Lock()
	defer l.saveMutex.Unlock()
	l.mutex.Lock()
	l.saving, l.unsaved = append(l.saving, l.unsaved...), truncateChanges(l.unsaved)
	l.mutex.Unlock()
	for savedCount := 0; savedCount < len(l.saving); {
		changes := l.saving[savedCount:min(savedCount+maxRecordChangeCount, len(l.saving))]
		codec.UseEncoding(&bindingLogRecord{bindingLogFormatVersion, changes}, func(data []byte) {
			err = r.Storage.Put(TableBindings, getBindingLogID(l.nextNumber), data)
		})
		if err != nil {
			l.saving = slices.Delete(l.saving, 0, savedCount)
			return fmt.Errorf("save %d bindings: %w", len(l.saving), err)
		}
		savedCount, l.nextNumber, l.size = savedCount+len(changes), l.nextNumber+1, l.size+len(changes)+recordOverhead
	}
	l.saving = truncateChanges(l.saving)
	return r.saveBindingBounds(bindingBounds{l.bounds.firstNumber, l.nextNumber})
}

// truncateChanges returns an empty slice, which reuses the memory of changes unless that is large.
func truncateChanges(changes []WriteBindings) []WriteBindings {
	if cap(changes) > compactionStepCount {
		return nil
	}
	return changes[:0]
}

// loadBindings must follow loadLeases. If a record is corrupt or absent, the lease counts
// as open, so that this member copies the bindings of others before it grants a claim.
func (r *Replica) loadBindings() error {
	l, isDamaged, bindings := &r.bindings, false, new(Bindings)
	var numbers []uint64
	// With one worker, the visitor needs no lock.
	err := r.Storage.VisitValues(context.Background(), TableBindings, store.VisitOptions{WorkerCount: 1},
		func(id store.ID, data []byte, readError error) error {
			if number, isLogRecord := parseBindingLogID(id); isLogRecord {
				numbers = append(numbers, number)
			} else if l.hasSingleRecords = true; readError != nil || codec.Decode(data, bindings) != nil {
				isDamaged = true
			} else {
				r.storeBindings(sharing.WriteID(id), *bindings)
			}
			return nil
		})
	if slices.Sort(numbers); len(numbers) > 0 {
		l.firstNumber, l.nextNumber = numbers[0], numbers[len(numbers)-1]+1
		isDamaged = isDamaged || l.nextNumber-l.firstNumber != uint64(len(numbers))
	}
	bounds, hasBounds := r.readBindingBounds()
	l.bounds, isDamaged = bounds, isDamaged || !hasBounds || !bounds.isWithin(l.firstNumber, l.nextNumber)
	var corruptNumbers []uint64
	for index := 0; index < len(numbers) && err == nil; index++ {
		if err = r.loadBindingLogRecord(numbers[index]); errors.Is(err, store.ErrCorrupt) {
			isDamaged, corruptNumbers, err = true, append(corruptNumbers, numbers[index]), nil
		}
	}
	// The open lease must reach the disk before a deletion or a compaction removes the evidence.
	if isDamaged && err == nil {
		err = r.SetClosedLease(0)
	}
	for index := 0; index < len(corruptNumbers) && err == nil; index++ {
		err = r.Storage.Delete(TableBindings, getBindingLogID(corruptNumbers[index]))
	}
	if err == nil {
		err = r.saveBindingBounds(bindingBounds{l.firstNumber, l.nextNumber})
	}
	return err
}

func (r *Replica) loadBindingLogRecord(number uint64) error {
	var record bindingLogRecord
	data, err := r.Storage.Get(TableBindings, getBindingLogID(number))
	if err == nil {
		err = codec.Decode(data, &record)
	}
	if record.formatVersion > bindingLogFormatVersion {
		err = fmt.Errorf("format version is %d, expected %d", record.formatVersion, bindingLogFormatVersion)
	}
	if err != nil {
		return fmt.Errorf("read record %d of the bindings: %w", number, err)
	}
	for changes := range slices.Chunk(record.changes, store.PrefetchCount) {
		r.bindings.prefetchEntries(len(changes), func(index int) sharing.WriteID { return changes[index].WriteID })
		for _, change := range changes {
			r.storeBindings(change.WriteID, change.Bindings)
		}
	}
	r.bindings.size += len(record.changes) + recordOverhead
	return nil
}

// startBindingCompaction returns nil unless the log is more than twice as large as the bindings, lacks a
// record, or must replace the records of an earlier release.
func (r *Replica) startBindingCompaction() *bindingCompaction {
	l := &r.bindings
	l.saveMutex.Lock()
	defer l.saveMutex.Unlock()
	if l.size <= 2*r.CountBindings()+minCompactionSize &&
		uint64(r.Storage.Count(TableBindings)) == l.nextNumber-l.firstNumber {
		return nil
	}
	return &bindingCompaction{firstCopyNumber: l.nextNumber, replacedSize: l.size}
}

// CompactBindings appends all bindings to the log and deletes the earlier records, if that is needed. The
// store keeps the order of changes, so a crash at any point loses none. After an error, the next call
// continues. waitForDisk returns once the earlier changes are durable. Calls must not be concurrent.
func (r *Replica) CompactBindings(waitForDisk func() error) error {
	l, queuedCount := &r.bindings, 0
	if l.compaction == nil {
		l.compaction = r.startBindingCompaction()
	}
	if err := r.SaveBindings(); err != nil || l.compaction == nil {
		return err
	}
	limitQueue := func(changeCount int, err error) error {
		if queuedCount += changeCount; err != nil || queuedCount < compactionStepCount {
			return err
		}
		queuedCount = 0
		return cmp.Or(r.SaveBindings(), waitForDisk())
	}
	for l.compaction.nextShard < len(l.shards) {
		l.compaction.nextShard++
		if err := limitQueue(l.copyShard(l.compaction.nextShard-1), nil); err != nil {
			return err
		}
	}
	if err := r.SaveBindings(); err != nil {
		return err
	}
	l.saveMutex.Lock()
	err := r.saveBindingBounds(bindingBounds{l.compaction.firstCopyNumber, l.nextNumber})
	l.saveMutex.Unlock()
	if err != nil {
		return err
	}
	// These go first, because the log may have the erasure of their writes.
	for prefix := 0; prefix < 1<<16 && l.hasSingleRecords; prefix++ {
		for _, id := range r.Storage.ListIDs(TableBindings, uint16(prefix)) {
			if _, isLogRecord := parseBindingLogID(id); isLogRecord {
				continue
			}
			if err := limitQueue(1, r.Storage.Delete(TableBindings, id)); err != nil {
				return err
			}
		}
	}
	// Only this function changes these fields after Open.
	for l.hasSingleRecords = false; l.firstNumber < l.compaction.firstCopyNumber; l.firstNumber++ {
		if err := limitQueue(1, r.Storage.Delete(TableBindings, getBindingLogID(l.firstNumber))); err != nil {
			return err
		}
	}
	l.saveMutex.Lock()
	defer l.saveMutex.Unlock()
	l.size, l.compaction = l.size-l.compaction.replacedSize, nil
	return nil
}

func (l *bindingLog) copyShard(index int) (changeCount int) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.unsaved = l.shards[index].appendEntries(l.unsaved)
	return l.shards[index].count
}
