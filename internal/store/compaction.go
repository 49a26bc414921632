package store

import (
	"errors"
	"math"
	"time"
)

const (
	// Compaction starts when garbage exceeds garbageAllowance, limited to the range
	// from minGarbagePercent to maxGarbagePercent of the live bytes. A small store
	// therefore saves processor time, and a large one disk space.
	garbageAllowance  = 512 << 20
	minGarbagePercent = 15
	maxGarbagePercent = 30
	// urgentMarginPercent is the further garbage at which compaction stops yielding to other writes.
	urgentMarginPercent = 5

	// Compaction waits for a sync after each step, so a step is the most that it
	// adds to the group commit of other writes.
	compactionStepSize       = 512 << 10
	urgentCompactionStepSize = 8 << 20

	// maxSmallSegmentCount bounds the small segments that restarts leave.
	maxSmallSegmentCount = 16
)

// errVisitInProgress postpones a copy, which VisitValues would miss.
var errVisitInProgress = errors.New("a visit is in progress")

// runCompactor sleeps until a segment is due for compaction.
func (s *Store) runCompactor() {
	for s.lifetime.Err() == nil {
		s.mutex.Lock()
		victim, nextRewriteTime := s.chooseVictim(time.Now())
		if victim != nil && victim == s.activeSegment && !s.statistics.IsDiskFull {
			s.sealActiveSegment()
		}
		isSealed := victim != nil && victim.isSealed
		s.mutex.Unlock()

		var timeout <-chan time.Time
		switch {
		case isSealed:
			err := s.compactSegment(victim)
			if errors.Is(err, ErrFull) || errors.Is(err, errVisitInProgress) {
				s.sleepFor(spaceRetryInterval)
			} else if err != nil && s.lifetime.Err() == nil && !errors.Is(err, ErrClosed) {
				s.stopWithError(err)
			}
			continue
		case victim != nil:
			timeout = time.After(spaceRetryInterval)
		case !nextRewriteTime.IsZero():
			timeout = time.After(time.Until(nextRewriteTime))
		}
		select {
		case <-s.compactorSignal:
		case <-timeout:
		case <-s.lifetime.Done():
		}
	}
}

func (s *Store) sleepFor(duration time.Duration) {
	select {
	case <-time.After(duration):
	case <-s.lifetime.Done():
	}
}

// getErasureDeadline returns when a value that a record in source makes obsolete
// is due for removal. A replayed record has no time of its own, so it counts from
// the creation of source, and no restart extends the deadline.
func (s *Store) getErasureDeadline(source *segment) time.Time {
	now := time.Now()
	if source == s.activeSegment {
		return now.Add(s.options.ErasureDelay)
	}
	return now.Add(s.options.ErasureDelay - max(0, now.Sub(source.getCreationTime())))
}

// hasExcessGarbage reports whether the bytes of obsolete values and tombstones
// exceed their limit by marginPercent of the live bytes plus one small segment.
// The caller holds mutex.
func (s *Store) hasExcessGarbage(marginPercent int64) bool {
	liveBytes := s.statistics.LiveBytes
	limit := min(max(garbageAllowance, liveBytes*minGarbagePercent/100), liveBytes*maxGarbagePercent/100)
	return s.usedBytes-liveBytes > limit+liveBytes*marginPercent/100+s.options.minSegmentSize
}

// findTombstoneHorizon returns the number of the oldest segment, other than
// excluded, that may hold an obsolete value. A tombstone whose deletionSegment is
// at most that number hides nothing that a replay could resurrect: the values in
// its deletionSegment precede the original tombstone in the same file. The caller
// holds mutex.
func (s *Store) findTombstoneHorizon(excluded *segment) segmentNumber {
	horizon := segmentNumber(math.MaxUint32)
	for _, candidate := range s.segments {
		if candidate != excluded && !candidate.rewriteTime.IsZero() {
			horizon = min(horizon, candidate.number)
		}
	}
	return horizon
}

// chooseVictim returns the segment to compact now, or else the time at which the
// next one is due, if any. The caller holds mutex.
func (s *Store) chooseVictim(now time.Time) (victim *segment, nextRewriteTime time.Time) {
	var (
		horizon                       = s.findTombstoneHorizon(nil)
		sparsest, earliest, smallest  *segment
		maxGarbageRatio               float64
		retainedBytes, smallFileCount int64
	)
	for _, candidate := range s.segments {
		copiedBytes := candidate.liveBytes
		if candidate.maxDeletionSegment > horizon {
			copiedBytes += candidate.tombstoneBytes
			retainedBytes += candidate.tombstoneBytes
		}
		if copiedBytes == 0 && candidate.isSealed {
			return candidate, time.Time{} // needs no space, so it works on a full disk
		}
		if ratio := 1 - float64(copiedBytes)/float64(candidate.usedBytes); ratio > maxGarbageRatio {
			sparsest, maxGarbageRatio = candidate, ratio
		}
		if !candidate.rewriteTime.IsZero() && (earliest == nil || candidate.rewriteTime.Before(earliest.rewriteTime)) {
			earliest = candidate
		}
		if candidate.isSealed && candidate.size < s.options.minSegmentSize/2 {
			smallFileCount++
			if smallest == nil || candidate.size < smallest.size {
				smallest = candidate
			}
		}
	}
	hasExcess := s.hasExcessGarbage(0)
	switch {
	case earliest != nil && !earliest.rewriteTime.After(now) && !s.hasExcessGarbage(urgentMarginPercent):
		return earliest, time.Time{}
	case hasExcess && retainedBytes > (s.usedBytes-s.statistics.LiveBytes)/2:
		return s.segments[horizon], time.Time{} // makes the retained tombstones removable
	case hasExcess:
		return sparsest, time.Time{}
	case smallFileCount > maxSmallSegmentCount:
		return smallest, time.Time{}
	case earliest != nil:
		return nil, earliest.rewriteTime
	}
	return nil, time.Time{}
}

// compactSegment appends the records of victim that are still needed to the log,
// and removes its files.
func (s *Store) compactSegment(victim *segment) error {
	records, err := s.listRecords(victim)
	if err != nil {
		return err
	}
	s.mutex.Lock()
	horizon := s.findTombstoneHorizon(victim)
	s.mutex.Unlock()
	reader := segmentReader{file: victim.file, size: victim.size}
	stepBytes, stepStart := 0, time.Now()
	isNeeded := func(r *record) bool { return !r.isTombstone || r.deletionSegment > horizon }
	for original := range s.selectCurrentRecords(victim, records, isNeeded) {
		var size int
		if s.options.Gate.RunEach(1, func(int) { size, err = s.copyRecord(victim, &reader, original) }); err != nil {
			return err
		}
		if stepBytes += size; stepBytes < compactionStepSize {
			continue
		}
		s.mutex.Lock()
		isUrgent := s.hasExcessGarbage(urgentMarginPercent)
		s.mutex.Unlock()
		if isUrgent && stepBytes < urgentCompactionStepSize {
			continue
		}
		if err := s.waitUntilDurable(s.lifetime); err != nil {
			return err
		}
		if !isUrgent {
			s.sleepFor(min(time.Since(stepStart), spaceRetryInterval))
		}
		stepBytes, stepStart = 0, time.Now()
	}
	// The copies must be durable, and so must the writes that made the other
	// records obsolete.
	if err := s.waitUntilDurable(s.lifetime); err != nil {
		return err
	}
	return s.removeSegment(victim)
}

// copyRecord appends original to the log if it is still current, and returns the
// number of appended bytes.
func (s *Store) copyRecord(victim *segment, reader *segmentReader, original *record) (int, error) {
	header := original.recordHeader
	var value []byte
	if !original.isTombstone {
		var isAuthentic bool
		var err error
		if value, isAuthentic, err = reader.readValue(victim.cipher, original); err != nil {
			return 0, err
		}
		if header.isCorrupt = !isAuthentic; header.isCorrupt {
			header.valueSize = 0
		}
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.isRecordCurrent(victim, original) {
		return 0, nil
	}
	if s.visitCount > 0 {
		return 0, errVisitInProgress
	}
	if err := s.appendRecord(header, value); err != nil {
		return 0, err
	}
	s.statistics.CompactedBytes += int64(header.getEncodedSize())
	return int(header.getEncodedSize()), nil
}

// isRecordCurrent reports whether the index agrees with a record of owner. The
// caller holds mutex.
func (s *Store) isRecordCurrent(owner *segment, candidate *record) bool {
	current, exists := s.tables[candidate.table].findLocation(candidate.id)
	if candidate.isTombstone {
		return !exists
	}
	return current == candidate.getLocation(owner.number)
}

func (s *Store) removeSegment(victim *segment) error {
	if err := s.options.FS.RemoveFile(victim.logPath); err != nil {
		return err
	}
	if err := s.removeFileIfExists(victim.summaryPath); err != nil {
		return err
	}
	// The segment holds back the tombstone horizon until its removal is durable.
	if err := s.options.FS.SyncDirectory(s.options.Directory); err != nil {
		return err
	}
	s.mutex.Lock()
	delete(s.segments, victim.number)
	s.usedBytes -= victim.usedBytes
	s.mutex.Unlock()
	return victim.file.Close()
}
