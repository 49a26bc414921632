package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/wayward-custody/sharevault/internal/core/register"
)

// indeterminateError is the [ErrIndeterminate] of a write whose items are durable.
type indeterminateError struct {
	path    string
	command register.Command
}

func (e *indeterminateError) Error() string {
	return fmt.Sprintf("%v: it may take effect, even later, until a check-and-set of %q succeeds", ErrIndeterminate, e.path)
}

func (e *indeterminateError) Unwrap() error { return ErrIndeterminate }

// SettleWrite finishes the put, check-and-set or action that failed with writeErr,
// an [ErrIndeterminate], and returns what that call would have returned. The write
// takes effect at most once, however often it is settled. If a check-and-set has
// succeeded instead, the write has no effect, and the error is [ErrUnavailable].
//
// It returns writeErr if that is another error, if no write quorum decides before
// ctx ends, or if the write is so old that its outcome is no longer recorded.
func (c *Client) SettleWrite(ctx context.Context, writeErr error) (Metadata, error) {
	write, isIndeterminate := errors.AsType[*indeterminateError](writeErr)
	if !isIndeterminate || ctx.Err() != nil {
		return Metadata{}, writeErr
	}
	ctx, cancel := applyDefaultTimeout(ctx)
	defer cancel()
	switch result := c.coordinator.SettleCommand(ctx, write.path, write.command); result.Status {
	case register.StatusApplied:
		return newWriteMetadata(&result, cmp.Or(write.command.ImportedAt, write.command.IssuedAt)), nil
	case register.StatusConflict:
		return Metadata{}, newConflictError(&write.command, &result)
	case register.StatusSuperseded:
		return Metadata{}, fmt.Errorf("%w: the write has no effect, because a check-and-set of %q has settled it", ErrUnavailable, write.path)
	default:
		return Metadata{}, writeErr
	}
}
