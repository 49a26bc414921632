package gateway

import (
	"sync"
	"sync/atomic"
	"time"
)

const (
	// handshakesPerProcessor bounds the time that handshakes add to a round of the scheduler, at about 1 ms each.
	handshakesPerProcessor = 4
	// maxHandshakeTime ends the count of a handshake whose caller does not answer.
	maxHandshakeTime = 200 * time.Millisecond
	// A handshake counts as fullWeight without a network delay, and as half of that at halfWeightRoundTrip. Distant
	// callers thus get the same rate of handshakes as near ones.
	fullWeight          = 1000
	halfWeightRoundTrip = 2 * time.Millisecond
)

// handshakeWindow counts the TLS handshakes between their first byte and the caller's answer. Their rate thus
// falls when either side lacks CPU time, and is otherwise not limited. It is safe for concurrent use.
type handshakeWindow struct {
	maxWeight int64
	weight    atomic.Int64
	// released wakes the one goroutine in waitUntilOpen.
	released chan struct{}
}

func newHandshakeWindow(processorCount int) *handshakeWindow {
	return &handshakeWindow{maxWeight: int64(processorCount) * handshakesPerProcessor * fullWeight, released: make(chan struct{}, 1)}
}

func (w *handshakeWindow) isOpen() bool {
	return w.weight.Load() < w.maxWeight
}

// waitUntilOpen returns within maxHandshakeTime of the latest handshake's start.
func (w *handshakeWindow) waitUntilOpen() {
	for !w.isOpen() {
		<-w.released
	}
}

// trackHandshake follows a new connection. Without countsAtOnce it counts only from its first byte, so that silent
// connections delay no other.
func (w *handshakeWindow) trackHandshake(roundTripTime time.Duration, countsAtOnce bool) *handshake {
	h := &handshake{window: w, weight: 1 + int64((fullWeight-1)*halfWeightRoundTrip/(halfWeightRoundTrip+roundTripTime))}
	if countsAtOnce {
		h.recordRead()
	}
	return h
}

// handshake is the start of one connection. Its methods are safe for concurrent use.
type handshake struct {
	window *handshakeWindow
	weight int64

	mutex sync.Mutex
	// timer is nil before the first byte.
	timer              *time.Timer
	hasWritten, isDone bool
}

// recordRead follows each read. The first one starts the count, and the first after a write has the caller's answer.
func (h *handshake) recordRead() {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	switch {
	case h.isDone:
	case h.timer == nil:
		h.window.weight.Add(h.weight)
		h.timer = time.AfterFunc(maxHandshakeTime, h.endHandshake)
	case h.hasWritten:
		h.endHandshakeLocked()
	}
}

func (h *handshake) recordWrite() {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.hasWritten = true
}

func (h *handshake) endHandshake() {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.endHandshakeLocked()
}

func (h *handshake) endHandshakeLocked() {
	if h.timer != nil && !h.isDone {
		h.timer.Stop()
		h.window.weight.Add(-h.weight)
		select {
		case h.window.released <- struct{}{}:
		default:
		}
	}
	h.isDone = true
}
