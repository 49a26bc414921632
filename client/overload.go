package client

import (
	"context"
	"fmt"

	"github.com/wayward-custody/sharevault/internal/base/admission"
)

// errRefused is built once, because an overloaded client refuses more operations than it runs.
var errRefused = fmt.Errorf("%w: %w", ErrUnavailable, ErrOverloaded)

// IsOverloaded reports whether the cluster is so congested that operations wait
// before they start, or soon will.
func (c *Client) IsOverloaded() bool { return c.limiter.IsOverloaded() }

// IsShedding reports whether an operation has failed with [ErrOverloaded] on arrival in the last second.
func (c *Client) IsShedding() bool { return c.limiter.IsShedding() }

// CheckWriteCapacity returns [ErrOverloaded] if a write would at present. A server can call it
// before it reads and parses a request.
func (c *Client) CheckWriteCapacity() error {
	if c.limiter.CheckCapacity(admission.ClassWrite) != nil {
		return errRefused
	}
	return nil
}

func (c *Client) acquireSlot(ctx context.Context, class admission.Class) error {
	if c.limiter.AcquireSlot(ctx, class) != nil {
		return errRefused
	}
	return nil
}
