package store

import (
	"errors"
	"fmt"
	"slices"
)

// ReadOptions modify [Store.Read].
type ReadOptions struct {
	// Buffer holds the result if its capacity exceeds the value's size by [ReadOverhead].
	Buffer []byte
	// IsCachedOnly makes the read fail with [ErrNotCached] instead of waiting for the disk.
	IsCachedOnly bool
}

// ReadOverhead is the part of [ReadOptions.Buffer] that a value cannot use.
const ReadOverhead = headerSize + tagSize

// cachedReader is a [File] that can tell whether a read would wait for the disk.
type cachedReader interface {
	ReadCachedAt(buffer []byte, offset int64) (int, error)
}

// Get returns the record's authenticated value, which the caller owns.
func (s *Store) Get(table Table, id ID) ([]byte, error) { return s.Read(table, id, ReadOptions{}) }

// Read is [Store.Get] with options.
func (s *Store) Read(table Table, id ID, options ReadOptions) ([]byte, error) {
	if err := checkTable(table); err != nil {
		return nil, err
	}
	var failedSource *segment
	var failedLocation location
	var readError error
	for {
		s.mutex.Lock()
		current, exists := s.tables[table].findLocation(id)
		if s.isClosed || !exists {
			isClosed := s.isClosed
			s.mutex.Unlock()
			if isClosed {
				return nil, ErrClosed
			}
			return nil, ErrNotFound
		}
		source := s.handles[current.segment]
		file, encoded := source.file, s.copyQueuedRecord(options.Buffer, source, current)
		s.mutex.Unlock()
		if source == failedSource && current == failedLocation {
			return nil, fmt.Errorf("%w: segment %d, offset %d: %w", ErrCorrupt, source.number, current.offset, readError)
		}
		if readError = nil; encoded == nil {
			encoded, readError = readRecord(file, current, options)
		}
		if readError == nil {
			var value []byte
			if value, readError = source.cipher.openValue(encoded, current.offset); readError == nil {
				return value, nil
			}
		} else if errors.Is(readError, ErrNotCached) {
			return nil, readError
		}
		// Compaction may have moved the record and closed the file, so only a
		// failure at the record's current location is corruption.
		failedSource, failedLocation = source, current
	}
}

func readRecord(file File, at location, options ReadOptions) (encoded []byte, err error) {
	encoded = slices.Grow(options.Buffer[:0], int(at.size))[:at.size]
	if reader, hasCache := file.(cachedReader); hasCache && options.IsCachedOnly {
		_, err = reader.ReadCachedAt(encoded, int64(at.offset))
	} else {
		_, err = file.ReadAt(encoded, int64(at.offset))
	}
	return encoded, err
}

// copyQueuedRecord returns nil if the record is no longer queued. The caller holds mutex.
func (s *Store) copyQueuedRecord(buffer []byte, source *segment, at location) []byte {
	if source.isSealed {
		return nil
	}
	for _, queued := range s.queue {
		start := int64(at.offset) - queued.offset
		if queued.segment == source && start >= 0 && start < int64(len(queued.data)) {
			return append(buffer[:0], queued.data[start:start+int64(at.size)]...)
		}
	}
	return nil
}
