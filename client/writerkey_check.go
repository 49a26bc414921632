package client

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"sharevault/internal/access"
	"sharevault/internal/register"
	"sharevault/internal/writerkey"
)

const (
	// One write reads the reference again after referenceRefreshAge, and all wait after [writerkey.MaxReferenceAge].
	referenceRefreshAge = 3 * time.Second
	// That early read, and the first attempt of any other, takes at most maxRefreshTimeout, and a third of its write's remaining time.
	maxRefreshTimeout     = time.Second
	refreshTimeoutDivisor = 3
)

// errKeyRetired ends a write without effect, whose items are sealed with a key that may be removed.
var errKeyRetired = errors.New("the writer key was retired during the write")

// errReferenceUnreadable is transient, because the shares may only be late.
var errReferenceUnreadable = fmt.Errorf("%w: too few shares of %s arrived to check writer_key_file; if they are lost, destroy it and run `keys sign`",
	ErrUnavailable, access.TokenTablePath)

// keyReference tracks the writer key of the token table, which every client may read and `keys sign` rewrites.
type keyReference struct {
	// readSemaphore admits one read at a time.
	readSemaphore *semaphore.Weighted
	current       atomic.Pointer[referenceState]
}

type referenceState struct {
	// table has version 0 if it has never existed.
	table register.Value
	// keyID is nil unless a read has returned the secret of that version.
	keyID         *writerkey.KeyID
	readStartTime time.Time
}

// checkRing returns an error if the readers of cluster may be unable to verify a write to path under ring.
func (s *referenceState) checkRing(ring *writerkey.Ring, cluster writerkey.ClusterID, path string) error {
	writtenAt := convertTimestamp(s.table.CreatedAt)
	if s.keyID != nil {
		return ring.CheckActiveKey(cluster, &writerkey.Reference{KeyID: *s.keyID, WrittenAt: writtenAt})
	}
	if id, isFound := ring.FindTaggedKey(s.table.GetPayloadWriteID()); isFound {
		return ring.CheckActiveKey(cluster, &writerkey.Reference{KeyID: id, WrittenAt: writtenAt})
	}
	// An operator who creates the table declares its ring current, and no key is removed before that.
	if path == access.TokenTablePath || s.table.Version == 0 && ring.NamesCluster() || s.table.IsReadable() && ring.ReplacesKeysOf(cluster, writtenAt) {
		return ring.CheckActiveKey(cluster, nil)
	}
	if s.table.IsReadable() {
		return errReferenceUnreadable
	}
	return fmt.Errorf("%s does not exist, so the ring may be outdated (`keys sign` with the current ring creates it)", access.TokenTablePath)
}

// isNewerThan also compares the wall clock, because the monotonic clock stops while a host is suspended.
func (s *referenceState) isNewerThan(limit time.Time) bool {
	return s != nil && !s.readStartTime.Before(limit) && !s.readStartTime.Round(0).Before(limit)
}

// recordReference notes a read of the token table that began at startTime, and established its version.
func (c *Client) recordReference(result *register.ReaderResult, startTime time.Time) *referenceState {
	next := &referenceState{table: result.Value, readStartTime: startTime}
	if !result.IsAnswered {
		next.table = *result.UnreadableValue
	}
	if envelope, err := writerkey.ParseEnvelope(result.Secret); err == nil {
		next.keyID = new(envelope.KeyID)
	} else if previous := c.keyReference.current.Load(); previous != nil && previous.table.Version == next.table.Version {
		next.keyID = previous.keyID
	}
	for {
		previous := c.keyReference.current.Load()
		if previous.isNewerThan(startTime) || c.keyReference.current.CompareAndSwap(previous, next) {
			return next
		}
	}
}

// getSealingRing returns the ring for a write, unless the cluster's readers may be unable to verify
// its active key. ctx must have a deadline.
func (c *Client) getSealingRing(ctx context.Context, path string) (*writerkey.Ring, error) {
	startTime := time.Now()
	state, err := c.getReference(ctx, startTime.Add(-writerkey.MaxReferenceAge))
	if err != nil {
		return nil, err
	}
	if !state.isNewerThan(startTime.Add(-referenceRefreshAge)) && c.keyReference.readSemaphore.TryAcquire(1) {
		if refreshed := c.readReference(ctx, getRefreshTimeout(ctx)); refreshed != nil {
			state = refreshed
		}
		c.keyReference.readSemaphore.Release(1)
	}
	if ring := c.writerKeys.GetRing(); state.checkRing(ring, c.clusterID, path) == nil {
		return ring, nil
	}
	// A rotation may have changed both since they were read.
	if state, err = c.getReference(ctx, startTime); err != nil {
		return nil, err
	}
	reloadErr := c.writerKeys.ReloadRing()
	ring := c.writerKeys.GetRing()
	if err := state.checkRing(ring, c.clusterID, path); errors.Is(err, errReferenceUnreadable) {
		return nil, err
	} else if err != nil {
		return nil, fmt.Errorf("%w: the write would store an %w: %w; set writer_key_file to a copy of the cluster's current ring",
			ErrUnavailable, ErrUnauthenticated, errors.Join(err, reloadErr))
	}
	return ring, nil
}

// checkSealedKey returns nil if the active key of ring was still in use [writerkey.MaxReferenceAge] before the call.
func (c *Client) checkSealedKey(ctx context.Context, ring *writerkey.Ring, path string) error {
	state, err := c.getReference(ctx, time.Now().Add(-writerkey.MaxReferenceAge))
	if err != nil {
		return err
	}
	if state.checkRing(ring, c.clusterID, path) != nil {
		return errKeyRetired
	}
	return nil
}

// getReference returns the result of a read that began at limit or later.
func (c *Client) getReference(ctx context.Context, limit time.Time) (*referenceState, error) {
	if state := c.keyReference.current.Load(); state.isNewerThan(limit) {
		return state, nil
	}
	if c.keyReference.readSemaphore.Acquire(ctx, 1) != nil {
		return nil, newReferenceError(ctx)
	}
	defer c.keyReference.readSemaphore.Release(1)
	if state := c.keyReference.current.Load(); state.isNewerThan(limit) {
		return state, nil
	}
	for timeout := getRefreshTimeout(ctx); ctx.Err() == nil; timeout *= 2 {
		if state := c.readReference(ctx, timeout); state != nil {
			return state, nil
		}
	}
	return nil, newReferenceError(ctx)
}

func getRefreshTimeout(ctx context.Context) time.Duration {
	deadline, _ := ctx.Deadline()
	return min(maxRefreshTimeout, time.Until(deadline)/refreshTimeoutDivisor)
}

// readReference returns nil if it could not establish the table's version within timeout.
func (c *Client) readReference(ctx context.Context, timeout time.Duration) *referenceState {
	startTime := time.Now()
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	result := c.coordinator.Read(ctx, access.TokenTablePath, false)
	defer clear(result.Secret)
	if !result.IsAnswered && result.UnreadableVersion == 0 {
		return nil
	}
	return c.recordReference(result, startTime)
}

func newReferenceError(ctx context.Context) error {
	return fmt.Errorf("%w: too few nodes answered to check writer_key_file against %s (%w)", ErrUnavailable, access.TokenTablePath, context.Cause(ctx))
}
