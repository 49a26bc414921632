package client

import (
	"context"

	"github.com/wayward-custody/sharevault/internal/core/register"
)

// Revision identifies the state of a path: all its versions, their deletions, and its settings. Each put, delete,
// undelete, destroy, purge and change of the settings advances it. A refresh, a move or an expiry does not.
// A change that follows from a read must require the revision of that read.
//
// The zero value is that of a path that this release has never changed.
type Revision struct {
	// Incarnation is random, and lasts from the first change of the path through every purge. It differs in another
	// cluster, and after the loss of all records. It stays 0 for a path that an earlier release has written.
	Incarnation uint64
	// Number counts the changes, and is never reset.
	Number uint64
	// ChangeID identifies the last change.
	ChangeID uint64
}

// RequireRevision returns the condition that no client has changed the path since the read of revision.
func RequireRevision(revision Revision) Condition {
	return Condition{HasRevision: true, Revision: revision}
}

// ApplyAtRevision is [Client.ApplyAction], or with versions [Client.ApplyToVersions], if path has revision.
// Otherwise it returns a [*ConflictError]. It returns the new revision.
func (c *Client) ApplyAtRevision(
	ctx context.Context, path string, action Action, versions []uint64, revision Revision,
) (Revision, error) {
	command, err := c.newActionCommand(action, versions)
	if err != nil {
		return Revision{}, err
	}
	command.RequiredRevision = new(register.Revision(revision))
	metadata, err := c.runChange(ctx, path, command)
	return metadata.Revision, err
}
