package collector

import (
	"context"
	"crypto/rand"
	"errors"
	"os"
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
	maxBallastSize  = 16 << 20
)

// reclaimSpace frees what needs no saved state: the ballast, the frames that the next round could not
// afford, and the obsolete tables of the snapshot. It may run during a round.
func (s *server) reclaimSpace(state *audit.Continuous) error {
	spaceFactor := float64(roundSpaceFactor)
	if report := s.ownReport.Load(); report != nil {
		spaceFactor *= float64(report.Audited.GetCells().CountCells()) / writerange.CellCount
	}
	err := s.storage.adjustBallast()
	err = errors.Join(err, state.VisitUnreadLogs(func(getReadSize func(msglog.Segment) int64) error {
		byteCount, err := s.storage.discardUnreadFrames(getReadSize, spaceFactor)
		if byteCount > 0 {
			s.discardWarnings.Do(func() {
				s.logger.Warn("the disk is nearly full; discarded unread logs, which their senders keep", "bytes", byteCount)
			})
		}
		return err
	}))
	if s.storage.space.isExhausted(s.storage.directory) {
		err = errors.Join(err, state.RenewSnapshot())
	}
	return err
}

// runReclamation serves a round whose commit or flush is waiting for space.
func (s *server) runReclamation(ctx context.Context, state *audit.Continuous) {
	for timing.SleepFor(ctx, reclaimInterval) == nil {
		if s.storage.space.isExhausted(s.storage.directory) {
			_ = s.reclaimSpace(state) // The next round reports the same error.
		}
	}
}

// adjustBallast deletes the ballast from a full disk, and creates it beyond the reserve.
func (s *storage) adjustBallast() error {
	if s.ballastFile == "" {
		return nil
	}
	availableBytes, reserveSize := s.space.measureSpace(s.directory)
	switch size := min(reserveSize/ballastDivisor, maxBallastSize); {
	case availableBytes < max(size, minAuditSpace):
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
