package transport

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"sharevault/internal/placement"
)

const (
	// saturationGroupCount is the number of groups whose latest pongs are compared.
	saturationGroupCount = 12
	// maxPongAge is the time for which a pong describes its group.
	maxPongAge = time.Second
	// Groups within nearRoundTripMargin of the shortest round trip count as the pool's own site.
	nearRoundTripMargin = 3 * time.Millisecond
	// maxRouteDelay is the delay of all other sites that a slow uplink may explain. With
	// loss, it includes retransmissions and the wait for TCP's congestion window.
	maxRouteDelay = time.Second
)

// saturationEstimator tracks the delay that most groups have in common. It follows a change within
// a few pongs, and ignores a slow node, a slow site, and a slow uplink of the pool's own site.
type saturationEstimator struct {
	mutex sync.Mutex
	// pongs has at most one element for each group, oldest first.
	pongs             []groupPong
	nearPong          groupPong
	shortestRoundTrip time.Duration

	delay, expiresAt atomic.Int64
}

type groupPong struct {
	group             placement.GroupID
	receivedAt, delay time.Duration
}

func (e *saturationEstimator) addPong(pong groupPong, roundTrip time.Duration) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	isExpired := func(other groupPong) bool { return pong.receivedAt-other.receivedAt > maxPongAge }
	if e.shortestRoundTrip == 0 || roundTrip < e.shortestRoundTrip {
		e.shortestRoundTrip = roundTrip
	}
	if roundTrip <= e.shortestRoundTrip+nearRoundTripMargin {
		e.nearPong = pong
	} else if !isExpired(e.nearPong) {
		pong.delay = max(min(pong.delay, e.nearPong.delay), pong.delay-maxRouteDelay)
	}
	e.pongs = slices.DeleteFunc(e.pongs, isExpired)
	// A busy scheduler delays some pings by much and others not at all, so each counts only half.
	if index := slices.IndexFunc(e.pongs, func(other groupPong) bool { return other.group == pong.group }); index >= 0 {
		pong.delay = (pong.delay + e.pongs[index].delay) / 2
		e.pongs = slices.Delete(e.pongs, index, index+1)
	} else if len(e.pongs) == saturationGroupCount {
		e.pongs = slices.Delete(e.pongs, 0, 1)
	}
	e.pongs = append(e.pongs, pong)
	delays := make([]time.Duration, 0, saturationGroupCount)
	for _, other := range e.pongs {
		delays = append(delays, other.delay)
	}
	slices.Sort(delays)
	delay := delays[(len(delays)-1)/2]
	e.delay.Store(int64(delay))
	e.expiresAt.Store(int64(pong.receivedAt + maxCongestionAge + delay))
}

// GetSaturationDelay returns the time for which the latest pings waited in queues that most nodes
// have, or 0 if there was none recently. Unlike [Pool.GetCongestion], it is not smoothed.
func (p *Pool) GetSaturationDelay() time.Duration { return p.saturation.getDelay(readClock()) }

func (e *saturationEstimator) getDelay(now time.Duration) time.Duration {
	if now > time.Duration(e.expiresAt.Load()) {
		return 0
	}
	return time.Duration(e.delay.Load())
}
