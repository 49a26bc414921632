package coordinator

import (
	"sync/atomic"
	"time"

	"github.com/wayward-custody/sharevault/internal/core/quantile"
)

// medianDelayOptions track the median, which neither slow members nor a slow site move.
var medianDelayOptions = quantile.Options{Min: time.Millisecond, Max: time.Second, UpwardDivisor: 99, DownwardDivisor: 100}

// maxReplyDelayAge is the time without a reply after which their delays are outdated.
const maxReplyDelayAge = 500 * time.Millisecond

// medianDelay tracks by how much replies exceed their round trips and deliberate delays.
type medianDelay struct {
	median    quantile.Tracker
	sampledAt atomic.Int64
}

func (m *medianDelay) addSample(now, delay time.Duration) {
	m.median.AddSample(delay)
	m.sampledAt.Store(int64(now))
}

func (m *medianDelay) getMedian(now time.Duration) time.Duration {
	median := m.median.GetEstimate()
	if now-time.Duration(m.sampledAt.Load()) > maxReplyDelayAge+median {
		return 0
	}
	return median
}

func (e *execution) getMedianDelay() *medianDelay {
	if e.isRead {
		return &e.coordinator.medianReadDelay
	}
	return &e.coordinator.medianWriteDelay
}

// GetReplyDelays returns the median queueing delays of the recent calls of reads and of writes, or 0 without such calls.
func (c *Coordinator) GetReplyDelays() (readDelay, writeDelay time.Duration) {
	now := time.Duration(c.getUptime())
	return c.medianReadDelay.getMedian(now), c.medianWriteDelay.getMedian(now)
}
