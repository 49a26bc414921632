package migrate

import (
	"context"
	"fmt"
	"math"
	"sync"
	"time"

	"github.com/wayward-custody/sharevault/internal/base/timing"
)

const (
	// A block of minPenaltyDuration or more is a penalty for exceeding the rate limit.
	// A shorter one is the rest of the limit's interval, and costs no throughput.
	minPenaltyDuration = 2 * time.Second
	// The probes of a server that refuses are between minProbeInterval and maxProbeInterval apart.
	minProbeInterval = 50 * time.Millisecond
	maxProbeInterval = 2 * time.Second
	// minRequestRate is in requests per second.
	minRequestRate = 0.5
	// The rate rises by rateGrowthFactor after growthDelayFactor times the last penalty,
	// which bounds the share of the time that further penalties take.
	rateGrowthFactor  = 1.25
	growthDelayFactor = 10
)

// throttle paces the requests to a server with a rate limit. Vault announces neither
// the limit nor its block_interval by default, so it learns both from responses with
// status 429. While the server refuses, only occasional probes are sent.
type throttle struct {
	// turn is held by the request that is sent next.
	turn chan struct{}
	// blockTimeout is the longest block that is waited for.
	blockTimeout time.Duration

	mutex sync.Mutex
	// rate is in requests per second.
	rate          float64
	nextRequestAt time.Time
	// acceptedCount requests were accepted since resumedAt, the end of the last block.
	acceptedCount int
	resumedAt     time.Time
	// blockedAt is zero unless the server refuses.
	blockedAt   time.Time
	growsAt     time.Time
	lastPenalty time.Duration
	// err is set for good once a block has exceeded blockTimeout.
	err error
}

func newThrottle(blockTimeout time.Duration) *throttle {
	return &throttle{turn: make(chan struct{}, 1), blockTimeout: blockTimeout, rate: math.Inf(1), resumedAt: time.Now()}
}

// waitForTurn returns when a request may be sent.
func (t *throttle) waitForTurn(ctx context.Context) error {
	select {
	case t.turn <- struct{}{}:
		defer func() { <-t.turn }()
	case <-ctx.Done():
		return context.Cause(ctx)
	}
	for {
		delay, err := t.reserveRequest()
		if delay == 0 {
			return err
		}
		if err := timing.SleepFor(ctx, delay); err != nil {
			return err
		}
	}
}

// reserveRequest returns the time until the next request, or 0 if the caller sends it now.
func (t *throttle) reserveRequest() (time.Duration, error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	now := time.Now()
	if t.err != nil {
		return 0, t.err
	} else if now.Before(t.nextRequestAt) {
		return t.nextRequestAt.Sub(now), nil
	}
	interval := time.Duration(float64(time.Second) / t.rate)
	if !t.blockedAt.IsZero() {
		interval = max(interval, min(max(now.Sub(t.blockedAt)/4, minProbeInterval), maxProbeInterval))
	}
	t.nextRequestAt = now.Add(interval)
	return 0, nil
}

// recordRefusal ignores a request that was sent before the last block ended.
func (t *throttle) recordRefusal(sentAt time.Time) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if sentAt.Before(t.resumedAt) {
		return
	}
	if t.blockedAt.IsZero() {
		t.blockedAt, t.nextRequestAt = time.Now(), time.Now().Add(minProbeInterval)
	}
	if duration := time.Since(t.blockedAt); duration >= t.blockTimeout {
		t.err = fmt.Errorf("%w for %v", errRateLimited, duration.Round(time.Second))
	}
}

// recordAcceptance returns the new rate if the response ends a penalty, and otherwise 0.
func (t *throttle) recordAcceptance(sentAt time.Time) (loweredRate float64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	now := time.Now()
	switch {
	case t.blockedAt.IsZero() && now.After(t.growsAt):
		t.rate, t.growsAt = t.rate*rateGrowthFactor, now.Add(growthDelayFactor*t.lastPenalty)
	case !t.blockedAt.IsZero() && sentAt.After(t.blockedAt):
		// A block that began before the first accepted request says nothing about the limit.
		if penalty := now.Sub(t.blockedAt); penalty >= minPenaltyDuration && t.acceptedCount > 1 {
			acceptedRate := float64(t.acceptedCount) / max(t.blockedAt.Sub(t.resumedAt).Seconds(), 1)
			t.rate = max(min(t.rate/2, acceptedRate*3/4), minRequestRate)
			t.lastPenalty, t.growsAt, loweredRate = penalty, now.Add(growthDelayFactor*penalty), t.rate
		}
		t.blockedAt, t.resumedAt, t.acceptedCount = time.Time{}, now, 0
	}
	t.acceptedCount++
	return loweredRate
}
