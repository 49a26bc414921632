package cli

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"sync"
	"sync/atomic"
	"time"
)

// blockedWriteTimeout is how long a write may block once the command is canceled.
const blockedWriteTimeout = 2 * time.Second

// unresponsiveTimeout is how long a canceled command that has never used its context may still run.
const unresponsiveTimeout = 5 * time.Second

// observedContext records whether anything has asked for its cancellation.
type observedContext struct {
	context.Context
	isObserved atomic.Bool
}

func (c *observedContext) Done() <-chan struct{} {
	c.isObserved.Store(true)
	return c.Context.Done()
}

func (c *observedContext) Err() error {
	c.isObserved.Store(true)
	return c.Context.Err()
}

// resetContextUse lets [callUnlessUnresponsive] abandon a command until it uses ctx again. The
// command must have finished all that it began with ctx.
func resetContextUse(ctx context.Context) {
	if observed, isObserved := ctx.(*observedContext); isObserved {
		observed.isObserved.Store(false)
	}
}

// callUnlessUnresponsive abandons call if it has not used its context unresponsiveTimeout after ctx
// has ended, as while it reads a configuration from a pipe or waits for a lock.
func callUnlessUnresponsive[T any](ctx context.Context, call func(context.Context) (T, error)) (T, error) {
	observed := &observedContext{Context: ctx}
	abandonment, abandon := context.WithCancelCause(context.WithoutCancel(ctx))
	defer abandon(nil)
	defer context.AfterFunc(ctx, func() {
		time.AfterFunc(unresponsiveTimeout, func() {
			if !observed.isObserved.Load() {
				abandon(context.Cause(ctx))
			}
		})
	})()
	return callUntilCanceled(abandonment, func() (T, error) { return call(observed) })
}

// callUntilCanceled returns the result of call, or the cause of ctx if that ends first. call then
// continues in the background, because a blocked system call cannot be interrupted.
func callUntilCanceled[T any](ctx context.Context, call func() (T, error)) (T, error) {
	var value, zero T
	finished := make(chan error, 1)
	go func() {
		var err error
		value, err = call()
		finished <- err
	}()
	select {
	case err := <-finished:
		return value, err
	case <-ctx.Done():
		return zero, context.Cause(ctx)
	}
}

// cancelableWriter keeps a full pipe from delaying the end of a canceled command. Output that
// makes progress, such as a final report, is still written.
type cancelableWriter struct {
	ctx    context.Context
	output io.Writer

	mutex sync.Mutex
	// abandonedErr is set once a write was abandoned, so that no later one overtakes it.
	abandonedErr error
}

func (w *cancelableWriter) Write(data []byte) (int, error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.abandonedErr != nil {
		return 0, w.abandonedErr
	}
	writeContext, cancel := context.WithCancel(context.WithoutCancel(w.ctx))
	defer cancel()
	defer context.AfterFunc(w.ctx, func() { time.AfterFunc(blockedWriteTimeout, cancel) })()
	copied := bytes.Clone(data) // An abandoned write outlives this call.
	size, err := callUntilCanceled(writeContext, func() (int, error) {
		defer clear(copied)
		return w.output.Write(copied)
	})
	if err != nil && writeContext.Err() != nil {
		w.abandonedErr = fmt.Errorf("the output is blocked: %w", context.Cause(w.ctx))
		return size, w.abandonedErr
	}
	return size, err
}
