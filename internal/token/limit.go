package token

import (
	"errors"
	"fmt"
	"math"
	"strconv"
	"sync/atomic"
	"time"
)

// RateLimit is the number of requests per second that each gateway admits for a token.
// A gateway also admits that many at once.
type RateLimit uint32

const (
	// DefaultRateLimit is the design load of two sites, which one gateway carries while its
	// neighbour is down. See journal/tokens.md.
	DefaultRateLimit RateLimit = 4000
	// Unlimited admits every request.
	Unlimited RateLimit = math.MaxUint32

	maxRateLimit  RateLimit = 1_000_000
	unlimitedText           = "unlimited"
)

// ErrRateLimited is the error of [Verifier.VerifyToken] for a request above the token's limit.
var ErrRateLimited = errors.New("token exceeds its rate limit")

// ParseRateLimit accepts the results of [RateLimit.String]. Its error does not quote text,
// which may be a token that was passed by mistake.
func ParseRateLimit(text string) (RateLimit, error) {
	if text == unlimitedText {
		return Unlimited, nil
	}
	value, err := strconv.ParseUint(text, 10, 32)
	if err != nil || value == 0 || value > uint64(maxRateLimit) {
		return 0, fmt.Errorf("rate limit must be 1 to %d requests per second, or %q", maxRateLimit, unlimitedText)
	}
	return RateLimit(value), nil
}

func (l RateLimit) String() string {
	if l == Unlimited {
		return unlimitedText
	}
	return strconv.FormatUint(uint64(l), 10)
}

// MarshalJSON returns a number, or null for [Unlimited].
func (l RateLimit) MarshalJSON() ([]byte, error) {
	if l == Unlimited {
		return []byte("null"), nil
	}
	return []byte(l.String()), nil
}

func (l RateLimit) isValid() bool { return l == Unlimited || l >= 1 && l <= maxRateLimit }

// Usage counts the requests of one token at one gateway.
type Usage struct {
	// AdmittedCount includes the requests that are then denied for a missing right.
	AdmittedCount, LimitedCount, DeniedCount atomic.Uint64
	// drainedAt is the time since the verifier's start at which the token has its whole burst again.
	drainedAt atomic.Int64
}

// admitRequest is the generic cell rate algorithm. Unlike rate.Limiter it takes no lock, on which
// all requests of a gateway's busiest token would queue.
func (u *Usage) admitRequest(limit RateLimit, now time.Duration) bool {
	for limit != Unlimited {
		previous := u.drainedAt.Load()
		next := max(time.Duration(previous), now) + time.Second/time.Duration(limit)
		if next-now > time.Second {
			u.LimitedCount.Add(1)
			return false
		}
		if u.drainedAt.CompareAndSwap(previous, int64(next)) {
			break
		}
	}
	u.AdmittedCount.Add(1)
	return true
}

// GetUsage returns nil unless a [Verifier] has returned r from its table.
func (r *Record) GetUsage() *Usage { return r.usage }

// CountDenial records that a request with the token was denied.
func (r *Record) CountDenial() {
	if r.usage != nil {
		r.usage.DeniedCount.Add(1)
	}
}
