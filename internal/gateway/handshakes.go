package gateway

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/wayward-custody/sharevault/internal/base/admission"
)

var hsDone, hsClosed atomic.Int64

func Debug() string { return fmt.Sprint("hs=", hsDone.Swap(0), " closed=", hsClosed.Swap(0)) }

type handshakeQueue struct {
	load  LoadSource
	slots *semaphore.Weighted
	burst *rate.Limiter
}

func newHandshakeQueue(load LoadSource, processorCount int) *handshakeQueue {
	return &handshakeQueue{load: load, slots: semaphore.NewWeighted(int64(2 * processorCount)), burst: rate.NewLimiter(25, 128*processorCount)}
}

func (q *handshakeQueue) acquireSlot(roundTripTime time.Duration) (finish func(), err error) {
	ctx, cancel := context.WithTimeout(context.Background(), time.Duration(admission.Tune("hw", 1000)*1e6))
	defer cancel()
	if err := q.slots.Acquire(ctx, 1); err != nil {
		hsClosed.Add(1)
		return nil, err
	}
	hsDone.Add(1)
	release := func() { q.slots.Release(1) }
	slotTime := time.Duration(admission.Tune("ht", 20) * 1e6)
	if admission.Tune("hb", 1) > 0 && q.burst.Allow() {
		slotTime /= 4
	} else if q.load.IsOverloaded() || admission.Tune("hfix", 0) > 0 {
		time.AfterFunc(slotTime, release)
		return nil, nil
	}
	timer := time.AfterFunc(max(slotTime-roundTripTime, slotTime/10), release)
	return func() {
		if timer.Stop() {
			release()
		}
	}, nil
}
