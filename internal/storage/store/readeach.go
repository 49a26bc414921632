package store

import (
	"cmp"
	"slices"
	"sync"
)

const (
	// maxCoalescedGap is the distance up to which one system call reads two records. Copying
	// that many bytes from the page cache costs about as much as another call.
	maxCoalescedGap = 4 << 10
	// maxCoalescedSize keeps the buffer in the CPU cache until its records are decrypted.
	maxCoalescedSize = 32 << 10
)

// IndexedVisitor is a [Visitor] for the ID at index. readError is any error of [Store.Get].
type IndexedVisitor func(index int, value []byte, readError error)

// plannedRead is the record of the ID at index. Its source is nil unless it is in a file.
type plannedRead struct {
	source *segment
	file   File
	location
	index int32
}

func (p *plannedRead) getEndOffset() uint32 { return p.offset + p.size }

type readPlan struct {
	reads  []plannedRead
	buffer [maxCoalescedSize]byte
}

var readPlanPool = sync.Pool{New: func() any { return new(readPlan) }}

// ReadEach calls visit once for each of ids, in disk order, with a value that was current at some
// time during the call. It reads adjacent records with one system call, and zeroes each value afterwards.
func (s *Store) ReadEach(table Table, ids []ID, visit IndexedVisitor) {
	plan, _ := readPlanPool.Get().(*readPlan)
	defer readPlanPool.Put(plan)
	plan.reads = s.planReads(plan.reads, table, ids)
	defer clear(plan.reads)
	for reads := plan.reads; len(reads) > 0; {
		count := countCoalescedReads(reads)
		content := readCoalesced(reads[:count], plan.buffer[:])
		for _, current := range reads[:count] {
			value, err := []byte(nil), ErrNotFound
			if content != nil {
				encoded := content[current.offset-reads[0].offset:][:current.size]
				value, err = current.source.cipher.openValue(encoded, current.offset)
			}
			if err != nil { // The record is absent, queued, large, moved or corrupt, and Get distinguishes these.
				value, err = s.Get(table, ids[current.index])
			}
			visit(int(current.index), value, err)
			clear(value)
		}
		reads = reads[count:]
	}
}

// planReads returns the reads of ids in disk order, in the memory of buffer.
func (s *Store) planReads(buffer []plannedRead, table Table, ids []ID) []plannedRead {
	reads := buffer[:0]
	for index := range ids {
		reads = append(reads, plannedRead{index: int32(index)})
	}
	for start := 0; start < len(ids); start += PrefetchCount {
		chunk := ids[start:min(start+PrefetchCount, len(ids))]
		s.visitLocations(table, chunk, func(index int, source *segment, at location) {
			if source.isSealed || int64(at.offset) < s.getDurableSize(source) {
				planned := &reads[start+index]
				planned.source, planned.file, planned.location = source, source.file, at
			}
		})
	}
	slices.SortFunc(reads, func(a, b plannedRead) int { return cmp.Compare(a.pack(), b.pack()) })
	return reads
}

// countCoalescedReads returns the length of the prefix of reads that one system call covers.
func countCoalescedReads(reads []plannedRead) int {
	count := 1
	for ; count < len(reads) && reads[0].source != nil; count++ {
		next, previousEnd := &reads[count], reads[count-1].getEndOffset()
		// A repeated ID needs its own copy, because decryption overwrites the record.
		if next.source != reads[0].source || next.offset < previousEnd || next.offset-previousEnd > maxCoalescedGap ||
			next.getEndOffset()-reads[0].offset > maxCoalescedSize {
			break
		}
	}
	return count
}

// readCoalesced returns, in buffer, the bytes from the first of reads to the last, or nil if it cannot.
func readCoalesced(reads []plannedRead, buffer []byte) []byte {
	size := reads[len(reads)-1].getEndOffset() - reads[0].offset
	if reads[0].source == nil || int(size) > len(buffer) {
		return nil
	}
	if _, err := reads[0].file.ReadAt(buffer[:size], int64(reads[0].offset)); err != nil {
		return nil
	}
	return buffer[:size]
}
