package store

import (
	"bytes"
	"cmp"
	"errors"
	"slices"
	"time"
)

// The eraser overwrites each obsolete value of [Options.ErasedTables] in place. Two rules make a
// power loss at any moment harmless:
//
//   - The record that superseded the value is durable first, so a replay never indexes an erased value.
//   - The segment has a durable summary first, so no scan takes a partly erased value for a torn write.
//
// A write changes only the bytes of obsolete values. The other bytes of its sectors are equal before and
// after it, as in an append. See journal/erasure-in-place.md.

const (
	// erasureByte differs from the zeros of a torn write.
	erasureByte = 0xe5
	// erasuresPerSync bounds the random writes behind which a commit queues.
	erasuresPerSync = 32
)

// erasureMark is as long as the shortest ciphertext.
var erasureMark = bytes.Repeat([]byte{erasureByte}, tagSize)

var errNoSummary = errors.New("segment has no summary")

// isErased reports whether the eraser has overwritten all or a part of ciphertext.
func isErased(ciphertext []byte) bool { return bytes.Contains(ciphertext, erasureMark) }

// valueExtent is the position of a value's ciphertext in its segment.
type valueExtent struct{ offset, size uint32 }

func (e valueExtent) getEndOffset() uint32 { return e.offset + e.size }

// urgency selects one of the two erasers, which differ only in their delay.
type urgency uint8

const (
	urgencyPrompt urgency = iota
	urgencyDeferred
	urgencyCount
)

// eraser is a goroutine that serves the erasure queue of its urgency in each segment.
type eraser struct {
	*Store
	urgency urgency
	delay   time.Duration
	signal  chan struct{}
}

// erasureQueue lists the obsolete values of one segment that an eraser overwrites by deadline.
type erasureQueue struct {
	extents  []valueExtent
	deadline time.Time
}

// scheduleErasure queues value if it exists and is confidential. The caller holds mutex.
func (s *Store) scheduleErasure(value obsoleteValue, level urgency) {
	if value.owner != nil && !s.isReadOnly && slices.Contains(s.options.ErasedTables, value.table) {
		extent := valueExtent{value.at.offset + uint32(headerSize), value.at.size - uint32(headerSize)}
		if s.erasers[level].queueErasure(value.owner, extent); level == urgencyDeferred {
			s.deferrals.addDeferral(value.owner, extent)
		}
	}
}

// queueErasure makes extent due within the eraser's delay. The caller holds mutex.
func (s *eraser) queueErasure(owner *segment, extent valueExtent) {
	queue := &owner.erasures[s.urgency]
	if len(queue.extents) == 0 {
		queue.deadline = time.Now().Add(s.delay)
		sendSignal(s.signal)
	}
	queue.extents = append(queue.extents, extent)
}

// runEraser sleeps until a segment is due for erasure.
func (s *eraser) runEraser() {
	for s.lifetime.Err() == nil {
		target, nextErasureTime := s.findDueErasure(time.Now())
		if target != nil {
			extents, deadline := s.takeErasures(target)
			s.handleErasureError(target, s.eraseValues(target, extents, deadline))
			continue
		}
		var timeout <-chan time.Time
		if !nextErasureTime.IsZero() {
			timeout = time.After(time.Until(nextErasureTime))
		}
		select {
		case <-s.signal:
		case <-timeout:
		case <-s.lifetime.Done():
		}
	}
}

// findDueErasure returns the sealed segment with the earliest deadline, once half of its delay has passed,
// or else the time at which to call it again, if any. It seals the active segment if that is due.
func (s *eraser) findDueErasure(now time.Time) (target *segment, nextTime time.Time) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, candidate := range s.segments {
		queue := &candidate.erasures[s.urgency]
		if len(queue.extents) == 0 || candidate.isObsolete {
			continue
		}
		dueTime := queue.deadline.Add(-s.delay / 2)
		if !candidate.isSealed && !dueTime.After(now) {
			if candidate == s.activeSegment && !s.statistics.IsDiskFull {
				s.sealActiveSegment()
			}
			dueTime = now.Add(spaceRetryInterval)
		}
		if nextTime.IsZero() || dueTime.Before(nextTime) {
			target, nextTime = candidate, dueTime
		}
	}
	if target == nil || nextTime.After(now) {
		return nil, nextTime
	}
	return target, time.Time{}
}

func (s *eraser) takeErasures(target *segment) (extents []valueExtent, deadline time.Time) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	queue := &target.erasures[s.urgency]
	extents, queue.extents = queue.extents, nil
	return extents, queue.deadline
}

// getErasurePause returns the pause after a step of stepCount erasures, with which the remainingCount others of
// its segment and all queued ones are spread evenly until deadline. A burst would stall the commits of the disk.
func (s *eraser) getErasurePause(stepCount, remainingCount int, deadline time.Time) time.Duration {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, current := range s.segments {
		remainingCount += len(current.erasures[s.urgency].extents)
	}
	// The further step is a margin for the last.
	return max(time.Until(deadline), 0) * time.Duration(stepCount) / time.Duration(2*stepCount+remainingCount)
}

// eraseValues durably overwrites extents of target. It queues those again that it cannot read yet.
func (s *eraser) eraseValues(target *segment, extents []valueExtent, deadline time.Time) error {
	if err := s.waitUntilDurable(s.lifetime); err != nil {
		return err
	}
	if err := s.syncSummary(target); err != nil {
		return err
	}
	slices.SortFunc(extents, func(a, b valueExtent) int { return cmp.Compare(a.offset, b.offset) })
	for len(extents) > 0 {
		step := extents[:min(len(extents), erasuresPerSync)]
		extents = extents[len(step):]
		var stepError error
		var isWritten bool
		runs := splitIntoRuns(step)
		s.options.Gate.RunEach(len(runs), func(index int) {
			isChanged, err := s.overwriteRun(target, runs[index])
			isWritten, stepError = isWritten || isChanged, cmp.Or(stepError, err)
		})
		// The last sync also covers what a previous process overwrote and left in the page cache.
		if isWritten || len(extents) == 0 {
			if err := target.file.Sync(); err != nil {
				// The page cache would show the next process an erasure that the disk lacks.
				return errors.Join(err, target.file.DropCache())
			}
		}
		if stepError != nil {
			return stepError
		}
		if isWritten {
			s.sleepFor(s.getErasurePause(len(step), len(extents), deadline))
		}
		// A start reads the records in the foreground, and needs the disk more.
		for s.foregroundVisitCount.Load() > 0 && s.lifetime.Err() == nil {
			s.sleepFor(spaceRetryInterval)
		}
		if err := s.lifetime.Err(); err != nil {
			return err
		}
	}
	return nil
}

// splitIntoRuns groups sorted extents so that one write can cover each group, and dirties no further page.
func splitIntoRuns(extents []valueExtent) (runs [][]valueExtent) {
	start := 0
	for index := 1; index <= len(extents); index++ {
		if index == len(extents) || extents[index].offset-extents[index-1].getEndOffset() >= pageSize ||
			extents[index].getEndOffset()-extents[start].offset > maxCoalescedSize {
			runs, start = append(runs, extents[start:index]), index
		}
	}
	return runs
}

// overwriteRun writes nothing if the values are erased already, as most are that Open has queued.
func (s *eraser) overwriteRun(target *segment, run []valueExtent) (isChanged bool, err error) {
	// The other eraser could write back a value that it has read before this one erased it.
	s.erasureMutex.Lock()
	defer s.erasureMutex.Unlock()
	start := run[0].offset
	size := int(run[len(run)-1].getEndOffset() - start)
	s.erasureBuffer = slices.Grow(s.erasureBuffer[:0], size)[:size]
	if _, err := s.newCheckedReader(target.file, target.logPath).ReadAt(s.erasureBuffer, int64(start)); err != nil {
		if s.isDamage(err) {
			return false, err
		}
		s.mutex.Lock()
		defer s.mutex.Unlock()
		for _, extent := range run {
			s.queueErasure(target, extent)
		}
		return false, nil
	}
	for _, extent := range run {
		value := s.erasureBuffer[extent.offset-start:][:extent.size]
		isChanged = isChanged || bytes.Count(value, erasureMark[:1]) < len(value)
		for filled := copy(value, erasureMark); filled < len(value); {
			filled += copy(value[filled:], value[:filled])
		}
	}
	if isChanged {
		_, err = target.file.WriteAt(s.erasureBuffer, int64(start))
	}
	return isChanged, err
}

// syncSummary makes the summary of the sealed segment target durable.
func (s *Store) syncSummary(target *segment) error {
	if target.isSummaryDurable.Load() {
		return nil
	}
	if target.summarySize == 0 {
		return errNoSummary
	}
	err := s.retryWhileOutOfDescriptors(s.lifetime, func() error {
		file, err := s.options.FS.OpenFile(target.summaryPath, false)
		if err != nil {
			return err
		}
		if err = file.Sync(); err != nil {
			err = errors.Join(err, file.DropCache())
		}
		return errors.Join(err, file.Close())
	})
	if err == nil {
		err = s.options.FS.SyncDirectory(s.options.Directory)
	}
	target.isSummaryDurable.Store(err == nil)
	return err
}

// handleErasureError leaves the values of target to compaction if err is not nil.
func (s *Store) handleErasureError(target *segment, err error) {
	s.mutex.Lock()
	isRelevant := err != nil && !target.isObsolete && s.checkWritable() == nil
	if isRelevant {
		s.scheduleRewrite(target)
	}
	s.mutex.Unlock()
	if isRelevant {
		s.options.Logger.Warn("erasure in place failed; compaction will remove the segment",
			"segment", target.number, "error", err)
	}
}
