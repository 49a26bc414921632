package bulk

import (
	"context"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/wayward-custody/sharevault/internal/base/timing"
)

// DefaultMaxQueueingDelay is the default of [Limits.MaxQueueingDelay].
const DefaultMaxQueueingDelay = 2 * time.Millisecond

// MaxBatchSize bounds the items that start together, and so the time for which they occupy a node.
const MaxBatchSize = 32

const (
	// burstSeconds lets a high rate make up for timers that fire late.
	burstSeconds = 0.02
	// The slot count stays above 1/minSlotDivisor of [Limits.Concurrency], so a job ends under any load.
	minSlotDivisor = 64
	// The delay that remains at the least slot count has other causes, such as jitter. A job tolerates
	// ambientFactor times that as well, up to maxAmbientFactor times [Limits.MaxQueueingDelay].
	ambientFactor    = 2
	maxAmbientFactor = 15
	// Each measurement moves the ambient delay by 1/ambientDivisor of their difference.
	ambientDivisor = 16
	// A queue delays standingRoundCount measurements in a row, and jitter rarely does.
	standingRoundCount = 3
	// Each measurement multiplies the slot count by one of these. startFactor applies until the first decrease.
	startFactor    = 2
	increaseFactor = 1.1
	decreaseFactor = 0.75
)

// Limits bound the load of a job.
type Limits struct {
	// Concurrency is the highest number of items in progress.
	Concurrency int
	// Rate bounds the cost of the items that start in a second. 0 means no bound.
	Rate float64
	// Burst, if it is not 0, is the cost that may start at once after a pause.
	Burst int
	// MaxQueueingDelay is the delay that the job may add to the calls of any group. Above it, the job lowers its
	// concurrency, and so takes only the capacity that clients leave. With 0 it never yields.
	MaxQueueingDelay time.Duration
	// IgnoresJitter has the job yield only to a standing queue. Otherwise it also yields to single delayed
	// measurements, which are the clients' tail latency.
	IgnoresJitter bool
}

// Validate returns an error if a field is out of range.
func (l *Limits) Validate() error {
	switch {
	case l.Concurrency < 1:
		return fmt.Errorf("concurrency is %d, expected at least 1", l.Concurrency)
	case !(l.Rate >= 0) || math.IsInf(l.Rate, 0):
		return fmt.Errorf("rate is %v per second, expected a positive number, or 0 for no limit", l.Rate)
	case l.MaxQueueingDelay < 0:
		return fmt.Errorf("maximum queueing delay is %v, expected no negative duration", l.MaxQueueingDelay)
	}
	return nil
}

// Throttle applies [Limits] to the runs that share it.
type Throttle struct {
	limits  Limits
	limiter *rate.Limiter
	// queueHead admits the waiters in order, and only its holder waits for onChange.
	queueHead, onChange timing.Signal

	mutex        sync.Mutex
	slotCount    float64
	runningCount int
	// wasFull is true if an item has waited for a slot since the last measurement.
	wasFull      bool
	hasDecreased bool
	ambientDelay time.Duration
	// recentDelays holds the latest measurements, the newest first.
	recentDelays [standingRoundCount]time.Duration
}

// NewThrottle returns a throttle that never yields. limits must be valid. See also [StartThrottle].
func NewThrottle(limits Limits) *Throttle {
	t := &Throttle{
		limits: limits, limiter: rate.NewLimiter(rate.Inf, math.MaxInt), slotCount: float64(limits.Concurrency),
		queueHead: timing.NewSemaphore(1), onChange: timing.NewSignal(),
	}
	if limits.Rate > 0 {
		burst := max(limits.Burst, 1+int(min(limits.Rate*burstSeconds, math.MaxInt32)))
		t.limiter = rate.NewLimiter(rate.Limit(limits.Rate), burst)
	}
	return t
}

// SetRate changes the rate of a throttle that has one.
func (t *Throttle) SetRate(unitsPerSecond float64) { t.limiter.SetLimit(rate.Limit(unitsPerSecond)) }

// WaitForBudget charges cost to the rate. It is for an item whose cost is unknown at its start.
func (t *Throttle) WaitForBudget(ctx context.Context, cost int) error {
	now, delay := time.Now(), time.Duration(0)
	for ; cost > 0; cost -= t.limiter.Burst() {
		delay = t.limiter.ReserveN(now, min(cost, t.limiter.Burst())).DelayFrom(now)
	}
	if delay == 0 {
		return ctx.Err()
	}
	return timing.SleepFor(ctx, delay)
}

// AcquireSlot waits until an item of cost may start. After a nil result, the caller must call ReleaseSlot.
func (t *Throttle) AcquireSlot(ctx context.Context, cost int) error {
	_, err := t.AcquireSlots(ctx, 1, func(int) int { return cost })
	return err
}

// AcquireSlots waits until a batch of the next itemCount items may start, and returns its size. Items that start
// together share the packets of their calls, and a packet costs far more CPU time than a message in it. Each item
// must end with a call of ReleaseSlot.
func (t *Throttle) AcquireSlots(ctx context.Context, itemCount int, getCost func(index int) int) (int, error) {
	if !timing.System.WaitForSignal(ctx, t.queueHead, timing.NoTimeout) {
		return 0, ctx.Err()
	}
	defer timing.System.SendSignal(t.queueHead)
	count, cost := 1, getCost(0)
	for ; count < min(itemCount, MaxBatchSize) && cost+getCost(count) <= t.limiter.Burst(); count++ {
		cost += getCost(count)
	}
	acquiredCount := t.tryAcquireSlots(count)
	for ; acquiredCount == 0; acquiredCount = t.tryAcquireSlots(count) {
		if !timing.System.WaitForSignal(ctx, t.onChange, timing.NoTimeout) {
			return 0, ctx.Err()
		}
	}
	for index := acquiredCount; index < count; index++ {
		cost -= getCost(index)
	}
	if err := t.WaitForBudget(ctx, cost); err != nil {
		for range acquiredCount {
			t.ReleaseSlot()
		}
		return 0, err
	}
	return acquiredCount, nil
}

// tryAcquireSlots takes count slots, or half of all if that is fewer, or none.
func (t *Throttle) tryAcquireSlots(count int) int {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if count = min(count, max(int(t.slotCount)/2, 1)); t.runningCount+count > int(t.slotCount) {
		t.wasFull = true
		return 0
	}
	t.runningCount += count
	return count
}

// ReleaseSlot ends an item.
func (t *Throttle) ReleaseSlot() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.runningCount--
	timing.System.SendSignal(t.onChange)
}

func (t *Throttle) getMinSlotCount() float64 {
	return float64(max(t.limits.Concurrency/minSlotDivisor, 1))
}

// isBusy reports whether a measurement could affect an item.
func (t *Throttle) isBusy() bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.runningCount > 0 || t.wasFull
}

// applyQueueingDelay adjusts the slot count to one measurement.
func (t *Throttle) applyQueueingDelay(delay time.Duration) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	copy(t.recentDelays[1:], t.recentDelays[:])
	if t.recentDelays[0] = delay; t.limits.IgnoresJitter {
		delay = slices.Min(t.recentDelays[:])
	}
	maxAmbientDelay := maxAmbientFactor * t.limits.MaxQueueingDelay / ambientFactor
	if delay < t.ambientDelay || t.runningCount <= int(t.getMinSlotCount()) {
		t.ambientDelay = min(t.ambientDelay+(delay-t.ambientDelay)/ambientDivisor, maxAmbientDelay)
	}
	switch {
	case delay > t.limits.MaxQueueingDelay+ambientFactor*t.ambientDelay:
		t.slotCount, t.hasDecreased = min(t.slotCount, float64(t.runningCount+MaxBatchSize))*decreaseFactor, true
	case t.wasFull && t.hasDecreased:
		t.slotCount *= increaseFactor
	case t.wasFull:
		t.slotCount *= startFactor
	}
	t.slotCount, t.wasFull = min(max(t.slotCount, t.getMinSlotCount()), float64(t.limits.Concurrency)), false
	timing.System.SendSignal(t.onChange)
}
