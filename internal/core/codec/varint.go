package codec

import (
	"encoding/binary"
	"math/bits"
)

// Timestamps have 8 bytes, and the loop of encoding/binary mispredicts its exit for each. These functions
// convert up to wordSize bytes as one word, and leave the longer ones to that package.
const (
	continuationBit  = 0x80
	continuationBits = 0x8080808080808080
	wordSize         = 8
)

// appendVarint is [binary.AppendUvarint], but may overwrite wordSize bytes of spare capacity.
func appendVarint(buffer []byte, value uint64) []byte {
	if value < continuationBit {
		return append(buffer, byte(value))
	}
	size := (bits.Len64(value) + 6) / 7
	if size > wordSize || cap(buffer)-len(buffer) < wordSize {
		return binary.AppendUvarint(buffer, value)
	}
	// Each step splits every group of bits in two, and moves the upper half to the next free position.
	value = value&0x000000000fffffff | value&0x00fffffff0000000<<4
	value = value&0x00003fff00003fff | value&0x0fffc0000fffc000<<2
	value = value&0x007f007f007f007f | value&0x3f803f803f803f80<<1
	value |= continuationBits >> (8 * (wordSize - size + 1))
	return binary.LittleEndian.AppendUint64(buffer, value)[:len(buffer)+size]
}

// decodeVarint is [binary.Uvarint].
func decodeVarint(input []byte) (value uint64, size int) {
	if len(input) < wordSize {
		return binary.Uvarint(input)
	}
	value = binary.LittleEndian.Uint64(input)
	lastByteBits := ^value & continuationBits
	if lastByteBits == 0 {
		return binary.Uvarint(input)
	}
	value &= lastByteBits ^ (lastByteBits - 1)
	value = value&0x007f007f007f007f | value&0x7f007f007f007f00>>1
	value = value&0x00003fff00003fff | value&0x3fff00003fff0000>>2
	value = value&0x000000000fffffff | value&0x0fffffff00000000>>4
	return value, (bits.TrailingZeros64(lastByteBits) + 1) / 8
}
