package heap

import (
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
)

const (
	// MaxNodeGrowthBytes bounds the growth of a node with a large index.
	MaxNodeGrowthBytes = 36 << 20
	// minGrowthPercent bounds the collection rate if the live heap is large and has many pointers.
	minGrowthPercent = 2
)

// LimitGrowth lowers the percent of [SetGrowth] after each collection, so that the heap grows by about
// maxBytes at most. It has no effect if GOGC is set.
func LimitGrowth(percent, maxBytes int) {
	if os.Getenv("GOGC") == "" {
		adjustAfterCollection(percent, percent, maxBytes)
	}
}

func adjustAfterCollection(currentPercent, maxPercent, maxBytes int) {
	// The next collection frees this object. Its pointer keeps it from sharing an allocation.
	runtime.AddCleanup(new(*byte), func(struct{}) {
		samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
		metrics.Read(samples)
		percent := getGrowthPercent(samples[0].Value.Uint64(), maxPercent, maxBytes)
		if percent != currentPercent {
			debug.SetGCPercent(percent)
		}
		adjustAfterCollection(percent, maxPercent, maxBytes)
	}, struct{}{})
}

func getGrowthPercent(liveBytes uint64, maxPercent, maxBytes int) int {
	return int(max(min(100*uint64(maxBytes)/max(liveBytes, 1), uint64(maxPercent)), minGrowthPercent))
}
