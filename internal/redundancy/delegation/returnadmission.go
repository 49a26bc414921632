package delegation

import (
	"context"
	"time"

	"github.com/wayward-custody/sharevault/internal/cluster/bulk"
)

const (
	// maxReturnCount bounds the handoffs that a yielding worker ends at once.
	maxReturnCount = 256
	// These rates of one worker bound the tail latency of clients, which rises long before a queue stands. An idle worker
	// cannot see the clients of others. The rate of an overloaded one only lets a move of key ranges end under any load.
	idleReturnsPerSecond       = 400
	busyReturnsPerSecond       = 128
	overloadedReturnsPerSecond = 4
	// maxReturnQueueingDelay is above the standing delay of the slowest group in a cluster that has spare capacity.
	maxReturnQueueingDelay = 10 * time.Millisecond
)

// ClientLoad describes the clients of a worker's process.
type ClientLoad interface {
	// IsIdle reports whether the process serves no client.
	IsIdle() bool
	// IsOverloaded reports whether their operations wait or are refused.
	IsOverloaded() bool
}

// returnAdmission decides when returns start.
type returnAdmission interface {
	// admitReturns waits until up to waitingCount returns may start, and returns their number. That is 0 only after ctx
	// has ended. Each of them must end with a call of ReleaseSlot.
	admitReturns(ctx context.Context, waitingCount int) (admittedCount int)
	ReleaseSlot()
}

type unlimitedAdmission struct{}

func (unlimitedAdmission) admitReturns(_ context.Context, waitingCount int) int {
	return min(waitingCount, bulk.MaxBatchSize)
}

func (unlimitedAdmission) ReleaseSlot() {}

// yieldingAdmission admits returns at a rate that depends on the clients of the process, and fewer while
// a queue stands in any group.
type yieldingAdmission struct {
	*bulk.Throttle
	// load is nil in a process that cannot have clients.
	load ClientLoad
}

func newReturnLimits() bulk.Limits {
	return bulk.Limits{
		Concurrency: maxReturnCount, Rate: busyReturnsPerSecond, Burst: bulk.MaxBatchSize,
		MaxQueueingDelay: maxReturnQueueingDelay, IgnoresJitter: true,
	}
}

func (a *yieldingAdmission) admitReturns(ctx context.Context, waitingCount int) int {
	switch {
	case a.load != nil && a.load.IsOverloaded():
		a.SetRate(overloadedReturnsPerSecond)
		waitingCount = 1
	case a.load != nil && a.load.IsIdle():
		a.SetRate(idleReturnsPerSecond)
	default:
		a.SetRate(busyReturnsPerSecond)
	}
	admittedCount, _ := a.AcquireSlots(ctx, waitingCount, func(int) int { return 1 }) // It fails only with ctx.
	return admittedCount
}
