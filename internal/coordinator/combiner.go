package coordinator

import (
	"context"
	"slices"
	"sync"

	"sharevault/internal/register"
)

type readFunc = func(context.Context) *register.ReaderResult

// readCombiner runs one read of a path at a time, and answers all callers that arrive
// meanwhile with the next one. That read starts after each of them has arrived, so its
// result is linearizable for all. See journal/contended-reads.md.
type readCombiner struct {
	mutex sync.Mutex
	// waiters has an entry for each path with a read in progress.
	waiters map[string][]readWaiter
}

type readWaiter struct {
	ctx     context.Context
	results chan *register.ReaderResult
}

// readPath returns the result of read, or of an equivalent call. The caller owns its secret.
func (c *readCombiner) readPath(ctx context.Context, path string, read readFunc) *register.ReaderResult {
	c.mutex.Lock()
	waiters, isActive := c.waiters[path]
	if !isActive {
		c.waiters[path] = nil
		c.mutex.Unlock()
		defer c.startNextRead(path, read)
		return read(ctx)
	}
	results := make(chan *register.ReaderResult)
	c.waiters[path] = append(waiters, readWaiter{ctx, results})
	c.mutex.Unlock()
	select {
	case <-ctx.Done():
		return new(register.ReaderResult)
	case result := <-results:
		if !result.IsAnswered {
			return read(ctx) // The shared read ended with the context of another caller.
		}
		return result
	}
}

func (c *readCombiner) startNextRead(path string, read readFunc) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	waiters := c.waiters[path]
	if len(waiters) == 0 {
		delete(c.waiters, path)
		return
	}
	c.waiters[path] = nil
	go func() {
		result := read(waiters[len(waiters)-1].ctx)
		c.startNextRead(path, read)
		for _, waiter := range waiters {
			waiter.deliverCopy(*result)
		}
		clear(result.Secret)
	}()
}

func (w readWaiter) deliverCopy(result register.ReaderResult) {
	result.Secret = slices.Clone(result.Secret)
	select {
	case w.results <- &result:
	case <-w.ctx.Done():
		clear(result.Secret)
	}
}
