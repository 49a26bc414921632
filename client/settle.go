package client

import (
	"context"
	"errors"
	"fmt"
	"time"

	"sharevault/internal/register"
	"sharevault/internal/timing"
)

// settleRetryDelay is the wait after an attempt that found no write quorum.
const settleRetryDelay = 100 * time.Millisecond

// indeterminateError is the [ErrIndeterminate] of a write whose items are durable.
type indeterminateError struct {
	path    string
	command register.Command
}

func (e *indeterminateError) Error() string {
	return fmt.Sprintf("%v: read %q to learn whether the write took effect", ErrIndeterminate, e.path)
}

func (e *indeterminateError) Unwrap() error { return ErrIndeterminate }

// SettleWrite finishes the put, check-and-set or action that failed with writeErr,
// an [ErrIndeterminate], and returns what that call would have returned. The write
// takes effect at most once, however often it is settled.
//
// It returns writeErr if that is another error, if no write quorum decides before
// ctx ends, or if the write is so old that its outcome is no longer recorded.
func (c *Client) SettleWrite(ctx context.Context, writeErr error) (Metadata, error) {
	write, isIndeterminate := errors.AsType[*indeterminateError](writeErr)
	if !isIndeterminate {
		return Metadata{}, writeErr
	}
	ctx, cancel := applyDefaultTimeout(ctx)
	defer cancel()
	for {
		result := c.coordinator.SubmitCommand(ctx, write.path, write.command, 0)
		switch result.Status {
		case register.StatusApplied:
			return Metadata{Version: result.Version, CreatedAt: convertTimestamp(write.command.IssuedAt)}, nil
		case register.StatusConflict:
			return Metadata{}, newConflictError(&write.command, result.Version)
		default:
		}
		if result.Decision != nil {
			return Metadata{}, writeErr // The command is fenced.
		}
		if timing.SleepFor(ctx, settleRetryDelay) != nil {
			return Metadata{}, writeErr
		}
	}
}
