package client

import (
	"context"
	"fmt"

	"github.com/wayward-custody/sharevault/internal/core/register"
)

// RequiredState is the part of a [Condition] that the version cannot express, because delete,
// undelete, destroy and purge all keep the version.
type RequiredState uint8

const (
	// StateAny accepts the version, deleted or not.
	StateAny = RequiredState(register.StateAny)
	// StateReadable requires that the version is not deleted.
	StateReadable = RequiredState(register.StateReadable)
	// StateUnreadable requires that the version is 0, or has any [DeletionKind].
	StateUnreadable = RequiredState(register.StateUnreadable)
	// StatePurgedAsUnwritten is [StateAny] as the HTTP API applies it: a purged path has
	// version 0, both in the condition and in a [*ConflictError].
	StatePurgedAsUnwritten = RequiredState(register.StatePurgedAsUnwritten)
)

// Condition is what [Client.PutIf] requires of a path.
type Condition struct {
	// Version is 0 for a path that was never written.
	Version uint64
	State   RequiredState
}

// PutIf is [Client.Put] if path meets condition. Otherwise it returns a [*ConflictError].
// Once it has succeeded, no write of path that had returned [ErrIndeterminate] before the call takes effect later.
func (c *Client) PutIf(ctx context.Context, path string, value []byte, condition Condition) (Metadata, error) {
	if condition.State > StatePurgedAsUnwritten {
		return Metadata{}, fmt.Errorf("condition state is %d, expected at most %d", condition.State, StatePurgedAsUnwritten)
	}
	return c.runPut(ctx, path, register.Command{
		Kind: register.CommandPut, HasCondition: true, ExpectedVersion: condition.Version, RequiredState: register.RequiredState(condition.State),
	}, value, nil)
}
