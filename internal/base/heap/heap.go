// Package heap tunes the garbage collector and the pages of the process.
package heap

import (
	"os"
	"runtime/debug"
	"runtime/metrics"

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

// GetHeldBytes returns the memory that the Go runtime has mapped and not released,
// without the ballast, which is not resident.
func GetHeldBytes() uint64 {
	samples := []metrics.Sample{{Name: "/memory/classes/total:bytes"}, {Name: "/memory/classes/heap/released:bytes"}}
	metrics.Read(samples)
	return samples[0].Value.Uint64() - samples[1].Value.Uint64() - uint64(len(ballast))
}

// commandGrowthPercent raises the heap size of the first collection from 4 to 16 MiB.
const commandGrowthPercent = 400

// DelayFirstCollection lets a command that makes one operation exit before any
// collection, unless GOGC is set.
func DelayFirstCollection() {
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(commandGrowthPercent)
	}
}
