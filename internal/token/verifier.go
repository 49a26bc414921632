package token

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

	"sharevault/internal/admission"
)

const (
	// RefreshInterval separates a gateway's reads of the table.
	RefreshInterval = time.Second
	// DefaultMaxAge is the default age beyond which a copy of the table is unusable.
	DefaultMaxAge = 30 * time.Second

	// minRefreshInterval bounds the reads that requests with unknown tokens cause.
	minRefreshInterval = 100 * time.Millisecond
	// At most maxWaiterCount requests wait for a refresh, each for up to waitTimeout.
	maxWaiterCount = 256
	waitTimeout    = 2 * time.Second
)

// Errors of [Verifier.VerifyToken].
var (
	ErrUnknown     = errors.New("token is missing, unknown or revoked")
	ErrExpired     = errors.New("token has expired")
	ErrUnavailable = errors.New("cannot verify the token: the gateway has no current token table")
)

// snapshot is an immutable copy of the table.
type snapshot struct {
	// A lookup's duration depends on the digest, which reveals nothing about a token.
	records map[digest]*Record
	state   tableState
	// readAt is the start of the read, so the copy reflects every earlier change.
	readAt time.Time
}

// Verifier checks tokens against a copy of the table. It accepts no token later
// than maxAge after its revocation, whatever fails. It is safe for concurrent use.
type Verifier struct {
	registry Registry
	maxAge   time.Duration

	current     atomic.Pointer[snapshot]
	waiterCount atomic.Int64
	demand      chan struct{}
	// nextRefresh is closed at the end of a refresh that has not started yet.
	nextRefresh atomic.Pointer[chan struct{}]
}

// NewVerifier returns a verifier that accepts tokens once [Verifier.Run] runs.
func NewVerifier(registry Registry, maxAge time.Duration) *Verifier {
	v := &Verifier{registry: registry, maxAge: maxAge, demand: make(chan struct{}, 1)}
	v.current.Store(&snapshot{})
	v.nextRefresh.Store(new(make(chan struct{})))
	return v
}

// Run refreshes the copy until ctx ends.
func (v *Verifier) Run(ctx context.Context, logger *slog.Logger) {
	for isFailing := false; ctx.Err() == nil; {
		done := v.nextRefresh.Swap(new(make(chan struct{})))
		err := v.refreshSnapshot(ctx)
		close(*done)
		if err != nil && !isFailing && ctx.Err() == nil {
			logger.Warn("token table refresh failed; retrying", "max_age", v.maxAge, "error", err)
		} else if err == nil && isFailing {
			logger.Info("token table refresh succeeded")
		}
		isFailing = err != nil
		waitForSignal(ctx, nil, minRefreshInterval)
		waitForSignal(ctx, v.demand, RefreshInterval-minRefreshInterval)
	}
}

func waitForSignal(ctx context.Context, signal <-chan struct{}, timeout time.Duration) {
	select {
	case <-ctx.Done():
	case <-signal:
	case <-time.After(timeout):
	}
}

func (v *Verifier) refreshSnapshot(ctx context.Context) error {
	previous, readAt := v.current.Load(), time.Now()
	latest, state, err := v.registry.readTable(admission.WithExemption(ctx))
	if err != nil {
		return err
	}
	if state.isBefore(previous.state) {
		return fmt.Errorf("token table has version %d, which is older than version %d (deleted: %t) of an earlier read",
			state.version, previous.state.version, !previous.state.isReadable)
	}
	records := make(map[digest]*Record, len(latest.records))
	for index := range latest.records {
		records[latest.records[index].digest] = &latest.records[index]
	}
	v.current.Store(&snapshot{records: records, state: state, readAt: readAt})
	return nil
}

// isFresh also compares wall clocks, because the monotonic clock stops while the
// machine is suspended.
func (v *Verifier) isFresh(current *snapshot, now time.Time) bool {
	return now.Sub(current.readAt) < v.maxAge && now.Round(0).Sub(current.readAt) < v.maxAge
}

// IsCurrent reports whether the copy is recent enough to verify tokens.
func (v *Verifier) IsCurrent() bool { return v.isFresh(v.current.Load(), time.Now()) }

// VerifyToken returns the record of text. A known token needs no I/O. Any other
// waits for one refresh, so a token works as soon as its creation has returned.
// With an error, the record holds what is known about the token, for the log.
func (v *Verifier) VerifyToken(ctx context.Context, text string) (Record, error) {
	tokenDigest, isToken := hashText(text)
	if !isToken {
		return Record{}, ErrUnknown
	}
	arrivedAt := time.Now()
	current, now := v.current.Load(), arrivedAt
	if current.records[tokenDigest] == nil || !v.isFresh(current, now) {
		v.waitForRefresh(ctx)
		current, now = v.current.Load(), time.Now()
	}
	switch record := current.records[tokenDigest]; {
	case record == nil && current.readAt.Before(arrivedAt):
		return Record{Accessor: tokenDigest.formatAccessor()}, ErrUnavailable
	case record == nil:
		return Record{Accessor: tokenDigest.formatAccessor()}, ErrUnknown
	case record.IsExpired(now):
		return *record, ErrExpired
	case !v.isFresh(current, now):
		return *record, ErrUnavailable
	default:
		return *record, nil
	}
}

func (v *Verifier) waitForRefresh(ctx context.Context) {
	defer v.waiterCount.Add(-1)
	if v.waiterCount.Add(1) > maxWaiterCount {
		return
	}
	done := v.nextRefresh.Load()
	select {
	case v.demand <- struct{}{}:
	default:
	}
	waitForSignal(ctx, *done, waitTimeout)
}
