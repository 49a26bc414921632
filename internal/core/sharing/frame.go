package sharing

import (
	"encoding/binary"
	"fmt"
)

// Layout of a framed secret: format version (1 byte), secret length (3 bytes, big endian), secret,
// zero padding.
const (
	frameHeaderSize  = 4
	secretLengthBits = 24
)

// encodeFrame fills frame, which is zeroed.
func encodeFrame(frame []byte, version uint32, secret []byte) {
	binary.BigEndian.PutUint32(frame, version<<secretLengthBits|uint32(len(secret)))
	copy(frame[frameHeaderSize:], secret)
}

// extractSecret returns the secret in an authentic frame from items of itemSize bytes, or zeroes frame.
func extractSecret(frame []byte, itemSize int) ([]byte, error) {
	format, version := getFormat(itemSize), byte(compactVersion)
	if format == FormatShamir {
		version = shamirVersion
	}
	length := int(binary.BigEndian.Uint32(frame) % (1 << secretLengthBits))
	if frame[0] != version || length > MaxSecretSize || format.GetItemSize(length) != itemSize {
		clear(frame)
		return nil, fmt.Errorf("%w: expected format version %d and a secret length that matches the item size %d",
			ErrUnsupportedFormat, version, itemSize)
	}
	clear(frame[:frameHeaderSize])
	return frame[frameHeaderSize:][:length:length], nil
}

// AppendWriteContext appends the prefix-free encoding of what a secret is bound to.
func AppendWriteContext(buffer []byte, path string, writeID WriteID) []byte {
	return append(binary.BigEndian.AppendUint64(append(buffer, writeID[:]...), uint64(len(path))), path...)
}
