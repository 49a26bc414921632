package store

import (
	"slices"
	"time"
)

// WithMinSegmentSize lets a test fill many segments with little data.
func WithMinSegmentSize(options Options, size int64) Options {
	options.minSegmentSize, options.maxPendingChangeCount = size, int(size/64)
	return options
}

// ScheduleRewrites makes compaction of all segments of s due after delay.
func ScheduleRewrites(s *Store, delay time.Duration) {
	time.AfterFunc(delay, func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		for _, current := range s.segments {
			s.scheduleRewrite(current)
		}
	})
}

// CountUnerasedValues returns the number of obsolete values of [Options.ErasedTables] that the files of
// the read-only store s still yield. It omits torn tails, whose truncation is not synced.
func CountUnerasedValues(s *Store) (valueCount int, err error) {
	for _, current := range s.segments {
		result, err := scanSegment(s.createScanReader(current, current.size), current.cipher)
		if err != nil {
			return 0, err
		}
		reader := s.createScanReader(current, current.size)
		for _, found := range result.records {
			if found.isTombstone || !slices.Contains(s.options.ErasedTables, found.table) ||
				s.isRecordCurrent(current, &found) {
				continue
			}
			if _, isAuthentic, _ := reader.readValue(current.cipher, &found); isAuthentic {
				valueCount++
			}
		}
	}
	return valueCount, nil
}
