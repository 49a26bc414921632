// Package admission bounds the operations that a client runs at once, so that
// overload causes quick refusals instead of timeouts, hedges and retries.
package admission

import (
	"container/list"
	"context"
	"errors"
	"sync"
	"time"
)

// See journal/overload.md for the choice of these values.
const (
	// maxLatency is the mean time, from arrival to completion, at which the backlog is too long.
	maxLatency = 500 * time.Millisecond
	// recentPeriod gives a second estimate of the throughput, for the start of a load. The queue
	// may always hold the work of that time.
	recentPeriod = 100 * time.Millisecond
	// A smaller backlog or saturation delay causes no refusal below the limit.
	minOverloadDelay  = 30 * time.Millisecond
	minRefusedBacklog = 32
	// A first refusal needs a backlog that has grown in minGrowthCount intervals. The workers of a
	// closed loop start sooner, and then add nothing. Each request of a server holds a connection, so
	// a server with largeBacklog waits only for minServerGrowthCount.
	minGrowthCount       = 8
	minServerGrowthCount = 3
	largeBacklog         = 768
	// Instead of growth, minTimeoutCount timeouts suffice, with one for every completionsPerTimeout completions.
	minTimeoutCount       = 8
	completionsPerTimeout = 16
	// maxQueueingTime and maxQueueLength end a queue that grows too slowly or too fast to be detected.
	maxQueueingTime = 2 * time.Second
	maxQueueLength  = 1 << 14
	// holdTime is how long a refusal affects the limiter.
	holdTime = 2 * time.Second
	// sheddingPolicy applies once there is a refusal for every completionsPerRefusal completions.
	completionsPerRefusal = 4
	// Under that policy the work of minServiceTime may always run, which keeps messages in batches.
	minServiceTime = 125 * time.Millisecond
)

var (
	// Longer queues in the cluster batch its messages better, so a closed loop gets more concurrency.
	normalPolicy = limitPolicy{targetDelay: 100 * time.Millisecond, minLimit: 256, recoveryDivisor: 1}
	// Refusals show that the load does not slow down with the cluster. Short queues keep them quick.
	sheddingPolicy = limitPolicy{targetDelay: 20 * time.Millisecond, minLimit: 8, recoveryDivisor: 4}
)

// ErrOverloaded reports an operation that was refused before it started.
var ErrOverloaded = errors.New("the cluster is overloaded, and too many earlier operations are waiting")

// Limiter lowers its limit while the cluster is saturated and raises it otherwise.
// Operations above the limit wait in arrival order. It is safe for concurrent use.
type Limiter struct {
	getSaturationDelay func() time.Duration
	// All other times are relative to createdAt.
	createdAt time.Time

	mutex        sync.Mutex
	runningCount int
	limit        concurrencyLimit
	history      loadHistory
	waiters      list.List
	isServer     bool
	// refusingUntil is holdTime after the last refusal, and sheddingUntil ends sheddingPolicy.
	refusingUntil, sheddingUntil time.Duration
}

type waiter struct {
	queuedAt time.Duration
	admitted chan struct{}
}

// NewLimiter returns a limiter that reads the cluster's queueing delay from getSaturationDelay.
func NewLimiter(getSaturationDelay func() time.Duration) *Limiter {
	return &Limiter{
		getSaturationDelay: getSaturationDelay, createdAt: time.Now(),
		limit: concurrencyLimit{value: maxLimit},
	}
}

// IsOverloaded reports whether operations are waiting or were refused, or the limit is falling.
func (l *Limiter) IsOverloaded() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.waiters.Len() > 0 || time.Since(l.createdAt) < l.refusingUntil ||
		l.getSaturationDelay() > normalPolicy.targetDelay
}

type exemptionKey struct{}

// WithExemption returns a context whose operations never wait. It is for rare
// operations on which all others depend.
func WithExemption(ctx context.Context) context.Context {
	return context.WithValue(ctx, exemptionKey{}, true)
}

// CheckCapacity returns [ErrOverloaded] if [Limiter.AcquireSlot] would. It spares the caller the
// preparation of an operation that is then refused.
func (l *Limiter) CheckCapacity() error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.checkCapacityLocked(l.updateLimitLocked())
}

// AcquireSlot returns nil once the operation may start; the caller must then call
// [Limiter.ReleaseSlot]. Otherwise it returns [ErrOverloaded], at once unless ctx ends.
func (l *Limiter) AcquireSlot(ctx context.Context) error {
	isExempt := ctx.Value(exemptionKey{}) != nil
	l.mutex.Lock()
	now := l.updateLimitLocked()
	if !isExempt && l.checkCapacityLocked(now) != nil {
		l.mutex.Unlock()
		return ErrOverloaded
	}
	if isExempt || l.runningCount < l.limit.value {
		l.runningCount++
		l.mutex.Unlock()
		return nil
	}
	queued := &waiter{queuedAt: now, admitted: make(chan struct{})}
	element := l.waiters.PushBack(queued)
	l.mutex.Unlock()
	select {
	case <-queued.admitted:
		return nil
	case <-ctx.Done():
		return l.cancelWait(element)
	}
}

// updateLimitLocked returns the time. Afterwards no operation waits while another may run.
func (l *Limiter) updateLimitLocked() (now time.Duration) {
	now, policy := time.Since(l.createdAt), normalPolicy
	l.history.advanceTime(now)
	if now < l.sheddingUntil {
		policy = sheddingPolicy
		policy.minLimit += l.history.estimateWork(minServiceTime)
	}
	l.limit.addSample(now, l.getSaturationDelay(), l.runningCount, policy)
	l.admitWaitersLocked()
	return now
}

func (l *Limiter) admitWaitersLocked() {
	for ; l.runningCount < l.limit.value && l.waiters.Len() > 0; l.runningCount++ {
		close(l.waiters.Remove(l.waiters.Front()).(*waiter).admitted)
	}
}

func (l *Limiter) checkCapacityLocked(now time.Duration) error {
	l.history.addBacklog(now, l.runningCount+l.waiters.Len(), l.waiters.Len() > 0)
	if !l.isFullLocked(now) {
		return nil
	}
	l.refusingUntil = now + holdTime
	l.history.getInterval(0).refusalCount++
	if recent := l.history.sumIntervals(recentPeriod); recent.refusalCount*completionsPerRefusal > recent.completionCount {
		l.sheddingUntil = now + holdTime
	}
	return ErrOverloaded
}

func (l *Limiter) isFullLocked(now time.Duration) bool {
	queueLength := l.waiters.Len()
	backlog := l.runningCount + queueLength
	switch {
	case queueLength >= maxQueueLength, queueLength > 0 && now-l.waiters.Front().Value.(*waiter).queuedAt >= maxQueueingTime:
		return true
	case l.runningCount < l.limit.value && (backlog < minRefusedBacklog || !l.isSaturated()):
		return false
	case now >= l.refusingUntil && !l.isLoadUnbounded(backlog):
		return false
	case l.runningCount < l.limit.value:
		return l.exceedsMaxLatency(backlog)
	default:
		return queueLength >= l.history.estimateWork(recentPeriod) &&
			(now < l.sheddingUntil || l.exceedsMaxLatency(backlog))
	}
}

// isLoadUnbounded reports whether a wait would fail to slow the callers down: they time out, or
// the backlog keeps growing.
func (l *Limiter) isLoadUnbounded(backlog int) bool {
	if recent := l.history.sumIntervals(maxLatency); recent.timeoutCount >= max(minTimeoutCount, recent.completionCount/completionsPerTimeout) {
		return true
	}
	growthCount := minGrowthCount
	if l.isServer && backlog >= largeBacklog {
		growthCount = minServerGrowthCount
	}
	// A pause lowers the throughput too, so the backlog must exceed what the cluster did before it.
	return backlog > max(normalPolicy.minLimit, l.history.peakCompletions.value) && l.history.isBacklogGrowing(growthCount)
}

func (l *Limiter) isSaturated() bool { return l.getSaturationDelay() > minOverloadDelay }

// IsRefusing reports whether the limiter has just refused an operation.
func (l *Limiter) IsRefusing() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return time.Since(l.createdAt) < l.refusingUntil-holdTime+recentPeriod
}

// ServeConnections declares that each operation holds a connection of its caller, so that a large
// backlog causes refusals sooner.
func (l *Limiter) ServeConnections() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.isServer = true
}

// estimateCompletionCount returns the number of operations that end in maxLatency.
func (l *Limiter) estimateCompletionCount() int {
	return max(l.history.sumIntervals(maxLatency).completionCount,
		l.history.sumIntervals(recentPeriod).completionCount*int(maxLatency/recentPeriod))
}

// exceedsMaxLatency applies Little's law.
func (l *Limiter) exceedsMaxLatency(backlog int) bool { return backlog >= l.estimateCompletionCount() }

// cancelWait returns nil if the waiter was admitted in the meantime.
func (l *Limiter) cancelWait(element *list.Element) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	select {
	case <-element.Value.(*waiter).admitted:
		return nil
	default:
		l.waiters.Remove(element)
		return ErrOverloaded
	}
}

// ReleaseSlot ends the operation of ctx.
func (l *Limiter) ReleaseSlot(ctx context.Context) {
	hasTimedOut := ctx.Err() != nil
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.updateLimitLocked()
	if counts := l.history.getInterval(0); hasTimedOut {
		counts.timeoutCount++
	} else {
		counts.completionCount++
	}
	l.limit.round.completionCount++
	l.runningCount--
	l.admitWaitersLocked()
}
