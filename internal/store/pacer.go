package store

import (
	"context"
	"os"
	"sync/atomic"
	"time"
)

const (
	// minSyncInterval separates the start of a slow fsync from the start of the next.
	minSyncInterval = 10 * time.Millisecond
	// minSlowSyncDuration is the duration from which an fsync counts as slow.
	minSlowSyncDuration = time.Millisecond
	// maxPacedBatchSize exempts bulk writes, whose throughput pacing would limit.
	maxPacedBatchSize = 256 << 10
)

// A syncPacer makes batches larger on a slow or contended disk by spacing their
// fsyncs. See journal/cpu-per-operation.md.
type syncPacer struct {
	// nextSyncAt belongs to the writer goroutine.
	nextSyncAt   time.Time
	meanDuration time.Duration
	bypassCount  atomic.Int32
	// bypassSignal has capacity 1.
	bypassSignal chan struct{}
}

func newSyncPacer() *syncPacer { return &syncPacer{bypassSignal: make(chan struct{}, 1)} }

func (p *syncPacer) recordSync(startedAt time.Time, duration time.Duration, batchSize int) {
	p.nextSyncAt = time.Time{}
	if batchSize > maxPacedBatchSize {
		return
	}
	p.meanDuration += (min(duration, minSyncInterval) - p.meanDuration) / 8
	switch pacingPolicy {
	case "immediate":
	case "times2":
		p.nextSyncAt = startedAt.Add(min(2*p.meanDuration, minSyncInterval))
	case "times4":
		p.nextSyncAt = startedAt.Add(min(4*p.meanDuration, minSyncInterval))
	case "times8":
		p.nextSyncAt = startedAt.Add(min(8*p.meanDuration, minSyncInterval))
	default:
		if duration >= minSlowSyncDuration {
			p.nextSyncAt = startedAt.Add(minSyncInterval)
		}
	}
}

// pacingPolicy selects a variant of the experiment in journal/fsync.md.
var pacingPolicy = os.Getenv("SHAREVAULT_EXPERIMENT_PACING")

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
	select {
	case p.bypassSignal <- struct{}{}:
	default:
	}
}

func (p *syncPacer) endBypass() { p.bypassCount.Add(-1) }
