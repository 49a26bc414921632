package msglog

import (
	"bufio"
	"crypto/ed25519"
	"crypto/x509"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"slices"
	"time"

	"github.com/wayward-custody/sharevault/internal/base/diskio"
	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/security/identity"
)

// ErrCorrupt reports bytes that neither the writer nor a crash can have produced.
var ErrCorrupt = errors.New("message log is corrupt or edited")

// ErrUnknownFormat reports an [ErrCorrupt] whose cause may be the format of a later release.
var ErrUnknownFormat = errors.New("message log has an unknown format")

// IsDamage reports whether an error of reading a segment proves that the rest of it is lost.
// After any other error, the caller must keep the file and try again.
func IsDamage(err error) bool {
	return errors.Is(err, ErrCorrupt) || diskio.GetFaultDuration(err) >= badSectorDelay
}

// newFileSource reads file from offset on.
func newFileSource(file *os.File, offset int64) io.Reader {
	return io.NewSectionReader(diskio.NewCheckedReader(file), offset, math.MaxInt64-offset)
}

const (
	// badSectorDelay is long, because waiting only delays the proof, and damage leaves a permanent gap.
	badSectorDelay = 10 * time.Minute
	readBufferSize = 256 << 10
)

// Summary describes the part of a segment that a [Reader] has read.
type Summary struct {
	// End is the position after the last complete block.
	End Position
	// SignedBlockCount is the number of the chain's blocks that the header or a
	// checkpoint of this segment covers. Anyone can rewrite later blocks, unless a
	// replicated checkpoint or a successor's Header.Predecessor covers them.
	SignedBlockCount uint64
	// Seal is SealNone if the writer is running or crashed, or the file was truncated.
	Seal Seal
	// IsTorn is true if a block is incomplete, as after a crash or during a write. No sync
	// covered that block or any later one.
	IsTorn bool
	// UnixMicroseconds is the time at which the last block was completed. Its records
	// are at most about a second older, unless the disk has failed or the process has paused.
	UnixMicroseconds uint64
}

// Reader verifies and decodes one segment, in the memory of one block. Segments
// are self-contained, so they can be read in parallel.
type Reader struct {
	// OnBlock, if set, receives the position after each block, before its records.
	OnBlock func(Position)

	header  Header
	summary Summary
	source  *bufio.Reader
	file    *os.File
	// frame holds the bytes of the current frame, which starts at frameOffset.
	frame       []byte
	frameOffset int64
	// hash is the hash that the next frame extends, and previous is the position
	// before the current block.
	hash        Hash
	previous    Position
	recordCount int
	decoder     blockDecoder
	err         error
}

// OpenReader opens segment and verifies its header.
func OpenReader(segment Segment) (*Reader, error) {
	file, err := os.Open(segment.File)
	if err != nil {
		return nil, err
	}
	r, err := NewReader(newFileSource(file, 0))
	if err == nil && (r.header.Start.Chain != segment.Chain || r.header.SegmentIndex != segment.Index) {
		err = fmt.Errorf("%w: header names segment %d of chain %v", ErrCorrupt, r.header.SegmentIndex, r.header.Start.Chain)
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("segment %s: %w", segment.File, err), file.Close())
	}
	r.file = file
	return r, nil
}

// NewReader reads and verifies the header of the segment in source. A segment
// gets its name only when its header is durable, so a torn header is corrupt.
func NewReader(source io.Reader) (*Reader, error) {
	r := &Reader{source: bufio.NewReaderSize(source, readBufferSize)}
	if _, err := r.readHeader(); err != nil {
		return nil, err
	}
	return r, nil
}

// readHeader returns the bytes before the header's frame.
func (r *Reader) readHeader() (magic []byte, err error) {
	magic, r.frameOffset = make([]byte, len(segmentMagic)), int64(len(segmentMagic))
	if _, err = io.ReadFull(r.source, magic); ignoreEOF(err) != nil {
		return nil, err
	}
	magicErr := checkMagic(string(magic))
	if magicErr != nil && !errors.Is(magicErr, ErrUnknownFormat) {
		return nil, magicErr
	}
	switch err = r.readHeaderFrame(magic[versionIndex]); {
	case magicErr != nil && err == nil:
		return nil, fmt.Errorf("%w: a header of a known format follows the version %d", ErrCorrupt, magic[versionIndex])
	case magicErr != nil && errors.Is(err, ErrCorrupt):
		return nil, magicErr
	default:
		return magic, err
	}
}

func (r *Reader) readHeaderFrame(version byte) error {
	payload, err := r.readFrame(maxHeaderSize)
	if ignoreEOF(err) != nil {
		return err
	}
	if err := r.header.parsePayload(version, slices.Clone(payload)); err != nil {
		return fmt.Errorf("%w: segment header: %w", ErrCorrupt, err)
	}
	r.summary.End, r.summary.SignedBlockCount = r.header.Start, r.header.Start.BlockCount
	return nil
}

func checkMagic(magic string) error {
	switch version := magic[versionIndex]; {
	case magic[:versionIndex] != segmentMagic[:versionIndex] || version == 0:
		return fmt.Errorf("%w: file does not start with the magic of a message log", ErrCorrupt)
	case version > formatVersion:
		return fmt.Errorf("%w: %w: version %d, expected 1 to %d", ErrCorrupt, ErrUnknownFormat, version, formatVersion)
	default:
		return nil
	}
}

func ignoreEOF(err error) error {
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return nil
	}
	return err
}

// parsePayload accepts the signature of any known format if version is unknown.
func (h *Header) parsePayload(version byte, payload []byte) (err error) {
	if len(payload) < ed25519.SignatureSize {
		return codec.ErrMalformed
	}
	signature, body := payload[:ed25519.SignatureSize], payload[ed25519.SignatureSize:]
	if err := codec.Decode(body, h); err != nil {
		return err
	}
	if h.Certificate, err = x509.ParseCertificate(h.certificateDER); err != nil {
		return err
	}
	if h.Owner, err = identity.ParsePeer(h.Certificate); err != nil {
		return err
	}
	h.PublicKey, _ = h.Certificate.PublicKey.(ed25519.PublicKey) // ParsePeer has checked the type.
	for candidate := byte(formatVersion); candidate > 0; candidate-- {
		isAllowed := candidate == version || version > formatVersion
		if isAllowed && ed25519.Verify(h.PublicKey, getSignedHeader(candidate, body), signature) {
			return nil
		}
	}
	return errors.New("signature is invalid")
}

// GetHeader returns the verified header.
func (r *Reader) GetHeader() *Header { return &r.header }

// GetSummary describes the blocks read so far, including that of the last record.
func (r *Reader) GetSummary() Summary { return r.summary }

// Close closes the file of [OpenReader].
func (r *Reader) Close() error {
	if r.file == nil {
		return nil
	}
	return r.file.Close()
}

// ReadRecord overwrites record with the next one. Its slices stay valid, but records may share them.
// It returns [io.EOF] at the end of the segment, also a torn one, and [ErrCorrupt]
// for an edit. After an error, it returns the same error again.
func (r *Reader) ReadRecord(record *Record) error {
	for r.err == nil {
		if len(r.decoder.data) == 0 {
			r.err = r.readBlock()
			continue
		}
		r.decoder.readRecord(record)
		r.recordCount++
		switch {
		case r.decoder.hasFailed:
			r.err = fmt.Errorf("%w: record %d of block %d is malformed", ErrCorrupt, r.recordCount-1, r.previous.BlockCount)
		case record.Kind == KindCheckpoint:
			r.err = r.verifyCheckpoint(&record.Checkpoint)
			return r.err
		case record.Kind != kindPeer:
			return nil
		}
	}
	return r.err
}

func (r *Reader) verifyCheckpoint(checkpoint *Checkpoint) error {
	isAlone := r.recordCount == 1 && len(r.decoder.data) == 0
	if !isAlone || checkpoint.Position != r.previous || !checkpoint.VerifySignature(r.header.PublicKey) {
		return fmt.Errorf("%w: the checkpoint in block %d does not sign the blocks before it", ErrCorrupt, r.previous.BlockCount)
	}
	r.summary.SignedBlockCount, r.summary.Seal = r.summary.End.BlockCount, checkpoint.Seal
	return nil
}

func (r *Reader) readBlock() error {
	if _, err := r.source.Peek(1); err != nil {
		return err
	}
	if r.summary.Seal != SealNone {
		return fmt.Errorf("%w: data follows the seal in block %d", ErrCorrupt, r.previous.BlockCount)
	}
	payload, err := r.readFrame(maxBlockSize)
	if err != nil {
		r.summary.IsTorn = errors.Is(err, io.EOF)
		return err
	}
	r.previous, r.recordCount = r.summary.End, 0
	r.summary.End.BlockCount, r.summary.End.Hash = r.previous.BlockCount+1, r.hash
	r.decoder.data, r.decoder.blockContext = payload, blockContext{}
	if r.OnBlock != nil {
		r.OnBlock(r.summary.End)
	}
	return nil
}

// readFrame returns the verified payload of the next frame, or [io.EOF] if it is torn.
func (r *Reader) readFrame(maxSize int) ([]byte, error) {
	r.frameOffset, r.frame = r.frameOffset+int64(len(r.frame)), r.frame[:0]
	if err := r.extendFrame(framePrefixSize); err != nil {
		return nil, err
	}
	size, isValid := parseFramePrefix(r.frame)
	if !isValid || size > maxSize {
		return nil, r.classifyMismatch(false)
	}
	if err := r.extendFrame(size + len(Hash{})); err != nil {
		return nil, err
	}
	hash := hashFrame(r.hash, r.frame[:framePrefixSize+size])
	if hash != Hash(r.frame[framePrefixSize+size:]) {
		return nil, r.classifyMismatch(true)
	}
	r.hash, r.summary.UnixMicroseconds = hash, binary.BigEndian.Uint64(r.frame[4:])
	return r.frame[framePrefixSize : framePrefixSize+size], nil
}

// extendFrame reads size more bytes in steps, so that a false size allocates little.
func (r *Reader) extendFrame(size int) error {
	for ; size > 0; size -= readBufferSize {
		start, step := len(r.frame), min(size, readBufferSize)
		r.frame = slices.Grow(r.frame, step)[:start+step]
		if _, err := io.ReadFull(r.source, r.frame[start:]); errors.Is(err, io.ErrUnexpectedEOF) {
			return io.EOF
		} else if err != nil {
			return err
		}
	}
	return nil
}

// skipBlocks verifies the hashes of the remaining blocks without decoding them.
func (r *Reader) skipBlocks() (err error) {
	for err == nil {
		err = r.readBlock()
	}
	return ignoreEOF(err)
}
