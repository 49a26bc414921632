package token

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/wayward-custody/sharevault/client"
	"github.com/wayward-custody/sharevault/internal/base/admission"
	"github.com/wayward-custody/sharevault/internal/base/timing"
	"github.com/wayward-custody/sharevault/internal/cluster/signedset"
)

const (
	// RefreshInterval separates a gateway's reads of the tokens.
	RefreshInterval = time.Second
	// DefaultMaxAge is the default age beyond which a copy of the tokens is unusable.
	DefaultMaxAge = 30 * time.Second

	// MaxClockSkew is the largest difference from the nodes' clocks with which a gateway is ready.
	MaxClockSkew = time.Minute

	// minRefreshInterval bounds the reads that requests with unknown tokens cause.
	minRefreshInterval = 100 * time.Millisecond
	// At most maxWaiterCount requests wait for a refresh, each for up to waitTimeout.
	maxWaiterCount = 256
	waitTimeout    = 2 * time.Second
	// maintenanceTimeout bounds one attempt to change the voters, which copies all tokens.
	maintenanceTimeout = 2 * time.Minute
	// Every horizonCheckInterval, a gateway drops the expired entries if one is overdue by maxDropDelay. The
	// delay spaces the horizons of all gateways, each of which makes every copy scan its entries.
	horizonCheckInterval = time.Minute
	maxDropDelay         = 10 * time.Minute
)

// Errors of [Verifier.VerifyToken].
var (
	ErrUnknown       = errors.New("token is missing, unknown or revoked")
	ErrExpired       = errors.New("token has expired")
	ErrUnavailable   = errors.New("cannot verify the token: the gateway has no current token table")
	ErrUncertainTime = fmt.Errorf("%w: the clocks of the gateway and the nodes disagree on whether the credential "+
		"is valid", client.ErrUnavailable)
)

// snapshot is the result of a read. Its view also shows later entries.
type snapshot struct {
	view
	// readAt is the start of the read, so the copy reflects every earlier change.
	readAt time.Time
}

// Verifier checks tokens against a copy of the signed set. It accepts no token later
// than maxAge after its revocation, whatever fails. It is safe for concurrent use.
type Verifier struct {
	registry Registry
	replica  *signedset.Replica
	maxAge   time.Duration

	decodedEntries Cache[digest, decodedEntry]
	// afterRead is called between a read and the use of its result.
	afterRead func()
	// horizonCheckedAt belongs to the maintenance goroutine.
	horizonCheckedAt time.Time

	current     atomic.Pointer[snapshot]
	waiterCount atomic.Int64
	demand      chan struct{}
	// nextRefresh is closed at the end of a refresh that has not started yet.
	nextRefresh atomic.Pointer[chan struct{}]
}

// NewVerifier returns a verifier that accepts tokens once [Verifier.Run] runs.
func NewVerifier(registry Registry, maxAge time.Duration) *Verifier {
	v := &Verifier{registry: registry, replica: registry.Store.OpenSignedSet(), maxAge: maxAge, afterRead: func() {}}
	v.demand = make(chan struct{}, 1)
	v.current.Store(&snapshot{view: view{replica: v.replica}})
	v.nextRefresh.Store(new(make(chan struct{})))
	return v
}

// GetReplica returns the copy of the signed set, whose age [Verifier.GetReadTime] tells.
func (v *Verifier) GetReplica() *signedset.Replica { return v.replica }

// SetReadHook makes each successful read call afterRead before it counts. It must precede [Verifier.Run].
func (v *Verifier) SetReadHook(afterRead func()) { v.afterRead = afterRead }

// Run refreshes the copy until ctx ends. With a maintainer's certificate it also keeps the voters those of the
// cluster map, drops expired entries, and copies the table of an earlier release into the signed set.
func (v *Verifier) Run(ctx context.Context, logger *slog.Logger) {
	var maintenance sync.WaitGroup
	defer maintenance.Wait()
	maintenance.Go(func() {
		reportResult := newFailureLogger(ctx, logger, "maintenance of the signed set")
		for timing.SleepFor(ctx, RefreshInterval) == nil {
			if peer := v.replica.GetPeer(); signedset.IsMaintainer(&peer) && v.IsCurrent() {
				reportResult(v.maintainSet(ctx))
			}
		}
	})
	reportResult := newFailureLogger(ctx, logger.With("max_age", v.maxAge), "token table refresh")
	for ctx.Err() == nil {
		done := v.nextRefresh.Swap(new(make(chan struct{})))
		err := v.refreshSnapshot(ctx)
		close(*done)
		reportResult(err)
		waitForSignal(ctx, nil, minRefreshInterval)
		waitForSignal(ctx, v.demand, RefreshInterval-minRefreshInterval)
	}
}

// newFailureLogger returns a function that logs the first of consecutive failures, and the next success.
func newFailureLogger(ctx context.Context, logger *slog.Logger, action string) func(error) {
	isFailing := false
	return func(err error) {
		if err != nil && !isFailing && ctx.Err() == nil {
			logger.Warn(action+" failed; retrying", "error", err)
		} else if err == nil && isFailing {
			logger.Info(action + " succeeded")
		}
		isFailing = err != nil
	}
}

func (v *Verifier) maintainSet(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(admission.WithExemption(ctx), maintenanceTimeout)
	defer cancel()
	current := &v.current.Load().view
	return errors.Join(
		v.registry.copyEarlierTable(ctx, current), v.replica.UpdateVoters(ctx), v.dropExpiredEntries(ctx, current))
}

func (v *Verifier) dropExpiredEntries(ctx context.Context, current *view) error {
	if time.Since(v.horizonCheckedAt) < horizonCheckInterval {
		return nil
	}
	v.horizonCheckedAt = time.Now()
	expiryTime := current.getExpiryTime()
	if len(v.replica.PlanHorizons(uint64(max(expiryTime.Add(-maxDropDelay).UnixMilli(), 0)))) == 0 {
		return nil
	}
	return writeContents(ctx, v.replica, v.replica.PlanHorizons(uint64(expiryTime.UnixMilli()))...)
}

func waitForSignal(ctx context.Context, signal <-chan struct{}, timeout time.Duration) {
	select {
	case <-ctx.Done():
	case <-signal:
	case <-time.After(timeout):
	}
}

func (v *Verifier) refreshSnapshot(ctx context.Context) error {
	readAt := time.Now()
	ctx, cancel := context.WithTimeout(admission.WithExemption(ctx), client.DefaultTimeout)
	defer cancel()
	latest, err := v.registry.readView(ctx, v.replica, v.current.Load().tableCopy)
	if err == nil {
		v.afterRead()
		latest.decodedEntries = &v.decodedEntries
		v.current.Store(&snapshot{view: *latest, readAt: readAt})
	}
	return err
}

// isFresh also compares wall clocks, because the monotonic clock stops while the
// machine is suspended.
func (v *Verifier) isFresh(current *snapshot, now time.Time) bool {
	return now.Sub(current.readAt) < v.maxAge && now.Round(0).Sub(current.readAt) < v.maxAge
}

// IsCurrent reports whether the copy is recent enough to verify tokens.
func (v *Verifier) IsCurrent() bool { return v.isFresh(v.current.Load(), time.Now()) }

// GetReadTime returns a time before which the copy reflects every change, and whether it is usable at now.
// The caller must read the copy afterwards.
func (v *Verifier) GetReadTime(now time.Time) (readAt time.Time, isFresh bool) {
	current := v.current.Load()
	return current.readAt, v.isFresh(current, now)
}

// GetTimeRange returns the time by which tokens are dated and judged at now, which is a result of [time.Now].
func (v *Verifier) GetTimeRange(now time.Time) signedset.TimeRange {
	return v.current.Load().clock.GetRange(now)
}

// IsClockSkewed reports whether the local clock differs from those of the nodes by more than [MaxClockSkew].
func (v *Verifier) IsClockSkewed() bool {
	return v.GetTimeRange(time.Now()).LocalSkew > MaxClockSkew
}

// PlanRevocation returns the revocation with which a gateway ends the token of text.
func (v *Verifier) PlanRevocation(text string) (signedset.Revocation, error) {
	tokenDigest, _ := hashText(text)
	entry := v.replica.GetEntry(tokenDigest.getKey())
	record := v.current.Load().findRecord(tokenDigest)
	if record == nil {
		return signedset.Revocation{}, ErrUnknown
	}
	return getSelfRevocation(record, entry), nil
}

// ListNames returns the name of each token that has not expired, in no defined order and with repetitions.
func (v *Verifier) ListNames() (names []string) {
	current, now := v.current.Load(), time.Now()
	for _, content := range current.listContents() {
		if record := current.findRecord(digest(content.Subject)); record != nil && !record.IsExpired(now) {
			names = append(names, record.Name)
		}
	}
	return names
}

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
	record := current.findRecord(tokenDigest)
	if record == nil || !v.isFresh(current, now) {
		v.WaitForRefresh(ctx)
		current, now = v.current.Load(), time.Now()
		record = current.findRecord(tokenDigest)
	}
	switch {
	case record == nil && current.readAt.Before(arrivedAt):
		return Record{Accessor: tokenDigest.formatAccessor()}, ErrUnavailable
	case record == nil:
		return Record{Accessor: tokenDigest.formatAccessor()}, ErrUnknown
	}
	err := record.CheckExpiry(current.clock.GetRange(now))
	if err == nil && !v.isFresh(current, now) {
		err = ErrUnavailable
	}
	return *record, err
}

// WaitForRefresh requests a read, and waits for its end unless that takes long or too many callers wait.
func (v *Verifier) WaitForRefresh(ctx context.Context) {
	defer v.waiterCount.Add(-1)
	if v.waiterCount.Add(1) <= maxWaiterCount {
		v.WaitForRefreshWithoutLimit(ctx)
	}
}

// WaitForRefreshWithoutLimit is [Verifier.WaitForRefresh] for an authenticated caller, which always waits.
func (v *Verifier) WaitForRefreshWithoutLimit(ctx context.Context) {
	done := v.nextRefresh.Load()
	select {
	case v.demand <- struct{}{}:
	default:
	}
	waitForSignal(ctx, *done, waitTimeout)
}
