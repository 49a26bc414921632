package store

import (
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
)

const (
	// A chunk of changes has minChunkSize entries in a small store, and doubles up to maxChunkSize.
	minChunkSize = 2
	maxChunkSize = 128
	// The pending changes take 48 MiB, or in a large store 1 for each indexEntriesPerChange entries,
	// because applying them moves every entry.
	defaultMaxPendingChangeCount = 2 << 20
	indexEntriesPerChange        = 4
	maxReplayWorkerCount         = 8
	// scratchLoadPercent keeps the probe sequences short while changes are applied.
	scratchLoadPercent = 60
	// replayedLoadPercent leaves room for few insertions, because most writes replace a record.
	replayedLoadPercent = 80
)

// indexBuilder replays the log during Open. It collects the changes of each bucket, and then
// builds one bucket after another inside the CPU cache. In log order, each change would be a
// cache miss, and each bucket would be resized about 30 times.
type indexBuilder struct {
	store        *Store
	changes      [TableCount]*[bucketCount]changeList // allocated on use
	pendingCount int
}

// changeList holds changes in log order. That of a tombstone has no location.
type changeList struct {
	chunk      []indexEntry
	fullChunks [][]indexEntry
}

// addRecords adds all records of owner.
func (b *indexBuilder) addRecords(owner *segment, records []record) {
	for index := range records {
		current := &records[index]
		if int64(current.offset) != owner.size {
			b.store.scheduleRewrite(owner) // A value with a damaged header is not indexed, but must be erased.
		}
		b.store.countRecord(owner, current)
		if current.isCommitMarker() {
			continue
		}
		if b.changes[current.table] == nil {
			b.changes[current.table] = new([bucketCount]changeList)
			b.store.tables[current.table].allocateBuckets()
		}
		change := indexEntry{key: makeIndexKey(&current.id)}
		if !current.isTombstone {
			change.packedLocation = current.getLocation(owner).pack()
			b.store.countLiveValue(owner, current)
		}
		list := &b.changes[current.table][change.key.getBucketIndex()]
		if len(list.chunk) == cap(list.chunk) {
			list.fullChunks = append(list.fullChunks, list.chunk)
			list.chunk = make([]indexEntry, 0, min(max(2*cap(list.chunk), minChunkSize), maxChunkSize))
		}
		list.chunk = append(list.chunk, change)
	}
	entryCount := 0
	for table := range b.store.tables {
		entryCount += b.store.tables[table].count
	}
	b.pendingCount += len(records)
	if b.pendingCount >= max(b.store.options.maxPendingChangeCount, entryCount/indexEntriesPerChange) {
		b.applyChanges()
	}
}

// applyChanges brings the index up to date.
func (b *indexBuilder) applyChanges() {
	var workers sync.WaitGroup
	var takenCount atomic.Int32
	minWorkerChangeCount := max(b.store.options.maxPendingChangeCount/64, 1)
	for range min(runtime.GOMAXPROCS(0), maxReplayWorkerCount, 1+b.pendingCount/minWorkerChangeCount) {
		workers.Go(func() {
			worker := bucketWorker{store: b.store}
			for number := takenCount.Add(1) - 1; number < TableCount*bucketCount; number = takenCount.Add(1) - 1 {
				table, index := Table(number/bucketCount), number%bucketCount
				if lists := b.changes[table]; lists != nil && len(lists[index].chunk) > 0 {
					worker.applyChunks(table, index, append(lists[index].fullChunks, lists[index].chunk))
					lists[index] = changeList{}
				}
			}
		})
	}
	workers.Wait()
	b.pendingCount = 0
}

// bucketWorker applies the changes of one bucket at a time.
type bucketWorker struct {
	store   *Store
	scratch []indexEntry
	// obsolete holds the values that the changes of the bucket have superseded.
	obsolete []location
}

func (w *bucketWorker) applyChunks(table Table, bucketIndex int32, chunks [][]indexEntry) {
	target := &w.store.tables[table].buckets[bucketIndex]
	initialCount, maxCount := target.count, target.count
	for _, chunk := range chunks {
		maxCount += len(chunk)
	}
	size := maxCount*100/scratchLoadPercent + 1
	w.scratch, w.obsolete = slices.Grow(w.scratch[:0], size)[:size], w.obsolete[:0]
	clear(w.scratch)
	target.moveEntries(w.scratch)
	for _, chunk := range chunks {
		for index := range chunk {
			w.applyChange(target, &chunk[index])
		}
	}
	target.moveEntries(allocateEntries(target.count, replayedLoadPercent))

	w.store.mutex.Lock()
	defer w.store.mutex.Unlock()
	w.store.tables[table].count += target.count - initialCount
	for _, obsolete := range w.obsolete {
		w.store.scheduleErasure(w.store.countObsoleteValue(table, obsolete), urgencyPrompt)
	}
}

func (w *bucketWorker) applyChange(target *bucket, change *indexEntry) {
	slot := target.findSlot(change.key)
	entry := &target.entries[slot]
	exists := entry.packedLocation != 0
	if exists {
		w.obsolete = append(w.obsolete, entry.getLocation())
	}
	switch {
	case change.packedLocation != 0:
		if *entry = *change; !exists {
			target.count++
		}
	case exists:
		target.clearSlot(slot)
	}
}
