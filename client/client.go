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
	"github.com/wayward-custody/sharevault/internal/base/timing"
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
		readContention: newContentionTable(), writeContention: newContentionTable(),
		deleteRetention: cmp.Or(time.Duration(settings.DeleteRetentionSeconds)*time.Second, DefaultDeleteRetention),
		itemFormat:      settings.ItemFormat,
	}
	c.limiter = admission.NewLimiter(c.getCongestion)
	opened.SetSheddingSource(c.limiter.IsShedding)
	c.pool.StartPeriodicTask(referenceCheckInterval, c.refreshReference)
	return c, nil
}

// Close sends pending commit notices, closes all connections and seals the message log.
func (c *Client) Close() error { return c.coordinator.Close() }

// Connect dials every node, and returns once each has a measured round trip or
// is unreachable, or when ctx ends. Calling it keeps handshakes out of the
// latency of the first operations.
func (c *Client) Connect(ctx context.Context) {
	ctx, cancel := c.applyDefaultTimeout(ctx)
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

// Put stores value as the next version of path. It returns after 16 shares and
// 12 repair pieces are durable on 28 nodes and a write quorum has recorded the
// version. It fails with [ErrUnavailable], [ErrIndeterminate] or [ErrCASRequired], and also with
// [ErrUnauthenticated] if writer_key_file is outdated or belongs to another cluster.
func (c *Client) Put(ctx context.Context, path string, value []byte) (Metadata, error) {
	return c.runPut(ctx, path, register.Command{Kind: register.CommandPut}, value, nil)
}

// CheckAndSet is [Client.Put] if the current version is expectedVersion, which is
// 0 for a path that was never written. Otherwise it returns a [*ConflictError].
func (c *Client) CheckAndSet(ctx context.Context, path string, value []byte, expectedVersion uint64) (Metadata, error) {
	return c.PutIf(ctx, path, value, Condition{Version: expectedVersion})
}

// Replace is [Client.CheckAndSet] that also conflicts if expectedVersion is deleted.
// It needs no read. A read-modify-write uses [RequireRevision], which also covers the other versions
// and the settings.
func (c *Client) Replace(ctx context.Context, path string, value []byte, expectedVersion uint64) (Metadata, error) {
	return c.PutIf(ctx, path, value, Condition{Version: expectedVersion, State: StateReadable})
}

// runPut gives each attempt a random write ID, which changeID replaces unless it is nil.
func (c *Client) runPut(
	ctx context.Context, path string, command register.Command, value []byte,
	changeID func(sharing.WriteID) sharing.WriteID,
) (Metadata, error) {
	if err := cmp.Or(c.checkWrite(path, command.Kind), ValidateValue(value)); err != nil {
		return Metadata{}, err
	}
	return c.runCommand(ctx, path, command, func(ring *writerkey.Ring, writeID *sharing.WriteID) (*sharing.Split, error) {
		if changeID != nil {
			*writeID = changeID(*writeID)
		}
		return c.splitValue(ring, path, *writeID, value)
	})
}

// runChange applies a command that stores no items.
func (c *Client) runChange(ctx context.Context, path string, command register.Command) (Metadata, error) {
	if err := c.checkWrite(path, command.Kind); err != nil {
		return Metadata{}, err
	}
	return c.runCommand(ctx, path, command, nil)
}

func (c *Client) checkWrite(path string, kind register.CommandKind) error {
	required := access.Write
	if kind == register.CommandDelete {
		required = access.Delete
	}
	err := c.checkPermission(required, path)
	if err == nil && path == access.TokenTablePath {
		return errTokenTableChange
	}
	return err
}

// splitFunc returns the items that one attempt of a command stores under writeID, sealed with ring.
// It may change writeID.
type splitFunc func(ring *writerkey.Ring, writeID *sharing.WriteID) (*sharing.Split, error)

// runCommand applies a permitted command. createSplit is nil if it stores no items.
func (c *Client) runCommand(ctx context.Context, path string, command register.Command, createSplit splitFunc) (Metadata, error) {
	ctx, cancel := c.applyDefaultTimeout(ctx)
	defer cancel()
	if err := c.acquireSlot(ctx, admission.ClassWrite); err != nil {
		return Metadata{}, err
	}
	defer c.limiter.ReleaseSlot(ctx, admission.ClassWrite)
	if command.Change.MaxVersions != nil {
		var err error
		if command.Policy, err = c.getCommandPolicy(ctx); err != nil {
			return Metadata{}, err
		}
	}
	result, err := c.coordinator.RetryWrite(ctx, command, func(command register.Command) (register.WriterResult, error) {
		return c.attemptWrite(ctx, path, command, createSplit)
	})
	switch {
	case err != nil:
		return Metadata{}, err
	case result.Status == register.StatusApplied:
		return newWriteMetadata(&result.WriterResult, cmp.Or(command.ImportedAt, result.IssuedAt)), nil
	case result.Status == register.StatusConflict:
		return Metadata{}, newConflictError(&command, &result.WriterResult)
	case result.Status == register.StatusIndeterminate:
		return Metadata{}, newIndeterminateError(path, &result.WriterResult)
	case c.pool.IsRevoked():
		return Metadata{}, fmt.Errorf("%w: %w", ErrUnavailable, ErrRevoked)
	case result.Cause != nil:
		return Metadata{}, fmt.Errorf("%w: %w", ErrUnavailable, result.Cause)
	default:
		return Metadata{}, fmt.Errorf("%w: too few nodes can store or vote on %q", ErrUnavailable, path)
	}
}

func newWriteMetadata(result *register.WriterResult, createdAt register.Timestamp) Metadata {
	metadata := Metadata{
		Version: result.Version, CreatedAt: convertTimestamp(createdAt), Revision: Revision(result.GetRevision()),
	}
	if result.Decision != nil {
		metadata.CustomMetadata.encoding = result.Decision.Value.CustomMetadata
	}
	return metadata
}

// attemptWrite runs one writer under a new write ID, and another if its key or its policy is replaced meanwhile.
func (c *Client) attemptWrite(ctx context.Context, path string, command register.Command, createSplit splitFunc) (register.WriterResult, error) {
	for {
		_, _ = rand.Read(command.WriteID[:]) // crypto/rand.Read never returns an error.
		if createSplit == nil {
			return c.runWriter(ctx, path, command, nil), nil
		}
		if result, err := c.runSealedWriter(ctx, path, command, createSplit); !errors.Is(err, errKeyRetired) &&
			!errors.Is(err, errPolicyChanged) {
			return result, err
		}
	}
}

// runSealedWriter checks its key again once the items are durable. From then on, the removal of
// that key finds the write as an undecided one, however long this process pauses. A put also checks its policy then.
// After a later pause, the register prefers the policy of any put that has intervened.
func (c *Client) runSealedWriter(ctx context.Context, path string, command register.Command, createSplit splitFunc) (register.WriterResult, error) {
	ring, err := c.getSealingRing(ctx)
	if err != nil {
		return register.WriterResult{}, err
	}
	if command.Kind == register.CommandPut {
		if command.Policy, err = c.getCommandPolicy(ctx); err != nil {
			return register.WriterResult{}, err
		}
	}
	split, err := createSplit(ring, &command.WriteID)
	if err != nil {
		return register.WriterResult{}, err
	}
	defer split.Clear()
	checkKey := sync.OnceValue(func() error { return c.checkSealedWrite(ctx, ring, &command) })
	writeContext, cancel := coordinator.WithCallerCheck(ctx, func(context.Context) error { return checkKey() })
	defer cancel()
	result := c.runWriter(writeContext, path, command, split)
	if result.Status == register.StatusUnavailable && ctx.Err() == nil {
		return result, timing.GetCause(writeContext)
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

// applyDefaultTimeout returns the context of one operation, which also ends with [ErrRevoked].
func (c *Client) applyDefaultTimeout(ctx context.Context) (context.Context, context.CancelFunc) {
	cancel := func() {}
	if _, hasDeadline := ctx.Deadline(); !hasDeadline {
		ctx, cancel = context.WithTimeout(ctx, DefaultTimeout)
	}
	return c.watchRevocation(ctx, cancel)
}

func convertTimestamp(timestamp register.Timestamp) time.Time {
	return time.UnixMicro(int64(timestamp)).UTC()
}

// convertOptionalTimestamp returns the zero time for 0.
func convertOptionalTimestamp(timestamp register.Timestamp) time.Time {
	if timestamp == 0 {
		return time.Time{}
	}
	return convertTimestamp(timestamp)
}
