package store

import (
	"errors"
	"slices"
	"time"

	"github.com/wayward-custody/sharevault/internal/base/timing"
)

// A step is what compaction writes between two syncs: 1 MiB by default. It bounds the
// disk time for which a commit queues behind compaction.
const stepsPerSmallSegment = 2

// readRetryInterval separates the attempts to compact a segment with unreadable bytes.
const readRetryInterval = 5 * time.Second

// runCompactor sleeps until a segment is due for compaction.
func (s *Store) runCompactor() {
	for s.lifetime.Err() == nil {
		s.mutex.Lock()
		victims, retryTime := s.chooseVictims(time.Now())
		if victims != nil && victims[0].segment == s.activeSegment && !s.statistics.IsDiskFull {
			s.sealActiveSegment()
		}
		isSealed := victims != nil && victims[0].isSealed
		s.mutex.Unlock()

		var timeout <-chan time.Time
		switch {
		case isSealed:
			switch err := s.compactSegments(victims); {
			case errors.Is(err, ErrFull):
				s.sleepFor(spaceRetryInterval)
			case errors.Is(err, ErrUnreadable):
				s.options.Logger.Debug("compaction is postponed", "error", err)
			case err != nil && s.lifetime.Err() == nil && !errors.Is(err, ErrClosed):
				s.stopWithError(err)
			}
			continue
		case victims != nil:
			timeout = time.After(spaceRetryInterval)
		case !retryTime.IsZero():
			timeout = time.After(time.Until(retryTime))
		}
		select {
		case <-s.compactorSignal:
		case <-timeout:
		case <-s.lifetime.Done():
		}
	}
}

func (s *Store) sleepFor(duration time.Duration) {
	_ = timing.SleepFor(s.lifetime, duration)
}

// scheduleRewrite makes compaction of the damaged segment target due. The caller holds mutex.
func (s *Store) scheduleRewrite(target *segment) {
	target.needsRewrite, target.hasObsoleteValues = true, true
	sendSignal(s.compactorSignal)
}

// compactSegments copies the records of victims that are still needed to new segments,
// and removes the files of victims.
func (s *Store) compactSegments(victims []victim) error {
	if victims[0].copiedBytes > 0 {
		if err := s.moveRecords(victims); err != nil {
			return err
		}
	}
	// The writes that made the other records obsolete must be durable.
	if err := s.waitUntilDurable(s.lifetime); err != nil {
		return err
	}
	removed := make([]*segment, len(victims))
	for index := range victims {
		removed[index] = victims[index].segment
	}
	return s.removeSegments(removed)
}

// moveRecords makes durable copies, and then points the index at them.
func (s *Store) moveRecords(victims []victim) error {
	outputs, err := s.createOutputs()
	if err != nil {
		return err
	}
	for _, created := range outputs {
		defer outputBufferPool.Put(created.memory)
	}
	for index := 0; index < len(victims) && err == nil; index++ {
		if err = s.copyRecords(&victims[index], outputs); errors.Is(err, ErrUnreadable) {
			s.mutex.Lock()
			victims[index].retryTime = time.Now().Add(readRetryInterval)
			s.mutex.Unlock()
		}
	}
	outputs = slices.DeleteFunc(outputs, (*output).isEmpty)
	for index := 0; index < len(outputs) && err == nil; index++ {
		err = s.finishOutput(outputs[index])
	}
	if err == nil {
		err = s.options.FS.SyncDirectory(s.options.Directory)
	}
	if err != nil {
		return s.discardOutputs(outputs, err)
	}
	for _, finished := range outputs {
		if err := s.publishOutput(finished); err != nil {
			return err
		}
	}
	return nil
}

// copyRecords appends the needed records of source to outputs.
func (s *Store) copyRecords(source *victim, outputs []*output) error {
	records, err := s.listRecords(s.lifetime, source.segment, new(summaryMemory))
	if err != nil {
		return err
	}
	reader := s.createReader(source.segment)
	isNeeded := func(r *record) bool { return !r.isTombstone || r.deletionSegment > source.horizon }
	var readError error
	for group := range s.selectCurrentRecords(source.segment, records, isNeeded) {
		s.options.Gate.RunEach(len(group), func(index int) {
			if original := &group[index]; err == nil {
				err = outputs[s.getClass(&original.recordHeader)].appendCopy(source.segment, &reader, original)
				if errors.Is(err, ErrUnreadable) {
					s.markUnreadable(source.segment, original)
					readError, err = err, nil // One attempt finds all unreadable records.
				}
			}
		})
		for _, target := range outputs {
			if err == nil && int64(len(target.buffer)) >= s.options.minSegmentSize/stepsPerSmallSegment {
				err = s.runStep(target)
			}
		}
		if err != nil {
			return err
		}
	}
	return readError
}

// runStep flushes target. Unless compaction is urgent, it then pauses for as long as the step took.
func (s *Store) runStep(target *output) error {
	if err := s.flushOutput(target); err != nil {
		return err
	}
	s.mutex.Lock()
	isUrgent := s.hasExcessGarbage(urgentMarginPercent)
	s.mutex.Unlock()
	if !isUrgent {
		s.sleepFor(min(time.Since(target.stepStart), spaceRetryInterval))
	}
	target.stepStart = time.Now()
	return s.lifetime.Err()
}

// isRecordCurrent reports whether the index agrees with a record of owner. The
// caller holds mutex or indexMutex.
func (s *Store) isRecordCurrent(owner *segment, candidate *record) bool {
	current, exists := s.tables[candidate.table].findLocation(candidate.id)
	if candidate.isTombstone {
		return !exists
	}
	return current == candidate.getLocation(owner)
}

func (s *Store) removeSegments(segments []*segment) (err error) {
	for _, removed := range segments {
		s.mutex.Lock()
		removed.isObsolete = true
		s.mutex.Unlock()
		if err := errors.Join(s.removeFileIfExists(removed.logPath), s.removeFileIfExists(removed.summaryPath)); err != nil {
			return err
		}
	}
	// A segment holds back the tombstone horizon until its removal is durable.
	if err := s.options.FS.SyncDirectory(s.options.Directory); err != nil {
		return err
	}
	for _, removed := range segments {
		s.mutex.Lock()
		delete(s.segments, removed.number)
		s.handles[removed.handle] = nil
		s.usedBytes -= removed.usedBytes
		s.mutex.Unlock()
		if removed.file != nil {
			err = errors.Join(err, removed.file.Close())
		}
	}
	return err
}
