package store

import (
	"encoding/binary"
	"hash/maphash"
	"math/bits"
	"runtime"
)

// location is the position of an encoded record. Its zero value means none.
type location struct {
	segment segmentNumber
	offset  uint32
	size    uint32
}

const offsetBitCount = 26

// Invariant: every offset and record size fits its bit field in an indexEntry.
const (
	_ = uint(1<<offsetBitCount - maxSegmentSize - maxRecordSize)
	_ = uint(1<<(48-offsetBitCount) - 1 - maxRecordSize)
)

// idSuffix is an ID without the two bytes that select its bucket.
type idSuffix [14]byte

// indexEntry packs an ID and a location into 24 bytes without pointers, so the
// garbage collector does not scan it. An entry with segment 0 is empty.
type indexEntry struct {
	suffix            idSuffix
	sizeLow           uint16
	segment           segmentNumber
	sizeHighAndOffset uint32
}

func (e *indexEntry) getLocation() location {
	return location{
		segment: e.segment,
		offset:  e.sizeHighAndOffset & (1<<offsetBitCount - 1),
		size:    e.sizeHighAndOffset>>offsetBitCount<<16 | uint32(e.sizeLow),
	}
}

// bucket is the linear-probing hash table of one ID prefix. If it has entries,
// at least one is empty. One table per prefix makes ListIDs proportional to its
// result, and keeps each resize short.
type bucket struct {
	entries []indexEntry
	count   int
}

// index maps the IDs of one table to locations.
type index struct {
	buckets [256]*[256]bucket // by the first and second ID byte; allocated on use
	count   int
}

var hashSeed = maphash.MakeSeed()

func (x *index) findLocation(id ID) (location, bool) {
	page := x.buckets[id[0]]
	if page == nil || page[id[1]].count == 0 {
		return location{}, false
	}
	b := &page[id[1]]
	entry := &b.entries[b.findSlot(idSuffix(id[2:]))]
	return entry.getLocation(), entry.segment != 0
}

// setLocation inserts or updates id and returns its previous location.
func (x *index) setLocation(id ID, at location) (location, bool) {
	if x.buckets[id[0]] == nil {
		x.buckets[id[0]] = new([256]bucket)
	}
	b := &x.buckets[id[0]][id[1]]
	if (b.count+1)*8 > len(b.entries)*7 {
		b.resizeEntries()
	}
	suffix := idSuffix(id[2:])
	entry := &b.entries[b.findSlot(suffix)]
	previous := entry.getLocation()
	if previous.segment == 0 {
		b.count++
		x.count++
	}
	*entry = indexEntry{suffix, uint16(at.size), at.segment, at.size>>16<<offsetBitCount | at.offset}
	return previous, previous.segment != 0
}

// removeLocation removes id and returns its previous location.
func (x *index) removeLocation(id ID) (location, bool) {
	previous, exists := x.findLocation(id)
	if exists {
		b := &x.buckets[id[0]][id[1]]
		b.clearSlot(b.findSlot(idSuffix(id[2:])))
		x.count--
	}
	return previous, exists
}

func (x *index) listIDs(prefix uint16) []ID {
	page := x.buckets[prefix>>8]
	if page == nil || page[uint8(prefix)].count == 0 {
		return nil
	}
	b := &page[uint8(prefix)]
	ids := make([]ID, 0, b.count)
	var id ID
	binary.BigEndian.PutUint16(id[:], prefix)
	for slot := range b.entries {
		if entry := &b.entries[slot]; entry.segment != 0 {
			copy(id[2:], entry.suffix[:])
			ids = append(ids, id)
		}
	}
	return ids
}

// PrefetchCount is the number of lookups whose cache misses overlap.
const PrefetchCount = 64

// prefetchEntries loads the initial slots of count IDs, at most PrefetchCount, into the
// CPU cache. The loads of each loop are independent, so their cache misses overlap.
func prefetchEntries(tables *[TableCount]index, count int, getID func(index int) (Table, *ID)) {
	var buckets [PrefetchCount]*bucket
	var entries [PrefetchCount]*indexEntry
	sum := 0
	for i := range count {
		if table, id := getID(i); tables[table].buckets[id[0]] != nil {
			buckets[i] = &tables[table].buckets[id[0]][id[1]]
		}
	}
	for _, b := range buckets[:count] {
		if b != nil {
			sum += b.count
		}
	}
	for i, b := range buckets[:count] {
		if b != nil && b.count > 0 {
			_, id := getID(i)
			entries[i] = &b.entries[b.getInitialSlot((*idSuffix)(id[2:]))]
		}
	}
	for _, entry := range entries[:count] {
		if entry != nil {
			sum += int(entry.segment)
		}
	}
	runtime.KeepAlive(sum)
}

func prefetchRecords(tables *[TableCount]index, records []record) {
	prefetchEntries(tables, len(records), func(index int) (Table, *ID) { return records[index].table, &records[index].id })
}

func (b *bucket) getInitialSlot(suffix *idSuffix) int {
	slot, _ := bits.Mul64(maphash.Bytes(hashSeed, suffix[:]), uint64(len(b.entries)))
	return int(slot)
}

func (b *bucket) getNextSlot(slot int) int {
	if slot+1 == len(b.entries) {
		return 0
	}
	return slot + 1
}

// findSlot returns the slot of suffix, or the empty slot where it belongs.
func (b *bucket) findSlot(suffix idSuffix) int {
	slot := b.getInitialSlot(&suffix)
	for b.entries[slot].segment != 0 && b.entries[slot].suffix != suffix {
		slot = b.getNextSlot(slot)
	}
	return slot
}

// clearSlot removes an entry and reinserts the rest of its probe sequence.
func (b *bucket) clearSlot(slot int) {
	b.entries[slot] = indexEntry{}
	b.count--
	for slot = b.getNextSlot(slot); b.entries[slot].segment != 0; slot = b.getNextSlot(slot) {
		entry := b.entries[slot]
		b.entries[slot] = indexEntry{}
		b.entries[b.findSlot(entry.suffix)] = entry
	}
	if b.count == 0 {
		b.entries = nil
	} else if len(b.entries) > 16 && b.count*4 < len(b.entries) {
		b.resizeEntries()
	}
}

// resizeEntries rehashes to a load factor of at most 2/3.
func (b *bucket) resizeEntries() {
	previous := b.entries
	// Append rounds the capacity up to the allocator's size class.
	b.entries = append([]indexEntry(nil), make([]indexEntry, b.count*3/2+2)...)
	b.entries = b.entries[:cap(b.entries)]
	for slot := range previous {
		if entry := &previous[slot]; entry.segment != 0 {
			b.entries[b.findSlot(entry.suffix)] = *entry
		}
	}
}
