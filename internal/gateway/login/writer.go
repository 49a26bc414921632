package login

import (
	"context"
	"crypto/rand"
	"fmt"
	"maps"
	"sync"
	"time"

	"github.com/wayward-custody/sharevault/client"
	"github.com/wayward-custody/sharevault/internal/base/admission"
	"github.com/wayward-custody/sharevault/internal/base/timing"
	"github.com/wayward-custody/sharevault/internal/cluster/signedset"
	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/gateway/token"
)

const (
	// minWriteInterval separates the starts of a gateway's writes, each of which syncs the disks of all voters.
	minWriteInterval = time.Second
	writeTimeout     = client.DefaultTimeout
	// maxChangeDuration bounds the time from the submission of a change to the end of its write.
	maxChangeDuration = 2*writeTimeout + minWriteInterval
	// intentGracePeriod is the time after a token's expiry within which the intent of its renewal must be durable. It
	// covers the wait for the next write, and that write.
	intentGracePeriod = 2 * minWriteInterval
	// maxBatchCount bounds the renewals, and the revocations, of one write.
	maxBatchCount = 4096
	// maxRenewalsPerEntry weighs the number of entries against the size of the one that each write repeats.
	maxRenewalsPerEntry = 128
	// maxRoleSize bounds the memory that the holder of one role's credential can occupy on every node. It
	// admits 100,000 revocations, or 1.25 million renewals.
	maxRoleSize = 100_000 * revocationSize
	// reservedCredentialSize is left to each credentialTag of a full role, so one subject does not block the others. All
	// tags together at most double maxRoleSize.
	reservedCredentialSize = maxRoleSize / 256
)

var (
	errBatchFull = fmt.Errorf("%w: %d renewals or revocations wait at this gateway", client.ErrOverloaded, maxBatchCount)
	errRoleFull  = fmt.Errorf("%w: the role has too many renewals and revocations that have not expired",
		client.ErrOverloaded)
	errLateRenewal   = fmt.Errorf("%w: the token has expired during its renewal, which has no effect", client.ErrUnavailable)
	errNotMaintainer = newDenial("this gateway cannot renew or revoke tokens: its certificate lacks read+write:*")
)

// renewalRequest is the renewal of one token within a batch.
type renewalRequest struct {
	tagAndNonce            [12]byte
	expiryUnixMilliseconds uint64
	previousExpiry         time.Time
	// isLate is set before the batch is done, if its intent has missed the intentGracePeriod.
	isLate bool
}

// renewalEntry is an entry of renewals that this gateway writes.
type renewalEntry struct {
	content         signedset.Content
	expiriesByToken map[[12]byte]uint64
	// requests holds those of the current batch that belong to the entry.
	requests []*renewalRequest
}

// changeBatch holds the changes that share one write.
type changeBatch struct {
	renewals    map[[12]byte]*renewalRequest
	revocations map[signedset.Revocation]struct{}
	// deadline is the time after which no renewal is sent, as after a pause of the gateway.
	deadline time.Time
	// done is closed once both errors are the results.
	done                      chan struct{}
	renewalErr, revocationErr error
}

// entryWriter writes the renewals and revocations of one gateway. It is safe for concurrent use.
type entryWriter struct {
	tokens  *token.Verifier
	replica *signedset.Replica
	index   *entryIndex
	demand  chan struct{}

	mutex   sync.Mutex
	pending *changeBatch
	// unconfirmed holds up to maxBatchCount revocations whose write has failed.
	unconfirmed map[signedset.Revocation]struct{}

	// openEntry is the last entry of renewals, or nil. It belongs to runWrites.
	openEntry *renewalEntry
}

// submitChange returns nil once every later read finds extension or revocation, whichever is not nil.
// Invariant: unless its error is [client.ErrIndeterminate], a failed change is never sent to a node.
func (w *entryWriter) submitChange(
	ctx context.Context, tag credentialTag, extension *renewalRequest, revocation *signedset.Revocation,
) error {
	if peer := w.replica.GetPeer(); !signedset.IsMaintainer(&peer) {
		return errNotMaintainer
	}
	if w.index.getRoleSize(roleTag(tag[:])) >= maxRoleSize && w.index.getCredentialSize(tag) >= reservedCredentialSize {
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
		switch {
		case extension == nil:
			return batch.revocationErr
		case batch.renewals[extension.tagAndNonce].isLate:
			return errLateRenewal
		default:
			return batch.renewalErr
		}
	case <-ctx.Done():
		return newIndeterminateError(context.Cause(ctx))
	}
}

func newIndeterminateError(cause error) error {
	return fmt.Errorf("%w: write the change of the token: %w", client.ErrIndeterminate, cause)
}

func (w *entryWriter) addChange(extension *renewalRequest, revocation *signedset.Revocation) (*changeBatch, error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.pending == nil {
		w.pending = &changeBatch{
			renewals: map[[12]byte]*renewalRequest{}, revocations: map[signedset.Revocation]struct{}{},
			deadline: time.Now().Add(maxChangeDuration), done: make(chan struct{}),
		}
	}
	switch batch := w.pending; {
	case extension != nil && len(batch.renewals) < maxBatchCount:
		if other := batch.renewals[extension.tagAndNonce]; other == nil || other.expiryUnixMilliseconds < extension.expiryUnixMilliseconds {
			batch.renewals[extension.tagAndNonce] = extension
		}
	case revocation != nil && len(batch.revocations) < maxBatchCount:
		batch.revocations[*revocation] = struct{}{}
	default:
		return nil, errBatchFull
	}
	return w.pending, nil
}

func (w *entryWriter) runWrites(ctx context.Context) {
	var repetitions sync.WaitGroup
	defer repetitions.Wait()
	repetitions.Go(func() { w.repeatRevocations(ctx) })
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
// answered: an intent that reaches some nodes delays the refusal of its token after the expiry.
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
	} else if len(batch.renewals) > 0 {
		batch.renewalErr = w.writeRenewals(ctx, batch.renewals)
	}
}

func (w *entryWriter) writeRevocations(ctx context.Context, revocations map[signedset.Revocation]struct{}) error {
	var contents []signedset.Content
	for revocation := range revocations {
		contents = append(contents, revocation.CreateContent())
	}
	err := w.replica.WriteEntries(ctx, w.replica.SignEntries(contents...)...)
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for revocation := range revocations {
		if err == nil {
			delete(w.unconfirmed, revocation)
		} else if len(w.unconfirmed) < maxBatchCount {
			w.unconfirmed[revocation] = struct{}{}
		}
	}
	return err
}

// repeatRevocations writes each failed revocation until it is durable. This gateway may have read it from a node, and
// then refuses its token, also for another revocation, while that node can still lose it.
func (w *entryWriter) repeatRevocations(ctx context.Context) {
	for timing.SleepFor(ctx, writeTimeout) == nil {
		w.mutex.Lock()
		revocations := maps.Clone(w.unconfirmed)
		w.mutex.Unlock()
		if len(revocations) > 0 {
			writeContext, cancel := context.WithTimeout(admission.WithExemption(ctx), writeTimeout)
			_ = w.writeRevocations(writeContext, revocations) // A failure leaves them in w.unconfirmed.
			cancel()
		}
	}
}

// writeRenewals writes the intents of requests, and then their renewals as the next versions of the same entries.
//
// Invariant: a renewal is sent only if its intent was durable within intentGracePeriod of the token's expiry. A later
// read that finds no intent thus proves that the token stays expired, however late a renewal arrives or spreads.
func (w *entryWriter) writeRenewals(ctx context.Context, requests map[[12]byte]*renewalRequest) error {
	entries := w.assignRequests(requests)
	err := w.writeNextVersions(ctx, entries)
	if err == nil {
		now := w.tokens.GetTimeRange(time.Now()).Latest
		for _, entry := range entries {
			entry.applyRequests(now)
		}
		err = w.writeNextVersions(ctx, entries)
	}
	if err != nil {
		// The next version of the open entry would repeat these renewals.
		w.openEntry = nil
		return newIndeterminateError(err)
	}
	return nil
}

func (w *entryWriter) writeNextVersions(ctx context.Context, entries []*renewalEntry) error {
	contents := make([]signedset.Content, len(entries))
	for index, entry := range entries {
		contents[index] = entry.encodeNextVersion()
	}
	return w.replica.WriteEntries(ctx, w.replica.SignEntries(contents...)...)
}

// assignRequests adds requests to the open entry, and opens another whenever that is full or has expired. It returns
// the entries that it has changed.
func (w *entryWriter) assignRequests(requests map[[12]byte]*renewalRequest) (changed []*renewalEntry) {
	now := uint64(time.Now().UnixMilli())
	for _, request := range requests {
		// A horizon that is ahead of this clock must not drop the entry.
		entry, horizonIndex := w.openEntry, w.replica.SelectHorizonIndex(request.expiryUnixMilliseconds)
		if entry == nil || len(entry.expiriesByToken)+len(entry.requests) >= maxRenewalsPerEntry ||
			entry.content.ExpiryUnixMilliseconds <= now || entry.content.HorizonIndex != horizonIndex {
			entry = &renewalEntry{
				content:         signedset.Content{Key: signedset.Key{Kind: signedset.KindRenewals}, HorizonIndex: horizonIndex},
				expiriesByToken: map[[12]byte]uint64{},
			}
			_, _ = rand.Read(entry.content.Subject[:]) // crypto/rand.Read never returns an error.
			w.openEntry = entry
		}
		if len(entry.requests) == 0 {
			changed = append(changed, entry)
		}
		entry.requests = append(entry.requests, request)
		entry.content.ExpiryUnixMilliseconds = max(entry.content.ExpiryUnixMilliseconds, request.expiryUnixMilliseconds)
	}
	return changed
}

// applyRequests turns the intents that are in time at now into renewals, and drops the others.
func (e *renewalEntry) applyRequests(now time.Time) {
	for _, request := range e.requests {
		if request.isLate = now.Sub(request.previousExpiry) >= intentGracePeriod; !request.isLate {
			e.expiriesByToken[request.tagAndNonce] = max(e.expiriesByToken[request.tagAndNonce], request.expiryUnixMilliseconds)
		}
	}
	e.requests = nil
}

// encodeNextVersion returns the renewals of e, and an intent for each of its requests.
func (e *renewalEntry) encodeNextVersion() signedset.Content {
	var renewals renewalList
	for tagAndNonce, expiry := range e.expiriesByToken {
		renewals = append(renewals, renewal{tagAndNonce: tagAndNonce, expiryUnixMilliseconds: expiry})
	}
	for _, request := range e.requests {
		renewals = append(renewals, renewal{request.tagAndNonce, request.expiryUnixMilliseconds, true})
	}
	e.content.Version, e.content.Payload = e.content.Version+1, codec.Encode(&renewals)
	return e.content
}
