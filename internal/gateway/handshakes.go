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
	// A flood has floodSilentCount open connections that have sent no ClientHello within silenceTime.
	floodSilentCount = 16
	silenceTime      = 4 * time.Second
)

// handshakeWindow counts the TLS handshakes between their accept and the caller's answer. Their rate thus
// falls when either side lacks CPU time, and is otherwise not limited. It is safe for concurrent use.
type handshakeWindow struct {
	maxWeight           int64
	weight, silentCount atomic.Int64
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

// trackHandshake counts a new connection. One without input is usually from a caller that lacks CPU time, and counts
// too. In a flood of silent connections it does not, because those would displace all others.
func (w *handshakeWindow) trackHandshake(roundTripTime time.Duration, hasInput bool) *handshake {
	h := &handshake{window: w, weight: 1 + int64((fullWeight-1)*halfWeightRoundTrip/(halfWeightRoundTrip+roundTripTime))}
	if !hasInput && w.silentCount.Load() >= floodSilentCount {
		h.weight = 0
	}
	w.weight.Add(h.weight)
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.countTimer, h.silenceTimer = time.AfterFunc(maxHandshakeTime, h.stopCounting), time.AfterFunc(silenceTime, h.markSilent)
	return h
}

// handshake is the start of one connection. Its methods are safe for concurrent use.
type handshake struct {
	window *handshakeWindow

	mutex sync.Mutex
	// weight is 0 once the handshake no longer counts.
	weight                       int64
	countTimer, silenceTimer     *time.Timer
	hasWritten, isSilent, isDone bool
}

// recordRead follows each read. The first one after a write has the caller's answer.
func (h *handshake) recordRead() {
	h.mutex.Lock()
	hasAnswer := h.hasWritten && !h.isDone
	h.mutex.Unlock()
	if hasAnswer {
		h.endHandshake()
	}
}

func (h *handshake) recordWrite() {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.hasWritten = true
}

func (h *handshake) markSilent() {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.isSilent = !h.hasWritten && !h.isDone; h.isSilent {
		h.window.silentCount.Add(1)
	}
}

func (h *handshake) stopCounting() {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.window.weight.Add(-h.weight)
	h.weight = 0
	select {
	case h.window.released <- struct{}{}:
	default:
	}
}

func (h *handshake) endHandshake() {
	h.stopCounting()
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.countTimer.Stop()
	h.silenceTimer.Stop()
	if h.isSilent {
		h.window.silentCount.Add(-1)
	}
	h.isSilent, h.isDone = false, true
}
