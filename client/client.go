// Package client reads and writes secrets in a sharevault cluster. It splits and
// combines secrets in the calling process and talks to each node directly, so no
// other machine sees a secret.
//
// Every operation is linearizable. An operation whose context has no deadline
// ends after [DefaultTimeout]. An operation outside the rights of the client's
// certificate fails at once with [ErrPermissionDenied].
package client

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/wayward-custody/sharevault/internal/base/admission"
	"github.com/wayward-custody/sharevault/internal/cluster/config"
	"github.com/wayward-custody/sharevault/internal/cluster/coordinator"
	"github.com/wayward-custody/sharevault/internal/core/access"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/register"
	"github.com/wayward-custody/sharevault/internal/core/sharing"
	"github.com/wayward-custody/sharevault/internal/network/transport"
	"github.com/wayward-custody/sharevault/internal/security/identity"
	"github.com/wayward-custody/sharevault/internal/security/writerkey"
)

// DefaultTimeout bounds an operation whose context has no deadline.
const DefaultTimeout = 5 * time.Second

// Client is safe for concurrent use. It caches no secret.
type Client struct {
	clusterMap                      *placement.LiveMap
	pool                            *transport.Pool
	coordinator                     *coordinator.Coordinator
	limiter                         *admission.Limiter
	writerKeys                      *writerkey.RingFile
	clusterID                       writerkey.ClusterID
	keyReference                    keyReference
	readContention, writeContention *contentionTable
	deleteRetention                 time.Duration
	itemFormat                      sharing.Format
}

// Open returns a client for the cluster that the TOML file configFile describes.
// It connects to each node on first use.
func Open(configFile string) (*Client, error) {
	settings, err := config.LoadClient(configFile)
	if err != nil {
		return nil, err
	}
	return openConfig(settings)
}

func openConfig(settings *config.Client) (*Client, error) {
	writerKeys, err := openWriterKeys(settings)
	if err != nil {
		return nil, err
	}
	opened, err := coordinator.Open(settings)
	if errors.Is(err, identity.ErrExpired) {
		return nil, fmt.Errorf("%w: %w", ErrPermissionDenied, err)
	}
	if err != nil {
		return nil, err
	}
	opened.GetPool().StartPeriodicTask(writerkey.ReloadInterval, func(context.Context) {
		_ = writerKeys.ReloadRing() // A read that lacks a key reports the error.
	})
	c := &Client{
		clusterMap: opened.GetMap(), pool: opened.GetPool(), coordinator: opened, writerKeys: writerKeys,
		clusterID:      writerkey.NewClusterID(opened.GetMap().Get().Salt),
		keyReference:   keyReference{signedSet: opened.NewSignedSet(true), readSemaphore: semaphore.NewWeighted(1)},
		limiter:        admission.NewLimiter(opened.GetPool().GetCongestion),
		readContention: newContentionTable(), writeContention: newContentionTable(),
		deleteRetention: cmp.Or(time.Duration(settings.DeleteRetentionSeconds)*time.Second, DefaultDeleteRetention),
		itemFormat:      settings.ItemFormat,
	}
	c.pool.StartPeriodicTask(referenceCheckInterval, c.refreshReference)
	return c, nil
}

// Close sends pending commit notices, closes all connections and seals the message log.
func (c *Client) Close() error { return c.coordinator.Close() }

// Connect dials every node, and returns once each has a measured round trip or
// is unreachable, or when ctx ends. Calling it keeps handshakes out of the
// latency of the first operations.
func (c *Client) Connect(ctx context.Context) {
	ctx, cancel := applyDefaultTimeout(ctx)
	defer cancel()
	for node := range c.clusterMap.AllNodes() {
		c.pool.Connect(node)
	}
	ticker := time.NewTicker(5 * time.Millisecond)
	defer ticker.Stop()
	for node := range c.clusterMap.AllNodes() {
		for state := c.pool.GetPeerState(node); state.IsReachable && state.RoundTripTime == 0; state = c.pool.GetPeerState(node) {
			select {
			case <-ctx.Done():
				return
			case <-ticker.C:
			}
		}
	}
}

// Get returns the latest version of path. It fails with [ErrNotFound], or with
// [ErrUnavailable] if it cannot prove which version is the latest or cannot
// collect 8 of its shares. It returns only a value that a holder of a writer key
// wrote to path; see [ErrUnauthenticated].
func (c *Client) Get(ctx context.Context, path string) (Secret, error) {
	secret, _, err := c.readSecret(ctx, path, false)
	return secret, err
}

// readSecret is [Client.Get], and also returns the register's value.
func (c *Client) readSecret(ctx context.Context, path string, includesSoftDeleted bool) (Secret, *register.Value, error) {
	if err := c.checkPermission(access.Read, path); err != nil {
		return Secret{}, nil, err
	}
	ctx, cancel := applyDefaultTimeout(ctx)
	defer cancel()
	if err := c.acquireSlot(ctx, admission.ClassRead); err != nil {
		return Secret{}, nil, err
	}
	defer c.limiter.ReleaseSlot(ctx, admission.ClassRead)
	entry, read := c.readContention.getEntry(path), c.coordinator.Read
	if includesSoftDeleted {
		read = c.coordinator.ReadRetained
	}
	result := read(ctx, path, entry.isContended())
	entry.recordResult(result.IsContended)
	value := &result.Value
	metadata := Metadata{Version: value.Version, CreatedAt: convertTimestamp(value.CreatedAt)}
	switch {
	case !result.IsAnswered:
		err := fmt.Errorf("%w: no read quorum with 8 shares of %q answered in time (%w)", ErrUnavailable, path, context.Cause(ctx))
		if result.UnreadableVersion != 0 {
			err = &UnreadableError{Version: result.UnreadableVersion, Cause: err}
		}
		return Secret{}, nil, err
	case value.Version == 0:
		return Secret{}, nil, ErrNotFound
	case !value.HasSecret(), value.IsSoftDeleted() && !includesSoftDeleted:
		return Secret{}, nil, newDeletedError(metadata, value)
	}
	envelope, err := c.authenticateValue(path, value.GetPayloadWriteID(), result.Secret)
	if errors.Is(err, writerkey.ErrUnknownKey) && !c.writerKeys.GetRing().ReplacesKeysOf(c.clusterID, metadata.CreatedAt) {
		return Secret{}, nil, fmt.Errorf("%w; writer_key_file may be an outdated copy, or the ring of another cluster", err)
	}
	if err != nil {
		return Secret{}, nil, &UnreadableError{Version: value.Version, Cause: err}
	}
	return Secret{Metadata: metadata, Value: envelope.Value, WriterKeyID: envelope.KeyID.String()}, value, nil
}

// Put stores value as the next version of path. It returns after 16 shares and
// 12 repair pieces are durable on 28 nodes and a write quorum has recorded the
// version. It fails with [ErrUnavailable] or [ErrIndeterminate], and also with [ErrUnauthenticated]
// if writer_key_file is outdated or belongs to another cluster.
func (c *Client) Put(ctx context.Context, path string, value []byte) (Metadata, error) {
	return c.runWrite(ctx, path, register.Command{Kind: register.CommandPut}, value)
}

// CheckAndSet is [Client.Put] if the current version is expectedVersion, which is
// 0 for a path that was never written. Otherwise it returns a [*ConflictError].
func (c *Client) CheckAndSet(ctx context.Context, path string, value []byte, expectedVersion uint64) (Metadata, error) {
	return c.PutIf(ctx, path, value, Condition{Version: expectedVersion})
}

// Replace is [Client.CheckAndSet] that also conflicts if expectedVersion is deleted.
// A delete keeps the version, so only Replace makes a read-modify-write safe
// against a concurrent delete.
func (c *Client) Replace(ctx context.Context, path string, value []byte, expectedVersion uint64) (Metadata, error) {
	return c.PutIf(ctx, path, value, Condition{Version: expectedVersion, State: StateReadable})
}

func (c *Client) runWrite(ctx context.Context, path string, command register.Command, value []byte) (Metadata, error) {
	required := access.Write
	if command.Kind == register.CommandDelete {
		required = access.Delete
	}
	if err := c.checkPermission(required, path); err != nil {
		return Metadata{}, err
	}
	if path == access.TokenTablePath {
		return Metadata{}, errTokenTableChange
	}
	if command.Kind == register.CommandPut {
		if err := ValidateValue(value); err != nil {
			return Metadata{}, err
		}
		return c.runCommand(ctx, path, command, func(ring *writerkey.Ring, writeID sharing.WriteID) (*sharing.Split, error) {
			return c.splitValue(ring, path, writeID, value)
		})
	}
	return c.runCommand(ctx, path, command, nil)
}

// splitFunc returns the items that one attempt of a command stores under writeID, sealed with ring.
type splitFunc func(ring *writerkey.Ring, writeID sharing.WriteID) (*sharing.Split, error)

// runCommand applies a permitted command. createSplit is nil if it stores no items.
func (c *Client) runCommand(ctx context.Context, path string, command register.Command, createSplit splitFunc) (Metadata, error) {
	ctx, cancel := applyDefaultTimeout(ctx)
	defer cancel()
	if err := c.acquireSlot(ctx, admission.ClassWrite); err != nil {
		return Metadata{}, err
	}
	defer c.limiter.ReleaseSlot(ctx, admission.ClassWrite)
	result, err := c.coordinator.RetryWrite(ctx, command, func(command register.Command) (register.WriterResult, error) {
		return c.attemptWrite(ctx, path, command, createSplit)
	})
	switch {
	case err != nil:
		return Metadata{}, err
	case result.Status == register.StatusApplied:
		return Metadata{Version: result.Version, CreatedAt: convertTimestamp(result.IssuedAt)}, nil
	case result.Status == register.StatusConflict:
		return Metadata{}, newConflictError(&command, result.Version)
	case result.Status == register.StatusIndeterminate:
		return Metadata{}, &indeterminateError{path: path, command: result.Command}
	case result.Cause != nil:
		return Metadata{}, fmt.Errorf("%w: %w", ErrUnavailable, result.Cause)
	default:
		return Metadata{}, fmt.Errorf("%w: too few nodes can store or vote on %q", ErrUnavailable, path)
	}
}

// attemptWrite runs one writer under a new write ID, and another if a rotation retires its key meanwhile.
func (c *Client) attemptWrite(ctx context.Context, path string, command register.Command, createSplit splitFunc) (register.WriterResult, error) {
	for {
		_, _ = rand.Read(command.WriteID[:]) // crypto/rand.Read never returns an error.
		if createSplit == nil {
			return c.runWriter(ctx, path, command, nil), nil
		}
		if result, err := c.runSealedWriter(ctx, path, command, createSplit); !errors.Is(err, errKeyRetired) {
			return result, err
		}
	}
}

// runSealedWriter checks its key again once the items are durable. From then on, the removal of
// that key finds the write as an undecided one, however long this process pauses.
func (c *Client) runSealedWriter(ctx context.Context, path string, command register.Command, createSplit splitFunc) (register.WriterResult, error) {
	ring, err := c.getSealingRing(ctx)
	if err != nil {
		return register.WriterResult{}, err
	}
	split, err := createSplit(ring, command.WriteID)
	if err != nil {
		return register.WriterResult{}, err
	}
	defer split.Clear()
	checkKey := sync.OnceValue(func() error { return c.checkSealedKey(ctx, ring) })
	writeContext, cancel := coordinator.WithCallerCheck(ctx, func(context.Context) error { return checkKey() })
	defer cancel()
	result := c.runWriter(writeContext, path, command, split)
	if result.Status == register.StatusUnavailable && ctx.Err() == nil {
		return result, context.Cause(writeContext)
	}
	return result, nil
}

func (c *Client) runWriter(ctx context.Context, path string, command register.Command, split *sharing.Split) register.WriterResult {
	entry := c.writeContention.getEntry(path)
	isContended := entry.isContended()
	result := c.coordinator.Write(ctx, path, func(environment register.Environment, clusterMap *placement.Map) *register.Writer {
		return register.NewWriter(environment, clusterMap, path, command, split, isContended)
	})
	entry.recordResult(result.IsContended)
	return result
}

func applyDefaultTimeout(ctx context.Context) (context.Context, context.CancelFunc) {
	if _, hasDeadline := ctx.Deadline(); hasDeadline {
		return ctx, func() {}
	}
	return context.WithTimeout(ctx, DefaultTimeout)
}

func convertTimestamp(timestamp register.Timestamp) time.Time {
	return time.UnixMicro(int64(timestamp)).UTC()
}
