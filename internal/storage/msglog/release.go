package msglog

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"math"
	"os"

	"github.com/wayward-custody/sharevault/internal/base/atomicfile"
	"github.com/wayward-custody/sharevault/internal/base/diskio"
	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/security/identity"
)

const (
	cursorFileSuffix = ".cursor"
	cursorFileMagic  = "SVCURSOR\x01"
	// minReleaseSize exceeds the space of a cursor file.
	minReleaseSize = 32 << 10
)

// GetCursorFile returns the file that [ReleaseBlocks] creates beside a segment.
func GetCursorFile(segmentFile string) string { return segmentFile + cursorFileSuffix }

// savedCursor is the encoding of a [Cursor] without its header.
type savedCursor Cursor

func (s *savedCursor) Code(c *codec.Codec) {
	offset := uint64(s.offset)
	codec.Index(c, &offset, math.MaxInt64)
	s.offset = int64(offset)
	c.Array(s.hash[:])
	s.summary.End.Code(c)
	codec.Uint(c, &s.summary.SignedBlockCount)
	codec.Uint(c, &s.summary.Seal)
	codec.Uint(c, &s.summary.UnixMicroseconds)
	codec.List(c, &s.peers, func(peer *identity.Peer, c *codec.Codec) {
		definition := peerDefinition{peer: *peer}
		definition.Code(c)
		*peer = definition.peer
	})
}

// ReleaseBlocks frees the disk space of the blocks before cursor in a copy of its segment. The header, the later
// blocks and all offsets stay. Only [Reader.SkipReleasedBlocks] and [ResumeReader] can then reach those blocks.
func ReleaseBlocks(segmentFile string, cursor *Cursor) error {
	if cursor.offset-GetReleasedSize(segmentFile) < minReleaseSize {
		return nil
	}
	file, err := diskio.OpenFile(segmentFile, os.O_RDWR)
	if err != nil {
		return err
	}
	defer file.Close()
	header, err := ReadFrames(nil, 0, newFileSource(file.File, 0), 1)
	if err != nil {
		return err
	}
	// The next frame extends the hash that ends the last released one.
	start, end := int64(len(header.Data)), cursor.offset-int64(len(Hash{}))
	if end <= start || !hasHashBefore(file, cursor) {
		return nil
	}
	content := codec.Append([]byte(cursorFileMagic), (*savedCursor)(cursor))
	digest := sha256.Sum256(content)
	if err := atomicfile.Write(GetCursorFile(segmentFile), append(content, digest[:]...)); err != nil {
		return err
	}
	if err := file.DeallocateSpace(start, end-start); err != nil {
		return fmt.Errorf("release %d bytes of %s: %w", end-start, segmentFile, err)
	}
	return nil
}

func hasHashBefore(file io.ReaderAt, cursor *Cursor) bool {
	var hash Hash
	_, err := file.ReadAt(hash[:], cursor.offset-int64(len(hash)))
	return err == nil && hash == cursor.hash
}

// readCursorFile returns nil if the file is absent or damaged.
func readCursorFile(segmentFile string) (*Cursor, error) {
	content, err := os.ReadFile(GetCursorFile(segmentFile))
	if errors.Is(err, os.ErrNotExist) {
		return nil, nil //nolint:nilnil // No block is released.
	} else if err != nil {
		return nil, err
	}
	size, cursor := max(len(content)-sha256.Size, 0), new(Cursor)
	body, hasMagic := bytes.CutPrefix(content[:size], []byte(cursorFileMagic))
	if digest := sha256.Sum256(content[:size]); !hasMagic || !bytes.Equal(digest[:], content[size:]) ||
		codec.Decode(body, (*savedCursor)(cursor)) != nil {
		return nil, nil //nolint:nilnil // The released blocks then read as damage.
	}
	return cursor, nil
}

// GetReleasedSize returns the offset up to which [ReleaseBlocks] has released the segment, or 0 if that is unknown.
func GetReleasedSize(segmentFile string) int64 {
	if cursor, _ := readCursorFile(segmentFile); cursor != nil {
		return cursor.offset
	}
	return 0
}

// SkipReleasedBlocks advances a new reader of [OpenReader] past the released blocks of its file, unless they reach
// beyond block maxBlockCount of the chain. It returns the offset of the next frame, or 0 if it has skipped nothing.
func (r *Reader) SkipReleasedBlocks(maxBlockCount uint64) (offset int64, err error) {
	cursor, err := readCursorFile(r.file.Name())
	if cursor == nil || cursor.summary.End.BlockCount > maxBlockCount || !hasHashBefore(r.file, cursor) {
		return 0, err
	}
	r.source.Reset(newFileSource(r.file, cursor.offset))
	r.summary, r.hash, r.decoder.peers = cursor.summary, cursor.hash, cursor.peers
	r.frameOffset, r.frame = cursor.offset, r.frame[:0]
	return cursor.offset, nil
}
