package coordinator

import (
	"sync/atomic"
	"time"

	"github.com/wayward-custody/sharevault/internal/core/quantile"
)

// medianDelayOptions track the median, which neither slow members nor a slow site move.
var medianDelayOptions = quantile.Options{Min: time.Millisecond, Max: time.Second, UpwardDivisor: 99, DownwardDivisor: 100}

// A median counts only while the latest complete block of replyBlockSize samples began within maxReplyDelayAge.
// Each sample moves it by 1%, so fewer replies would keep an outdated value for many seconds.
const (
	replyBlockSize   = 64
	maxReplyDelayAge = time.Second
)

// medianDelay tracks by how much replies exceed their round trips and deliberate delays.
type medianDelay struct {
	median      quantile.Tracker
	sampleCount atomic.Uint64
	// The latest complete block lasted from blockStart to blockEnd.
	blockStart, blockEnd atomic.Int64
}

func (m *medianDelay) addSample(now, delay time.Duration) {
	m.median.AddSample(delay)
	if m.sampleCount.Add(1)%replyBlockSize == 0 {
		m.blockStart.Store(m.blockEnd.Swap(int64(now)))
	}
}

func (m *medianDelay) getMedian(now time.Duration) time.Duration {
	median := m.median.GetEstimate()
	if now-time.Duration(m.blockStart.Load()) > maxReplyDelayAge+median {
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

// GetReplyDelays returns the median queueing delays of the recent calls of reads and of writes, or 0 if they were few.
func (c *Coordinator) GetReplyDelays() (readDelay, writeDelay time.Duration) {
	now := time.Duration(c.getUptime())
	return c.medianReadDelay.getMedian(now), c.medianWriteDelay.getMedian(now)
}
