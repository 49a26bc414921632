package collector

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/wayward-custody/sharevault/internal/base/atomicfile"
	"github.com/wayward-custody/sharevault/internal/base/diskio"
	"github.com/wayward-custody/sharevault/internal/cluster/logship"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/security/identity"
	"github.com/wayward-custody/sharevault/internal/storage/msglog"
)

const (
	statementDirectoryName = "statements"
	nodeDirectoryPrefix    = "node-"
	// maxCopyCount bounds the copies of one sender that need no scan before an append.
	maxCopyCount = 256
	scanSize     = 1 << 20
)

// errForbidden reports a request that the certificate of its sender does not permit.
var errForbidden = errors.New("permission denied")

// segmentCopy is a file that this process has verified and synced up to size.
type segmentCopy struct {
	owner identity.Peer
	size  int64
}

// senderLog is the directory of all incarnations of one node, or of one client or operator name.
type senderLog struct {
	mutex sync.Mutex
	// incarnation is the highest that has sent since the collector started.
	incarnation placement.Incarnation
	copies      map[string]segmentCopy
}

// storage holds the copies of segments. A copy grows by frames that continue its hash chain.
type storage struct {
	directory string
	space     spaceGuard
	// ballastFile is empty, and pacer and cache are nil, without an audit.
	ballastFile string
	pacer       *backlogPacer
	cache       *copyCache
	uploads     uploadTable
	lateLogs    lateLogGuard
	// logBytes is the size of all copies after the last round.
	logBytes atomic.Int64
	// receivedBytes is the size of the frames stored since a round last read all that had arrived.
	receivedBytes atomic.Int64

	mutex   sync.Mutex
	senders map[string]*senderLog
}

func getSenderName(sender identity.Peer) string {
	if sender.Role == identity.RoleNode {
		return fmt.Sprintf("%s%d-%d", nodeDirectoryPrefix, sender.Node.Group, sender.Node.Member)
	}
	// The name in a certificate need not be a file name.
	digest := sha256.Sum256([]byte(sender.Name))
	return fmt.Sprintf("%v-%x", sender.Role, digest[:16])
}

func (s *storage) getSenderLog(name string) *senderLog {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.senders[name] == nil {
		s.senders[name] = &senderLog{copies: map[string]segmentCopy{}}
	}
	return s.senders[name]
}

func (s *storage) getCopyFile(sender identity.Peer, segment msglog.Segment) string {
	return filepath.Join(s.directory, getSenderName(sender), segment.GetName())
}

// selectFrames returns the prefix of data that a sender who will retry may append at offset now.
func (s *storage) selectFrames(sender identity.Peer, data []byte, offset int64) ([]byte, error) {
	data, err := s.lateLogs.selectFrames(sender, data, offset)
	if err != nil || s.pacer == nil {
		return data, err
	}
	isAuditBehind := s.space.exceedsAuditBudget(s.directory, s.receivedBytes.Load())
	// The audit also prunes the logs that have run ahead, so logBytes falls long before a backlog ends.
	if !isAuditBehind && s.logBytes.Load() < maxUnpacedLogBytes && !s.pacer.hasBacklog() &&
		!s.space.needsPacing(s.directory) {
		return data, nil
	}
	return s.pacer.selectFrames(data, offset, isAuditBehind)
}

// advanceWindow admits more frames after a round has read all earlier ones, and reports whether any were waiting.
func (s *storage) advanceWindow() bool {
	s.receivedBytes.Store(0)
	return s.pacer.advanceWindow()
}

// reserveSpaceForLateLogs applies the result of an audit round, whose own partition is proved until auditedUntil.
func (s *storage) reserveSpaceForLateLogs(auditedUntil time.Time, stateBytes int64) {
	s.lateLogs.updateCutoff(auditedUntil, func(stateCopyCount int64) bool {
		return s.space.lacksSpace(s.directory, stateCopyCount*min(stateBytes, maxReserveSize))
	})
}

// appendFrames stores data if offset is the size of the sender's copy of segment. It returns
// the durable size of the copy.
func (s *storage) appendFrames(sender identity.Peer, segment msglog.Segment, offset int64, data []byte) (int64, error) {
	log := s.getSenderLog(getSenderName(sender))
	log.mutex.Lock()
	defer log.mutex.Unlock()
	if log.incarnation = max(log.incarnation, sender.Incarnation); sender.Incarnation < log.incarnation {
		return 0, fmt.Errorf("%w: %v is replaced by incarnation %d", errForbidden, sender, log.incarnation)
	}
	segment.File = s.getCopyFile(sender, segment)
	if len(data) > 0 {
		releaseSpace, err := s.space.admitFrames(s.directory, int64(len(data)))
		defer releaseSpace()
		if err != nil {
			return 0, err
		}
	}
	// After an error, the next request verifies the file again.
	known := log.copies[segment.File]
	if delete(log.copies, segment.File); len(log.copies) >= maxCopyCount {
		clear(log.copies)
	}
	stored, err := extendCopy(known, sender, segment, offset, data)
	if err == nil && stored.size > 0 {
		log.copies[segment.File] = stored
		s.receivedBytes.Add(int64(len(data)))
	}
	return stored.size, err
}

func extendCopy(
	stored segmentCopy, sender identity.Peer, segment msglog.Segment, offset int64, data []byte,
) (segmentCopy, error) {
	file, err := diskio.OpenFile(segment.File, os.O_RDWR)
	switch isAbsent := errors.Is(err, fs.ErrNotExist); {
	case isAbsent && offset == 0:
		return createCopy(sender, segment, data)
	case isAbsent:
		return segmentCopy{}, nil
	case err != nil:
		return stored, err
	}
	defer file.Close()
	information, err := file.Stat()
	// At another offset, the reply confirms bytes that this request has not stored.
	if err == nil && (stored.size == 0 || information.Size() != stored.size || offset != stored.size) {
		stored, err = recoverCopy(file)
	}
	switch {
	case err != nil:
		return stored, err
	case !stored.owner.IsSameHolder(sender):
		return stored, fmt.Errorf("%w: %v may not append to the log of %v", errForbidden, sender, stored.owner)
	case offset != stored.size:
		return stored, nil
	}
	if _, err := verifyFrames(file, offset, data); err != nil {
		return stored, err
	}
	if _, err = file.WriteAt(data, offset); err == nil {
		err = file.Sync()
	}
	if err != nil {
		// The page cache may keep bytes that the disk lacks, which a scan would accept.
		return stored, errors.Join(err, file.Truncate(offset))
	}
	return segmentCopy{stored.owner, offset + int64(len(data))}, nil
}

func verifyFrames(file io.ReaderAt, offset int64, data []byte) (*msglog.Header, error) {
	frames, err := msglog.ReadFrames(file, offset, bytes.NewReader(data), math.MaxInt)
	if err == nil && len(frames.Data) != len(data) {
		err = fmt.Errorf("%w: only %d of %d bytes are whole frames", msglog.ErrCorrupt, len(frames.Data), len(data))
	}
	return frames.Header, err
}

func createCopy(sender identity.Peer, segment msglog.Segment, data []byte) (segmentCopy, error) {
	header, err := verifyFrames(nil, 0, data)
	switch {
	case err != nil:
		return segmentCopy{}, err
	case !header.Owner.IsSameHolder(sender):
		return segmentCopy{}, fmt.Errorf("%w: %v may not send the log of %v", errForbidden, sender, header.Owner)
	case header.Start.Chain != segment.Chain || header.SegmentIndex != segment.Index:
		return segmentCopy{}, fmt.Errorf("%w: the header names another segment", msglog.ErrCorrupt)
	}
	if err := msglog.CreateDirectory(filepath.Dir(segment.File)); err != nil {
		return segmentCopy{}, err
	}
	return segmentCopy{header.Owner, int64(len(data))}, atomicfile.Write(segment.File, data)
}

// recoverCopy removes what a crash left after the last valid frame, and syncs the rest.
func recoverCopy(file *diskio.File) (stored segmentCopy, err error) {
	if stored, err = findReleasedEnd(file.Name()); err != nil {
		// The cause is no fault of the request, so the sender must keep its file.
		return stored, fmt.Errorf("read %s: %s", file.Name(), err.Error())
	}
	for {
		source := io.NewSectionReader(diskio.NewCheckedReader(file.File), stored.size, math.MaxInt64-stored.size)
		frames, err := msglog.ReadFrames(file, stored.size, source, scanSize)
		if err != nil && (!msglog.IsDamage(err) || stored.size == 0 && frames.Header == nil) {
			return stored, fmt.Errorf("read %s: %s", file.Name(), err.Error())
		}
		if len(frames.Data) == 0 {
			break
		}
		stored.size += int64(len(frames.Data))
	}
	directory := filepath.Dir(file.Name())
	return stored, errors.Join(file.Truncate(stored.size), file.Sync(), atomicfile.SyncDirectory(directory))
}

// findReleasedEnd returns the prefix of a copy that needs no scan.
func findReleasedEnd(file string) (released segmentCopy, err error) {
	segment, _ := msglog.ParseSegmentName(file)
	reader, err := msglog.OpenReader(segment)
	if err != nil {
		return segmentCopy{}, err
	}
	released.owner = reader.GetHeader().Owner
	released.size, err = reader.SkipReleasedBlocks(math.MaxUint64)
	return released, errors.Join(err, reader.Close())
}

// storeStatement names the file by its content, so a repeated request adds nothing.
func (s *storage) storeStatement(content []byte) error {
	directory, digest := filepath.Join(s.directory, statementDirectoryName), sha256.Sum256(content)
	if err := msglog.CreateDirectory(directory); err != nil {
		return err
	}
	name := fmt.Sprintf("%x%s", digest[:16], logship.StatementExtension)
	return atomicfile.Write(filepath.Join(directory, name), content)
}
