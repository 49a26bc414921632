package bulk

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"github.com/wayward-custody/sharevault/internal/base/timing"
)

const (
	minRetryDelay = 100 * time.Millisecond
	maxRetryDelay = 4 * time.Second
	// MinPassInterval is the least wait of [RepeatPasses]. Up to maxPassInterval, it waits as long as a pass took.
	MinPassInterval = 100 * time.Millisecond
	maxPassInterval = time.Second
)

// ErrStalled reports passes that made no progress for their stall timeout.
var ErrStalled = errors.New("the job made no progress")

// backoff doubles the delay between the attempts of one operation.
type backoff struct {
	timeout  time.Duration
	deadline time.Time
	delay    time.Duration
}

// waitForRetry returns false if timeout has passed since its first call, or ctx ends.
func (b *backoff) waitForRetry(ctx context.Context) bool {
	if b.deadline.IsZero() {
		b.deadline = time.Now().Add(b.timeout)
	}
	b.delay = min(max(2*b.delay, minRetryDelay), maxRetryDelay)
	remaining := time.Until(b.deadline)
	// The jitter separates items that failed together.
	return remaining > 0 && timing.SleepFor(ctx, min(b.delay+rand.N(b.delay/2), remaining)) == nil
}

// RetryOperation repeats operation while its error is transient, for up to timeout after the first failure.
func RetryOperation(
	ctx context.Context, timeout time.Duration, isTransient func(error) bool, operation func() error,
) error {
	for retries := (backoff{timeout: timeout}); ; {
		if err := operation(); err == nil || !isTransient(err) || !retries.waitForRetry(ctx) {
			return err
		}
	}
}

// PassResult is what one pass of [RepeatPasses] found.
type PassResult struct{ IsDone, HasProgressed bool }

// RepeatPasses calls runPass until the job is done or it fails. It returns [ErrStalled] if no pass has progressed
// for stallTimeout, which starts at the end of the first pass.
func RepeatPasses(ctx context.Context, stallTimeout time.Duration, runPass func() (PassResult, error)) error {
	var progressTime time.Time
	for {
		startTime := time.Now()
		result, err := runPass()
		switch {
		case ctx.Err() != nil:
			return context.Cause(ctx)
		case err != nil || result.IsDone:
			return err
		case progressTime.IsZero() || result.HasProgressed:
			progressTime = time.Now()
		case time.Since(progressTime) >= stallTimeout:
			return ErrStalled
		}
		if timing.SleepFor(ctx, min(max(time.Since(startTime), MinPassInterval), maxPassInterval)) != nil {
			return context.Cause(ctx)
		}
	}
}
