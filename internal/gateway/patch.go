package gateway

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/wayward-custody/sharevault/client"
	"github.com/wayward-custody/sharevault/internal/base/timing"
	"github.com/wayward-custody/sharevault/internal/cluster/coordinator"
)

const (
	// patchTimeout bounds the start of a patch's last attempt. It is below the 30 s after
	// which hvac gives up.
	patchTimeout = 20 * time.Second
	// After patchBurstCount patches of one path, a gateway pauses for 2 to 4 times the last
	// attempt. Otherwise the gateway nearest to the nodes would win every check-and-set.
	patchBurstCount = 8
	// maxAttemptTime keeps one stalled attempt from prolonging the next pause.
	maxAttemptTime = 500 * time.Millisecond
)

var errPatchTimeout = fmt.Errorf("%w: other writes of the path delayed the patch for %v",
	client.ErrUnavailable, patchTimeout)

// patchQueue admits one patch of a path at a time, in order of arrival.
type patchQueue struct {
	semaphore chan struct{}
	// userCount is guarded by the mutex of [patchQueues], and the rest by semaphore.
	userCount   int
	patchCount  int
	attemptTime time.Duration
}

// patchQueues holds the queue of each path with a patch in progress, so that only
// patches through different gateways conflict.
type patchQueues struct {
	mutex  sync.Mutex
	queues map[string]*patchQueue
}

// addUsers changes the user count of the queue of path, and returns that queue.
func (p *patchQueues) addUsers(path string, count int) *patchQueue {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	queue := p.queues[path]
	if queue == nil {
		queue = &patchQueue{semaphore: make(chan struct{}, 1)}
		p.queues[path] = queue
	}
	if queue.userCount += count; queue.userCount == 0 {
		delete(p.queues, path)
	}
	return queue
}

// runAttempts waits for the earlier patches of path, and repeats attempt until it is done or ctx ends.
func (p *patchQueues) runAttempts(ctx context.Context, path string, attempt func() (isDone bool)) error {
	queue := p.addUsers(path, 1)
	defer p.addUsers(path, -1)
	select {
	case queue.semaphore <- struct{}{}:
		defer func() { <-queue.semaphore }()
	case <-ctx.Done():
		return errPatchTimeout
	}
	var delay time.Duration
	if queue.patchCount++; queue.patchCount%patchBurstCount == 0 {
		delay = 2*queue.attemptTime + rand.N(2*queue.attemptTime+1)
	}
	for ctx.Err() == nil && timing.SleepFor(ctx, delay) == nil {
		startedAt := time.Now()
		isDone := attempt()
		if queue.attemptTime = min(time.Since(startedAt), maxAttemptTime); isDone {
			return nil
		}
		delay = rand.N(queue.attemptTime/4 + 1)
	}
	return errPatchTimeout
}

// repeatPatch runs attempt until no other change of the path comes between its read and its write.
//
// Invariant: each attempt requires the revision that it has read, which covers all that it has decided by.
func (e *exchange) repeatPatch(attempt func() error) (err error) {
	ctx, cancel := context.WithTimeout(e.request.Context(), patchTimeout)
	defer cancel()
	timeoutErr := e.patches.runAttempts(ctx, e.path, func() bool {
		if err = e.confirmToken(e.request.Context()); err == nil {
			err = attempt()
		}
		conflict, isConflict := errors.AsType[*client.ConflictError](err)
		return !isConflict || !conflict.IsRevisionMismatch
	})
	return cmp.Or(timeoutErr, err)
}

func (e *exchange) servePatch() error {
	patch, err := e.readWriteRequest()
	if err != nil {
		return err
	}
	// Only one copy of the data may wait in the queue of the path.
	received := patch.data
	patch.data, err = compactObject(received)
	if clear(received); err != nil {
		return newInvalidError("%v", err)
	}
	defer clear(patch.data)
	var state versionState
	err = e.repeatPatch(func() (err error) {
		state, err = e.applyPatch(patch)
		return err
	})
	switch {
	case err != nil:
		return err
	case state.isDeleted:
		e.writeWrapped(http.StatusNotFound, classNotFound, 0, state.appendMetadata)
	default:
		e.writeVersion(state.Metadata)
	}
	return nil
}

// applyPatch makes one read-modify-write attempt, and returns the new version or the deleted one.
func (e *exchange) applyPatch(patch writeRequest) (versionState, error) {
	secret, requiresCAS, err := e.store.GetForUpdate(e.request.Context(), e.path)
	value := secret.Value
	defer clear(value)
	state, err := newVersionState(secret, err)
	switch {
	case err != nil:
		return state, classifyError(err, false)
	case requiresCAS && !patch.hasExpectedVersion:
		return state, client.ErrCASRequired
	case patch.hasExpectedVersion && patch.expectedVersion != state.Version:
		return state, &client.ConflictError{ExpectedVersion: patch.expectedVersion, CurrentVersion: state.Version}
	case state.isDeleted:
		return state, nil
	}
	target := appendData(nil, value)
	defer clear(target)
	data, err := applyMergePatch(target, patch.data)
	if err != nil {
		return state, newInvalidError("%v", err)
	}
	patched, err := convertData(data)
	if err != nil {
		return state, err
	}
	defer clear(patched)
	state.Metadata, err = e.putPatched(patched, secret.Revision, patch.hasExpectedVersion)
	return state, err
}

// putPatched checks the settings of the mount just before the proposal, because no revision covers them.
func (e *exchange) putPatched(value []byte, revision client.Revision, hasCAS bool) (client.Metadata, error) {
	var lacksCAS atomic.Bool
	ctx, cancel := coordinator.WithCallerCheck(e.request.Context(), func(ctx context.Context) error {
		policy, err := e.store.GetPolicy(ctx, client.MaxPolicyAge)
		if err == nil && policy.RequiresCAS && !hasCAS {
			lacksCAS.Store(true)
			return client.ErrCASRequired
		}
		return err
	})
	defer cancel()
	metadata, err := e.store.PutIf(ctx, e.path, value, client.RequireRevision(revision))
	if errors.Is(err, client.ErrUnavailable) && lacksCAS.Load() {
		err = client.ErrCASRequired
	}
	return metadata, err
}
