package admission

import (
	"container/list"
	"time"
)

// A policy gives the window at which a class settles: at a congestion of (1 + x) * targetCongestion, it is
// referenceWindow / x. All clients that meet one congestion thus converge to one window, and a congestion that a
// client does not cause lowers its window only in proportion.
type policy struct {
	targetCongestion time.Duration
	referenceWindow  float64
}

// Reads are limited only by a congestion that leaves writes almost their minimum.
var policies = [classCount]policy{
	ClassRead:  {targetCongestion: 100 * time.Millisecond, referenceWindow: 128},
	ClassWrite: {targetCongestion: 25 * time.Millisecond, referenceWindow: 32},
}

var gain = 0.05

const (
	minWindow = 4
	maxWindow = 1 << 14
	// In each interval, a window changes by gain times its distance from the policy's, and falls by at most maxDecrease of itself.
	maxDecrease = 0.15
	// While a class is shed, its queue holds one operation for each sheddingQueueDivisor of its window. That keeps the
	// window full, and adds the same fraction to the latency.
	sheddingQueueDivisor = 4
)

// lane holds the operations of one class. None waits while one may start.
type lane struct {
	window       float64
	runningCount int
	waiters      list.List
}

type waiter struct {
	element  *list.Element
	queuedAt time.Duration
	// done is closed once err is the result.
	done chan struct{}
	err  error
}

func (l *lane) canStart() bool { return l.runningCount < int(l.window) }

func (l *lane) getSheddingQueueLength() int { return int(l.window) / sheddingQueueDivisor }

// adjustWindow runs once in each interval. It never resets the window, because each burst would then be admitted whole.
func (l *lane) adjustWindow(p policy, congestion time.Duration) {
	excess := float64(congestion)/float64(p.targetCongestion) - 1
	if excess > 0 {
		// An unused part of the window would delay the effect of a decrease.
		l.window = min(l.window, max(float64(l.runningCount), p.referenceWindow/excess))
	}
	l.window += max(gain*(p.referenceWindow-excess*l.window), -maxDecrease*l.window)
	l.window = min(max(l.window, minWindow), maxWindow)
}

func (l *lane) addWaiter(now time.Duration) *waiter {
	queued := &waiter{queuedAt: now, done: make(chan struct{})}
	queued.element = l.waiters.PushBack(queued)
	return queued
}

func (l *lane) getLongestWait(now time.Duration) time.Duration {
	if oldest := l.waiters.Front(); oldest != nil {
		return now - oldest.Value.(*waiter).queuedAt
	}
	return 0
}

func (l *lane) endOldestWait(err error) {
	oldest := l.waiters.Remove(l.waiters.Front()).(*waiter)
	oldest.err = err
	close(oldest.done)
}

func (l *lane) admitWaiters() {
	for ; l.waiters.Len() > 0 && l.canStart(); l.runningCount++ {
		l.endOldestWait(nil)
	}
}
