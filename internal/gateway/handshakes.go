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
	// A connection that has no ClientHello after silenceTime adds 1 to a score, and each ClientHello
	// subtracts helloScore. The score thus reaches floodScore only if over two thirds of the connections never send
	// one. A later ClientHello shows a caller that lacks CPU time, whose dials must count, and holds the score at 0
	// for starvationTime.
	silenceTime    = 500 * time.Millisecond
	starvationTime = 5 * time.Second
	helloScore     = 2
	floodScore     = 32
)

// handshakeWindow counts the TLS handshakes between their accept and the caller's answer. Their rate thus
// falls when either side lacks CPU time, and is otherwise not limited. It is safe for concurrent use.
type handshakeWindow struct {
	maxWeight int64
	weight    atomic.Int64
	// released wakes the one goroutine in waitUntilOpen.
	released chan struct{}

	mutex        sync.Mutex
	silenceScore int
	lateHelloAt  time.Time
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

// addSilenceScore returns the new score.
func (w *handshakeWindow) addSilenceScore(change int) int {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.silenceScore = min(max(w.silenceScore+change, 0), 2*floodScore)
	if time.Since(w.lateHelloAt) < starvationTime {
		w.silenceScore = 0
	}
	return w.silenceScore
}

func (w *handshakeWindow) recordLateHello() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.lateHelloAt = time.Now()
}

// trackHandshake counts a new connection until its caller answers, or for maxTime.
func (w *handshakeWindow) trackHandshake(roundTripTime, maxTime time.Duration) *handshake {
	weight := 1 + int64((fullWeight-1)*halfWeightRoundTrip/(halfWeightRoundTrip+roundTripTime))
	w.weight.Add(weight)
	h := &handshake{window: w, startedAt: time.Now(), stopCounting: sync.OnceFunc(func() {
		w.weight.Add(-weight)
		select {
		case w.released <- struct{}{}:
		default:
		}
	})}
	time.AfterFunc(maxTime, h.stopCounting)
	time.AfterFunc(silenceTime, h.scoreSilence)
	return h
}

// discountSilence limits the time for which h counts without a ClientHello to maxIdleHandshakeTime, during a flood of
// such connections. They take no CPU time.
func (h *handshake) discountSilence() {
	if h.window.addSilenceScore(0) >= floodScore {
		time.AfterFunc(maxIdleHandshakeTime, func() {
			if !h.hasWritten.Load() {
				h.stopCounting()
			}
		})
	}
}

// handshake is the start of one connection. Its methods are safe for concurrent use.
type handshake struct {
	window       *handshakeWindow
	startedAt    time.Time
	stopCounting func()
	// hasWritten is true once the gateway has answered a ClientHello.
	hasWritten atomic.Bool
}

func (h *handshake) scoreSilence() {
	if !h.hasWritten.Load() {
		h.window.addSilenceScore(1)
	}
}

// recordRead follows each read. The first one after a write has the caller's answer.
func (h *handshake) recordRead() {
	if h.hasWritten.Load() {
		h.stopCounting()
	}
}

func (h *handshake) recordWrite() {
	if !h.hasWritten.Load() && !h.hasWritten.Swap(true) {
		if time.Since(h.startedAt) >= silenceTime {
			h.window.recordLateHello()
		}
		h.window.addSilenceScore(-helloScore)
	}
}
