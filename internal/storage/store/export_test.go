package store

import "time"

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
