package repair

import (
	"context"
	"math"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"sharevault/internal/timing"
)

const (
	// budgetBurstBytes is the largest charge that a limiter takes at once.
	budgetBurstBytes = 64 << 10
	// burstFactor enlarges the steps of a slow repair, whose fixed costs would otherwise dominate.
	burstFactor = 4
	// intakeFraction is the part of the group's budget that one target may receive.
	// Inventories and orders use the rest.
	intakeFraction = 0.95
	// maxIntakeDelay keeps a rebuild well within stepTimeout when the budget is small.
	maxIntakeDelay = time.Second
)

// The least rate of the default budget rebuilds a node of any size up to a full one in a fixed time,
// because the risk of a loss depends on that time. See journal/repair-pace.md.
const (
	minDefaultPace = 4_000_000
	maxDefaultPace = 360_000_000
	// That time is processorSeconds over the number of processors, counted within these limits.
	// A full node then spends about a fifth of its processors on repair.
	processorSeconds                     = 80
	minProcessorCount, maxProcessorCount = 2, 4
	// repairBytesPerRecord is for secrets of the reference sizes. A replacement has its records before its items.
	repairBytesPerRecord = 950
	// Three helpers also send what a node stores beyond referenceRecordBytes.
	repairBytesPerStoredByte = 3
	referenceRecordBytes     = 560
)

// Budget is the repair traffic of one group, in bytes per second.
type Budget struct {
	// Pace is the rate at which the members work together, however busy they are.
	Pace float64
	// Limit is their rate with idle capacity, and bounds what one member receives. It is at
	// least Pace, and never changes.
	Limit float64
}

// GetDefaultBudget returns the budget of a group whose members each have processorCount
// processors, and store recordCount records and storedBytes in all.
func GetDefaultBudget(recordCount int, storedBytes int64, processorCount int) Budget {
	extraBytes := max(storedBytes-int64(recordCount)*referenceRecordBytes, 0)
	byteCount := float64(recordCount)*repairBytesPerRecord + float64(extraBytes)*repairBytesPerStoredByte
	pace := byteCount * float64(min(max(processorCount, minProcessorCount), maxProcessorCount)) / processorSeconds
	return Budget{Pace: min(max(pace, minDefaultPace), maxDefaultPace), Limit: maxDefaultPace}
}

// waitForBytes takes byteCount tokens from limiter, and waits until it has covered them.
func waitForBytes(ctx context.Context, runtime timing.Runtime, limiter *rate.Limiter, byteCount int, maxDelay time.Duration) {
	var delay time.Duration
	for now := runtime.GetTime(); byteCount > 0 && delay < maxDelay; byteCount -= budgetBurstBytes {
		reservation := limiter.ReserveN(now, min(byteCount, budgetBurstBytes))
		if delay = reservation.DelayFrom(now); delay > maxDelay {
			reservation.CancelAt(now)
		}
	}
	if delay > 0 {
		_ = runtime.SleepFor(ctx, min(delay, maxDelay))
	}
}

// ownerBudget is one owner's part of the group's budget. A step reserves its estimate before its
// helpers send, so the number of concurrent steps does not affect the peak rate. It is safe for
// concurrent use.
type ownerBudget struct {
	runtime timing.Runtime
	limiter *rate.Limiter
	// deficit is the bytes that finished steps moved beyond their estimates. It may be negative.
	deficit atomic.Int64
	// limitRatio is the budget's limit over its present rate, rounded down.
	limitRatio atomic.Int64
}

// setPace divides the rate of a group among its memberCount members.
func (b *ownerBudget) setPace(pace, limit float64, memberCount int) {
	b.limitRatio.Store(int64(limit / pace))
	ownerCount := float64(min(memberCount, maxOwnerCount))
	b.limiter.SetLimitAt(b.runtime.GetTime(), rate.Limit(budgetFraction*pace/ownerCount))
}

// isLimiting reports whether a step is waiting for the budget at now.
func (b *ownerBudget) isLimiting(now time.Time) bool { return b.limiter.TokensAt(now) < 0 }

// getBytesWithin returns the bytes that the owner may move in duration.
func (b *ownerBudget) getBytesWithin(duration time.Duration) int {
	return int(min(float64(b.limiter.Limit())*duration.Seconds(), math.MaxInt32))
}

// getStepBytes returns the bytes that one step aims to move.
func (b *ownerBudget) getStepBytes() int {
	if b.limitRatio.Load() >= burstFactor {
		return b.getBytesWithin(burstFactor * stepBudgetTime)
	}
	return b.getBytesWithin(stepBudgetTime)
}

// getWorkerCount keeps the burst within a small budget, although each step takes a key.
func (b *ownerBudget) getWorkerCount() int {
	return min(1+3*b.getBytesWithin(stepBudgetTime)/maxBytesPerKey, maxWorkerCount)
}

// reserveEstimate waits until the budget covers the deficit and estimate.
func (b *ownerBudget) reserveEstimate(ctx context.Context, estimate int) {
	// The bound keeps failed steps from accumulating credit for a burst.
	deficit := max(int(b.deficit.Swap(0)), -estimate/4)
	waitForBytes(ctx, b.runtime, b.limiter, deficit+estimate, rate.InfDuration)
}

// addDeficit records byteCount bytes that have moved without a reservation. A small deficit is reserved with
// the next estimate, and a large one at once.
func (b *ownerBudget) addDeficit(ctx context.Context, byteCount int) {
	if b.deficit.Add(int64(byteCount)) > int64(b.getStepBytes()) {
		b.reserveEstimate(ctx, 0)
	}
}

// addSurveyBytes is addDeficit at the budget's limit. A survey has the same size on any node that
// has bindings, so it would delay the repair of a small one for many seconds at its own rate.
func (b *ownerBudget) addSurveyBytes(ctx context.Context, byteCount int) {
	b.addDeficit(ctx, byteCount/int(max(b.limitRatio.Load(), 1)))
}

// intakePacer spreads the batches of one target over time. All owners send their orders
// to a replacement, which would otherwise fetch them in a burst after each stall.
// A nil intakePacer never waits.
type intakePacer struct {
	runtime timing.Runtime
	limiter *rate.Limiter
	// bytesPerOrder is a moving average.
	bytesPerOrder atomic.Int64
}

func newIntakePacer(runtime timing.Runtime, groupBytesPerSecond float64) *intakePacer {
	// The burst covers the lateness of a timer.
	burstBytes := max(budgetBurstBytes, min(groupBytesPerSecond/50, 1<<30))
	return &intakePacer{runtime: runtime, limiter: rate.NewLimiter(rate.Limit(groupBytesPerSecond*intakeFraction), int(burstBytes))}
}

func (p *intakePacer) waitForOrders(ctx context.Context, orderCount int) {
	if p != nil {
		waitForBytes(ctx, p.runtime, p.limiter, orderCount*int(p.bytesPerOrder.Load()), maxIntakeDelay)
	}
}

func (p *intakePacer) recordOrders(orderCount, byteCount int) {
	if p != nil && orderCount > 0 {
		p.bytesPerOrder.Store((7*p.bytesPerOrder.Load() + int64(byteCount/orderCount)) / 8)
	}
}
