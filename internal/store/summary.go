package store

import (
	"encoding/binary"
	"errors"
	"io/fs"
	"math"
	"slices"
)

// A summary file lists the records of a sealed segment, so that Open need not
// read the segment, and a damaged header cannot expose an older value. It is
// written only after the segment is durable. If it is missing or corrupt, the
// segment is scanned instead.

const (
	format1EntrySize = headerPlaintextSize + 4
	// summaryEntrySize is exact for a value of 128 bytes to 16 KiB. The entry of a value is at
	// most 1 byte longer, and that of a tombstone 3.
	summaryEntrySize = 1 + len(ID{}) + 2
	summaryOverhead  = nonceSize + tagSize
	maxSummarySize   = (maxSegmentSize/longHeaderSize+1)*format1EntrySize + summaryOverhead

	// offsetFlag marks an entry with an offset. Any other record starts at the end of its predecessor.
	offsetFlag = 1 << 6
)

var errInvalidSummary = errors.New("summary is malformed")

func encodeSummary(records []record, format formatVersion) []byte {
	plaintext := make([]byte, 0, len(records)*(summaryEntrySize+1)+summaryOverhead)
	var endOffset int64
	for index := range records {
		current := &records[index]
		flags, argument := current.getFields()
		hasOffset := format == format1 || int64(current.offset) != endOffset
		if format == format1 {
			plaintext = appendHeader(plaintext, &current.recordHeader)
		} else {
			if hasOffset {
				flags |= offsetFlag
			}
			plaintext = binary.AppendUvarint(append(append(plaintext, flags), current.id[:]...), uint64(argument))
		}
		if hasOffset {
			plaintext = binary.LittleEndian.AppendUint32(plaintext, current.offset)
		}
		endOffset = current.getEndOffset()
	}
	return plaintext
}

// recordCursor iterates over the records of a segment, which are in a summary or in memory.
// It parses a summary piecewise, because the records of one can need over 20 MiB.
type recordCursor struct {
	records   []record
	summary   []byte
	format    formatVersion
	endOffset int64
	// err is errInvalidSummary if the iteration has ended at a malformed entry.
	err error
}

// readRecord overwrites current with the next record, if there is one.
func (c *recordCursor) readRecord(current *record) (isRead bool) {
	switch {
	case len(c.records) > 0:
		*current, c.records = c.records[0], c.records[1:]
	case len(c.summary) == 0:
		return false
	case !c.parseEntry(current):
		c.summary, c.err = nil, errInvalidSummary
	}
	return c.err == nil
}

func (c *recordCursor) parseEntry(current *record) (isValid bool) {
	const argumentStart = 1 + len(ID{})
	entry := c.summary
	if len(entry) <= argumentStart || c.format == format1 && len(entry) < format1EntrySize {
		return false
	}
	current.id, current.format = ID(entry[1:]), c.format
	flags, hasOffset, offset, size := entry[0], true, c.endOffset, 4
	var argument uint64
	if c.format == format1 {
		argument = uint64(binary.LittleEndian.Uint32(entry[argumentStart:]))
	} else {
		hasOffset, flags = flags&offsetFlag != 0, flags&^offsetFlag
		argument, size = binary.Uvarint(entry[argumentStart:])
	}
	if size <= 0 || argument > math.MaxUint32 || !current.setFields(flags, uint32(argument)) {
		return false
	}
	if size += argumentStart; hasOffset {
		if len(entry) < size+4 {
			return false
		}
		offset, size = int64(binary.LittleEndian.Uint32(entry[size:])), size+4
	}
	isValid = offset >= c.endOffset && offset < maxSegmentSize
	current.offset, c.summary = uint32(offset), entry[size:]
	c.endOffset = current.getEndOffset()
	return isValid
}

// collectRecords returns the remaining records, in the memory of buffer if that suffices.
func (c *recordCursor) collectRecords(buffer []record) ([]record, error) {
	records := slices.Grow(buffer[:0], len(c.records)+len(c.summary)/(summaryEntrySize-1)+1)
	for c.readRecord(&records[:len(records)+1][len(records)]) {
		records = records[:len(records)+1]
	}
	return records, c.err
}

// loadSummary returns the records in the summary file of source, which it reads into buffer.
func (s *Store) loadSummary(source *segment, buffer *[]byte) (cursor *recordCursor, err error) {
	file, err := s.options.FS.OpenFile(source.summaryPath, true)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	size, err := file.GetSize()
	if err != nil {
		return nil, err
	}
	if size > int64(maxSummarySize) {
		return nil, errInvalidSummary
	}
	*buffer = slices.Grow((*buffer)[:0], int(size))[:size]
	if _, err := file.ReadAt(*buffer, 0); err != nil {
		return nil, err
	}
	plaintext, err := source.summaryCipher.Open((*buffer)[:0], nil, *buffer, nil)
	return &recordCursor{summary: plaintext, format: source.format}, err
}

// saveSummary returns the size of the file.
func (s *Store) saveSummary(target *segment, records []record, needsSync bool) (int64, error) {
	file, err := s.options.FS.CreateFile(target.summaryPath)
	if err != nil {
		return 0, err
	}
	plaintext := encodeSummary(records, target.format)
	size, err := file.WriteAt(target.summaryCipher.Seal(plaintext[:0], nil, plaintext, nil), 0)
	if err == nil && needsSync {
		err = file.Sync()
	}
	return int64(size), errors.Join(err, file.Close())
}

// getDiskUse returns the bytes that a record of s occupies in the log and the summary.
func (s *segment) getDiskUse(encodedSize uint32) int64 {
	if s.format == format1 {
		return int64(encodedSize) + int64(format1EntrySize)
	}
	return int64(encodedSize) + int64(summaryEntrySize)
}

// finishSegment removes the bytes after the last record of a durable segment and
// saves its summary. Neither step is needed for correctness, so a failure is
// only logged.
func (s *Store) finishSegment(target *segment) {
	truncateError := target.file.Truncate(target.size)
	summarySize, summaryError := s.saveSummary(target, target.records, false)
	if err := errors.Join(truncateError, summaryError); err != nil {
		s.options.Logger.Warn("segment has no summary or is not truncated", "segment", target.number, "error", err)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if truncateError == nil {
		target.fileSize = target.size
	}
	if summaryError == nil {
		target.summarySize, target.records = summarySize, nil
	}
	target.isSealed = true
	sendSignal(s.compactorSignal)
}

func (s *Store) removeFileIfExists(path string) error {
	if err := s.options.FS.RemoveFile(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}
