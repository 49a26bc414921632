package coordinator

import "time"

// Load lengthens all queues, and so raises the median delay with the tail. The pauses of a starved host raise
// only the tail. From minTailRatio times the median, further calls shorten reads. See journal/reserve-shares.md.
const minTailRatio = 12

// SetSheddingSource makes reads ask for no reserve against random delays while isShedding returns true.
// Call it before the first read.
func (c *Coordinator) SetSheddingSource(isShedding func() bool) { c.isShedding = isShedding }

// GetRandomDelay implements [register.ReadEnvironment].
func (e *execution) GetRandomDelay() time.Duration {
	tail, median := e.GetQueueingDelay()-e.batchDelay, e.coordinator.readTimes.GetMedianDelay()
	if e.batchDelay == maxBatchDelay || tail < minTailRatio*median || e.coordinator.isShedding != nil && e.coordinator.isShedding() {
		return 0
	}
	return tail
}
