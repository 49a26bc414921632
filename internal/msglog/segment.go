package msglog

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"

	"sharevault/internal/codec"
	"sharevault/internal/identity"
)

// A segment is segmentMagic and frames. A frame is a prefix (payload size, time,
// CRC-32C of both), the payload, and the hash of the previous hash, the prefix
// and the payload. The first frame holds the signed header; the others are blocks.
const (
	segmentMagic    = "SVMLOG\x00\x01"
	framePrefixSize = 4 + 8 + 4
	maxBlockSize    = 64 << 20
	maxHeaderSize   = 64 << 10
)

var (
	checksumTable      = crc32.MakeTable(crc32.Castagnoli)
	segmentNamePattern = regexp.MustCompile(`^([0-9a-f]{32})-([0-9]{8,18})\.msglog$`)
)

// appendFrame appends the frame of payload and advances hash.
func appendFrame(buffer []byte, hash *Hash, unixMicroseconds uint64, payload []byte) []byte {
	start := len(buffer)
	buffer = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32(buffer, uint32(len(payload))), unixMicroseconds)
	buffer = append(binary.BigEndian.AppendUint32(buffer, crc32.Checksum(buffer[start:], checksumTable)), payload...)
	*hash = hashFrame(*hash, buffer[start:])
	return append(buffer, hash[:]...)
}

func hashFrame(previous Hash, prefixAndPayload []byte) (hash Hash) {
	state := sha256.New()
	state.Write(previous[:])
	state.Write(prefixAndPayload)
	state.Sum(hash[:0])
	return hash
}

// encodeHeader returns the start of a segment, and the hash that its first block extends.
func encodeHeader(header *Header, signer *identity.Snapshot) (data []byte, hash Hash) {
	signed := codec.Append([]byte(headerLabel), header)
	payload := append(signer.SignMessage(signed), signed[len(headerLabel):]...)
	data = appendFrame([]byte(segmentMagic), &hash, header.UnixMicroseconds, payload)
	return data, hash
}

func formatSegmentName(chain ChainID, index uint64) string {
	return fmt.Sprintf("%v-%08d.msglog", chain, index)
}

// Segment is a segment file. Chain and Index come from its name, and [OpenReader]
// checks them against its header.
type Segment struct {
	File  string
	Chain ChainID
	Index uint64
}

// ListSegments returns the segments in directories and their subdirectories,
// ordered by chain and index. A segment appears once for each copy.
func ListSegments(directories ...string) ([]Segment, error) {
	var segments []Segment
	for _, directory := range directories {
		err := filepath.WalkDir(directory, func(file string, entry fs.DirEntry, err error) error {
			if errors.Is(err, fs.ErrNotExist) && file != directory {
				return nil
			} else if err != nil {
				return err
			}
			if match := segmentNamePattern.FindStringSubmatch(entry.Name()); match != nil && !entry.IsDir() {
				// The pattern has checked both numbers.
				chain, _ := hex.DecodeString(match[1])
				index, _ := strconv.ParseUint(match[2], 10, 64)
				segments = append(segments, Segment{File: file, Chain: ChainID(chain), Index: index})
			}
			return nil
		})
		if err != nil {
			return nil, fmt.Errorf("list message log segments: %w", err)
		}
	}
	slices.SortStableFunc(segments, func(a, b Segment) int {
		return cmp.Or(slices.Compare(a.Chain[:], b.Chain[:]), cmp.Compare(a.Index, b.Index))
	})
	return segments, nil
}
