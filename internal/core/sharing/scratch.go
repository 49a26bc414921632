package sharing

import (
	"slices"
	"sync"
)

// scratch is temporary zeroed memory. Items are padded to whole vectors in it, and not on disk.
type scratch struct {
	buffer   []byte
	usedSize int
}

var scratchPool = sync.Pool{New: func() any { return new(scratch) }}

// acquireScratch returns memory from which the caller can take size bytes in all.
func acquireScratch(size int) *scratch {
	s, _ := scratchPool.Get().(*scratch)
	s.buffer = slices.Grow(s.buffer[:0], size)[:size]
	return s
}

func (s *scratch) release() {
	clear(s.buffer)
	s.usedSize = 0
	scratchPool.Put(s)
}

// take returns the next size bytes.
func (s *scratch) take(size int) []byte {
	s.usedSize += size
	return s.buffer[s.usedSize-size : s.usedSize : s.usedSize]
}

// takePadded returns a copy of data with zero padding to a multiple of vectorSize.
func (s *scratch) takePadded(data []byte) []byte {
	padded := s.take(getPaddedSize(len(data)))
	copy(padded, data)
	return padded
}

func getPaddedSize(size int) int { return roundUp(size, vectorSize) }
