package replica

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync"

	"sharevault/internal/codec"
	"sharevault/internal/sharing"
	"sharevault/internal/store"
)

// The bindings are in memory, and their changes are in the numbered records of [TableBindingLog]:
// one for each batch of claims. A later change of a write replaces an earlier one, and any change
// replaces the write's record in [TableBindings], which only earlier releases wrote.
const (
	bindingLogFormatVersion = 1
	maxRecordChangeCount    = 8192
	// recordOverhead is the disk use of an empty record, in changes.
	recordOverhead = 4
	// minCompactionSize, in changes, keeps a small log from being compacted often.
	minCompactionSize = 4096
	// compactionStepCount deletions or copies fit into the store's queue many times.
	compactionStepCount = 16384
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

// bindingLog holds the bindings, and the state of [TableBindingLog]. Its mutex is taken after a key range's.
type bindingLog struct {
	mutex  sync.Mutex
	shards [BindingShardCount]bindingShard
	// unsaved holds the changes that are in no record yet.
	unsaved []WriteBindings
	// The log consists of the records from firstNumber up to nextNumber, and has size in changes.
	firstNumber, nextNumber uint64
	size                    int
}

// getBindingLogID is little endian, because the store's index uses the first bytes.
func getBindingLogID(number uint64) (id store.ID) {
	binary.LittleEndian.PutUint64(id[:], number)
	return id
}

func (l *bindingLog) getShard(writeID sharing.WriteID) *bindingShard { return &l.shards[writeID[0]] }

// SaveBindings passes all earlier changes of bindings to the store. They are durable after its next sync.
func (r *Replica) SaveBindings() error {
	r.bindings.mutex.Lock()
	defer r.bindings.mutex.Unlock()
	return r.saveBindingsLocked()
}

func (r *Replica) saveBindingsLocked() (err error) {
	l := &r.bindings
	for len(l.unsaved) > 0 {
		count := min(len(l.unsaved), maxRecordChangeCount)
		codec.UseEncoding(&bindingLogRecord{bindingLogFormatVersion, l.unsaved[:count]}, func(data []byte) {
			err = r.Storage.Put(TableBindingLog, getBindingLogID(l.nextNumber), data)
		})
		if err != nil {
			return fmt.Errorf("save %d bindings: %w", count, err)
		}
		l.unsaved, l.nextNumber, l.size = slices.Delete(
			l.unsaved,
			0,
			count,
		), l.nextNumber+1, l.size+count+recordOverhead
	}
	if cap(l.unsaved) > maxRecordChangeCount {
		l.unsaved = nil
	}
	return nil
}

// loadBindings must follow loadLeases. If a record is unreadable or absent, the lease counts
// as open, so that this member copies the bindings of others before it grants a claim.
func (r *Replica) loadBindings() error {
	l, isDamaged := &r.bindings, false
	// One worker, so that the visitors need no lock.
	ctx, options, bindings := context.Background(), store.VisitOptions{WorkerCount: 1}, new(Bindings)
	var numbers []uint64
	err := errors.Join(
		r.Storage.VisitValues(ctx, TableBindings, options, func(id store.ID, data []byte, readError error) error {
			if readError != nil || codec.Decode(data, bindings) != nil {
				isDamaged = true
			} else {
				l.getShard(sharing.WriteID(id)).setBindings(sharing.WriteID(id), *bindings)
			}
			return nil
		}),
		r.Storage.VisitValues(ctx, TableBindingLog, options, func(id store.ID, _ []byte, _ error) error {
			numbers = append(numbers, binary.LittleEndian.Uint64(id[:]))
			return nil
		}),
	)
	if len(numbers) > 0 {
		l.firstNumber, l.nextNumber = slices.Min(numbers), slices.Max(numbers)+1
	}
	for number := l.firstNumber; number < l.nextNumber && err == nil; number++ {
		var isReadable bool
		isReadable, err = r.loadBindingLogRecord(number)
		isDamaged = isDamaged || !isReadable
	}
	if isDamaged {
		r.leases.record.closedNumber = 0
	}
	return err
}

func (r *Replica) loadBindingLogRecord(number uint64) (isReadable bool, err error) {
	var record bindingLogRecord
	data, err := r.Storage.Get(TableBindingLog, getBindingLogID(number))
	if errors.Is(err, store.ErrNotFound) || errors.Is(err, store.ErrCorrupt) {
		return false, nil
	}
	if err == nil {
		err = codec.Decode(data, &record)
	}
	if record.formatVersion > bindingLogFormatVersion {
		err = fmt.Errorf("format version is %d, expected %d", record.formatVersion, bindingLogFormatVersion)
	}
	if err != nil {
		return false, fmt.Errorf("read record %d of the bindings: %w", number, err)
	}
	for _, change := range record.changes {
		r.storeBindings(change.WriteID, change.Bindings)
	}
	r.bindings.size += len(record.changes) + recordOverhead
	return true, nil
}

// startBindingCompaction returns the log before the copies, if it is more than twice as large as
// the bindings, lacks a record, or must replace records of [TableBindings].
func (r *Replica) startBindingCompaction() (nextNumber uint64, size int, isNeeded bool, err error) {
	l, bindingCount := &r.bindings, r.CountBindings()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	err = r.saveBindingsLocked()
	isNeeded = l.size > 2*bindingCount+minCompactionSize || r.Storage.Count(TableBindings) > 0 ||
		uint64(r.Storage.Count(TableBindingLog)) != l.nextNumber-l.firstNumber
	return l.nextNumber, l.size, isNeeded && err == nil, err
}

// CompactBindings appends all bindings to the log and deletes the earlier records, if that is
// needed. The store keeps the order of changes, so a crash at any point loses none. waitForDisk
// returns once the earlier changes are durable. Calls must not be concurrent.
func (r *Replica) CompactBindings(waitForDisk func() error) error {
	firstCopyNumber, replacedSize, isNeeded, err := r.startBindingCompaction()
	if !isNeeded {
		return err
	}
	l, queuedCount := &r.bindings, 0
	limitQueue := func(changeCount int, err error) error {
		if queuedCount += changeCount; err != nil || queuedCount < compactionStepCount {
			return err
		}
		queuedCount = 0
		return waitForDisk()
	}
	for index := range l.shards {
		if err := limitQueue(l.copyShard(index), r.SaveBindings()); err != nil {
			return err
		}
	}
	// These go first, because the log may have the erasure of their writes.
	for prefix := 0; prefix < 1<<16 && r.Storage.Count(TableBindings) > 0; prefix++ {
		for _, id := range r.Storage.ListIDs(TableBindings, uint16(prefix)) {
			if err := limitQueue(1, r.Storage.Delete(TableBindings, id)); err != nil {
				return err
			}
		}
	}
	// Only this function uses firstNumber after Open.
	for ; l.firstNumber < firstCopyNumber; l.firstNumber++ {
		if err := limitQueue(1, r.Storage.Delete(TableBindingLog, getBindingLogID(l.firstNumber))); err != nil {
			return err
		}
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.size -= replacedSize
	return nil
}

func (l *bindingLog) copyShard(index int) (changeCount int) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.unsaved = l.shards[index].appendEntries(l.unsaved)
	return l.shards[index].count
}
