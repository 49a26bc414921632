package client

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"sharevault/internal/access"
	"sharevault/internal/register"
	"sharevault/internal/writerkey"
)

const (
	// One write reads the reference again after referenceRefreshAge, and all wait after maxReferenceAge.
	referenceRefreshAge = 5 * time.Second
	maxReferenceAge     = 30 * time.Second
	// A read of the reference takes at most maxReferenceTimeout, and a third of its write's remaining time.
	maxReferenceTimeout     = time.Second
	referenceTimeoutDivisor = 3
)

// keyReference tracks the writer key of the token table, which every client may read and `keys sign` rewrites.
type keyReference struct {
	// readMutex admits one read at a time.
	readMutex sync.Mutex
	current   atomic.Pointer[referenceState]
}

type referenceState struct {
	// reference is nil if the table does not exist, or no read has returned it.
	reference *writerkey.Reference
	checkedAt time.Time
}

// recordRead notes the result of a read of the token table. Without an answer, the previous reference stays.
func (k *keyReference) recordRead(result *register.ReaderResult) {
	next := &referenceState{checkedAt: time.Now()}
	if previous := k.current.Load(); !result.IsAnswered && previous != nil {
		next.reference = previous.reference
	} else if envelope, err := writerkey.ParseEnvelope(result.Secret); result.IsAnswered && err == nil {
		next.reference = &writerkey.Reference{KeyID: envelope.KeyID, WrittenAt: convertTimestamp(result.Value.CreatedAt)}
	}
	k.current.Store(next)
}

// getSealingRing returns the ring for a write, unless the cluster's readers may be unable to verify
// its active key. An unreadable token table blocks no write. ctx must have a deadline.
func (c *Client) getSealingRing(ctx context.Context) (*writerkey.Ring, error) {
	state := c.keyReference.current.Load()
	switch {
	case state == nil || time.Since(state.checkedAt) > maxReferenceAge:
		c.keyReference.readMutex.Lock()
		state = c.refreshReferenceAndUnlock(ctx, state)
	case time.Since(state.checkedAt) > referenceRefreshAge && c.keyReference.readMutex.TryLock():
		state = c.refreshReferenceAndUnlock(ctx, state)
	}
	if ring := c.writerKeys.GetRing(); ring.CheckActiveKey(c.clusterID, state.reference) == nil {
		return ring, nil
	}
	// A rotation may have changed both since they were read.
	c.keyReference.readMutex.Lock()
	state = c.refreshReferenceAndUnlock(ctx, state)
	reloadErr := c.writerKeys.ReloadRing()
	ring := c.writerKeys.GetRing()
	if err := ring.CheckActiveKey(c.clusterID, state.reference); err != nil {
		return nil, fmt.Errorf("%w: the write would store an %w: %w; set writer_key_file to a copy of the cluster's current ring",
			ErrUnavailable, ErrUnauthenticated, errors.Join(err, reloadErr))
	}
	return ring, nil
}

// refreshReferenceAndUnlock returns a later state than outdated. The caller has locked readMutex.
func (c *Client) refreshReferenceAndUnlock(ctx context.Context, outdated *referenceState) *referenceState {
	defer c.keyReference.readMutex.Unlock()
	if c.keyReference.current.Load() == outdated {
		deadline, _ := ctx.Deadline()
		// Other writes use the result, so the cancellation of this one must not end the read.
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), min(maxReferenceTimeout, time.Until(deadline)/referenceTimeoutDivisor))
		defer cancel()
		result := c.coordinator.Read(ctx, access.TokenTablePath, false)
		c.keyReference.recordRead(result)
		clear(result.Secret)
	}
	return c.keyReference.current.Load()
}
