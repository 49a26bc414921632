package coordinator

import (
	"cmp"
	"context"

	"github.com/wayward-custody/sharevault/internal/base/timing"
	"github.com/wayward-custody/sharevault/internal/core/register"
)

type callerCheckKey struct{}

// WithCallerCheck returns a context for the writes of a remote caller, whose departure is noticed
// late. checkCaller returns nil if the caller still waited at some time during the call, and may block
// until its argument ends. Its error ends the context. It runs after the stores of a write, and before
// any check of parent. See [register.Writer.SetCallerCheck].
func WithCallerCheck(parent context.Context, checkCaller func(context.Context) error) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(parent)
	isWaiting := func() bool {
		if err := checkCaller(ctx); err != nil {
			cancel(timing.MarkOwnCause(err))
		}
		isParentWaiting, hasParentCheck := parent.Value(callerCheckKey{}).(func() bool)
		return ctx.Err() == nil && (!hasParentCheck || isParentWaiting())
	}
	return context.WithValue(ctx, callerCheckKey{}, isWaiting), func() { cancel(nil) }
}

// CheckCaller runs the checks of [WithCallerCheck] in ctx, for a change that no [register.Writer] makes.
func CheckCaller(ctx context.Context) error {
	if isWaiting, hasCheck := ctx.Value(callerCheckKey{}).(func() bool); hasCheck && !isWaiting() {
		return cmp.Or(timing.GetCause(ctx), context.Canceled)
	}
	return timing.GetCause(ctx)
}

func (e *execution) applyCallerCheck(ctx context.Context, writer *register.Writer) {
	isWaiting, hasCheck := ctx.Value(callerCheckKey{}).(func() bool)
	if !hasCheck {
		return
	}
	writer.SetCallerCheck(func(resume func()) {
		e.coordinator.runtime.StartTask(func() {
			if isWaiting() {
				e.stepOperation(resume)
			}
		})
	})
}
