package store

import (
	"encoding/binary"
	"math/bits"
	"math/rand/v2"
	"runtime"
	"slices"
)

// segmentHandle is the index of an open segment in Store.handles. It is never 0.
type segmentHandle uint32

// location is the position of an encoded record. Its zero value means none.
type location struct {
	segment segmentHandle
	offset  uint32
	size    uint32
}

const (
	offsetBitCount = 25
	sizeBitCount   = 21
	maxHandleCount = 1 << (64 - offsetBitCount - sizeBitCount)
)

// Invariant: every offset and record size fits its bit field in an indexEntry.
const (
	_ = uint(1<<offsetBitCount - maxSegmentSize)
	_ = uint(1<<sizeBitCount - 1 - maxRecordSize)
)

// indexKey is an ID as two big-endian integers.
type indexKey struct{ high, low uint64 }

func makeIndexKey(id *ID) indexKey {
	return indexKey{binary.BigEndian.Uint64(id[:]), binary.BigEndian.Uint64(id[8:])}
}

func (k indexKey) getBucketIndex() uint64 { return k.high >> (64 - bucketBitCount) }

// indexEntry has 24 bytes and no pointers, so the garbage collector does not scan it.
type indexEntry struct {
	key indexKey
	// packedLocation is 0 in an empty entry.
	packedLocation uint64
}

func (e *indexEntry) getLocation() location {
	return location{
		segment: segmentHandle(e.packedLocation >> (offsetBitCount + sizeBitCount)),
		offset:  uint32(e.packedLocation>>sizeBitCount) & (1<<offsetBitCount - 1),
		size:    uint32(e.packedLocation) & (1<<sizeBitCount - 1),
	}
}

func (l location) pack() uint64 {
	return (uint64(l.segment)<<offsetBitCount|uint64(l.offset))<<sizeBitCount | uint64(l.size)
}

// bucket is the linear-probing hash table of one ID prefix. If it has entries,
// at least one is empty.
type bucket struct {
	entries []indexEntry
	count   int
}

const (
	// bucketBitCount is the length of the prefix that selects a bucket. More buckets would
	// shorten each resize and ListIDs, but their headers would not stay in the CPU cache.
	bucketBitCount = 12
	bucketCount    = 1 << bucketBitCount
	// A bucket grows above maxLoadPercent, and a resize leaves at most resizedLoadPercent.
	maxLoadPercent     = 85
	resizedLoadPercent = 75
	// minShrunkEntryCount keeps a bucket of short-lived records from being reallocated.
	minShrunkEntryCount = 16
)

// index maps the IDs of one table to locations.
type index struct {
	buckets *[bucketCount]bucket // allocated on use
	count   int
}

func (x *index) allocateBuckets() {
	if x.buckets == nil {
		x.buckets = new([bucketCount]bucket)
	}
}

func (x *index) getBucket(key indexKey) *bucket { return &x.buckets[key.getBucketIndex()] }

func (x *index) findLocation(id ID) (location, bool) {
	if x.count == 0 {
		return location{}, false
	}
	key := makeIndexKey(&id)
	b := x.getBucket(key)
	if b.count == 0 {
		return location{}, false
	}
	entry := &b.entries[b.findSlot(key)]
	return entry.getLocation(), entry.packedLocation != 0
}

// setLocation inserts or updates id and returns its previous location.
func (x *index) setLocation(id ID, at location) (location, bool) {
	x.allocateBuckets()
	key := makeIndexKey(&id)
	b := x.getBucket(key)
	if (b.count+1)*100 > len(b.entries)*maxLoadPercent {
		b.resizeEntries()
	}
	entry := &b.entries[b.findSlot(key)]
	previous := entry.getLocation()
	if previous.segment == 0 {
		b.count++
		x.count++
	}
	*entry = indexEntry{key, at.pack()}
	return previous, previous.segment != 0
}

// removeLocation removes id and returns its previous location.
func (x *index) removeLocation(id ID) (location, bool) {
	previous, exists := x.findLocation(id)
	if exists {
		key := makeIndexKey(&id)
		b := x.getBucket(key)
		b.clearSlot(b.findSlot(key))
		x.count--
		if len(b.entries) > minShrunkEntryCount && b.count*3 < len(b.entries) {
			b.resizeEntries()
		}
	}
	return previous, exists
}

func (x *index) listIDs(prefix uint16) (ids []ID) {
	if x.count == 0 {
		return nil
	}
	b := x.getBucket(indexKey{high: uint64(prefix) << 48})
	for slot := range b.entries {
		if entry := &b.entries[slot]; uint16(entry.key.high>>48) == prefix && entry.packedLocation != 0 {
			if ids == nil {
				const prefixesPerBucket = 1 << (16 - bucketBitCount)
				ids = make([]ID, 0, b.count*5/4/prefixesPerBucket+1)
			}
			var id ID
			binary.BigEndian.PutUint64(id[:], entry.key.high)
			binary.BigEndian.PutUint64(id[8:], entry.key.low)
			ids = append(ids, id)
		}
	}
	return ids
}

// PrefetchCount is the number of lookups whose cache misses overlap.
const PrefetchCount = 64

// prefetchedEntryCount covers most probe sequences. It is about 3 cache lines.
const prefetchedEntryCount = 7

// prefetchEntries loads the initial slots of count IDs, at most PrefetchCount, into the
// CPU cache. The loads of the second loop are independent, so their cache misses overlap.
func prefetchEntries(tables *[TableCount]index, count int, getID func(index int) (Table, *ID)) {
	var runs [PrefetchCount][]indexEntry
	for i := range count {
		if table, id := getID(i); tables[table].count > 0 {
			key := makeIndexKey(id)
			b := tables[table].getBucket(key)
			runs[i] = b.entries[b.getInitialSlot(key):]
		}
	}
	var sum uint64
	for _, run := range runs[:count] {
		for slot := 0; slot < min(len(run), prefetchedEntryCount); slot += 2 {
			sum += run[slot].key.high
		}
	}
	runtime.KeepAlive(sum)
}

func prefetchRecords(tables *[TableCount]index, records []record) {
	prefetchEntries(tables, len(records), func(index int) (Table, *ID) { return records[index].table, &records[index].id })
}

// hashSeeds are secret, because a client chooses its write IDs and could make them collide.
var hashSeeds = [3]uint64{rand.Uint64(), rand.Uint64(), rand.Uint64() | 1}

// getInitialSlot scales a hash of key to the size of b. The order of the slots therefore
// hardly depends on that size, and a resize reads and writes sequentially.
func (b *bucket) getInitialSlot(key indexKey) int {
	high, low := bits.Mul64(key.high^hashSeeds[0], key.low^hashSeeds[1])
	high, low = bits.Mul64(high^low, hashSeeds[2])
	slot, _ := bits.Mul64(high^low, uint64(len(b.entries)))
	return int(slot)
}

// findSlot returns the slot of key, or the empty slot where it belongs.
func (b *bucket) findSlot(key indexKey) int {
	entries, slot := b.entries, b.getInitialSlot(key)
	for entries[slot].packedLocation != 0 && entries[slot].key != key {
		if slot++; slot == len(entries) {
			slot = 0
		}
	}
	return slot
}

// clearSlot removes an entry, and fills the gap with the later entries whose probe
// sequences cross it.
func (b *bucket) clearSlot(gap int) {
	size := len(b.entries)
	getDistance := func(from, to int) int {
		if to < from {
			return to + size - from
		}
		return to - from
	}
	for slot := gap + 1; ; slot++ {
		if slot == size {
			slot = 0
		}
		entry := &b.entries[slot]
		if entry.packedLocation == 0 {
			break
		}
		if getDistance(b.getInitialSlot(entry.key), slot) >= getDistance(gap, slot) {
			b.entries[gap], gap = *entry, slot
		}
	}
	b.entries[gap] = indexEntry{}
	b.count--
}

func (b *bucket) resizeEntries() { b.moveEntries(allocateEntries(b.count, resizedLoadPercent)) }

// allocateEntries returns empty entries, of which count are at most loadPercent.
func allocateEntries(count, loadPercent int) []indexEntry {
	// Grow rounds the capacity up to the allocator's size class.
	entries := slices.Grow([]indexEntry(nil), count*100/loadPercent+2)
	return entries[:cap(entries)]
}

// moveEntries makes b use entries, which are empty.
func (b *bucket) moveEntries(entries []indexEntry) {
	previous := b.entries
	b.entries = entries
	for slot := range previous {
		if entry := &previous[slot]; entry.packedLocation != 0 {
			b.entries[b.findSlot(entry.key)] = *entry
		}
	}
}
