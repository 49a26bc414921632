package msglog

import (
	"crypto/sha256"
	"encoding/binary"
	"hash/crc32"

	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/security/identity"
)

// A segment is segmentMagic and frames. A frame is a prefix (payload size, time,
// CRC-32C of both), the payload, and the hash of the previous hash, the prefix
// and the payload. The first frame holds the signed header; the others are blocks.
const (
	// segmentMagic ends with the format version. Format 1 has neither counted messages nor
	// abbreviated shares, format 2 has no announcements, key classes or sequence numbers, format 3 no removals,
	// and format 4 no short contributions or commits.
	segmentMagic    = "SVMLOG\x00\x05"
	versionIndex    = len(segmentMagic) - 1
	formatVersion   = 5
	framePrefixSize = 4 + 8 + 4
	maxBlockSize    = 64 << 20
	maxHeaderSize   = 64 << 10
)

// headerLabels starts with the label of format 1. A later format must have a new one: only that
// distinguishes it from a damaged version byte.
var headerLabels = [formatVersion]string{
	"sharevault message log header v1", "sharevault message log header v1",
	"sharevault message log header v3", "sharevault message log header v4", "sharevault message log header v5",
}

var checksumTable = crc32.MakeTable(crc32.Castagnoli)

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

// getSignedHeader returns the bytes that the signature of a header with body covers in a segment of version.
func getSignedHeader(version byte, body []byte) []byte {
	return append([]byte(headerLabels[version-1]), body...)
}

// encodeHeader returns the start of a segment, and the hash that its first block extends.
func encodeHeader(header *Header, signer *identity.Snapshot) (data []byte, hash Hash) {
	body := codec.Encode(header)
	payload := append(signer.SignMessage(getSignedHeader(formatVersion, body)), body...)
	data = appendFrame([]byte(segmentMagic), &hash, header.UnixMicroseconds, payload)
	return data, hash
}
