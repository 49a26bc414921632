package repair

import (
	"context"
	"math"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/wayward-custody/sharevault/internal/base/timing"
	"github.com/wayward-custody/sharevault/internal/core/placement"
)

const (
	// budgetBurstBytes is the largest charge that a limiter takes at once.
	budgetBurstBytes = 64 << 10
	// intakeFraction is the part of the group's budget that one target may receive.
	// Inventories and orders use the rest.
	intakeFraction = 0.95
	// maxIntakeDelay keeps a rebuild well within stepTimeout when the budget is small.
	maxIntakeDelay = time.Second
	// budgetFraction leaves room for the owners' steps that coincide in one second.
	budgetFraction = 0.95
	// maxOwnerCount divides the budget of a whole group. A replacement lacks no item of
	// the keys that it owns, so usually 9 owners work. With 10, the rate is 6% above the budget.
	maxOwnerCount = placement.GroupSize - 1
	// stepBudgetTime is the part of an owner's budget that one step aims to use. A step
	// costs about 25 exchanges and 18 syncs at any size, and its bytes move in one burst.
	stepBudgetTime = 100 * time.Millisecond
	// burstFactor enlarges the steps of a pace that is at least as far below its limit. Their fixed cost would
	// otherwise be most of the repair of a small node.
	burstFactor = 4
	// An owner takes no survey while its scan debt exceeds its budget for maxSurveyDebtTime. It forgets a debt beyond
	// maxScanDebtTime, which could no longer protect a link.
	maxSurveyDebtTime = 2 * time.Second
	maxScanDebtTime   = 10 * time.Second
)

// The default budget rebuilds a node of any size up to a full one in the same time. The risk of a loss
// depends on that time, and the delay of requests on the rate. See journal/repair-pace.md.
const (
	defaultRepairSeconds = 21
	minDefaultPace       = 10_000_000
	maxDefaultPace       = 360_000_000
	// A node with more than maxPacedRecordCount records repairs as many items a second as one of that size,
	// because each item costs the same CPU time.
	maxPacedRecordCount = 3_200_000
	// repairBytesPerRecord is for secrets of the reference sizes. A replacement has its records before its items.
	repairBytesPerRecord = 950
	// Three helpers also send what a node stores beyond referenceRecordBytes.
	repairBytesPerStoredByte = 3
	referenceRecordBytes     = 750
)

// Budget is the repair traffic of one group, in bytes per second.
type Budget struct {
	// Pace is the rate at which the members work together.
	Pace float64
	// Limit bounds what one member receives. It is at least Pace, and never changes.
	Limit float64
}

// NodeSize is what one member stores.
type NodeSize struct {
	RecordCount, ItemCount int
	LiveBytes              int64
}

// countWrites estimates the latest and retained writes of the records. It is at least their number.
func (s NodeSize) countWrites() int {
	return max(s.RecordCount, s.ItemCount*placement.GroupSize/placement.SlotsPerStripe)
}

// EstimateLatestBytes returns the part of LiveBytes that belongs to latest versions. Retained ones must not
// raise the budget: they take longer instead, so that they delay no request more.
func (s NodeSize) EstimateLatestBytes() int64 {
	return int64(float64(s.LiveBytes) * float64(s.RecordCount) / float64(max(s.countWrites(), 1)))
}

// EstimateLoadedRecords returns the record count for [GetDefaultDelay]. A retained write counts as half a record,
// which keeps the delay at over twice the time of a restart.
func (s NodeSize) EstimateLoadedRecords() int { return (s.RecordCount + s.countWrites()) / 2 }

// GetDefaultBudget returns the budget of a group whose members each store recordCount
// records, and storedBytes in all.
func GetDefaultBudget(recordCount int, storedBytes int64) Budget {
	extraBytes := max(storedBytes-int64(recordCount)*referenceRecordBytes, 0)
	byteCount := float64(recordCount)*repairBytesPerRecord + float64(extraBytes)*repairBytesPerStoredByte
	seconds := defaultRepairSeconds * max(float64(recordCount)/maxPacedRecordCount, 1)
	return Budget{Pace: min(max(byteCount/seconds, minDefaultPace), maxDefaultPace), Limit: maxDefaultPace}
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
	// scanDebt is the bytes of comparisons and surveys that have yet to be reserved.
	scanDebt atomic.Int64
	// mayBurst is true if burstFactor applies.
	mayBurst atomic.Bool
}

// setGroupBudget gives this owner its part of the budget of a group with memberCount members.
func (b *ownerBudget) setGroupBudget(budget Budget, memberCount int) {
	ownerCount := float64(min(memberCount, maxOwnerCount))
	b.limiter.SetLimitAt(b.runtime.GetTime(), rate.Limit(budgetFraction*budget.Pace/ownerCount))
	b.mayBurst.Store(budget.Limit >= burstFactor*budget.Pace)
}

// getBytesWithin returns the bytes that the owner may move in duration.
func (b *ownerBudget) getBytesWithin(duration time.Duration) int {
	return int(min(float64(b.limiter.Limit())*duration.Seconds(), math.MaxInt32))
}

// getStepBytes returns the bytes that one step aims to move.
func (b *ownerBudget) getStepBytes() int {
	if b.mayBurst.Load() {
		return b.getBytesWithin(burstFactor * stepBudgetTime)
	}
	return b.getBytesWithin(stepBudgetTime)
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

// addScanDebt records byteCount bytes of a comparison or a survey.
//
// Invariant: that debt has at most one reservation at a time, of the size of a step. Steps therefore keep about half
// of the budget, however often new epochs start scans.
func (b *ownerBudget) addScanDebt(byteCount int) {
	b.scanDebt.Add(min(int64(byteCount), max(int64(b.getBytesWithin(maxScanDebtTime))-b.scanDebt.Load(), 0)))
}

func (b *ownerBudget) hasScanDebt() bool { return b.scanDebt.Load() > 0 }

func (b *ownerBudget) permitsSurvey() bool {
	return b.scanDebt.Load() <= int64(b.getBytesWithin(maxSurveyDebtTime))
}

// repayScanDebt returns once there is none, or ctx has ended. Calls must not be concurrent.
func (b *ownerBudget) repayScanDebt(ctx context.Context) {
	for b.hasScanDebt() && ctx.Err() == nil {
		byteCount := min(b.scanDebt.Load(), int64(max(b.getStepBytes(), 1)))
		waitForBytes(ctx, b.runtime, b.limiter, int(byteCount), rate.InfDuration)
		b.scanDebt.Add(-byteCount)
	}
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
