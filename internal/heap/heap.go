// Package heap tunes the garbage collector of a long-running server.
package heap

import (
	"os"
	"runtime/debug"

	"golang.org/x/sys/unix"
)

const (
	// NodeGrowthPercent bounds the memory of a node with a large index. The index
	// has no pointers, so it adds little to the cost of a collection.
	NodeGrowthPercent = 20
	// MinNodeGrowthBytes bounds the collection rate of a node with a small index.
	MinNodeGrowthBytes = 24 << 20
)

// ballast occupies address space but no memory.
var ballast []byte

// SetGrowth lets the heap grow by percent of its live size plus minBytes between
// collections, unless GOGC is set. Without the minimum, a server with a small
// heap collects many times a second.
func SetGrowth(percent, minBytes int) {
	if os.Getenv("GOGC") == "" {
		ballast = make([]byte, minBytes/percent*100)
		// The allocator zeroes all of ballast if it reuses one of its pages. A failure only costs memory.
		_ = unix.Madvise(ballast, unix.MADV_DONTNEED)
		debug.SetGCPercent(percent)
	}
}
