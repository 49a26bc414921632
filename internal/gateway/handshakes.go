package gateway

import (
	"sync"
	"time"
)

const (
	// maxHandshakeDelay is the wait for a processor after which a handshake is late.
	maxHandshakeDelay = 100 * time.Millisecond
	// Handshakes are overloaded after overloadedWindowCount overloaded windows. One burst of
	// connections does not last that long.
	arrivalWindow         = 150 * time.Millisecond
	overloadedWindowCount = 2
	// Such a window has minWindowArrivalCount new connections, and either a refused one or a delay
	// at which more than maxWaitingCount wait. The pause of a gateway below its capacity causes fewer.
	minWindowArrivalCount = 32
	maxWaitingCount       = 256
)

// handshakeLoad detects connections that keep arriving faster than their handshakes run. Their
// requests time out before admission control sees them. It is safe for concurrent use.
type handshakeLoad struct {
	mutex sync.Mutex
	// These describe the window of the latest arrival.
	windowStart  time.Time
	arrivalCount int
	longestDelay time.Duration
	hasRefusal   bool
	// streakLength counts the overloaded windows that directly precede it.
	streakLength int
}

// addArrivals records count connections that were established at arrivedAt.
func (h *handshakeLoad) addArrivals(arrivedAt time.Time, count int) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if age := arrivedAt.Sub(h.windowStart); age >= arrivalWindow {
		switch {
		case age >= 2*arrivalWindow || h.arrivalCount < minWindowArrivalCount:
			h.streakLength = 0
		case h.hasRefusal || time.Duration(h.arrivalCount)*h.longestDelay > maxWaitingCount*arrivalWindow:
			h.streakLength = min(h.streakLength+1, 2*overloadedWindowCount)
		default:
			h.streakLength = max(h.streakLength-1, 0)
		}
		h.windowStart, h.arrivalCount, h.longestDelay, h.hasRefusal = arrivedAt, 0, 0, false
	}
	h.arrivalCount += count
}

// addDelay records the wait of one handshake.
func (h *handshakeLoad) addDelay(delay time.Duration) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.longestDelay = max(h.longestDelay, delay)
}

// addRefusals records count connections that were closed on arrival.
func (h *handshakeLoad) addRefusals(now time.Time, count int) {
	h.addArrivals(now, count)
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.hasRefusal = true
}

func (h *handshakeLoad) isOverloaded() bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.streakLength >= overloadedWindowCount
}
