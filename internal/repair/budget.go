package repair

import (
	"context"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
)

const (
	// budgetBurstBytes is the largest charge that a limiter takes at once.
	budgetBurstBytes = 64 << 10
	// intakeFraction is the part of the group's budget that one target may receive.
	// Inventories and orders use the rest.
	intakeFraction = 0.95
	// maxIntakeDelay keeps a rebuild well within stepTimeout when the budget is small.
	maxIntakeDelay = time.Second
)

// waitForBytes takes byteCount tokens from limiter, and waits until it has covered them.
func waitForBytes(ctx context.Context, limiter *rate.Limiter, byteCount int, maxDelay time.Duration) {
	var delay time.Duration
	for now := time.Now(); byteCount > 0 && delay < maxDelay; byteCount -= budgetBurstBytes {
		reservation := limiter.ReserveN(now, min(byteCount, budgetBurstBytes))
		if delay = reservation.DelayFrom(now); delay > maxDelay {
			reservation.CancelAt(now)
		}
	}
	if delay > 0 {
		sleep(ctx, min(delay, maxDelay))
	}
}

// intakePacer spreads the batches of one target over time. All owners send their orders
// to a replacement, which would otherwise fetch them in a burst after each stall.
// A nil intakePacer never waits.
type intakePacer struct {
	limiter *rate.Limiter
	// bytesPerOrder is a moving average.
	bytesPerOrder atomic.Int64
}

func newIntakePacer(groupBytesPerSecond float64) *intakePacer {
	// The burst covers the lateness of a timer.
	burstBytes := max(budgetBurstBytes, min(groupBytesPerSecond/50, 1<<30))
	return &intakePacer{limiter: rate.NewLimiter(rate.Limit(groupBytesPerSecond*intakeFraction), int(burstBytes))}
}

func (p *intakePacer) waitForOrders(ctx context.Context, orderCount int) {
	if p != nil {
		waitForBytes(ctx, p.limiter, orderCount*int(p.bytesPerOrder.Load()), maxIntakeDelay)
	}
}

func (p *intakePacer) recordOrders(orderCount, byteCount int) {
	if p != nil && orderCount > 0 {
		p.bytesPerOrder.Store((7*p.bytesPerOrder.Load() + int64(byteCount/orderCount)) / 8)
	}
}
