package store

import (
	"encoding/binary"
	"errors"
	"io"
	"io/fs"
	"slices"

	"github.com/wayward-custody/sharevault/internal/base/diskio"
)

// A summary file lists the records of a sealed segment, so that Open need not
// read the segment, and a damaged header cannot expose an older value. It is
// written only after the segment is durable. If it is missing or corrupt, the
// segment is scanned instead.

const (
	summaryEntrySize = headerPlaintextSize + 4
	summaryOverhead  = nonceSize + tagSize
	maxSummarySize   = (maxSegmentSize/headerSize+1)*summaryEntrySize + summaryOverhead
)

var errInvalidSummary = errors.New("summary is malformed")

func encodeSummary(records []record) []byte {
	plaintext := make([]byte, 0, len(records)*summaryEntrySize+summaryOverhead)
	for i := range records {
		plaintext = appendHeader(plaintext, &records[i].recordHeader)
		plaintext = binary.LittleEndian.AppendUint32(plaintext, records[i].offset)
	}
	return plaintext
}

// summaryMemory holds a loaded summary until the next is loaded into it.
type summaryMemory struct {
	ciphertext []byte
	records    []record
}

// parseSummary returns the records in the memory of buffer, if that is large enough.
func parseSummary(buffer []record, plaintext []byte) ([]record, error) {
	if len(plaintext)%summaryEntrySize != 0 {
		return nil, errInvalidSummary
	}
	records := slices.Grow(buffer[:0], len(plaintext)/summaryEntrySize)[:len(plaintext)/summaryEntrySize]
	var endOffset int64
	for i := range records {
		entry := plaintext[i*summaryEntrySize:]
		header, isValid := parseHeader((*[headerPlaintextSize]byte)(entry))
		offset := binary.LittleEndian.Uint32(entry[headerPlaintextSize:])
		if !isValid || int64(offset) < endOffset || offset >= maxSegmentSize {
			return nil, errInvalidSummary
		}
		records[i] = record{header, offset}
		endOffset = records[i].getEndOffset()
	}
	return records, nil
}

// loadSummary returns the records in the summary file of source.
func (s *Store) loadSummary(source *segment, memory *summaryMemory) (records []record, err error) {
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
	ciphertext := slices.Grow(memory.ciphertext[:0], int(size))[:size]
	memory.ciphertext = ciphertext
	if _, err := s.newCheckedReader(file, source.summaryPath).ReadAt(ciphertext, 0); err != nil {
		return nil, err
	}
	plaintext, err := source.summaryCipher.Open(ciphertext[:0], nil, ciphertext, nil)
	if err != nil {
		return nil, errors.Join(errInvalidSummary, err)
	}
	memory.records, err = parseSummary(memory.records, plaintext)
	return memory.records, err
}

// isSummaryLost reports whether an error of loadSummary proves that a scan must replace the summary.
func (s *Store) isSummaryLost(err error) bool {
	return s.isReadOnly || errors.Is(err, fs.ErrNotExist) || errors.Is(err, errInvalidSummary) ||
		errors.Is(err, io.EOF) || errors.Is(err, diskio.ErrBadSector)
}

func (s *Store) saveSummary(target *segment, records []record, needsSync bool) error {
	file, err := s.options.FS.CreateFile(target.summaryPath)
	if err != nil {
		return err
	}
	plaintext := encodeSummary(records)
	_, err = file.WriteAt(target.summaryCipher.Seal(plaintext[:0], nil, plaintext, nil), 0)
	if err == nil && needsSync {
		err = file.Sync()
	}
	return errors.Join(err, file.Close())
}

// getDiskUse returns the bytes that a record occupies in the log and the summary.
func getDiskUse(encodedSize uint32) int64 { return int64(encodedSize) + int64(summaryEntrySize) }

func getSummarySize(records []record) int64 {
	return int64(len(records)*summaryEntrySize + summaryOverhead)
}

// finishSegment removes the bytes after the last record of a durable segment and
// saves its summary. Neither step is needed for correctness, so a failure is
// only logged.
func (s *Store) finishSegment(target *segment) {
	truncateError := target.file.Truncate(target.size)
	summaryError := s.saveSummary(target, target.records, false)
	if err := errors.Join(truncateError, summaryError); err != nil {
		s.options.Logger.Warn("segment has no summary or is not truncated", "segment", target.number, "error", err)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if truncateError == nil {
		target.fileSize = target.size
	}
	if summaryError == nil {
		target.summarySize, target.records = getSummarySize(target.records), nil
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
