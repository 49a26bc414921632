package store

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"
)

const (
	// maxQueuedBytes bounds the memory of writes that are not yet durable.
	maxQueuedBytes = 32 << 20
	// maxBatchSize is the size from which a batch accepts no further record.
	maxBatchSize = 4 << 20
	// lazySyncDelay bounds the wait of a write for which no sync is requested.
	lazySyncDelay = time.Second
	// maxActiveRecordCount bounds the memory of the list from which a summary is written.
	maxActiveRecordCount = 1 << 17
	// segmentNumberStride leaves numbers below the active segment for the outputs of compaction.
	segmentNumberStride = 16
)

// batch is a run of encoded records that one write and one fsync commit.
type batch struct {
	segment   *segment
	offset    int64
	data      []byte
	callbacks []func()
	// urgentCount counts the callbacks without slack. dueAt is the earliest deadline of the others, or zero.
	urgentCount int
	dueAt       time.Time
	// isDue is true once a sync is requested. Only the last batch may be not due.
	isDue bool
	// isStarted is true once the writer has taken the batch; data is then constant.
	isStarted bool
	// isFinal marks the last batch of its segment.
	isFinal bool
}

// maxIdleBatchCount bounds the batches that a busy store keeps for reuse. A sync.Pool
// loses them at each collection, and the buffers then grow again under the mutex.
const maxIdleBatchCount = 3

// OnDurable requests a sync and calls callback once all earlier writes are
// durable, before it returns if they already are. The callback must not block.
// It is never called after a fatal error, and is delayed while earlier writes
// wait for disk space.
func (s *Store) OnDurable(callback func()) { s.OnDurableWithin(0, callback) }

// OnDurableWithin is [Store.OnDurable], but requests the sync only after slack, unless another
// caller has by then.
func (s *Store) OnDurableWithin(slack time.Duration, callback func()) {
	s.mutex.Lock()
	isDurable := len(s.queue) == 0 && s.fatalError == nil
	if len(s.queue) > 0 && s.fatalError == nil {
		last := s.queue[len(s.queue)-1]
		if last.callbacks = append(last.callbacks, callback); slack > 0 {
			s.scheduleSync(last, slack)
		} else {
			last.urgentCount++
			s.requestSync()
		}
	}
	s.mutex.Unlock()
	if isDurable {
		callback()
	}
}

// Sync waits until all earlier writes are durable. Unlike [Store.OnDurable], it
// is never paced: its commit starts as soon as the one in progress ends.
func (s *Store) Sync(ctx context.Context) error {
	s.pacer.beginBypass()
	defer s.pacer.endBypass()
	return s.waitUntilDurable(ctx)
}

func (s *Store) waitUntilDurable(ctx context.Context) error {
	durable := make(chan struct{})
	s.OnDurable(func() { close(durable) })
	select {
	case <-durable:
	case <-ctx.Done():
	case <-s.lifetime.Done():
	}
	select {
	case <-durable:
		return nil
	default:
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.lifetime.Err() != nil {
		return s.checkWritable()
	}
	return ctx.Err()
}

// handleLazySyncTimeout syncs writes for which no sync was requested. Once the
// store is idle, it appends a commit marker and stops the timer. Without the
// marker, bit rot in the last batch would be indistinguishable from a torn write.
func (s *Store) handleLazySyncTimeout() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.checkWritable() != nil {
		return
	}
	if s.hasRecentAppend || len(s.queue) > 0 {
		s.hasRecentAppend = false
		s.lazySyncTimer.Reset(lazySyncDelay)
	} else {
		if s.activeSegment != nil {
			if err := s.appendRecord(recordHeader{isTombstone: true}, nil); err != nil {
				s.options.Logger.Debug("commit marker is omitted", "error", err)
			}
		}
		s.lazySyncTimer, s.idleBatches = nil, nil
	}
	s.requestSync()
}

// The caller of each function below holds mutex.

func (s *Store) appendTombstone(table Table, id ID) error {
	deletionSegment := s.lastSegmentNumber
	if s.activeSegment == nil {
		deletionSegment += segmentNumberStride
	}
	return s.appendRecord(recordHeader{table: table, id: id, isTombstone: true, deletionSegment: deletionSegment}, nil)
}

// appendRecord encrypts a record into the write queue and updates the index.
func (s *Store) appendRecord(header recordHeader, value []byte) error {
	if err := s.checkAdmission(&header); err != nil {
		return err
	}
	if s.activeSegment == nil {
		if err := s.startSegment(); err != nil {
			return err
		}
	}
	active, open := s.activeSegment, s.getOpenBatch()
	header.isBatchStart = len(open.data) == 0
	appended := record{header, uint32(active.size)}
	open.data = active.cipher.sealRecord(open.data, &appended, value)
	s.queuedBytes += int(header.getEncodedSize())
	active.records = append(active.records, appended)
	if superseded := s.applyRecord(active, &appended); superseded.owner != nil {
		level := urgencyPrompt
		if header.isTombstone && s.deferrals.hasNext && s.deferrals.nextKey == (recordKey{header.table, header.id}) {
			level = urgencyDeferred
		}
		s.scheduleErasure(superseded, level)
		if superseded.owner.liveBytes == 0 || s.hasExcessGarbage(0) {
			sendSignal(s.compactorSignal)
		}
	}
	if !header.isCommitMarker() {
		delete(s.suspects, recordKey{header.table, header.id})
	}
	s.hasRecentAppend = true
	if s.lazySyncTimer == nil {
		s.lazySyncTimer = time.AfterFunc(lazySyncDelay, s.handleLazySyncTimeout)
	}

	if active.size >= s.getTargetSegmentSize() || len(active.records) >= maxActiveRecordCount {
		s.sealActiveSegment()
	} else if len(open.data) >= maxBatchSize {
		s.requestSync()
	}
	return nil
}

func (s *Store) checkAdmission(header *recordHeader) error {
	if err := s.checkWritable(); err != nil {
		return err
	}
	if s.queuedBytes >= maxQueuedBytes {
		return ErrFull
	}
	if s.isInReserve.Load() && !header.isTombstone && slices.Contains(s.options.GrowthTables, header.table) {
		return ErrFull
	}
	if s.statistics.IsDiskFull {
		// A tombstone can free space, so it may use the preallocated remainder.
		active := s.activeSegment
		if !header.isTombstone || active == nil || active.size+int64(headerSize) > active.fileSize {
			return ErrFull
		}
	}
	return nil
}

// countRecord adds the next record of owner to the used space.
func (s *Store) countRecord(owner *segment, counted *record) {
	addedBytes := getDiskUse(uint32(counted.getEndOffset() - owner.size))
	s.usedBytes += addedBytes
	owner.usedBytes += addedBytes
	owner.size = counted.getEndOffset()
	if counted.isTombstone {
		owner.tombstoneBytes += getDiskUse(counted.getEncodedSize())
		owner.maxDeletionSegment = max(owner.maxDeletionSegment, counted.deletionSegment)
	}
}

// obsoleteValue is a value that a later record has superseded. Its zero value means none.
type obsoleteValue struct {
	owner *segment
	table Table
	at    location
}

// applyRecord updates the index and space accounting for the next record of owner.
func (s *Store) applyRecord(owner *segment, applied *record) (superseded obsoleteValue) {
	s.countRecord(owner, applied)
	var previous location
	var existed bool
	s.indexMutex.Lock()
	if !applied.isTombstone {
		previous, existed = s.tables[applied.table].setLocation(applied.id, applied.getLocation(owner))
		s.countLiveValue(owner, applied)
	} else if !applied.isCommitMarker() {
		previous, existed = s.tables[applied.table].removeLocation(applied.id)
	}
	s.indexMutex.Unlock()
	if !existed {
		return obsoleteValue{}
	}
	return s.countObsoleteValue(applied.table, previous)
}

func (s *Store) countLiveValue(owner *segment, value *record) {
	size := getDiskUse(value.getEncodedSize())
	owner.liveBytes += size
	owner.liveCounts[value.table]++
	s.statistics.LiveBytes += size
}

// countObsoleteValue reverses countLiveValue for the value of table at a location.
func (s *Store) countObsoleteValue(table Table, at location) obsoleteValue {
	owner := s.handles[at.segment]
	owner.liveBytes -= getDiskUse(at.size)
	owner.liveCounts[table]--
	owner.hasObsoleteValues = true
	s.statistics.LiveBytes -= getDiskUse(at.size)
	return obsoleteValue{owner, table, at}
}

// getTargetSegmentSize grows with the store: a small store reclaims space in small
// steps, and a large one needs few file descriptors.
func (s *Store) getTargetSegmentSize() int64 {
	return min(max(s.statistics.LiveBytes/16, s.getGarbageLimit()/8, s.options.minSegmentSize), maxSegmentSize)
}

// reserveSegmentNumbers makes the count numbers after lastOutputNumber available.
func (s *Store) reserveSegmentNumbers(count segmentNumber) error {
	if s.lastSegmentNumber >= math.MaxUint32-count {
		return errors.New("segment numbers are exhausted")
	}
	s.lastOutputNumber = s.lastSegmentNumber
	s.lastSegmentNumber += count
	return nil
}

// startSegment never continues an existing segment: after a torn tail or a disk
// rollback, that would reuse nonces.
func (s *Store) startSegment() error {
	if err := s.reserveSegmentNumbers(segmentNumberStride); err != nil {
		return err
	}
	started, err := newSegment(&s.options, s.lastSegmentNumber, generateSalt())
	if err != nil {
		return err
	}
	if err = s.addSegment(started); err == nil {
		s.activeSegment = started
	}
	return err
}

// addSegment assigns a handle to added.
func (s *Store) addSegment(added *segment) error {
	handle := 1 + slices.Index(s.handles[1:], nil)
	if handle == 0 {
		if handle = len(s.handles); handle == maxHandleCount {
			return fmt.Errorf("store has reached the limit of %d segments", maxHandleCount-1)
		}
		s.handles = append(s.handles, nil)
	}
	added.handle, s.handles[handle], s.segments[added.number] = segmentHandle(handle), added, added
	return nil
}

func (s *Store) sealActiveSegment() {
	if s.activeSegment != nil {
		s.getOpenBatch().isFinal = true
		s.activeSegment = nil
		s.requestSync()
	}
}

// getOpenBatch returns the batch for the next record of the active segment.
func (s *Store) getOpenBatch() *batch {
	if len(s.queue) > 0 {
		if last := s.queue[len(s.queue)-1]; !last.isStarted && !last.isFinal && len(last.data) < maxBatchSize {
			return last
		}
	}
	s.requestSync() // The writer would never pass a batch that is not due.
	var open *batch
	if last := len(s.idleBatches) - 1; last >= 0 {
		open, s.idleBatches = s.idleBatches[last], s.idleBatches[:last]
	} else {
		open = new(batch)
	}
	*open = batch{segment: s.activeSegment, offset: s.activeSegment.size, data: open.data[:0], callbacks: open.callbacks[:0]}
	s.queue = append(s.queue, open)
	return open
}

func (s *Store) requestSync() {
	if len(s.queue) == 0 {
		return
	}
	if last := s.queue[len(s.queue)-1]; !last.isDue {
		if last.isDue = true; !last.dueAt.IsZero() {
			s.syncTimer.Stop()
		}
		sendSignal(s.writerSignal)
	}
}

// scheduleSync makes the last batch of the queue due within slack.
func (s *Store) scheduleSync(last *batch, slack time.Duration) {
	if last.isDue {
		return
	}
	dueAt := time.Now().Add(slack)
	if !last.dueAt.IsZero() && !dueAt.Before(last.dueAt) {
		return
	}
	if last.dueAt = dueAt; s.syncTimer != nil {
		s.syncTimer.Reset(slack)
		return
	}
	s.syncTimer = time.AfterFunc(slack, func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.requestSync()
	})
}
