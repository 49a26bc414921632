package msglog

import (
	"cmp"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"time"

	"github.com/wayward-custody/sharevault/internal/base/atomicfile"
	"github.com/wayward-custody/sharevault/internal/base/diskio"
	"github.com/wayward-custody/sharevault/internal/base/filelock"
	"github.com/wayward-custody/sharevault/internal/security/identity"
	"github.com/wayward-custody/sharevault/internal/storage/keyvalue"
)

// Each rotation logs a warning while the available space is below both limits.
const (
	lowSpacePercent = 10
	lowSpaceBytes   = 4 << 30
)

// segmentFile is the part of [diskio.File] that an open segment uses.
type segmentFile interface {
	io.WriterAt
	Sync() error
	Close() error
}

// chainFiles writes the segments of one chain. It is not safe for concurrent use.
type chainFiles struct {
	options Options
	// signer is fixed, so that one key verifies the whole chain.
	signer *identity.Snapshot
	// header is that of the current segment, which does not exist while file is nil.
	header    Header
	file      segmentFile
	createdAt time.Time
	// position and hash include unsynced. hash differs from position.Hash only
	// before the first block of a segment.
	position Position
	hash     Hash
	// unsynced holds the frames from offset syncedSize, of which writtenSize bytes
	// are in the file. After any failure, all of it is written again, because the
	// kernel may have dropped the pages.
	unsynced    []byte
	syncedSize  int64
	writtenSize int

	signedBlockCount uint64
	signedAt         time.Time
	// checkpoint is in unsynced, or nil.
	checkpoint *Checkpoint
	// deferred holds the payloads that wait for the next segment.
	deferred  [][]byte
	isFailing bool
	// isLinked is true once header.Predecessor is final.
	isLinked bool
}

func openChainFiles(options Options) (*chainFiles, error) {
	if options.Directory == "" || options.Credentials == nil {
		return nil, errors.New("open message log: Options needs Directory and Credentials")
	}
	if options.Credentials.GetPeer().Role == identity.RoleNode {
		options.SegmentSize = cmp.Or(options.SegmentSize, DefaultNodeSegmentSize)
	}
	options.SegmentSize = cmp.Or(options.SegmentSize, DefaultSegmentSize)
	options.SegmentAge = cmp.Or(options.SegmentAge, DefaultSegmentAge)
	options.CheckpointInterval = cmp.Or(options.CheckpointInterval, DefaultCheckpointInterval)
	options.Logger = cmp.Or(options.Logger, slog.New(slog.DiscardHandler))
	if options.Clock == nil {
		options.Clock = time.Now
	}
	if options.createFile == nil {
		options.createFile = createSegmentFile
	}
	if options.getSpace == nil {
		options.getSpace = diskio.GetSpace
	}
	f := &chainFiles{options: options, signedAt: time.Now()}
	binary.BigEndian.PutUint64(f.position.Chain[:], uint64(options.Clock().UnixNano()))
	_, _ = rand.Read(f.position.Chain[8:]) // It never fails.
	f.signer = options.Credentials.GetSnapshot()
	f.header.certificateDER = f.signer.Certificate.Raw
	err := CreateDirectory(options.Directory)
	if options.LinksPredecessor {
		// A node starts without a readable log, and refuses material until startSegment succeeds.
		f.sortAfterLatestChain()
		if err = f.linkPredecessor(); !errors.Is(err, ErrUnknownFormat) {
			err = nil
		}
	}
	if err != nil && !diskio.IsSpaceError(err) {
		return nil, fmt.Errorf("open message log: %w", err)
	}
	return f, nil
}

func (f *chainFiles) isCheckpointDue() bool {
	return time.Since(f.signedAt) >= f.options.CheckpointInterval
}

// writeBlock writes payload, unless it is empty, after all that earlier calls
// failed to write. peers must include every peer that payload references.
func (f *chainFiles) writeBlock(payload []byte, peers []identity.Peer, needsSync, isLast bool) error {
	err := f.attemptWrite(payload, peers, needsSync || f.isFailing, isLast)
	if err != nil {
		err = fmt.Errorf("%w: %w", ErrUnavailable, err)
		if f.writtenSize = 0; !f.isFailing {
			f.options.Logger.Warn("refusing material until the message log can be written", "error", err)
		}
		if isLast && f.file != nil {
			err = errors.Join(err, f.file.Close())
		}
	} else if f.isFailing {
		f.options.Logger.Info("the message log is writable again")
	}
	f.isFailing = err != nil
	return err
}

func (f *chainFiles) attemptWrite(payload []byte, peers []identity.Peer, needsSync, isLast bool) error {
	if f.file == nil || f.checkpoint != nil && f.checkpoint.Seal != SealNone {
		if err := f.startSegment(peers); err != nil {
			if len(payload) > 0 {
				f.deferred = append(f.deferred, append([]byte(nil), payload...))
			}
			return err
		}
	}
	f.appendBlock(payload)
	isFull := f.syncedSize+int64(len(f.unsynced)) >= f.options.SegmentSize || time.Since(f.createdAt) >= f.options.SegmentAge
	// An idle writer signs too, because the audit cannot tell silence from a lost tail.
	switch isSigned := f.signedBlockCount == f.position.BlockCount && !f.isCheckpointDue(); {
	case isLast:
		f.appendCheckpoint(SealClosed)
	case isFull && !isSigned && !f.isFailing:
		f.appendCheckpoint(SealRotated)
	case needsSync && !f.isFailing && f.isCheckpointDue():
		f.appendCheckpoint(SealNone)
	}
	if err := f.writeFrames(needsSync || f.checkpoint != nil); err != nil || f.file != nil || isLast {
		return err
	}
	// The latest segment of a chain is never a rotated one, so all of those may be moved.
	return f.startSegment(peers)
}

func (f *chainFiles) appendBlock(payload []byte) {
	if len(payload) > 0 {
		f.unsynced = appendFrame(f.unsynced, &f.hash, uint64(f.options.Clock().UnixMicro()), payload)
		f.position.BlockCount, f.position.Hash = f.position.BlockCount+1, f.hash
	}
}

func (f *chainFiles) appendCheckpoint(seal Seal) {
	f.checkpoint = &Checkpoint{Position: f.position, Seal: seal}
	copy(f.checkpoint.Signature[:], f.signer.SignMessage(f.checkpoint.getSignedBytes()))
	var block blockEncoder
	block.appendRecord(KindCheckpoint, f.checkpoint)
	f.appendBlock(block.data)
	f.signedBlockCount, f.signedAt = f.position.BlockCount, time.Now()
}

// writeFrames writes unsynced. It closes the segment once a seal is durable.
func (f *chainFiles) writeFrames(needsSync bool) error {
	if f.writtenSize < len(f.unsynced) {
		if _, err := f.file.WriteAt(f.unsynced[f.writtenSize:], f.syncedSize+int64(f.writtenSize)); err != nil {
			return err
		}
		f.writtenSize = len(f.unsynced)
	}
	if len(f.unsynced) == 0 || !needsSync && len(f.unsynced) < maxBacklogSize {
		return nil
	}
	if err := f.file.Sync(); err != nil {
		return err
	}
	checkpoint := f.checkpoint
	f.syncedSize, f.unsynced, f.writtenSize, f.checkpoint = f.syncedSize+int64(len(f.unsynced)), f.unsynced[:0], 0, nil
	if checkpoint != nil && f.options.OnCheckpoint != nil {
		f.options.OnCheckpoint(checkpoint)
	}
	if checkpoint == nil || checkpoint.Seal == SealNone {
		return nil
	}
	sealed := f.file
	f.file, f.header.SegmentIndex = nil, f.header.SegmentIndex+1
	return sealed.Close()
}

// startSegment completes a sealed segment, if there is one, and creates the next.
func (f *chainFiles) startSegment(peers []identity.Peer) error {
	if f.file != nil {
		if err := f.writeFrames(true); err != nil {
			return err
		}
	}
	if err := f.linkPredecessor(); err != nil {
		return err
	}
	now := time.Now()
	f.header.Start, f.header.UnixMicroseconds = f.position, uint64(f.options.Clock().UnixMicro())
	data, hash := encodeHeader(&f.header, f.signer)
	file, err := f.options.createFile(f.options.Directory, formatSegmentName(f.position.Chain, f.header.SegmentIndex), data)
	if err != nil {
		return err
	}
	if f.header.SegmentIndex > 0 {
		f.warnAboutLowSpace()
	}
	f.file, f.createdAt, f.hash, f.syncedSize = file, now, hash, int64(len(data))
	var table blockEncoder
	for index, peer := range peers {
		table.appendRecord(kindPeer, &peerDefinition{uint32(index), peer})
	}
	f.appendBlock(table.data)
	for _, payload := range f.deferred {
		f.appendBlock(payload)
	}
	f.deferred = nil
	return nil
}

// IsSpaceLow reports whether the available space of a file system is below 4 GiB and below 10%, or
// below 1.5 times the reserve at which a store on it refuses items.
func IsSpaceLow(availableBytes, totalBytes int64) bool {
	return availableBytes < lowSpaceBytes && availableBytes*100 < totalBytes*lowSpacePercent ||
		availableBytes < keyvalue.GetReserveSize(totalBytes)*3/2
}

// warnAboutLowSpace precedes the refusals of a full disk. A segment that no collector
// has is never deleted, because it would be a gap in the audit.
func (f *chainFiles) warnAboutLowSpace() {
	availableBytes, totalBytes, err := f.options.getSpace(f.options.Directory)
	if err == nil && IsSpaceLow(availableBytes, totalBytes) {
		f.options.Logger.Warn("the message log's disk is nearly full, and writes stop when it is full; check its collectors",
			"directory", f.options.Directory, "available_bytes", availableBytes, "total_bytes", totalBytes)
	}
}

// createSegmentFile returns a file that has its name only if header is durable. The file
// is locked from before it has its name until it is closed; see [IsFinished].
func createSegmentFile(directory, name string, header []byte) (segmentFile, error) {
	if err := CreateDirectory(directory); err != nil {
		return nil, err
	}
	// Both descriptors precede the rename. A segment that is visible may be shipped, and the
	// next attempt would give it another header.
	parent, err := os.Open(directory)
	if err != nil {
		return nil, err
	}
	defer parent.Close()
	temporary := filepath.Join(directory, "."+name)
	file, err := diskio.OpenFile(temporary, os.O_WRONLY|os.O_CREATE|os.O_TRUNC)
	if err != nil {
		return nil, err
	}
	_, err = file.Write(header)
	if err = errors.Join(err, file.LockFile(filelock.Mode{}), file.Sync()); err == nil {
		err = os.Rename(temporary, filepath.Join(directory, name))
	}
	if err = cmp.Or(err, atomicfile.SyncOpenDirectory(parent)); err != nil {
		_, _ = os.Remove(temporary), os.Remove(filepath.Join(directory, name)) // Only one of them exists.
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

// IsFinished reports whether no writer has the segment file open. It then never changes again.
func IsFinished(file *diskio.File) (bool, error) {
	err := file.LockFile(filelock.Mode{IsShared: true, IsNonBlocking: true})
	if errors.Is(err, filelock.ErrLocked) {
		return false, nil
	}
	return err == nil, err
}

// CreateDirectory durably creates directory and its missing parents.
func CreateDirectory(directory string) error {
	if _, err := os.Stat(directory); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	parentDirectory := filepath.Dir(directory)
	if err := CreateDirectory(parentDirectory); err != nil {
		return err
	}
	if err := os.Mkdir(directory, 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	return atomicfile.SyncDirectory(parentDirectory)
}
