package client

import (
	"context"
	"errors"
	"fmt"

	"github.com/wayward-custody/sharevault/internal/base/admission"
	"github.com/wayward-custody/sharevault/internal/base/timing"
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
		return newEmptySecret(getUnreadableRevision(err)), err
	}
	secret, err := c.openSecret(path, result, false)
	return refuseSuperseded(path, &secret, err)
}

// newEmptySecret returns the result of a read that has established revision, but returns an error.
func newEmptySecret(revision Revision) Secret { return Secret{Metadata: Metadata{Revision: revision}} }

// getUnreadableRevision returns zero unless err is an [*UnreadableError].
func getUnreadableRevision(err error) Revision {
	if unreadable, isUnreadable := errors.AsType[*UnreadableError](err); isUnreadable {
		return unreadable.Revision
	}
	return Revision{}
}

func (c *Client) readLatest(ctx context.Context, path string) *register.ReaderResult {
	entry := c.readContention.getEntry(path)
	result := c.coordinator.Read(ctx, path, entry.isContended())
	entry.recordResult(result.IsContended)
	return result
}

// runRead admits read, and returns an error unless its result is answered. With an [*UnreadableError] it also
// returns the result.
func (c *Client) runRead(
	ctx context.Context, path string, read func(context.Context) *register.ReaderResult,
) (*register.ReaderResult, error) {
	if err := c.checkPermission(access.Read, path); err != nil {
		return nil, err
	}
	ctx, cancel := c.applyDefaultTimeout(ctx)
	defer cancel()
	if err := c.acquireSlot(ctx, admission.ClassRead); err != nil {
		return nil, err
	}
	defer c.limiter.ReleaseSlot(ctx, admission.ClassRead)
	result := read(ctx)
	if result.IsAnswered {
		return result, nil
	}
	if result.IsLost {
		return result, c.newLostError(ctx, path, result)
	}
	err := fmt.Errorf("%w: no read quorum with 8 shares of %q answered in time (%w)",
		ErrUnavailable, path, timing.GetCause(ctx))
	if result.UnreadableVersion != 0 {
		err = fmt.Errorf("%w; the version is %d", err, result.UnreadableVersion)
		return result, &UnreadableError{Version: result.UnreadableVersion, Revision: Revision(result.Revision), Cause: err}
	}
	return nil, err
}

// newLostError names the version that is left. It reads the history if result lacks that.
func (c *Client) newLostError(ctx context.Context, path string, result *register.ReaderResult) *UnreadableError {
	lost := &UnreadableError{Version: result.UnreadableVersion, IsLost: true, Revision: Revision(result.Revision)}
	lost.Cause = fmt.Errorf("%w: version %d of %q lost its items before its put was acknowledged",
		ErrUnavailable, lost.Version, path)
	state := result.UnreadableState
	if state == nil {
		if state = c.coordinator.ReadHistory(ctx, path).State; state == nil {
			return lost
		}
	}
	switch previous := state.FindVersion(findWriteBelow(state, lost.Version)); {
	case previous == nil:
		lost.Cause = fmt.Errorf("%w; no earlier version is left", lost.Cause)
	case previous.IsReadable():
		lost.RemainingVersion = previous.Version
		lost.Cause = fmt.Errorf("%w; version %d is left, and can be read by its number", lost.Cause, previous.Version)
	default:
		lost.Cause = fmt.Errorf("%w; version %d is left, but is deleted", lost.Cause, previous.Version)
	}
	return lost
}

func newMetadata(result *register.ReaderResult) Metadata {
	value, labels := &result.Value, result.Value.CustomMetadata
	if result.State != nil {
		labels = result.State.CustomMetadata
	}
	return Metadata{
		Version: value.Version, CreatedAt: convertTimestamp(value.CreatedAt), CustomMetadata: CustomMetadata{labels},
		PutAt: convertOptionalTimestamp(value.PutAt), Revision: Revision(result.Revision),
	}
}

// openSecret authenticates the secret in an answered result.
func (c *Client) openSecret(path string, result *register.ReaderResult, includesSoftDeleted bool) (Secret, error) {
	value, metadata := &result.Value, newMetadata(result)
	switch {
	case value.Version == 0:
		return newEmptySecret(metadata.Revision), ErrNotFound
	case value.IsErased(), value.IsSoftDeleted() && !includesSoftDeleted:
		return newEmptySecret(metadata.Revision), newDeletedError(value, result.State, metadata)
	}
	envelope, err := c.authenticateValue(path, value.GetPayloadWriteID(), result.Secret)
	if errors.Is(err, writerkey.ErrUnknownKey) &&
		!c.writerKeys.GetRing().ReplacesKeysOf(c.clusterID, convertTimestamp(value.GetWriterTime())) {
		return Secret{}, fmt.Errorf("%w; writer_key_file may be an outdated copy, or the ring of another cluster", err)
	}
	if err != nil {
		return newEmptySecret(metadata.Revision),
			&UnreadableError{Version: value.Version, Revision: metadata.Revision, Cause: err}
	}
	metadata.IsSuperseded = isSuperseded(value.GetPayloadWriteID())
	return Secret{Metadata: metadata, Value: envelope.Value, WriterKeyID: envelope.KeyID.String()}, nil
}
