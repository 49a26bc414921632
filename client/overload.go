package client

import (
	"context"
	"fmt"
	"time"

	"github.com/wayward-custody/sharevault/internal/base/admission"
)

// errRefused is built once, because an overloaded client refuses more operations than it runs.
var errRefused = fmt.Errorf("%w: %w", ErrUnavailable, ErrOverloaded)

// IsOverloaded reports whether the cluster is so congested that operations wait
// before they start, or soon will.
func (c *Client) IsOverloaded() bool { return c.limiter.IsOverloaded() }

func (c internals) GetLimiter() *admission.Limiter { return c.limiter }

// getCongestion counts only a part of the delay of the writes' calls, because that includes a sync even without a queue.
func (c *Client) getCongestion(class admission.Class) time.Duration {
	const writeDelayDivisor = 4
	readDelay, writeDelay := c.coordinator.GetReplyDelays()
	if class == admission.ClassRead {
		return readDelay
	}
	return max(readDelay, writeDelay/writeDelayDivisor)
}

func (c *Client) acquireSlot(ctx context.Context, class admission.Class) error {
	if c.limiter.AcquireSlot(ctx, class) != nil {
		return errRefused
	}
	return nil
}
