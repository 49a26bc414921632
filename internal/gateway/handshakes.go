package gateway

import (
	"sync"
	"sync/atomic"
	"time"
)

const (
	// handshakesPerProcessor bounds the time that handshakes add to a round of the scheduler, at about 1 ms each.
	handshakesPerProcessor = 4
	// A handshake counts for at most one of these times, so callers that answer late or never leave the others 100 a second
	// for each processor, which is a tenth of it. A gateway with few requests leaves them the whole processor.
	maxBusyHandshakeTime = 40 * time.Millisecond
	maxIdleHandshakeTime = 4 * time.Millisecond
	// A handshake counts as fullWeight without a network delay, and as half of that at halfWeightRoundTrip. Distant
	// callers thus get the same rate of handshakes as near ones.
	fullWeight          = 1000
	halfWeightRoundTrip = 2 * time.Millisecond
)

// handshakeWindow counts the TLS handshakes between their accept and the caller's answer. Their rate thus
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

// waitUntilOpen returns within maxBusyHandshakeTime of the latest handshake's start.
func (w *handshakeWindow) waitUntilOpen() {
	for !w.isOpen() {
		<-w.released
	}
}

// trackHandshake counts a new connection until its caller answers, or for maxTime.
func (w *handshakeWindow) trackHandshake(roundTripTime, maxTime time.Duration) *handshake {
	weight := 1 + int64((fullWeight-1)*halfWeightRoundTrip/(halfWeightRoundTrip+roundTripTime))
	w.weight.Add(weight)
	h := &handshake{stopCounting: sync.OnceFunc(func() {
		w.weight.Add(-weight)
		select {
		case w.released <- struct{}{}:
		default:
		}
	})}
	time.AfterFunc(maxTime, h.stopCounting)
	return h
}

// handshake is the start of one connection. Its methods are safe for concurrent use.
type handshake struct {
	stopCounting func()
	hasWritten   atomic.Bool
}

// recordRead follows each read. The first one after a write has the caller's answer.
func (h *handshake) recordRead() {
	if h.hasWritten.Load() {
		h.stopCounting()
	}
}

func (h *handshake) recordWrite() { h.hasWritten.Store(true) }
