package store

import (
	"errors"
	"io"
	"slices"
)

const (
	readAheadSize = 256 << 10
	pageSize      = 4 << 10
)

// segmentReader reads a segment file at ascending offsets through a buffer.
// Bytes beyond the end of the file read as zeros, which fail authentication.
type segmentReader struct {
	file io.ReaderAt
	size int64 // limits the read-ahead
	// isSparse disables the read-ahead.
	isSparse     bool
	buffer       []byte
	bufferOffset int64
	scratch      headerScratch
	// failedPages lists the unreadable parts of buffer.
	failedPages []failedPage
	// isDamage, if set, selects the errors whose pages read as zeros. damagedPageCount counts those.
	isDamage         func(error) bool
	damagedPageCount int64
}

// failedPage is a range of file offsets within one page, and the error of reading it.
type failedPage struct {
	start, end int64
	err        error
}

// readBytes returns a slice that is valid until the next call.
func (r *segmentReader) readBytes(offset int64, size int) ([]byte, error) {
	if offset < r.bufferOffset || offset+int64(size) > r.bufferOffset+int64(len(r.buffer)) {
		bufferSize := max(size, int(min(readAheadSize, r.size-offset)))
		if r.isSparse {
			bufferSize = size
		}
		r.buffer, r.bufferOffset = slices.Grow(r.buffer[:0], bufferSize)[:bufferSize], offset
		r.fillBuffer()
	}
	for _, page := range r.failedPages {
		if page.start < offset+int64(size) && offset < page.end {
			return nil, page.err
		}
	}
	return r.buffer[offset-r.bufferOffset:][:size], nil
}

// fillBuffer reads page by page after an error, so that a page affects only its own records.
func (r *segmentReader) fillBuffer() {
	r.failedPages = r.failedPages[:0]
	bufferEnd := r.bufferOffset + int64(len(r.buffer))
	if r.fillRange(r.bufferOffset, bufferEnd) == nil {
		return
	}
	for start := r.bufferOffset; start < bufferEnd; {
		end := min(start-start%pageSize+pageSize, bufferEnd)
		if err := r.fillRange(start, end); err != nil && r.isDamage != nil && r.isDamage(err) {
			r.damagedPageCount++
		} else if err != nil {
			r.failedPages = append(r.failedPages, failedPage{start, end, err})
		}
		start = end
	}
}

// fillRange reads the file offsets from start to end into the buffer, and zeroes what it could not read.
func (r *segmentReader) fillRange(start, end int64) error {
	target := r.buffer[start-r.bufferOffset : end-r.bufferOffset]
	count, err := r.file.ReadAt(target, start)
	if clear(target[count:]); errors.Is(err, io.EOF) {
		return nil
	}
	return err
}

// readValue returns the value of r, valid until the next call, and whether it is
// authentic.
func (r *segmentReader) readValue(c recordCipher, target *record) ([]byte, bool, error) {
	encoded, err := r.readBytes(int64(target.offset), int(target.getEncodedSize()))
	if err != nil {
		return nil, false, err
	}
	value, authenticationError := c.openValue(encoded, target.offset)
	return value, authenticationError == nil, nil
}

// verifyRecord reports whether the header and the value of target are authentic.
// A read needs only the value, but a scan at Open loses a record without its header.
func (r *segmentReader) verifyRecord(c recordCipher, target *record) (bool, error) {
	encoded, err := r.readBytes(int64(target.offset), int(target.getEncodedSize()))
	if err != nil {
		return false, err
	}
	if _, isAuthentic := c.openHeader(&r.scratch, encoded, target.offset); !isAuthentic {
		return false, nil
	}
	_, isAuthentic, err := r.readValue(c, target)
	return isAuthentic, err
}

// scanResult is the content of a segment without a summary.
type scanResult struct {
	// records lists every record with an authentic header.
	records []record
	// committedCount is the length of the prefix of records before the torn tail.
	committedCount int
	// damagedCount counts corrupt values and gaps before the torn tail.
	damagedCount int64
}

// scanSegment finds the records in the first reader.size bytes, and resumes
// after damage at the next offset that has an authentic header.
//
// Damage that precedes the start of a batch was durable, so it is bit rot and
// affects only its own records. Damage in the last batch is a torn write, and
// the records after it are discarded so that the log remains a prefix.
func scanSegment(reader *segmentReader, c recordCipher) (scanResult, error) {
	var (
		result       scanResult
		previousEnd  int64
		batchDamages int64 // since the last batch start
	)
	for offset := int64(0); offset+int64(headerSize) <= reader.size && offset < maxSegmentSize; {
		encoded, err := reader.readBytes(offset, headerSize)
		if err != nil {
			return result, err
		}
		if [headerSize]byte(encoded) == [headerSize]byte{} {
			// A header in the skipped range would begin with more than 128 zero bits.
			offset += int64(headerSize) - tagSize
			continue
		}
		header, isAuthentic := c.openHeader(&reader.scratch, encoded, uint32(offset))
		if !isAuthentic {
			offset++
			continue
		}
		current := record{header, uint32(offset)}
		if offset != previousEnd {
			batchDamages++
		}
		if current.isBatchStart {
			result.damagedCount += batchDamages
			result.committedCount, batchDamages = len(result.records), 0
		}
		if !current.isTombstone && !current.isCorrupt {
			if encoded, err = reader.readBytes(offset, int(current.getEncodedSize())); err != nil {
				return result, err
			}
			if !isErased(encoded[headerSize:]) {
				if _, err := c.openValue(encoded, current.offset); err != nil {
					batchDamages++
				}
			}
		}
		result.records = append(result.records, current)
		if batchDamages == 0 {
			result.committedCount = len(result.records)
		}
		offset = current.getEndOffset()
		previousEnd = offset
	}
	return result, nil
}
