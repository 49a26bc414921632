package transport

import (
	"math/bits"
	"sync"
	"unsafe"
)

// Bodies from 2^minBodyClass to 2^maxBodyClass bytes are reused. A reused body is
// still in the processor's cache, and a new allocation is not.
const (
	minBodyClass = 5
	maxBodyClass = 13
)

// Each pool holds pointers to the first byte, which need no allocation to store.
var bodyPools [maxBodyClass + 1]sync.Pool

func getBodyClass(size int) (class int, isPooled bool) {
	class = bits.Len(uint(size - 1))
	return class, class >= minBodyClass && class <= maxBodyClass
}

// allocateBody returns size zero bytes. size must be positive.
func allocateBody(size int) []byte {
	class, isPooled := getBodyClass(size)
	if !isPooled {
		return make([]byte, size)
	}
	if first, isFound := bodyPools[class].Get().(*byte); isFound {
		return unsafe.Slice(first, 1<<class)[:size]
	}
	return make([]byte, size, 1<<class)
}

// ReleaseBody zeroes the body of a received message and reuses its memory. The
// call is optional. Nothing that aliases body may be used after it.
func ReleaseBody(body []byte) {
	clear(body)
	if class, isPooled := getBodyClass(cap(body)); isPooled && cap(body) == 1<<class {
		bodyPools[class].Put(unsafe.SliceData(body))
	}
}
