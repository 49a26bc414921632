package collector

import (
	"context"
	"crypto/rand"
	"errors"
	"os"
	"path/filepath"
	"time"

	"github.com/wayward-custody/sharevault/internal/audit"
	"github.com/wayward-custody/sharevault/internal/base/timing"
	"github.com/wayward-custody/sharevault/internal/core/writerange"
	"github.com/wayward-custody/sharevault/internal/storage/msglog"
)

const (
	// roundSpaceFactor bounds the space that a round of all writes needs for each byte of log that it reads. Its
	// temporary facts take about 2.6, and its records 2.5 if no counterpart has arrived.
	roundSpaceFactor = 4
	reclaimInterval  = time.Second

	// The ballast lets the database open and renew its snapshot on a disk that has no other byte to free.
	ballastFileName = "ballast"
	ballastDivisor  = 16
	maxBallastSize  = 4 << 20
)

// reclaimSpace frees the ballast and the frames that the next round could not afford. It may run during a round.
func (s *server) reclaimSpace(state *audit.Continuous) error {
	spaceFactor := float64(roundSpaceFactor)
	if report := s.ownReport.Load(); report != nil {
		spaceFactor *= float64(report.Audited.GetCells().CountCells()) / writerange.CellCount
	}
	err := s.storage.adjustBallast()
	return errors.Join(err, state.VisitUnreadLogs(func(getReadSize func(msglog.Segment) int64) error {
		byteCount, err := s.storage.discardUnreadFrames(getReadSize, spaceFactor)
		if byteCount > 0 {
			s.discardWarnings.Do(func() {
				s.logger.Warn("the disk is nearly full; discarded unread logs, which their senders keep", "bytes", byteCount)
			})
		}
		return err
	}))
}

// releaseConsumedBlocks is [audit.Continuous.AfterPrune]. Incomplete copies could otherwise fill the disk, and leave
// no space for the frames that would complete them. It costs the reads of those segments in the read log, which
// accepts none while space is this short.
func (s *server) releaseConsumedBlocks(cursors map[string]*msglog.Cursor) {
	if !s.storage.space.isShort(s.storage.directory) {
		return
	}
	for file, cursor := range cursors {
		// A scan of the copy must not meet blocks that were released after its start.
		log := s.storage.getSenderLog(filepath.Base(filepath.Dir(file)))
		log.mutex.Lock()
		err := msglog.ReleaseBlocks(file, cursor)
		if log.mutex.Unlock(); err != nil && !errors.Is(err, os.ErrNotExist) {
			s.warnAboutReclamation(err)
		}
	}
}

// runReclamation serves a commit, flush or compaction that is waiting for space.
func (s *server) runReclamation(ctx context.Context, state *audit.Continuous) {
	for timing.SleepFor(ctx, reclaimInterval) == nil {
		if !state.TakeSpaceFailure() {
			continue
		}
		if err := errors.Join(s.reclaimSpace(state), state.RenewSnapshot()); err != nil {
			s.warnAboutReclamation(err)
		}
	}
}

func (s *server) warnAboutReclamation(err error) {
	s.reclaimWarnings.Do(func() { s.logger.Warn("cannot reclaim disk space", "error", err) })
}

// adjustBallast deletes the ballast from a full disk, and creates it beyond the reserve.
func (s *storage) adjustBallast() error {
	if s.ballastFile == "" {
		return nil
	}
	availableBytes, reserveSize := s.space.measureSpace(s.directory)
	switch size := min(reserveSize/ballastDivisor, maxBallastSize); {
	// A data directory can move to a smaller disk.
	case availableBytes < max(size, minAuditSpace) || getFileSize(s.ballastFile) > size:
		return os.RemoveAll(s.ballastFile)
	case getFileSize(s.ballastFile) < size && availableBytes-size > reserveSize:
		// A file system may compress zeros.
		content := make([]byte, size)
		_, _ = rand.Read(content) // It never fails.
		return os.WriteFile(s.ballastFile, content, 0o600)
	default:
		return nil
	}
}
