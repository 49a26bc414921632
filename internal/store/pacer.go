package store

import (
	"context"
	"sync/atomic"
	"time"
)

const (
	// syncIntervalFactor is the least time between the starts of two commits, as a
	// multiple of the mean duration of a commit.
	syncIntervalFactor = 6
	// maxSyncInterval bounds the delay that pacing adds to a write.
	maxSyncInterval = 10 * time.Millisecond
	// durationSampleCount is the number of commits that the mean duration reflects.
	durationSampleCount = 8
	// maxPacedBatchSize exempts bulk writes, whose throughput pacing would limit.
	maxPacedBatchSize = 256 << 10
)

// A syncPacer spaces commits in proportion to their duration, which grows with
// the load on the disk and on the processors. Batches are then large under load,
// and an idle store commits at once. See journal/fsync.md.
type syncPacer struct {
	// nextSyncAt and meanDuration belong to the writer goroutine.
	nextSyncAt   time.Time
	meanDuration time.Duration
	bypassCount  atomic.Int32
	// bypassSignal has capacity 1.
	bypassSignal chan struct{}
}

func newSyncPacer() *syncPacer { return &syncPacer{bypassSignal: make(chan struct{}, 1)} }

func (p *syncPacer) recordSync(startedAt time.Time, duration time.Duration, batchSize int) {
	p.nextSyncAt = time.Time{}
	if batchSize <= maxPacedBatchSize {
		p.meanDuration += (min(duration, maxSyncInterval) - p.meanDuration) / durationSampleCount
		p.nextSyncAt = startedAt.Add(min(syncIntervalFactor*p.meanDuration, maxSyncInterval))
	}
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
