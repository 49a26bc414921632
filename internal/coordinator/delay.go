package coordinator

import (
	"sync/atomic"
	"time"
)

// delayEstimator tracks the 99.5th percentile of a stream of delays: the ratio of
// its downward to its upward step is 0.005. Concurrent updates may be lost.
type delayEstimator struct {
	estimate atomic.Int64
}

const (
	minDelayEstimate = time.Millisecond
	maxDelayEstimate = time.Second
	upwardDivisor    = 20
	downwardDivisor  = 4000
)

func (e *delayEstimator) getEstimate() time.Duration {
	return max(time.Duration(e.estimate.Load()), minDelayEstimate)
}

func (e *delayEstimator) addSample(delay time.Duration) {
	estimate := e.getEstimate()
	if delay > estimate {
		estimate = min(estimate+estimate/upwardDivisor, maxDelayEstimate)
	} else {
		estimate -= estimate / downwardDivisor
	}
	e.estimate.Store(int64(estimate))
}
