package store

import (
	"errors"
	"io"
	"slices"
	"syscall"
)

const (
	readAheadSize = 256 << 10
	pageSize      = 4 << 10
)

// segmentReader reads a segment file at ascending offsets through a buffer.
// Unreadable and missing bytes read as zeros, which fail authentication.
type segmentReader struct {
	file         File
	size         int64 // limits the read-ahead
	buffer       []byte
	bufferOffset int64
}

// readBytes returns a slice that is valid until the next call.
func (r *segmentReader) readBytes(offset int64, size int) ([]byte, error) {
	if offset < r.bufferOffset || offset+int64(size) > r.bufferOffset+int64(len(r.buffer)) {
		bufferSize := max(size, int(min(readAheadSize, r.size-offset)))
		r.buffer, r.bufferOffset = slices.Grow(r.buffer[:0], bufferSize)[:bufferSize], offset
		if err := r.fillBuffer(); err != nil {
			r.buffer = nil
			return nil, err
		}
	}
	return r.buffer[offset-r.bufferOffset:][:size], nil
}

func (r *segmentReader) fillBuffer() error {
	for start := 0; start < len(r.buffer); {
		count, err := r.file.ReadAt(r.buffer[start:], r.bufferOffset+int64(start))
		clear(r.buffer[start+count:])
		if err == nil || errors.Is(err, io.EOF) {
			break
		}
		if !errors.Is(err, syscall.EIO) {
			return err
		}
		start += count
		start += pageSize - int((r.bufferOffset+int64(start))%pageSize)
	}
	return nil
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
	if _, isAuthentic := c.openHeader(new(headerScratch), encoded, target.offset); !isAuthentic {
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

// scanSegment finds the records in the first size bytes of file, and resumes
// after damage at the next offset that has an authentic header.
//
// Damage that precedes the start of a batch was durable, so it is bit rot and
// affects only its own records. Damage in the last batch is a torn write, and
// the records after it are discarded so that the log remains a prefix.
func scanSegment(file File, c recordCipher, size int64) (scanResult, error) {
	var (
		result       scanResult
		scratch      headerScratch
		reader       = segmentReader{file: file, size: size}
		previousEnd  int64
		batchDamages int64 // since the last batch start
	)
	for offset := int64(0); offset+int64(headerSize) <= size && offset < maxSegmentSize; {
		encoded, err := reader.readBytes(offset, headerSize)
		if err != nil {
			return result, err
		}
		if [headerSize]byte(encoded) == [headerSize]byte{} {
			// A header in the skipped range would begin with more than 128 zero bits.
			offset += int64(headerSize) - tagSize
			continue
		}
		header, isAuthentic := c.openHeader(&scratch, encoded, uint32(offset))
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
			if _, isAuthentic, err = reader.readValue(c, &current); err != nil {
				return result, err
			} else if !isAuthentic {
				batchDamages++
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
