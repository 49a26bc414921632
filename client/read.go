package client

import (
	"context"
	"errors"
	"fmt"

	"github.com/wayward-custody/sharevault/internal/base/admission"
	"github.com/wayward-custody/sharevault/internal/core/access"
	"github.com/wayward-custody/sharevault/internal/core/register"
	"github.com/wayward-custody/sharevault/internal/security/writerkey"
)

// Get returns the latest version of path. It fails with [ErrNotFound], or with
// [ErrUnavailable] if it cannot prove which version is the latest or cannot
// collect 8 of its shares. It returns only a value that a holder of a writer key
// wrote to path; see [ErrUnauthenticated].
func (c *Client) Get(ctx context.Context, path string) (Secret, error) {
	result, err := c.runRead(ctx, path, func(ctx context.Context) *register.ReaderResult {
		return c.readLatest(ctx, path)
	})
	if err != nil {
		return Secret{}, err
	}
	return c.openSecret(path, result, false)
}

func (c *Client) readLatest(ctx context.Context, path string) *register.ReaderResult {
	entry := c.readContention.getEntry(path)
	result := c.coordinator.Read(ctx, path, entry.isContended())
	entry.recordResult(result.IsContended)
	return result
}

// runRead admits read, and returns its result if that is answered.
func (c *Client) runRead(
	ctx context.Context, path string, read func(context.Context) *register.ReaderResult,
) (*register.ReaderResult, error) {
	if err := c.checkPermission(access.Read, path); err != nil {
		return nil, err
	}
	ctx, cancel := applyDefaultTimeout(ctx)
	defer cancel()
	if err := c.acquireSlot(ctx, admission.ClassRead); err != nil {
		return nil, err
	}
	defer c.limiter.ReleaseSlot(ctx, admission.ClassRead)
	result := read(ctx)
	if result.IsAnswered {
		return result, nil
	}
	err := fmt.Errorf("%w: no read quorum with 8 shares of %q answered in time (%w)",
		ErrUnavailable, path, context.Cause(ctx))
	if result.UnreadableVersion != 0 {
		err = fmt.Errorf("%w; the version is %d", err, result.UnreadableVersion)
		err = &UnreadableError{Version: result.UnreadableVersion, Cause: err}
	}
	return nil, err
}

func newMetadata(result *register.ReaderResult) Metadata {
	value, labels := &result.Value, result.Value.CustomMetadata
	if result.State != nil {
		labels = result.State.CustomMetadata
	}
	return Metadata{
		Version: value.Version, CreatedAt: convertTimestamp(value.CreatedAt), CustomMetadata: CustomMetadata{labels},
	}
}

// openSecret authenticates the secret in an answered result.
func (c *Client) openSecret(path string, result *register.ReaderResult, includesSoftDeleted bool) (Secret, error) {
	value, metadata := &result.Value, newMetadata(result)
	switch {
	case value.Version == 0:
		return Secret{}, ErrNotFound
	case !value.HasSecret(), value.IsSoftDeleted() && !includesSoftDeleted:
		return Secret{}, newDeletedError(value, metadata)
	}
	envelope, err := c.authenticateValue(path, value.GetPayloadWriteID(), result.Secret)
	if errors.Is(err, writerkey.ErrUnknownKey) && !c.writerKeys.GetRing().ReplacesKeysOf(c.clusterID, metadata.CreatedAt) {
		return Secret{}, fmt.Errorf("%w; writer_key_file may be an outdated copy, or the ring of another cluster", err)
	}
	if err != nil {
		return Secret{}, &UnreadableError{Version: value.Version, Cause: err}
	}
	return Secret{Metadata: metadata, Value: envelope.Value, WriterKeyID: envelope.KeyID.String()}, nil
}
