package store

import (
	"context"
	"sync/atomic"
	"time"
)

const (
	// syncIntervalFactor is the least time between the starts of two commits under load, as a
	// multiple of the mean duration of a commit.
	syncIntervalFactor = 6
	// The load is the number of waiters without slack that arrive during one commit. Pacing begins at
	// minPacedLoad, and is full from fullyPacedLoad. Below that, it would save few commits.
	minPacedLoad   = 0.75
	fullyPacedLoad = 1.5
	// maxSyncInterval bounds the delay that pacing adds to a write.
	maxSyncInterval = 10 * time.Millisecond
	// durationSampleCount is the number of commits that the mean duration reflects.
	durationSampleCount = 8
	// rateSampleCount is the same for the rate of waiters.
	rateSampleCount = 32
	// maxPacedBatchSize exempts bulk writes, whose throughput pacing would limit.
	maxPacedBatchSize = 256 << 10
)

// A syncPacer spaces commits in proportion to their duration, which grows with
// the load on the disk and on the processors. Batches are then large under load,
// and a store with few waiters commits at once. See journal/fsync.md.
type syncPacer struct {
	// These belong to the writer goroutine.
	nextSyncAt, lastSyncAt     time.Time
	meanDuration, meanInterval time.Duration
	meanWaiterCount            float64
	bypassCount                atomic.Int32
	// bypassSignal has capacity 1.
	bypassSignal chan struct{}
}

func newSyncPacer() *syncPacer { return &syncPacer{bypassSignal: make(chan struct{}, 1)} }

func (p *syncPacer) recordSync(startedAt time.Time, duration time.Duration, batchSize, waiterCount int) {
	interval := min(startedAt.Sub(p.lastSyncAt), time.Second)
	p.nextSyncAt, p.lastSyncAt = time.Time{}, startedAt
	if batchSize > maxPacedBatchSize {
		return
	}
	p.meanDuration += (min(duration, maxSyncInterval) - p.meanDuration) / durationSampleCount
	p.meanInterval += (interval - p.meanInterval) / rateSampleCount
	p.meanWaiterCount += (float64(waiterCount) - p.meanWaiterCount) / rateSampleCount
	load := p.meanWaiterCount * float64(p.meanDuration) / float64(max(p.meanInterval, 1))
	factor := syncIntervalFactor * min(max(load-minPacedLoad, 0)/(fullyPacedLoad-minPacedLoad), 1)
	p.nextSyncAt = startedAt.Add(min(time.Duration(factor*float64(p.meanDuration)), maxSyncInterval))
}

// waitUntilDue returns at nextSyncAt, during a bypass, or when ctx ends.
func (p *syncPacer) waitUntilDue(ctx context.Context) {
	for p.bypassCount.Load() == 0 && ctx.Err() == nil {
		delay := time.Until(p.nextSyncAt)
		if delay <= 0 {
			return
		}
		select {
		case <-time.After(delay):
		case <-p.bypassSignal:
		case <-ctx.Done():
		}
	}
}

// beginBypass disables pacing until the matching endBypass.
func (p *syncPacer) beginBypass() {
	p.bypassCount.Add(1)
	sendSignal(p.bypassSignal)
}

func (p *syncPacer) endBypass() { p.bypassCount.Add(-1) }
