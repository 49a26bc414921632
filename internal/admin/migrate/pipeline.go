package migrate

import (
	"context"
	"sync"
	"time"

	"github.com/wayward-custody/sharevault/client"
	"github.com/wayward-custody/sharevault/internal/cluster/bulk"
)

// windowFactor times the concurrency bounds the inputs between the oldest
// unfinished one and the newest, and so the secrets in memory.
const windowFactor = 8

// Limits bound the load and the duration of an import or export.
type Limits struct {
	// Concurrency is the number of secrets in progress.
	Concurrency int
	// RetryTimeout is how long one operation is retried while a server is unavailable.
	RetryTimeout time.Duration
	// Throttle, if set, limits the secrets in progress further, and their rate.
	Throttle *bulk.Throttle
}

func (l *Limits) getThrottle() *bulk.Throttle {
	if l.Throttle != nil {
		return l.Throttle
	}
	return bulk.NewThrottle(bulk.Limits{Concurrency: l.Concurrency})
}

type pipelineJob[Input, Output any] struct {
	input  Input
	output Output
	err    error
	done   chan struct{}
}

// runPipeline transforms the inputs of produce concurrently, and passes the
// outputs to consume in the order of the inputs, on the calling goroutine. It
// stops at the first error in that order. It does not wait for produce after an
// error, because produce may be blocked on standard input.
func runPipeline[Input, Output any](ctx context.Context, concurrency int, produce func(context.Context, func(Input) error) error,
	transform func(context.Context, Input) (Output, error), consume func(Output) error,
) error {
	ctx, cancel := context.WithCancel(ctx)
	var workers sync.WaitGroup
	defer workers.Wait()
	defer cancel()
	windowSize := windowFactor * concurrency
	ordered, unstarted := make(chan *pipelineJob[Input, Output], windowSize), make(chan *pipelineJob[Input, Output], windowSize+1)
	var produceErr error
	go func() {
		defer close(ordered)
		produceErr = produce(ctx, func(input Input) error {
			job := &pipelineJob[Input, Output]{input: input, done: make(chan struct{})}
			select {
			case ordered <- job:
				unstarted <- job // It has room for every job that is in ordered or being consumed.
				return nil
			case <-ctx.Done():
				return context.Cause(ctx)
			}
		})
	}()
	for range concurrency {
		workers.Go(func() {
			for job := receiveValue(ctx, unstarted); job != nil; job = receiveValue(ctx, unstarted) {
				job.output, job.err = transform(ctx, job.input)
				close(job.done)
			}
		})
	}
	for job := receiveValue(ctx, ordered); job != nil; job = receiveValue(ctx, ordered) {
		if receiveValue(ctx, job.done); ctx.Err() != nil {
			break
		}
		if job.err != nil {
			return job.err
		}
		if err := consume(job.output); err != nil {
			return err
		}
	}
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return produceErr
}

// receiveValue returns the zero value if channel is closed or ctx has ended.
func receiveValue[T any](ctx context.Context, channel <-chan T) (value T) {
	if ctx.Err() == nil {
		select {
		case value = <-channel:
		case <-ctx.Done():
		}
	}
	return value
}

// retryOperation repeats operation while it is unavailable or indeterminate, for at most timeout.
func retryOperation[T any](
	ctx context.Context, timeout time.Duration, operation func() (T, error),
) (result T, err error) {
	err = bulk.RetryOperation(ctx, timeout, client.IsTransient, func() (err error) {
		result, err = operation()
		return err
	})
	if client.IsTransient(err) && ctx.Err() != nil {
		err = context.Cause(ctx)
	}
	return result, err
}

// retryThrottled is [retryOperation] with a slot of throttle, which may be nil, for each attempt.
func retryThrottled[T any](
	ctx context.Context, throttle *bulk.Throttle, timeout time.Duration, operation func() (T, error),
) (T, error) {
	return retryOperation(ctx, timeout, func() (result T, err error) {
		if throttle != nil {
			if err := throttle.AcquireSlot(ctx, 1); err != nil {
				return result, err
			}
			defer throttle.ReleaseSlot()
		}
		return operation()
	})
}
