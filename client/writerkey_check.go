package client

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/wayward-custody/sharevault/internal/base/timing"
	"github.com/wayward-custody/sharevault/internal/cluster/signedset"
	"github.com/wayward-custody/sharevault/internal/core/access"
	"github.com/wayward-custody/sharevault/internal/core/register"
	"github.com/wayward-custody/sharevault/internal/security/writerkey"
)

const (
	// For referenceIdleTimeout after each write, a background task reads the reference whenever it is older than
	// referenceRefreshAge. A write waits for a read only after [writerkey.MaxReferenceAge].
	referenceRefreshAge    = 2 * time.Second
	referenceCheckInterval = time.Second
	referenceIdleTimeout   = time.Minute
	// That read takes at most maxRefreshTimeout. So does the first attempt of a write, which also takes at
	// most a third of the write's remaining time.
	maxRefreshTimeout     = time.Second
	refreshTimeoutDivisor = 3
)

// errKeyRetired ends a write without effect, whose items are sealed with a key that may be removed.
var errKeyRetired = errors.New("the writer key was retired during the write")

// errReferenceUnreadable is transient, because the shares may only be late.
var errReferenceUnreadable = fmt.Errorf(
	"%w: too few shares of %s arrived to check writer_key_file; "+
		"if they are lost, run `token revoke --all` and `keys sign`",
	ErrUnavailable, access.TokenTablePath)

var errNoReference = errors.New(
	"no writer key is declared, so the ring may be outdated (`keys sign` with the current ring declares it)")

var writerKeyEntryKey = signedset.Key{Kind: signedset.KindWriterKey}

// keyReference tracks the writer key that `keys sign` declares in the signed set.
type keyReference struct {
	signedSet *signedset.Replica
	// readSemaphore admits one read at a time.
	readSemaphore *semaphore.Weighted
	current       atomic.Pointer[referenceState]
	// lastWriteTime is nil before the first write.
	lastWriteTime atomic.Pointer[time.Time]
}

type referenceState struct {
	// entry is nil until an operator or a gateway has written it. table then takes its place.
	entry         *signedset.Entry
	table         *earlierTable
	policy        Policy
	policyVersion uint64
	readStartTime time.Time
	// mayHaveEnded is true if a declaration may have ended with a retired authority.
	mayHaveEnded bool
}

// earlierTable describes the token table of an earlier release, which was under the cluster's writer key.
type earlierTable struct {
	// value has version 0 if the table has never existed.
	value register.Value
	// keyID is nil unless the read has returned the secret.
	keyID *writerkey.KeyID
	// isFinal is false if another read may return the secret. Nothing writes the table any more.
	isFinal bool
}

// findReference returns nil without an error if the cluster has no key that ring could conflict with.
func (s *referenceState) findReference(
	ring *writerkey.Ring, cluster writerkey.ClusterID,
) (*writerkey.Reference, error) {
	if s.entry != nil {
		return writerkey.DecodeReference(s.entry.Payload)
	}
	value := &s.table.value
	writtenAt := convertTimestamp(value.CreatedAt)
	if s.table.keyID != nil {
		return &writerkey.Reference{KeyID: *s.table.keyID, WrittenAt: writtenAt}, nil
	}
	if id, isFound := ring.FindTaggedKey(value.GetPayloadWriteID()); isFound {
		return &writerkey.Reference{KeyID: id, WrittenAt: writtenAt}, nil
	}
	switch {
	case value.Version == 0, value.IsReadable() && ring.ReplacesKeysOf(cluster, writtenAt):
		return nil, nil
	case value.IsReadable():
		return nil, errReferenceUnreadable
	default:
		return nil, errNoReference
	}
}

// checkRing returns an error if the readers of cluster may be unable to verify a write under ring.
func (s *referenceState) checkRing(ring *writerkey.Ring, cluster writerkey.ClusterID) error {
	// Version 0, like the table, shows only the key of an earlier release.
	if s.mayHaveEnded && (s.entry == nil || s.entry.Version == 0) {
		return errNoReference
	}
	reference, err := s.findReference(ring, cluster)
	if err != nil {
		return err
	}
	if reference == nil && !ring.NamesCluster() {
		return errNoReference
	}
	return ring.CheckActiveKey(cluster, reference)
}

// isNewerThan also compares the wall clock, because the monotonic clock stops while a host is suspended.
func (s *referenceState) isNewerThan(limit time.Time) bool {
	return s != nil && !s.readStartTime.Before(limit) && !s.readStartTime.Round(0).Before(limit)
}

// getSealingRing returns the ring for a write, unless the cluster's readers may be unable to verify
// its active key. ctx must have a deadline.
func (c *Client) getSealingRing(ctx context.Context) (*writerkey.Ring, error) {
	startTime := time.Now()
	c.keyReference.lastWriteTime.Store(&startTime)
	state, err := c.getReference(ctx, startTime.Add(-writerkey.MaxReferenceAge))
	if err != nil {
		return nil, err
	}
	if ring := c.writerKeys.GetRing(); state.checkRing(ring, c.clusterID) == nil {
		return ring, nil
	}
	// A rotation may have changed both since they were read.
	if state, err = c.getReference(ctx, startTime); err != nil {
		return nil, err
	}
	reloadErr := c.writerKeys.ReloadRing()
	ring := c.writerKeys.GetRing()
	if err := state.checkRing(ring, c.clusterID); errors.Is(err, errReferenceUnreadable) {
		return nil, err
	} else if err != nil {
		return nil, newRingError(errors.Join(err, reloadErr))
	}
	return ring, nil
}

// refreshReference keeps the round trip to half of the sites out of the latency of writes.
func (c *Client) refreshReference(ctx context.Context) {
	writeTime := c.keyReference.lastWriteTime.Load()
	if writeTime == nil || time.Since(*writeTime) > referenceIdleTimeout ||
		c.keyReference.current.Load().isNewerThan(time.Now().Add(-referenceRefreshAge)) {
		return
	}
	if c.keyReference.readSemaphore.TryAcquire(1) {
		defer c.keyReference.readSemaphore.Release(1)
		_, _ = c.readReference(ctx, maxRefreshTimeout) // A write that needs the reference reports the error.
	}
}

func newRingError(cause error) error {
	return fmt.Errorf("%w: the write would store an %w: %w; "+
		"set writer_key_file to a copy of the cluster's current ring",
		ErrUnavailable, ErrUnauthenticated, cause)
}

// checkSealedWrite returns nil if the active key of ring, and the policy of a put, were still in use
// [writerkey.MaxReferenceAge] before the call.
func (c *Client) checkSealedWrite(ctx context.Context, ring *writerkey.Ring, command *register.Command) error {
	state, err := c.getReference(ctx, time.Now().Add(-writerkey.MaxReferenceAge))
	if err != nil {
		return err
	}
	if state.checkRing(ring, c.clusterID) != nil {
		return errKeyRetired
	}
	if command.Kind == register.CommandPut && command.Policy.Version < state.policyVersion {
		return errPolicyChanged
	}
	return nil
}

// getReference returns the result of a read that began at limit or later.
func (c *Client) getReference(ctx context.Context, limit time.Time) (*referenceState, error) {
	if state := c.keyReference.current.Load(); state.isNewerThan(limit) {
		return state, nil
	}
	if c.keyReference.readSemaphore.Acquire(ctx, 1) != nil {
		return nil, newReferenceError(timing.GetCause(ctx))
	}
	defer c.keyReference.readSemaphore.Release(1)
	if state := c.keyReference.current.Load(); state.isNewerThan(limit) {
		return state, nil
	}
	for timeout := getRefreshTimeout(ctx); ; timeout *= 2 {
		state, err := c.readReference(ctx, timeout)
		if err == nil {
			return state, nil
		}
		if ctx.Err() != nil || errors.Is(err, signedset.ErrUntrusted) {
			return nil, newReferenceError(err)
		}
	}
}

func getRefreshTimeout(ctx context.Context) time.Duration {
	deadline, _ := ctx.Deadline()
	return min(maxRefreshTimeout, max(time.Millisecond, time.Until(deadline)/refreshTimeoutDivisor))
}

// readReference needs readSemaphore.
func (c *Client) readReference(ctx context.Context, timeout time.Duration) (*referenceState, error) {
	state := &referenceState{
		readStartTime: time.Now(), mayHaveEnded: c.pool.GetCredentials().GetSnapshot().HasSuccessorAuthority(),
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	_, err := c.keyReference.signedSet.ReadEntries(ctx)
	if state.entry = c.keyReference.signedSet.GetEntry(writerKeyEntryKey); err == nil && state.entry == nil {
		state.table, err = c.readEarlierTable(ctx)
	}
	if err != nil {
		return nil, err
	}
	// The version is read first, so that it is never newer than the fields.
	state.policyVersion = getPolicyVersion(c.keyReference.signedSet)
	state.policy = c.decodePolicy(c.keyReference.signedSet)
	c.keyReference.current.Store(state)
	return state, nil
}

func (c *Client) readEarlierTable(ctx context.Context) (*earlierTable, error) {
	if previous := c.keyReference.current.Load(); previous != nil && previous.table != nil && previous.table.isFinal {
		return previous.table, nil
	}
	if c.writerKeys.GetRing().IsFirstOf(c.clusterID) {
		return &earlierTable{isFinal: true}, nil
	}
	result := c.coordinator.Read(ctx, access.TokenTablePath, false)
	defer clear(result.Secret)
	switch {
	case result.IsAnswered:
		table := &earlierTable{value: result.Value, isFinal: true}
		if envelope, err := writerkey.ParseEnvelope(result.Secret); err == nil {
			table.keyID = new(envelope.KeyID)
		}
		return table, nil
	case result.UnreadableVersion != 0:
		return &earlierTable{value: *result.UnreadableValue}, nil
	default:
		return nil, fmt.Errorf("too few nodes of %s answered (%w)", access.TokenTablePath, timing.GetCause(ctx))
	}
}

func newReferenceError(cause error) error {
	return fmt.Errorf("%w: the nodes did not confirm writer_key_file and the policy: %w", ErrUnavailable, cause)
}
