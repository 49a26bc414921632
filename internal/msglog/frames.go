package msglog

import (
	"bufio"
	"fmt"
	"io"
)

// MaxFrameSize bounds one frame, and also the magic with the header's frame.
const MaxFrameSize = framePrefixSize + maxBlockSize + len(Hash{})

// frameBufferSize is small, because a shipper reads about one block each second.
const frameBufferSize = 4 << 10

// Frames is a part of a segment that starts and ends at a frame boundary.
type Frames struct {
	Data []byte
	// Header is set if Data starts the segment.
	Header *Header
}

// ReadFrames returns the next frames of source, which continues the first offset bytes of
// the segment in file. It verifies their hashes, but decodes no record. It stops at a torn
// frame, or once it has sizeLimit bytes. After an error, it returns the valid frames before it.
func ReadFrames(file io.ReaderAt, offset int64, source io.Reader, sizeLimit int) (frames Frames, err error) {
	r := &Reader{source: bufio.NewReaderSize(source, frameBufferSize), frameOffset: offset}
	if offset == 0 {
		magic, err := r.readHeader()
		if err != nil {
			return Frames{}, err
		}
		frames = Frames{Data: append(magic, r.frame...), Header: &r.header}
	} else if _, err := file.ReadAt(r.hash[:], offset-int64(len(r.hash))); err != nil {
		return Frames{}, fmt.Errorf("read the hash before offset %d: %w", offset, err)
	}
	for len(frames.Data) < sizeLimit {
		if _, err := r.readFrame(maxBlockSize); err != nil {
			return frames, ignoreEOF(err)
		}
		frames.Data = append(frames.Data, r.frame...)
	}
	return frames, nil
}
