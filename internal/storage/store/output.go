package store

import (
	"slices"
	"sync"
	"time"

	"github.com/wayward-custody/sharevault/internal/base/diskio"
)

// Compaction writes the values of [Options.BulkTables] and all other records to
// separate segments.
const (
	classSmall = iota
	classBulk
	classCount
)

func (s *Store) getClass(header *recordHeader) int {
	if !header.isTombstone && slices.Contains(s.options.BulkTables, header.table) {
		return classBulk
	}
	return classSmall
}

// output is a segment that compaction writes. Its number is above those of its sources
// and below that of every segment that receives a later Put or Delete, so a replay
// applies each copy after its original and before any change.
type output struct {
	*segment
	copies []record
	// origins holds the location of the original of each of copies.
	origins []location
	// buffer holds the bytes from fileSize on.
	buffer []byte
	memory *outputBuffer
	// hasBufferedTombstone is true if buffer includes a tombstone.
	hasBufferedTombstone bool
	stepStart            time.Time
}

// outputBuffer holds a step and the group of records that completes it, unless these are large.
type outputBuffer [defaultMinSegmentSize / stepsPerSmallSegment * 5 / 4]byte

var outputBufferPool = sync.Pool{New: func() any { return new(outputBuffer) }}

func (o *output) isEmpty() bool { return len(o.copies) == 0 }

// createOutputs returns an output for each class. It performs no I/O.
func (s *Store) createOutputs() ([]*output, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err := s.checkWritable(); err != nil {
		return nil, err
	}
	if s.statistics.IsDiskFull {
		return nil, ErrFull
	}
	if s.activeSegment != nil && s.lastOutputNumber+classCount >= s.activeSegment.number {
		s.sealActiveSegment()
	}
	if s.activeSegment == nil {
		if err := s.reserveSegmentNumbers(classCount); err != nil {
			return nil, err
		}
	}
	outputs := make([]*output, classCount)
	for class := range outputs {
		s.lastOutputNumber++
		created, err := newSegment(&s.options, s.lastOutputNumber, generateSalt())
		if err != nil {
			return nil, err
		}
		outputs[class] = &output{segment: created, stepStart: time.Now()}
		outputs[class].memory, _ = outputBufferPool.Get().(*outputBuffer)
		outputs[class].buffer = outputs[class].memory[:0]
	}
	return outputs, nil
}

// appendCopy encrypts original, a record of source, into the buffer.
func (o *output) appendCopy(source *segment, reader *segmentReader, original *record) error {
	copied := record{original.recordHeader, uint32(o.fileSize) + uint32(len(o.buffer))}
	copied.isBatchStart = len(o.buffer) == 0
	var value []byte
	if !original.isTombstone {
		var isAuthentic bool
		var err error
		if value, isAuthentic, err = reader.readValue(source.cipher, original); err != nil {
			return err
		}
		if copied.isCorrupt = !isAuthentic; copied.isCorrupt {
			copied.valueSize = 0
		}
	}
	o.buffer, o.hasBufferedTombstone = o.cipher.sealRecord(o.buffer, &copied, value), o.hasBufferedTombstone || copied.isTombstone
	o.copies, o.origins = append(o.copies, copied), append(o.origins, original.getLocation(source))
	return nil
}

// flushOutput writes and syncs the buffer of target.
func (s *Store) flushOutput(target *output) error {
	if target.hasBufferedTombstone {
		// The ID may be absent because of a later Delete, which the copy must not anticipate.
		if err := s.waitUntilDurable(s.lifetime); err != nil {
			return err
		}
	}
	if target.file == nil {
		file, err := s.options.FS.CreateFile(target.logPath)
		if err != nil {
			return convertSpaceError(err)
		}
		s.mutex.Lock()
		target.file, err = file, s.addSegment(target.segment)
		s.mutex.Unlock()
		if err != nil {
			return err
		}
	}
	if _, err := target.file.WriteAt(target.buffer, target.fileSize); err != nil {
		return convertSpaceError(err)
	}
	s.mutex.Lock()
	target.fileSize += int64(len(target.buffer))
	s.statistics.CompactedBytes += int64(len(target.buffer))
	s.mutex.Unlock()
	target.buffer, target.hasBufferedTombstone = target.buffer[:0], false
	return convertSpaceError(target.file.Sync())
}

// finishOutput makes the content of target durable. That includes its summary, without
// which bit rot in the last step would be indistinguishable from a torn write.
func (s *Store) finishOutput(target *output) error {
	if len(target.buffer) > 0 {
		if err := s.flushOutput(target); err != nil {
			return err
		}
	}
	return convertSpaceError(s.saveSummary(target.segment, target.copies, true))
}

// convertSpaceError returns [ErrFull] for a lack of space, and otherwise err.
func convertSpaceError(err error) error {
	if diskio.IsSpaceError(err) {
		return ErrFull
	}
	return err
}

// discardOutputs removes outputs, which cause has left incomplete, and returns the first error.
func (s *Store) discardOutputs(outputs []*output, cause error) error {
	segments := make([]*segment, len(outputs))
	for index, discarded := range outputs {
		segments[index] = discarded.segment
	}
	if err := s.removeSegments(segments); err != nil {
		return err
	}
	return cause
}

// publishOutput points the index at each copy whose original is still current. It waits
// while a visit runs, which would miss a record that moves.
func (s *Store) publishOutput(target *output) error {
	s.mutex.Lock()
	target.records = target.copies
	s.mutex.Unlock()
	for start := 0; start < len(target.copies); {
		end, isPublished := min(start+PrefetchCount, len(target.copies)), false
		s.options.Gate.RunEach(1, func(int) {
			isPublished = s.publishCopies(target.segment, target.copies[start:end], target.origins[start:end])
		})
		if isPublished {
			start = end
		} else if s.sleepFor(spaceRetryInterval); s.lifetime.Err() != nil {
			return s.lifetime.Err()
		}
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	target.records, target.summarySize = nil, getSummarySize(target.copies)
	target.isSealed = true
	target.isSummaryDurable.Store(true)
	return nil
}

func (s *Store) publishCopies(owner *segment, copies []record, origins []location) (isPublished bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.visitCount > 0 {
		return false
	}
	prefetchRecords(&s.tables, copies)
	for index := range copies {
		copied := &copies[index]
		if copied.isTombstone {
			s.countRecord(owner, copied)
		} else if current, _ := s.tables[copied.table].findLocation(copied.id); current == origins[index] {
			s.applyRecord(owner, copied) // The removal of its segment erases the original.
			if copied.isCorrupt {
				s.addSuspect(recordKey{copied.table, copied.id})
			}
		} else {
			s.countRecord(owner, copied)
			owner.hasObsoleteValues = true
			s.scheduleErasure(obsoleteValue{owner, copied.table, copied.getLocation(owner)}, urgencyPrompt)
		}
	}
	return true
}
