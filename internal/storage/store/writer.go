package store

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/wayward-custody/sharevault/internal/base/diskio"
)

const (
	// An fsync that only overwrites allocated blocks needs no file system journal
	// commit. The writer keeps between a quarter and all of preallocationSize as
	// zeros after the last record. The remainder also lets queued writes commit
	// after the disk has become full.
	preallocationSize = 512 << 10
	// zeroChunkSize bounds the page cache folios under the zeros. Each later write
	// and fsync iterates over all blocks of the folios that it touches.
	zeroChunkSize = 64 << 10
	// minUnzeroedBatchSize is the batch size from which writing each byte twice costs more
	// than the journal commit that it saves. The space is then allocated without a write.
	minUnzeroedBatchSize = 64 << 10

	spaceRetryInterval = 250 * time.Millisecond
)

var zeros [zeroChunkSize]byte

// errNoSpace reports an operation that had no effect on durability and that the
// writer retries.
var errNoSpace = errors.New("no disk space")

// runWriter commits the due batches in order. It alone writes records.
func (s *Store) runWriter() {
	var retry <-chan time.Time
	for {
		// Close makes the last batch due before it cancels lifetime.
		isStopping := s.lifetime.Err() != nil
		err := s.commitDueBatches()
		if err != nil && !errors.Is(err, errNoSpace) {
			s.stopWithError(err)
			return
		}
		if isStopping {
			return
		}
		if retry == nil && (s.isDiskFull() || s.isInReserve.Load()) {
			retry = time.After(spaceRetryInterval)
		}
		select {
		case <-s.writerSignal:
		case <-s.lifetime.Done():
		case <-retry:
			retry = nil
			s.checkReserve()
			if err == nil && s.isDiskFull() {
				if err := s.probeDiskSpace(); err != nil && !errors.Is(err, errNoSpace) {
					s.stopWithError(err)
					return
				}
			}
		}
	}
}

func (s *Store) commitDueBatches() error {
	for {
		s.mutex.Lock()
		isDue := len(s.queue) > 0 && s.queue[0].isDue
		s.mutex.Unlock()
		if !isDue {
			return nil
		}
		s.pacer.waitUntilDue(s.lifetime)
		s.mutex.Lock()
		if s.fatalError != nil {
			s.mutex.Unlock()
			return nil
		}
		current := s.queue[0]
		current.isStarted = true
		waiterCount := current.urgentCount
		s.mutex.Unlock()

		if len(current.data) > 0 {
			startedAt, fileSize := time.Now(), current.segment.fileSize
			if err := s.writeBatch(current); err != nil {
				return err
			}
			if current.segment.fileSize != fileSize {
				s.checkReserve()
			}
			s.pacer.recordSync(startedAt, time.Since(startedAt), len(current.data), waiterCount)
		}
		s.completeBatch(current)
	}
}

// writeBatch makes current durable. A retry after errNoSpace writes the same
// ciphertext at the same offset.
func (s *Store) writeBatch(current *batch) error {
	target := current.segment
	if target.file == nil {
		file, err := s.options.FS.CreateFile(target.logPath)
		if err != nil {
			return s.classifyWriteError(err)
		}
		s.mutex.Lock()
		target.file = file
		s.mutex.Unlock()
		if err := s.options.FS.SyncDirectory(s.options.Directory); err != nil {
			return err
		}
	}
	if err := s.writeBytes(target, current.data, current.offset); err != nil {
		return err
	}
	endOffset := current.offset + int64(len(current.data))
	if current.isFinal {
		// The next segment's first batch tests for space again.
		s.setDiskFull(false)
	} else if err := s.preallocateSpace(target, endOffset, len(current.data)); err != nil && !errors.Is(err, errNoSpace) {
		return err
	}
	return target.file.Sync()
}

// preallocateSpace extends the zeros after endOffset if too few remain.
func (s *Store) preallocateSpace(target *segment, endOffset int64, batchSize int) error {
	size := min(preallocationSize, s.options.minSegmentSize)
	if target.fileSize-endOffset < size/4 {
		if int64(batchSize) > size {
			size /= 4 // Another batch of this size extends the file in any case.
		}
		if batchSize >= minUnzeroedBatchSize {
			s.allocateSpace(target, endOffset+size)
		}
		for target.fileSize < endOffset+size {
			chunkSize := min(zeroChunkSize-target.fileSize%zeroChunkSize, endOffset+size-target.fileSize)
			if err := s.writeBytes(target, zeros[:chunkSize], target.fileSize); err != nil {
				return err
			}
		}
	}
	s.setDiskFull(false)
	return nil
}

// spaceAllocator is a [File] that can grow by allocated zeros without writing them.
type spaceAllocator interface {
	AllocateSpace(offset, size int64) error
}

// allocateSpace extends target to fileSize if it can. The caller writes the zeros that it does not add.
func (s *Store) allocateSpace(target *segment, fileSize int64) {
	if allocator, canAllocate := target.file.(spaceAllocator); canAllocate && allocator.AllocateSpace(target.fileSize, fileSize-target.fileSize) == nil {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		target.fileSize = fileSize
	}
}

// probeDiskSpace retries the preallocation that found the disk full.
func (s *Store) probeDiskSpace() error {
	s.mutex.Lock()
	active := s.activeSegment
	var endOffset int64
	if active != nil {
		endOffset = active.size
	}
	isIdle := len(s.queue) == 0
	s.mutex.Unlock()
	if !isIdle {
		return nil // the queued batch preallocates
	}
	if active == nil {
		s.setDiskFull(false)
		return nil
	}
	return s.preallocateSpace(active, endOffset, 0)
}

func (s *Store) writeBytes(target *segment, data []byte, offset int64) error {
	count, err := target.file.WriteAt(data, offset)
	if endOffset := offset + int64(count); endOffset > target.fileSize {
		s.mutex.Lock()
		target.fileSize = endOffset
		s.mutex.Unlock()
	}
	return s.classifyWriteError(err)
}

func (s *Store) classifyWriteError(err error) error {
	if !diskio.IsSpaceError(err) {
		return err
	}
	s.setDiskFull(true)
	return fmt.Errorf("%w: %w", errNoSpace, err)
}

func (s *Store) isDiskFull() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.statistics.IsDiskFull
}

func (s *Store) setDiskFull(isFull bool) {
	if s.isDiskFull() == isFull {
		return
	}
	s.mutex.Lock()
	s.statistics.IsDiskFull = isFull
	s.mutex.Unlock()
	if isFull {
		s.options.Logger.Error("disk is full; writes are rejected", "directory", s.options.Directory)
	} else {
		s.options.Logger.Info("disk space is available; writes are accepted", "directory", s.options.Directory)
	}
}

// completeBatch dequeues the durable batch current and runs its callbacks.
func (s *Store) completeBatch(current *batch) {
	s.mutex.Lock()
	s.queue = slices.Delete(s.queue, 0, 1)
	s.queuedBytes -= len(current.data)
	if len(current.data) > 0 {
		s.statistics.SyncCount++
	}
	hasFailed := s.fatalError != nil
	s.mutex.Unlock()
	if hasFailed {
		return
	}
	for _, callback := range current.callbacks {
		callback()
	}
	if finished := current.segment; current.isFinal {
		// A truncation can wait for the disk, and the next commit must not.
		s.workers.Go(func() { s.finishSegment(finished) })
	}
	clear(current.callbacks)
	current.segment = nil
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.lazySyncTimer != nil && len(s.idleBatches) < maxIdleBatchCount {
		s.idleBatches = append(s.idleBatches, current)
	}
}
