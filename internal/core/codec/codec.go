// Package codec reads and writes the binary layout shared by wire messages and
// disk records. A type describes its fields once, in a Code method that serves
// both directions, so its encoder and decoder cannot diverge.
//
// Integers are unsigned LEB128 varints, arrays are raw bytes, and byte strings
// and lists have a varint length prefix.
package codec

import (
	"bytes"
	"errors"
	"sync"
)

// ErrMalformed reports input that is truncated, has trailing bytes, or has a
// field outside its range.
var ErrMalformed = errors.New("malformed binary encoding")

// Message is a value with a binary layout.
type Message interface {
	// Code passes each field to c, in order.
	Code(c *Codec)
}

// Codec is the cursor of one encoding or decoding. After a decoding error, all
// further fields keep their values.
type Codec struct {
	buffer []byte
	// position is the number of decoded bytes. Advancing it needs no write barrier.
	position   int
	isDecoding bool
	hasFailed  bool
	// isAliased is true once a decoded field refers to buffer.
	isAliased bool
}

// Append appends the encoding of message to buffer. It does not modify message. It may also zero
// spare capacity after the result.
func Append(buffer []byte, message Message) []byte {
	return runCodec(Codec{buffer: buffer}, message).buffer
}

var cursorPool = sync.Pool{New: func() any { return new(Codec) }}

// runCodec returns the cursor after message. A cursor escapes through the
// interface call, so without the pool each call would allocate one.
func runCodec(initial Codec, message Message) (final Codec) {
	c, _ := cursorPool.Get().(*Codec)
	*c = initial
	message.Code(c)
	final, c.buffer = *c, nil
	cursorPool.Put(c)
	return final
}

// Encode returns the encoding of message.
func Encode(message Message) (data []byte) {
	UseEncoding(message, func(encoding []byte) { data = bytes.Clone(encoding) })
	return data
}

var encoderPool = sync.Pool{New: func() any { return &Codec{buffer: make([]byte, 0, 4096)} }}

// UseEncoding passes the encoding of message to use, which must not retain it.
// The buffer is zeroed afterwards, because it may hold a share.
func UseEncoding(message Message, use func(encoding []byte)) {
	c, _ := encoderPool.Get().(*Codec)
	message.Code(c)
	use(c.buffer)
	clear(c.buffer)
	c.buffer = c.buffer[:0]
	encoderPool.Put(c)
}

// Decode fills the zero value message from data. Byte strings alias data.
func Decode(data []byte, message Message) error {
	_, err := DecodeAndReportAliasing(data, message)
	return err
}

// DecodeAndReportAliasing is [Decode]. Unless isAliased is true, the caller may reuse data.
func DecodeAndReportAliasing(data []byte, message Message) (isAliased bool, err error) {
	c := runCodec(Codec{buffer: data, isDecoding: true}, message)
	if c.hasFailed || c.position != len(data) {
		return c.isAliased, ErrMalformed
	}
	return c.isAliased, nil
}

// Require fails the decoding unless isValid is true.
func (c *Codec) Require(isValid bool) {
	if c.isDecoding && !isValid {
		c.hasFailed, c.position = true, len(c.buffer)
	}
}

// Uint codes an unsigned integer.
func Uint[T ~uint8 | ~uint16 | ~uint32 | ~uint64](c *Codec, value *T) {
	if c.isDecoding {
		*value = T(c.decodeUint(uint64(*value), uint64(^T(0))))
	} else {
		c.buffer = appendVarint(c.buffer, uint64(*value))
	}
}

// Index codes an unsigned integer below limit.
func Index[T ~uint8 | ~uint16 | ~uint32 | ~uint64](c *Codec, value *T, limit T) {
	if c.isDecoding {
		*value = T(c.decodeUint(uint64(*value), uint64(^T(0))))
		c.Require(*value < limit)
	} else {
		c.buffer = appendVarint(c.buffer, uint64(*value))
	}
}

// decodeUint returns fallback after a failure, which a value above maxValue is.
func (c *Codec) decodeUint(fallback, maxValue uint64) uint64 {
	input := c.buffer[c.position:]
	if len(input) > 0 && input[0] < continuationBit {
		c.position++
		return uint64(input[0])
	}
	value, size := decodeVarint(input)
	if c.Require(size > 0 && value <= maxValue); c.hasFailed {
		return fallback
	}
	c.position += size
	return value
}

// Bool codes a boolean as 0 or 1.
func (c *Codec) Bool(value *bool) {
	var number byte
	if *value {
		number = 1
	}
	if c.isDecoding {
		decoded := c.decodeUint(uint64(number), 1)
		c.Require(decoded <= 1)
		*value = decoded == 1
	} else {
		c.buffer = append(c.buffer, number)
	}
}

// Flags codes up to 7 booleans as the bits of one byte, from the lowest.
func (c *Codec) Flags(flags ...*bool) {
	var bits uint8
	for index, flag := range flags {
		if *flag {
			bits |= 1 << index
		}
	}
	if Index(c, &bits, 1<<len(flags)); c.isDecoding {
		for index, flag := range flags {
			*flag = bits&(1<<index) != 0
		}
	}
}

// Array codes len(value) bytes without a length prefix.
func (c *Codec) Array(value []byte) {
	if c.isDecoding {
		copy(value, c.consumeBytes(uint64(len(value))))
	} else {
		c.buffer = append(c.buffer, value...)
	}
}

// Bytes codes a byte string. The decoded value aliases the input.
func (c *Codec) Bytes(value *[]byte) {
	length := uint64(len(*value))
	Uint(c, &length)
	if !c.isDecoding {
		c.buffer = append(c.buffer, *value...)
	} else if length > 0 {
		*value, c.isAliased = c.consumeBytes(length), true
	}
}

// String codes a string.
func (c *Codec) String(value *string) {
	length := uint64(len(*value))
	Uint(c, &length)
	if c.isDecoding {
		*value = string(c.consumeBytes(length))
	} else {
		c.buffer = append(c.buffer, *value...)
	}
}

func (c *Codec) consumeBytes(length uint64) []byte {
	c.Require(length <= uint64(len(c.buffer)-c.position))
	if c.hasFailed {
		return nil
	}
	consumed := c.buffer[c.position:][:length:length]
	c.position += len(consumed)
	return consumed
}

// List codes a slice with codeElement, which must code at least one byte.
func List[T any](c *Codec, list *[]T, codeElement func(*T, *Codec)) {
	length := uint64(len(*list))
	Uint(c, &length)
	ListElements(c, list, length, codeElement)
}

// ListElements is [List] for a caller that has coded length, that of the slice.
func ListElements[T any](c *Codec, list *[]T, length uint64, codeElement func(*T, *Codec)) {
	if !c.isDecoding {
		for index := range *list {
			codeElement(&(*list)[index], c)
		}
		return
	}
	// The slice grows with the decoded input, so a false length allocates little.
	const maxInitialCapacity = 256
	if length > 0 {
		*list = make([]T, 0, min(length, maxInitialCapacity))
	}
	for index := uint64(0); index < length && !c.hasFailed; index++ {
		*list = append(*list, *new(T))
		codeElement(&(*list)[index], c)
	}
}

// Optional codes a pointer that may be nil.
func Optional[T any](c *Codec, pointer **T, codeValue func(*T, *Codec)) {
	isPresent := *pointer != nil
	c.Bool(&isPresent)
	if !isPresent {
		return
	}
	if c.isDecoding {
		*pointer = new(T)
	}
	codeValue(*pointer, c)
}
