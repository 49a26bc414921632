package client

import (
	"context"
	"fmt"

	"github.com/wayward-custody/sharevault/internal/core/register"
	"github.com/wayward-custody/sharevault/internal/core/sharing"
)

// MaxImportedVersion bounds the number that [Client.PutImported] keeps.
const MaxImportedVersion uint64 = register.MaxImportedVersion

// RequiredState qualifies the version of a [Condition], for a caller that knows only that number.
type RequiredState uint8

const (
	// StateAny accepts the version, deleted or not.
	StateAny = RequiredState(register.StateAny)
	// StateReadable requires that the version is not deleted.
	StateReadable = RequiredState(register.StateReadable)
	// StatePurgedAsUnwritten is [StateAny] as the HTTP API applies it: a purged path has
	// version 0, both in the condition and in a [*ConflictError].
	StatePurgedAsUnwritten = RequiredState(register.StatePurgedAsUnwritten)
)

// Condition is what [Client.PutIf] requires of a path.
type Condition struct {
	// Version is 0 for a path that was never written.
	Version uint64
	State   RequiredState
	// HasRevision makes the condition require Revision instead of Version. See [RequireRevision].
	HasRevision bool
	Revision    Revision
}

// PutIf is [Client.Put] if path meets condition. Otherwise it returns a [*ConflictError].
// Once it has succeeded, no write of path that had returned [ErrIndeterminate] before the call takes effect later.
func (c *Client) PutIf(ctx context.Context, path string, value []byte, condition Condition) (Metadata, error) {
	return c.runConditionalPut(ctx, path, value, register.Command{}, condition, nil)
}

// PutImported is [Client.PutIf] for a copy from another store, which keeps the number, the creation time and
// IsSuperseded of original. It also returns a [*ConflictError] unless that number exceeds the latest version.
func (c *Client) PutImported(
	ctx context.Context, path string, value []byte, original Metadata, condition Condition,
) (Metadata, error) {
	if original.Version == 0 || original.Version > MaxImportedVersion {
		return Metadata{}, fmt.Errorf("%w: the imported version is %d, expected 1 to %d",
			ErrInvalidSetting, original.Version, MaxImportedVersion)
	}
	var changeID func(sharing.WriteID) sharing.WriteID
	if original.IsSuperseded {
		changeID = markSuperseded
	}
	return c.runConditionalPut(ctx, path, value, register.Command{
		ImportedVersion: original.Version, ImportedAt: register.Timestamp(max(original.CreatedAt.UnixMicro(), 0)),
	}, condition, changeID)
}

func (c *Client) runConditionalPut(
	ctx context.Context, path string, value []byte, command register.Command, condition Condition,
	changeID func(sharing.WriteID) sharing.WriteID,
) (Metadata, error) {
	if condition.State > StatePurgedAsUnwritten {
		return Metadata{}, fmt.Errorf("condition state is %d, expected at most %d", condition.State, StatePurgedAsUnwritten)
	}
	command.Kind, command.RequiredState = register.CommandPut, register.RequiredState(condition.State)
	if condition.HasRevision {
		command.RequiredRevision = new(register.Revision(condition.Revision))
	} else {
		command.HasCondition, command.ExpectedVersion = true, condition.Version
	}
	return c.runPut(ctx, path, command, value, changeID)
}
