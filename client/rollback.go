package client

import (
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"slices"
	"time"

	"github.com/wayward-custody/sharevault/internal/core/access"
	"github.com/wayward-custody/sharevault/internal/core/register"
	"github.com/wayward-custody/sharevault/internal/core/sharing"
)

const (
	markerLabel = "sharevault put marker v1\x00"
	// markerOffset is the number of bytes of a marked write ID that stay random.
	markerOffset = 8
)

// Rollback describes the last change that a rollback has made to a path. No purge or eviction removes it.
type Rollback struct {
	// TargetTime is zero if no rollback has changed the path.
	TargetTime time.Time
	// Version and IsDeleted describe the latest version after that change.
	Version   uint64
	IsDeleted bool
}

func newRollback(stored register.Rollback) Rollback {
	return Rollback{
		TargetTime: convertOptionalTimestamp(stored.TargetTime), Version: stored.Version, IsDeleted: stored.IsDeleted,
	}
}

// RollbackChange makes a change part of a rollback. The change becomes the [History.LastRollback] of its path.
type RollbackChange struct {
	// TargetTime must be after 1970. Its resolution is a microsecond.
	TargetTime time.Time
	// Revision is that from which the change was planned. With any other, it fails with a [*ConflictError].
	Revision Revision
}

func (r RollbackChange) addToCommand(command *register.Command) error {
	if r.TargetTime.UnixMicro() <= 0 {
		return fmt.Errorf("%w: the target time is %v, expected one after 1970", ErrInvalidSetting, r.TargetTime)
	}
	command.RollbackTarget = register.Timestamp(r.TargetTime.UnixMicro())
	command.RequiredRevision = new(register.Revision(r.Revision))
	return nil
}

// GetRestorableVersion is [Client.GetVersion] that also returns a soft-deleted version, and leaves it deleted. It
// needs the rights of an undelete and of a read of a replaced version.
func (c *Client) GetRestorableVersion(ctx context.Context, path string, version uint64) (Secret, error) {
	if err := cmp.Or(c.checkPermission(access.Write, path), c.checkRights(access.History, path)); err != nil {
		return Secret{}, err
	}
	result, err := c.runRead(ctx, path, func(ctx context.Context) *register.ReaderResult {
		return c.coordinator.ReadVersion(ctx, path, version, true)
	})
	if err != nil {
		return newEmptySecret(getUnreadableRevision(err)), err
	}
	return c.openSecret(path, result, true)
}

// PutForRollback is [Client.PutIf] for change. Its version later answers [VersionInfo.IsRollbackCopy].
func (c *Client) PutForRollback(
	ctx context.Context, path string, value []byte, change RollbackChange,
) (Metadata, error) {
	command := register.Command{Kind: register.CommandPut}
	if err := change.addToCommand(&command); err != nil {
		return Metadata{}, err
	}
	return c.runPut(ctx, path, command, value, func(writeID sharing.WriteID) sharing.WriteID {
		return markWriteID(writeID, path, change.TargetTime)
	})
}

// ApplyForRollback is [Client.ApplyAction] for change.
func (c *Client) ApplyForRollback(
	ctx context.Context, path string, action Action, change RollbackChange,
) (Metadata, error) {
	command, err := c.newActionCommand(action, nil)
	if err == nil {
		err = change.addToCommand(&command)
	}
	if err != nil {
		return Metadata{}, err
	}
	return c.runChange(ctx, path, command)
}

// IsRollbackCopy reports whether a rollback to targetTime has put v, a version of path.
func (v VersionInfo) IsRollbackCopy(path string, targetTime time.Time) bool {
	return markWriteID(v.PutID, path, targetTime) == v.PutID
}

// markWriteID replaces the end of writeID by a hash of its start, path and targetTime. Stored versions have that hash.
func markWriteID(writeID sharing.WriteID, path string, targetTime time.Time) sharing.WriteID {
	marker := fmt.Sprint(path, "\x00rollback to ", targetTime.UnixMicro())
	digest := sha256.Sum256(slices.Concat([]byte(markerLabel), writeID[:markerOffset], []byte(marker)))
	copy(writeID[markerOffset:], digest[:])
	return writeID
}
