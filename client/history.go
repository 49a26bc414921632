package client

import (
	"context"
	"fmt"
	"time"

	"github.com/wayward-custody/sharevault/internal/core/access"
	"github.com/wayward-custody/sharevault/internal/core/register"
)

// VersionInfo describes one version of a [History].
type VersionInfo struct {
	Version uint64
	// CreatedAt is [Metadata.CreatedAt], which orders nothing.
	CreatedAt time.Time
	// PutAt is the time of the put, by the clocks of the nodes. It is zero if an earlier release has not recorded it.
	PutAt time.Time
	// WriterTime is the writer's clock at the put. It differs from CreatedAt if an import has kept that.
	WriterTime time.Time
	// TimeError bounds the error of the nodes' times of the version if the two sites of a failover disagreed on one of them.
	// It is otherwise 0.
	TimeError time.Duration
	// ReplacedAt is the time of the next put, by the clocks of the nodes. It is zero for the latest. It is
	// the earliest possible time if that put has a TimeError.
	ReplacedAt time.Time
	// DeletedAt is nonzero if the version is deleted. Deletion is then the kind.
	DeletedAt time.Time
	Deletion  DeletionKind
	// These describe the deletions that an undelete has ended, and are zero if no undelete is recorded. The version was
	// deleted from LastDeletedAt until UndeletedAt, and at unknown times from FirstDeletedAt until LastDeletedAt.
	FirstDeletedAt, LastDeletedAt, UndeletedAt time.Time
	// ExpiresAt is the time from which the shares are erased, or zero if they are kept or already erased.
	ExpiresAt time.Time
	// IsLost is true if the put lost its items before it was acknowledged. A read of the version then refuses.
	IsLost bool
	// IsSuperseded is [Metadata.IsSuperseded].
	IsSuperseded bool
	// PutID identifies the put that created the version. See [VersionInfo.IsRollbackCopy].
	PutID [16]byte
}

// IsReadable reports whether the version is not deleted. [Client.GetVersion] then returns it, unless it is lost.
func (v VersionInfo) IsReadable() bool { return v.DeletedAt.IsZero() }

// HasSecret reports whether the version is readable, or can be undeleted.
func (v VersionInfo) HasSecret() bool { return v.IsReadable() || v.Deletion == DeletionSoft }

// History is the state of a path without its secrets.
type History struct {
	// Versions starts with the latest version. It is empty if the path has only settings.
	Versions []VersionInfo
	Settings Settings
	// LastPutAt is the time of the last put, by the clocks of the nodes. It is also set after a purge.
	LastPutAt time.Time
	// DestroyedVersion is the highest version that a destroy or a purge has named, retained or not.
	DestroyedVersion uint64
	// DestroyedAt is the time of the last destroy or purge, by the clocks of the nodes. It is zero if only an
	// earlier release has applied one.
	DestroyedAt time.Time
	// The path was unwritten or purged from AbsentSince until the put at AbsentUntil, by the clocks of the nodes.
	// Both are zero if that is unknown, or the path is at version 1. AbsentSince is also zero if it was unwritten.
	AbsentSince, AbsentUntil time.Time
	Revision                 Revision
	LastRollback             Rollback
}

// GetHistory returns the retained versions and the settings of path. It needs only the right to read, and
// transfers no share. It fails with [ErrNotFound] if the path has neither, and then still returns the other fields.
func (c *Client) GetHistory(ctx context.Context, path string) (History, error) {
	result, err := c.runRead(ctx, path, func(ctx context.Context) *register.ReaderResult {
		return c.coordinator.ReadHistory(ctx, path)
	})
	if err != nil {
		return History{}, err
	}
	state := result.State
	history := newHistory(state)
	switch {
	case len(history.Versions) > 0 || state.Settings.Revision > 0:
		return history, nil
	case state.Version == 0:
		return history, ErrNotFound
	default:
		return history, newDeletedError(&state.Value, nil, newMetadata(result))
	}
}

func newHistory(state *register.State) History {
	history := History{
		Settings: newSettings(state), DestroyedVersion: state.DestroyedVersion, Revision: Revision(state.Revision),
		LastPutAt: convertOptionalTimestamp(state.GetLastPutTime()), LastRollback: newRollback(state.Rollback),
		DestroyedAt: convertOptionalTimestamp(state.DestroyedAt),
		AbsentSince: convertOptionalTimestamp(state.Puts.AbsentSince),
		AbsentUntil: convertOptionalTimestamp(state.Puts.AbsentUntil),
	}
	if state.Version != 0 && state.Deletion != register.DeletionPurged {
		history.Versions = append(history.Versions, newVersionInfo(&state.Value))
		history.Versions[0].PutAt = history.LastPutAt
	}
	for _, retained := range state.Retained {
		info, expiresAt := newVersionInfo(&retained.Value), convertTimestamp(retained.ExpiresAt)
		info.ReplacedAt = convertTimestamp(retained.ReplacedAt)
		if !state.IsPinned(&retained) && (info.IsReadable() || info.HasSecret() && expiresAt.Before(info.ExpiresAt)) {
			info.ExpiresAt = expiresAt
		}
		history.Versions = append(history.Versions, info)
	}
	return history
}

func newVersionInfo(value *register.Value) VersionInfo {
	info := VersionInfo{
		Version: value.Version, CreatedAt: convertTimestamp(value.CreatedAt), PutID: value.GetPayloadWriteID(),
		PutAt: convertOptionalTimestamp(value.PutAt), WriterTime: convertTimestamp(value.GetWriterTime()),
		TimeError: time.Duration(value.TimeError) * time.Microsecond, IsLost: value.IsLost,
		IsSuperseded: isSuperseded(value.GetPayloadWriteID()),
	}
	if ended := value.EndedDeletions; ended.FirstAt != 0 {
		info.FirstDeletedAt, info.LastDeletedAt = convertTimestamp(ended.FirstAt), convertTimestamp(ended.LastAt)
		info.UndeletedAt = convertTimestamp(ended.EndedAt)
	}
	if !value.IsReadable() {
		info.DeletedAt, info.Deletion = convertTimestamp(value.DeletedAt), DeletionKind(value.Deletion)
	}
	if value.IsSoftDeleted() {
		info.ExpiresAt = convertTimestamp(value.RetainedUntil)
	}
	return info
}

// GetVersion is [Client.Get] for one version, or for the latest if version is 0. A replaced version also needs the
// history right. It fails with [ErrNotFound] if the version is deleted, no longer retained or not yet written.
func (c *Client) GetVersion(ctx context.Context, path string, version uint64) (Secret, error) {
	if version == 0 {
		return c.Get(ctx, path)
	}
	denial := c.checkRights(access.History, path)
	result, err := c.runRead(ctx, path, func(ctx context.Context) *register.ReaderResult {
		if denial != nil {
			return c.readLatest(ctx, path)
		}
		return c.coordinator.ReadVersion(ctx, path, version, false)
	})
	if err != nil {
		return newEmptySecret(getUnreadableRevision(err)), err
	}
	latest, empty := &result.Value, newEmptySecret(Revision(result.Revision))
	if result.State != nil {
		latest = &result.State.Value
	}
	if version == result.Value.Version {
		return c.openSecret(path, result, false)
	}
	switch clear(result.Secret); {
	case latest.Version == 0 || latest.Deletion == register.DeletionPurged:
		return empty, ErrNotFound
	case version < latest.Version && denial != nil:
		return Secret{}, denial
	default:
		return empty, fmt.Errorf("%w: version %d is not retained; the latest is %d", ErrNotFound, version, latest.Version)
	}
}

// GetForUpdate is [Client.Get] for a server that turns a request into a read and a check-and-set. requiresCAS is
// true if the [Policy] or the [Settings] of path would refuse a [Client.Put], also if err is a [*DeletedError].
func (c *Client) GetForUpdate(ctx context.Context, path string) (secret Secret, requiresCAS bool, err error) {
	policy, err := c.GetPolicy(ctx, MaxPolicyAge)
	if err != nil {
		return Secret{}, false, err
	}
	secret, history, err := c.GetWithHistory(ctx, path)
	secret, err = refuseSuperseded(path, &secret, err)
	return secret, policy.RequiresCAS || history.Settings.RequiresCAS, err
}

// GetWithHistory is [Client.Get] and [Client.GetHistory] in one read. The history is also valid with [ErrNotFound]
// and with an [*UnreadableError]. It also returns a version that fails [Secret.CheckLatest].
func (c *Client) GetWithHistory(ctx context.Context, path string) (Secret, History, error) {
	result, err := c.runRead(ctx, path, func(ctx context.Context) *register.ReaderResult {
		return c.coordinator.ReadVersion(ctx, path, 0, false)
	})
	if err != nil && result != nil {
		return newEmptySecret(Revision(result.Revision)), newHistory(result.UnreadableState), err
	} else if err != nil {
		return Secret{}, History{}, err
	}
	secret, err := c.openSecret(path, result, false)
	return secret, newHistory(result.State), err
}
