package client

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/wayward-custody/sharevault/internal/core/register"
)

// DefaultDeleteRetention is the time for which [Client.Undelete] can undo a [Client.Delete],
// unless the configuration sets delete_retention_seconds.
const DefaultDeleteRetention = 7 * 24 * time.Hour

// DeletionKind tells what remains of a deleted version.
type DeletionKind uint8

// The kinds of deletion. Only [DeletionSoft] keeps the shares.
const (
	// DeletionErased is a soft deletion that has expired or was destroyed.
	DeletionErased = DeletionKind(register.DeletionErased)
	// DeletionSoft can be undone by [Client.Undelete].
	DeletionSoft = DeletionKind(register.DeletionSoft)
	// DeletionDestroyed results from [Client.Destroy] of a readable version.
	DeletionDestroyed = DeletionKind(register.DeletionDestroyed)
	// DeletionPurged results from [Client.Purge].
	DeletionPurged = DeletionKind(register.DeletionPurged)
)

// Action is an operation of [Client.ApplyAction].
type Action uint8

// Each action is that of the method with the same name.
const (
	ActionDelete Action = iota
	ActionUndelete
	ActionDestroy
	ActionPurge
)

var actionCommands = [...]register.Command{
	ActionDelete:   {Kind: register.CommandDelete, Deletion: register.DeletionSoft},
	ActionUndelete: {Kind: register.CommandUndelete},
	ActionDestroy:  {Kind: register.CommandDelete, Deletion: register.DeletionDestroyed},
	ActionPurge:    {Kind: register.CommandDelete, Deletion: register.DeletionPurged},
}

// Delete hides the secret of path from reads and listings, and keeps its version number.
// The shares are erased when puts evict the version, at [Client.Destroy] or after the retention
// time. Deleting a path without a secret succeeds.
func (c *Client) Delete(ctx context.Context, path string) error {
	_, err := c.ApplyAction(ctx, path, ActionDelete, 0)
	return err
}

// Undelete undoes [Client.Delete], and needs the right to write. It succeeds if the secret is
// not deleted, and fails with [ErrNotFound] if it was never written or is erased.
func (c *Client) Undelete(ctx context.Context, path string) error {
	_, err := c.ApplyAction(ctx, path, ActionUndelete, 0)
	return err
}

// Destroy irreversibly erases every version of path, deleted or not, and keeps its
// version number. Destroying a path without a secret succeeds.
func (c *Client) Destroy(ctx context.Context, path string) error {
	_, err := c.ApplyAction(ctx, path, ActionDestroy, 0)
	return err
}

// Purge is [Client.Destroy], which also removes the history and the settings. The HTTP API then
// treats path as never written.
func (c *Client) Purge(ctx context.Context, path string) error {
	_, err := c.ApplyAction(ctx, path, ActionPurge, 0)
	return err
}

// ApplyAction applies action to path, and returns its latest version. Unless expectedVersion
// is 0 or that version, it changes nothing and returns a [*ConflictError].
func (c *Client) ApplyAction(ctx context.Context, path string, action Action, expectedVersion uint64) (uint64, error) {
	command, err := c.newActionCommand(action, nil)
	if err != nil {
		return 0, err
	}
	command.HasCondition, command.ExpectedVersion = expectedVersion != 0, expectedVersion
	metadata, err := c.runChange(ctx, path, command)
	return metadata.Version, err
}

// ApplyToVersions deletes, undeletes or destroys the given versions of path in one step, and returns its latest
// version. It ignores the undelete of a version that is erased. Of one that is not retained it records only a
// destroy, which keeps a restore from bringing that version back.
func (c *Client) ApplyToVersions(ctx context.Context, path string, action Action, versions []uint64) (uint64, error) {
	return c.applyToVersions(ctx, path, action, versions, register.StateAny)
}

// UndeleteVersions undeletes versions of path in one step. If one of them is erased or not retained, it changes
// nothing and fails with [ErrNotFound]. It needs only the right to write.
func (c *Client) UndeleteVersions(ctx context.Context, path string, versions []uint64) error {
	_, err := c.applyToVersions(ctx, path, ActionUndelete, versions, register.StateListedSecrets)
	return err
}

func (c *Client) applyToVersions(
	ctx context.Context, path string, action Action, versions []uint64, state register.RequiredState,
) (uint64, error) {
	if len(versions) == 0 {
		return 0, newVersionCountError(0)
	}
	command, err := c.newActionCommand(action, versions)
	if err != nil {
		return 0, err
	}
	command.RequiredState = state
	metadata, err := c.runChange(ctx, path, command)
	return metadata.Version, err
}

func newVersionCountError(count int) error {
	return fmt.Errorf("%w: %d versions are listed, expected 1 to %d",
		ErrInvalidSetting, count, register.MaxListedVersionCount)
}

// newActionCommand returns the unconditional command of action. Only nil versions select its default ones.
func (c *Client) newActionCommand(action Action, versions []uint64) (register.Command, error) {
	switch {
	case int(action) >= len(actionCommands):
		return register.Command{}, fmt.Errorf("action is %d, expected at most %d", action, ActionPurge)
	case versions != nil && action == ActionPurge:
		return register.Command{}, fmt.Errorf("%w: a purge applies to all versions", ErrInvalidSetting)
	case versions != nil && len(versions) == 0, len(versions) > register.MaxListedVersionCount:
		return register.Command{}, newVersionCountError(len(versions))
	}
	command := actionCommands[action]
	command.Versions = slices.Clone(versions)
	if action == ActionDelete {
		command.Retention = register.Timestamp(c.deleteRetention.Microseconds())
	}
	return command, nil
}

// newDeletedError takes the state of value, or nil if that is the latest version.
func newDeletedError(value *register.Value, state *register.State, metadata Metadata) error {
	deleted := &DeletedError{
		Metadata: metadata, DeletedAt: convertTimestamp(value.DeletedAt), Kind: DeletionKind(value.Deletion),
		TimeError: time.Duration(value.TimeError) * time.Microsecond,
	}
	if value.IsSoftDeleted() {
		deleted.RetainedUntil = convertTimestamp(value.RetainedUntil)
	}
	if value.IsSoftDeleted() && state != nil {
		// A replaced version may expire first.
		for _, version := range newHistory(state).Versions {
			if version.Version == value.Version {
				deleted.RetainedUntil = version.ExpiresAt
			}
		}
	}
	return deleted
}

// newConflictError describes the failed condition of command.
func newConflictError(command *register.Command, result *register.WriterResult) error {
	currentVersion, required := result.Version, command.RequiredRevision
	switch {
	// The reply has the revision after its whole ballot. If that is the required one, another condition has failed.
	case required != nil && (result.Decision == nil || result.Decision.Value.Revision != *required):
		return &ConflictError{CurrentVersion: currentVersion, IsRevisionMismatch: true}
	case command.RequiredState == register.StateListedSecrets:
		return fmt.Errorf("%w: one of the versions %v is erased or not retained, and none was undeleted",
			ErrNotFound, command.Versions)
	case command.Kind == register.CommandUndelete && (!command.HasCondition || command.ExpectedVersion == currentVersion):
		return fmt.Errorf("%w: the path was never written, or its latest version is destroyed", ErrNotFound)
	case command.Kind == register.CommandConfigure:
		return fmt.Errorf("%w: lowering max_versions needs the right to delete", ErrPermissionDenied)
	case command.ImportedVersion != 0:
		return &ConflictError{ExpectedVersion: command.ImportedVersion - 1, CurrentVersion: currentVersion}
	case command.Kind == register.CommandPut && !command.HasCondition && required == nil:
		return ErrCASRequired
	}
	return &ConflictError{
		ExpectedVersion: command.ExpectedVersion, CurrentVersion: currentVersion,
		RequiredState: RequiredState(command.RequiredState),
	}
}
