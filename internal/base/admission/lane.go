package admission

import (
	"container/list"
	"slices"
	"time"
)

// These are the congestions at which the windows aim. A cluster batches more in longer queues, and reaches its
// capacity only near delayingTarget. Once writes are refused anyway, a lower target keeps the admitted ones within
// their callers' timeouts. While callers lack connections, a still lower one lets each connection carry more reads.
// Reads are limited only by a congestion that leaves writes almost their minimum.
const (
	callerBacklogTarget = 25 * time.Millisecond
	sheddingTarget      = 50 * time.Millisecond
	delayingTarget      = 100 * time.Millisecond
	readTarget          = 200 * time.Millisecond
)

// A policy gives the window at which a class settles: at a congestion of 1 + x times the target, it is
// referenceWindow / x. All clients that meet one congestion thus converge to one window, and a congestion that a
// client does not cause lowers its window only in proportion.
type policy struct {
	referenceWindow float64
	// The congestion is the least of the latest sampleCount intervals, so that a pause is not taken for a standing queue.
	sampleCount int
}

var policies = [classCount]policy{
	ClassRead:  {referenceWindow: 64, sampleCount: maxSampleCount},
	ClassWrite: {referenceWindow: 24, sampleCount: 2},
}

const (
	maxSampleCount = 8
	minWindow      = 4
	maxWindow      = 1 << 14
	// In each interval, a window changes by windowGain * (referenceWindow - x * window), and falls by at most
	// maxDecrease of itself. Without congestion, it more than doubles in a second.
	windowGain  = 0.05
	maxDecrease = 0.15
	// While a class is shed, its queue holds one operation for each sheddingQueueDivisor of its window. That keeps the
	// window full, and adds the same fraction to the latency.
	sheddingQueueDivisor = 4
)

// lane holds the operations of one class. None waits while one may start.
type lane struct {
	policy
	window       float64
	runningCount int
	waiters      list.List
	// congestions is a ring of sampleCount elements, of which the oldest has nextSampleIndex.
	congestions     [maxSampleCount]time.Duration
	nextSampleIndex int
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
func (l *lane) adjustWindow(congestion, target time.Duration) {
	l.congestions[l.nextSampleIndex], l.nextSampleIndex = congestion, (l.nextSampleIndex+1)%l.sampleCount
	excess := float64(slices.Min(l.congestions[:l.sampleCount]))/float64(target) - 1
	if excess > 0 {
		// An unused part of the window would delay the effect of a decrease.
		l.window = min(l.window, max(float64(l.runningCount), l.referenceWindow/excess))
	}
	l.window += max(windowGain*(l.referenceWindow-excess*l.window), -maxDecrease*l.window)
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

// refuseExcessWaiters applies while the class is shed. The oldest waiters would start only to be abandoned.
func (l *lane) refuseExcessWaiters(now time.Duration) {
	// The margin keeps a falling window from refusing the operations that it has just queued.
	for l.waiters.Len() > 2*l.getSheddingQueueLength() || l.getLongestWait(now) >= maxSheddingWait {
		l.endOldestWait(ErrOverloaded)
	}
}
