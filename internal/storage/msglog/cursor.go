package msglog

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"

	"github.com/wayward-custody/sharevault/internal/security/identity"
)

// resumedBufferSize is small, because a resumed reader usually reads a few seconds of blocks.
const resumedBufferSize = 16 << 10

// Cursor is the state of a [Reader] between two blocks.
type Cursor struct {
	header  Header
	summary Summary
	offset  int64
	hash    Hash
	peers   []identity.Peer
}

// GetPosition returns the segment index, and the position after the last block that was read.
func (c *Cursor) GetPosition() (segmentIndex uint64, end Position) {
	return c.header.SegmentIndex, c.summary.End
}

// GetOffset returns the number of bytes of the segment before c.
func (c *Cursor) GetOffset() int64 { return c.offset }

// IsAtBlockEnd reports whether r has returned every record of its last block.
func (r *Reader) IsAtBlockEnd() bool { return len(r.decoder.data) == 0 }

// GetCursor returns nil inside a block, and after any error but [io.EOF].
func (r *Reader) GetCursor() *Cursor {
	if !r.IsAtBlockEnd() || ignoreEOF(r.err) != nil {
		return nil
	}
	cursor := &Cursor{r.header, r.summary, r.frameOffset, r.hash, slices.Clip(r.decoder.peers)}
	if cursor.summary.IsTorn = false; !r.summary.IsTorn {
		cursor.offset += int64(len(r.frame))
	}
	return cursor
}

// ResumeReader continues at cursor in any copy of its segment, without reading the
// earlier blocks. It returns [ErrCorrupt] if file lacks the hash of the last of them.
func ResumeReader(file string, cursor *Cursor) (*Reader, error) {
	source, err := os.Open(file)
	if err != nil {
		return nil, err
	}
	r := &Reader{
		header: cursor.header, summary: cursor.summary, file: source, frameOffset: cursor.offset,
		source:  bufio.NewReaderSize(newFileSource(source, cursor.offset-int64(len(Hash{}))), resumedBufferSize),
		decoder: blockDecoder{peers: cursor.peers},
	}
	readSize, err := io.ReadFull(r.source, r.hash[:])
	if err = ignoreEOF(err); err == nil && (readSize < len(r.hash) || r.hash != cursor.hash) {
		err = fmt.Errorf("%w: segment %s lacks block %d", ErrCorrupt, file, cursor.summary.End.BlockCount)
	}
	if err != nil {
		return nil, errors.Join(err, source.Close())
	}
	return r, nil
}
