package collector

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"sync/atomic"

	"github.com/wayward-custody/sharevault/internal/base/diskio"
)

// An audit round must save its state before it prunes. Logs therefore leave it a
// reserve of 1/reserveDivisor of the file system, and at most maxReserveSize bytes.
const (
	reserveDivisor = 8
	maxReserveSize = 2 << 30
	// pacingSpace is the available space below which backlogs are paced.
	pacingSpace = 16 << 30
	// maxUnpacedLogBytes is the size of the unpruned logs from which backlogs are paced on any disk.
	maxUnpacedLogBytes = 2 << 30
	// Frames of any age are paced once 1/auditBudgetDivisor of the reserve has arrived ahead of the audit.
	auditBudgetDivisor = 2
	// minAuditSpace is the space without which the database of the audit would fail fatally.
	minAuditSpace = 128 << 10
)

var errReserve = errors.New("the collector's disk is nearly full")

// spaceGuard divides the disk between the logs and the audit. The zero value is valid.
type spaceGuard struct {
	// getSpace, if set, replaces [diskio.GetSpace].
	getSpace func(path string) (availableBytes, totalBytes int64, err error)
	// pendingBytes is the size of the appends in progress.
	pendingBytes atomic.Int64
}

// getFileSize returns 0 for an absent file.
func getFileSize(file string) int64 {
	information, err := os.Stat(file)
	if err != nil {
		return 0
	}
	return information.Size()
}

// measureSpace returns a reserve of 0 for a file system that reports no size.
func (g *spaceGuard) measureSpace(directory string) (availableBytes, reserveSize int64) {
	getSpace := g.getSpace
	if getSpace == nil {
		getSpace = diskio.GetSpace
	}
	availableBytes, totalBytes, _ := getSpace(directory) // The write reports a disk that fails.
	return availableBytes, min(totalBytes/reserveDivisor, maxReserveSize)
}

// admitFrames checks that byteCount bytes may be stored below directory.
// The caller must call release after it has stored them, also after an error.
func (g *spaceGuard) admitFrames(directory string, byteCount int64) (release func(), err error) {
	pendingBytes := g.pendingBytes.Add(byteCount)
	availableBytes, reserveSize := g.measureSpace(directory)
	if reserveSize > 0 && availableBytes-pendingBytes < reserveSize {
		err = fmt.Errorf("%w: it has %d bytes available, of which %d are reserved for its audit",
			errReserve, availableBytes, reserveSize)
	}
	return func() { g.pendingBytes.Add(-byteCount) }, err
}

// lacksSpace reports whether byteCount more bytes below directory would reach the reserve.
func (g *spaceGuard) lacksSpace(directory string, byteCount int64) bool {
	availableBytes, reserveSize := g.measureSpace(directory)
	return reserveSize > 0 && availableBytes-byteCount < reserveSize
}

// needsPacing reports whether a backlog might fill the disk of directory.
func (g *spaceGuard) needsPacing(directory string) bool {
	availableBytes, reserveSize := g.measureSpace(directory)
	return reserveSize > 0 && availableBytes < pacingSpace
}

// exceedsAuditBudget reports whether byteCount bytes below directory are too many to await the audit.
func (g *spaceGuard) exceedsAuditBudget(directory string, byteCount int64) bool {
	_, reserveSize := g.measureSpace(directory)
	return byteCount >= cmp.Or(reserveSize, maxReserveSize)/auditBudgetDivisor
}

// isShort reports whether less than twice the reserve is available below directory.
func (g *spaceGuard) isShort(directory string) bool {
	availableBytes, reserveSize := g.measureSpace(directory)
	return availableBytes < 2*reserveSize
}

// checkAuditSpace returns an error if the disk of directory is too full for an audit round.
func (g *spaceGuard) checkAuditSpace(directory string) error {
	if availableBytes, reserveSize := g.measureSpace(directory); reserveSize > 0 && availableBytes < minAuditSpace {
		return fmt.Errorf("the disk of %s has less than %d bytes available; free some space or enlarge it",
			directory, minAuditSpace)
	}
	return nil
}
