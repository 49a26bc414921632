package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/wayward-custody/sharevault/internal/base/admission"
	"github.com/wayward-custody/sharevault/internal/core/register"
)

// indeterminateError is the [ErrIndeterminate] of a write whose items are durable.
type indeterminateError struct {
	path    string
	command register.Command
	// unverifiedVersion is nonzero if the write has taken effect at that version, but its items are lost or may be.
	unverifiedVersion uint64
}

func newIndeterminateError(path string, result *register.WriterResult) *indeterminateError {
	err := &indeterminateError{path: path, command: result.Command}
	if result.Decision != nil && result.Decision.Status == register.StatusUnverified {
		err.unverifiedVersion = result.Version
	}
	return err
}

func (e *indeterminateError) Error() string {
	if e.unverifiedVersion != 0 {
		return fmt.Sprintf("%v: it is not saved, because too few nodes hold its items of version %d of %q; write it again",
			ErrIndeterminate, e.unverifiedVersion, e.path)
	}
	return fmt.Sprintf("%v: it may take effect, even later, until a check-and-set of %q succeeds", ErrIndeterminate, e.path)
}

func (e *indeterminateError) Unwrap() error { return ErrIndeterminate }

// SettleWrite finishes the put, check-and-set or action that failed with writeErr,
// an [ErrIndeterminate], and returns what that call would have returned. The write
// takes effect at most once, however often it is settled. If a check-and-set has
// succeeded instead, the write has no effect, and the error is [ErrUnavailable].
//
// It returns writeErr if that is another error, if no write quorum decides before
// ctx ends, or if the write is so old that its outcome is no longer recorded. A put that has taken effect
// but has lost its items also stays [ErrIndeterminate].
func (c *Client) SettleWrite(ctx context.Context, writeErr error) (Metadata, error) {
	write, isIndeterminate := errors.AsType[*indeterminateError](writeErr)
	if !isIndeterminate || ctx.Err() != nil {
		return Metadata{}, writeErr
	}
	ctx, cancel := c.applyDefaultTimeout(ctx)
	defer cancel()
	// An unsettled write keeps its slot, and is never refused.
	if err := c.acquireSlot(admission.WithExemption(ctx), admission.ClassWrite); err != nil {
		return Metadata{}, writeErr
	}
	defer c.limiter.ReleaseSlot(ctx, admission.ClassWrite)
	switch result := c.coordinator.SettleCommand(ctx, write.path, write.command); result.Status {
	case register.StatusApplied:
		return newWriteMetadata(&result, cmp.Or(write.command.ImportedAt, write.command.IssuedAt)), nil
	case register.StatusConflict:
		return Metadata{}, newConflictError(&write.command, &result)
	case register.StatusSuperseded:
		return Metadata{}, fmt.Errorf("%w: the write has no effect, because a check-and-set of %q has settled it", ErrUnavailable, write.path)
	default:
		if settled := newIndeterminateError(write.path, &result); settled.unverifiedVersion != 0 {
			return Metadata{}, settled
		}
		return Metadata{}, writeErr
	}
}
