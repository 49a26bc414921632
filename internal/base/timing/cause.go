package timing

import (
	"context"
	"errors"
	"fmt"
)

type ownCauseError struct{ error }

// MarkOwnCause returns a cause of cancellation that describes every operation under the canceled context.
// [GetCause] returns err for it.
func MarkOwnCause(err error) error { return ownCauseError{err} }

// GetCause returns nil until ctx ends, and then its error with the text of its cause.
//
// Invariant: a caller's cause never classifies the error of an operation. Under an errgroup it is the error of
// another operation, whose "not found" or "indeterminate" would be taken for that of this one.
func GetCause(ctx context.Context) error {
	cause := context.Cause(ctx)
	if own, isOwn := cause.(ownCauseError); isOwn { //nolint:errorlint // A wrapped one is that of another operation.
		return own.error
	}
	if cause == nil || errors.Is(ctx.Err(), cause) {
		return cause
	}
	return fmt.Errorf("%w: %s", ctx.Err(), cause.Error())
}
