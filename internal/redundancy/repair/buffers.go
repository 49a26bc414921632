package repair

import "sync"

// batchBuffer is reusable memory for one batch of contributions. Allocating it for each
// batch would double the collections, each of which scans the store's whole index.
type batchBuffer struct {
	data []byte
	pool *sync.Pool
}

// Messages without contributions are many and a tenth as large, so they have their own pool.
var batchBufferPool, messageBufferPool sync.Pool

func acquireBatchBuffer() *batchBuffer   { return acquireBuffer(&batchBufferPool) }
func acquireMessageBuffer() *batchBuffer { return acquireBuffer(&messageBufferPool) }

func acquireBuffer(pool *sync.Pool) *batchBuffer {
	if buffer, isReused := pool.Get().(*batchBuffer); isReused {
		return buffer
	}
	return &batchBuffer{pool: pool}
}

// releaseBuffer zeroes b, which may be nil, and reuses it.
func (b *batchBuffer) releaseBuffer() {
	if b != nil {
		clear(b.data)
		b.data = b.data[:0]
		b.pool.Put(b)
	}
}

// allocateBytes returns size bytes that stay valid until releaseBuffer. b may be nil.
func (b *batchBuffer) allocateBytes(size int) []byte {
	if b == nil {
		return make([]byte, size)
	}
	if cap(b.data)-len(b.data) < size {
		b.data = make([]byte, 0, 2*cap(b.data)+size)
	}
	start := len(b.data)
	b.data = b.data[:start+size]
	return b.data[start : start+size : start+size]
}
