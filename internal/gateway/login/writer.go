package login

import (
	"context"
	"crypto/rand"
	"fmt"
	"sync"
	"time"

	"github.com/wayward-custody/sharevault/client"
	"github.com/wayward-custody/sharevault/internal/base/admission"
	"github.com/wayward-custody/sharevault/internal/base/timing"
	"github.com/wayward-custody/sharevault/internal/cluster/signedset"
	"github.com/wayward-custody/sharevault/internal/core/codec"
)

const (
	// minWriteInterval separates the starts of a gateway's writes, each of which syncs the disks of all voters.
	minWriteInterval = time.Second
	writeTimeout     = client.DefaultTimeout
	// maxChangeDuration bounds the time from the submission of a change to the end of its write.
	maxChangeDuration = 2*writeTimeout + minWriteInterval
	// maxBatchCount bounds the renewals, and the revocations, of one write.
	maxBatchCount = 4096
	// maxRenewalsPerEntry weighs the number of entries against the size of the one that each write repeats.
	maxRenewalsPerEntry = 128
	// maxRoleSize bounds the memory that the holder of one role's credential can occupy on every node. It
	// admits 100,000 revocations, or 1.25 million renewals.
	maxRoleSize = 100_000 * revocationSize
)

var (
	errBatchFull = fmt.Errorf("%w: %d renewals or revocations wait at this gateway", client.ErrOverloaded, maxBatchCount)
	errRoleFull  = fmt.Errorf("%w: the role has too many renewals and revocations that have not expired",
		client.ErrOverloaded)
	errNotMaintainer = newDenial("this gateway cannot renew or revoke tokens: its certificate lacks read+write:*")
)

// changeBatch holds the changes that share one write.
type changeBatch struct {
	expiriesByToken map[[12]byte]uint64
	revocations     map[signedset.Revocation]struct{}
	// deadline is the time after which no renewal is sent, as after a pause of the gateway.
	deadline time.Time
	// done is closed once both errors are the results.
	done                      chan struct{}
	renewalErr, revocationErr error
}

// entryWriter writes the renewals and revocations of one gateway. It is safe for concurrent use.
type entryWriter struct {
	replica *signedset.Replica
	index   *entryIndex
	demand  chan struct{}

	mutex   sync.Mutex
	pending *changeBatch

	// openEntry is the last entry of renewals, and openExpiries its content. They belong to runWrites.
	openEntry    signedset.Content
	openExpiries map[[12]byte]uint64
}

// submitChange returns nil once every later read finds extension or revocation, whichever is not nil.
// Invariant: unless its error is [client.ErrIndeterminate], a failed change is never sent to a node.
func (w *entryWriter) submitChange(
	ctx context.Context, tag roleTag, extension *renewal, revocation *signedset.Revocation,
) error {
	if peer := w.replica.GetPeer(); !signedset.IsMaintainer(&peer) {
		return errNotMaintainer
	}
	if w.index.getRoleSize(tag) >= maxRoleSize {
		return errRoleFull
	}
	batch, err := w.addChange(extension, revocation)
	if err != nil {
		return err
	}
	select {
	case w.demand <- struct{}{}:
	default:
	}
	ctx, cancel := context.WithTimeout(ctx, maxChangeDuration)
	defer cancel()
	select {
	case <-batch.done:
		if extension != nil {
			return batch.renewalErr
		}
		return batch.revocationErr
	case <-ctx.Done():
		return newIndeterminateError(context.Cause(ctx))
	}
}

func newIndeterminateError(cause error) error {
	return fmt.Errorf("%w: write the change of the token: %w", client.ErrIndeterminate, cause)
}

func (w *entryWriter) addChange(extension *renewal, revocation *signedset.Revocation) (*changeBatch, error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.pending == nil {
		w.pending = &changeBatch{
			expiriesByToken: map[[12]byte]uint64{}, revocations: map[signedset.Revocation]struct{}{},
			deadline: time.Now().Add(maxChangeDuration), done: make(chan struct{}),
		}
	}
	switch batch := w.pending; {
	case extension != nil && len(batch.expiriesByToken) < maxBatchCount:
		key := extension.tagAndNonce
		batch.expiriesByToken[key] = max(batch.expiriesByToken[key], extension.expiryUnixMilliseconds)
	case revocation != nil && len(batch.revocations) < maxBatchCount:
		batch.revocations[*revocation] = struct{}{}
	default:
		return nil, errBatchFull
	}
	return w.pending, nil
}

func (w *entryWriter) runWrites(ctx context.Context) {
	for {
		select {
		case <-w.demand:
		case <-ctx.Done():
			return
		}
		w.mutex.Lock()
		batch, startedAt := w.pending, time.Now()
		w.pending = nil
		w.mutex.Unlock()
		if batch != nil {
			w.writeBatch(ctx, batch)
			close(batch.done)
			_ = timing.SleepFor(ctx, minWriteInterval-time.Since(startedAt)) // The loop tests ctx.
		}
	}
}

// writeBatch sets the results of batch. It sends a revocation in any case, but a renewal only after a write quorum has
// answered: a renewal that reaches some nodes can make its token valid again after the expiry.
func (w *entryWriter) writeBatch(ctx context.Context, batch *changeBatch) {
	ctx, cancel := context.WithTimeout(admission.WithExemption(ctx), writeTimeout)
	defer cancel()
	defer w.index.addArrivals()
	var quorumErr error
	if len(batch.revocations) == 0 {
		quorumErr = w.replica.ProbeWriteQuorum(ctx)
	} else if quorumErr = w.writeRevocations(ctx, batch.revocations); quorumErr != nil {
		batch.revocationErr = newIndeterminateError(quorumErr)
	}
	if quorumErr == nil && time.Now().After(batch.deadline) {
		quorumErr = context.DeadlineExceeded
	}
	if quorumErr != nil {
		batch.renewalErr = fmt.Errorf("%w: the renewal has no effect: %w", client.ErrUnavailable, quorumErr)
	} else if len(batch.expiriesByToken) > 0 {
		batch.renewalErr = w.writeRenewals(ctx, batch.expiriesByToken)
	}
}

func (w *entryWriter) writeRevocations(ctx context.Context, revocations map[signedset.Revocation]struct{}) error {
	var contents []signedset.Content
	for revocation := range revocations {
		contents = append(contents, revocation.CreateContent())
	}
	return w.replica.WriteEntries(ctx, w.replica.SignEntries(contents...)...)
}

func (w *entryWriter) writeRenewals(ctx context.Context, expiries map[[12]byte]uint64) error {
	if err := w.replica.WriteEntries(ctx, w.replica.SignEntries(w.planRenewals(expiries)...)...); err != nil {
		// The next version of the open entry would repeat these renewals.
		w.openEntry, w.openExpiries = signedset.Content{}, nil
		return newIndeterminateError(err)
	}
	return nil
}

// planRenewals adds expiries to the open entry, and opens another whenever that is full or has expired.
func (w *entryWriter) planRenewals(expiries map[[12]byte]uint64) (contents []signedset.Content) {
	now, isChanged := uint64(time.Now().UnixMilli()), false
	for tagAndNonce, expiry := range expiries {
		// A horizon that is ahead of this clock must not drop the entry.
		horizonIndex := w.replica.SelectHorizonIndex(expiry)
		if len(w.openExpiries) >= maxRenewalsPerEntry || w.openEntry.ExpiryUnixMilliseconds <= now ||
			w.openEntry.HorizonIndex != horizonIndex {
			if isChanged {
				contents = append(contents, w.encodeOpenEntry())
			}
			w.openEntry = signedset.Content{Key: signedset.Key{Kind: signedset.KindRenewals}, HorizonIndex: horizonIndex}
			_, _ = rand.Read(w.openEntry.Subject[:]) // crypto/rand.Read never returns an error.
			w.openExpiries = map[[12]byte]uint64{}
		}
		w.openExpiries[tagAndNonce], isChanged = max(w.openExpiries[tagAndNonce], expiry), true
		w.openEntry.ExpiryUnixMilliseconds = max(w.openEntry.ExpiryUnixMilliseconds, expiry)
	}
	if isChanged {
		contents = append(contents, w.encodeOpenEntry())
	}
	return contents
}

// encodeOpenEntry returns the next version of the open entry.
func (w *entryWriter) encodeOpenEntry() signedset.Content {
	var renewals renewalList
	for tagAndNonce, expiry := range w.openExpiries {
		renewals = append(renewals, renewal{tagAndNonce, expiry})
	}
	w.openEntry.Version, w.openEntry.Payload = w.openEntry.Version+1, codec.Encode(&renewals)
	return w.openEntry
}
