package transport

import (
	"sync/atomic"
	"time"

	"github.com/wayward-custody/sharevault/internal/core/quantile"
)

const (
	// callsPerProbe is the number of calls on a connection for each ping. A node
	// answers a ping without its disk, so the delay is that of the queues alone.
	callsPerProbe = 128
	// maxCongestionAge is the time without a pong after which a Pool is not busy.
	maxCongestionAge = 200 * time.Millisecond
)

// congestionOptions track the median, which one slow site does not move.
var congestionOptions = quantile.Options{Min: 200 * time.Microsecond, Max: time.Second, UpwardDivisor: 9, DownwardDivisor: 10}

// congestionEstimator tracks by how much pongs exceed their round trips.
type congestionEstimator struct {
	median    quantile.Tracker
	sampledAt atomic.Int64
}

func (e *congestionEstimator) addSample(now, delay time.Duration) {
	e.median.AddSample(delay)
	e.sampledAt.Store(int64(now))
}

func (e *congestionEstimator) getMedian(now time.Duration) time.Duration {
	median := e.median.GetEstimate()
	if now-time.Duration(e.sampledAt.Load()) > maxCongestionAge+median {
		return 0
	}
	return median
}

// probeCongestionLocked follows each call. The offset keeps connections with
// equal loads from probing together.
func (s *outboundSession) probeCongestionLocked(now time.Duration) {
	node := s.link.peer.node
	offset := uint32(node.Group)*37 + uint32(node.Member)*13
	if (s.calls.lastID+offset)%callsPerProbe == 0 && s.isEstablished && !s.liveness.isPingOutstanding && !s.link.isBackground {
		s.sendPingLocked(now)
	}
}
