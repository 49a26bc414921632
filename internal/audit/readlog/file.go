package readlog

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"math"
	"os"
	"path/filepath"
	"regexp"
	"time"

	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/storage/msglog"
)

const (
	// DirectoryName is the subdirectory of a collector's data directory with its read log.
	DirectoryName = "reads"
	// The name of a file holds its format version.
	fileNameFormat = "reads-v1-%010d.bin"
	// A frame starts with the size of its extract (4 bytes), the time until which that matters (8), and the
	// CRC-32C of the extract (4).
	framePrefixSize = 16
	maxExtractSize  = 1 << 28
)

var (
	fileNamePattern = regexp.MustCompile(`^reads-v1-(\d{10})\.bin$`)
	crcTable        = crc32.MakeTable(crc32.Castagnoli)
)

// IsFile reports whether path has the name of a file of a read log.
func IsFile(path string) bool { return fileNamePattern.MatchString(filepath.Base(path)) }

func encodeFrame(extract *Extract) []byte {
	// The end of a life shows that its node has served nothing until the next one, however late that starts.
	relevantUntil := extract.EndUnixMicroseconds
	if extract.Seal == msglog.SealClosed {
		relevantUntil = math.MaxInt64
	}
	frame := codec.Append(make([]byte, framePrefixSize), extract)
	binary.BigEndian.PutUint32(frame, uint32(len(frame)-framePrefixSize))
	binary.BigEndian.PutUint64(frame[4:], relevantUntil)
	binary.BigEndian.PutUint32(frame[12:], crc32.Checksum(frame[framePrefixSize:], crcTable))
	return frame
}

// VisitExtracts passes to visit each extract of the file path that matters for the time from since. It ignores an
// incomplete last frame, which a crash or a concurrent write leaves.
func VisitExtracts(path string, since time.Time, visit func(*Extract) error) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	var prefix [framePrefixSize]byte
	for offset := int64(0); ; offset += framePrefixSize + int64(binary.BigEndian.Uint32(prefix[:])) {
		if _, err := file.ReadAt(prefix[:], offset); err != nil {
			return ignoreEnd(err)
		}
		size := binary.BigEndian.Uint32(prefix[:])
		if size == 0 || size > maxExtractSize {
			return fmt.Errorf("the frame at offset %d is damaged", offset)
		} else if int64(binary.BigEndian.Uint64(prefix[4:])) < since.UnixMicro() {
			continue
		}
		encoded, extract := make([]byte, size), new(Extract)
		if _, err := file.ReadAt(encoded, offset+framePrefixSize); err != nil {
			return ignoreEnd(err)
		}
		if crc32.Checksum(encoded, crcTable) != binary.BigEndian.Uint32(prefix[12:]) ||
			codec.Decode(encoded, extract) != nil {
			return fmt.Errorf("the frame at offset %d is damaged", offset)
		}
		// A caller that keeps the span must not keep the entries.
		extract.Certificate = bytes.Clone(extract.Certificate)
		if err := visit(extract); err != nil {
			return err
		}
	}
}

func ignoreEnd(err error) error {
	if errors.Is(err, io.EOF) {
		return nil
	}
	return err
}
