package accesslog

import (
	"context"

	"github.com/wayward-custody/sharevault/client"
)

// VersionStore is the part of [client.Client] that a rollback adds to a [Store].
type VersionStore interface {
	GetVersion(ctx context.Context, path string, version uint64) (client.Secret, error)
	GetRestorableVersion(ctx context.Context, path string, version uint64) (client.Secret, error)
	PutForRollback(ctx context.Context, path string, value []byte, change client.RollbackChange) (client.Metadata, error)
	ApplyForRollback(
		ctx context.Context, path string, action client.Action, change client.RollbackChange,
	) (client.Metadata, error)
}

// VersionClient is a [Client] that also records the operations of Versions.
type VersionClient struct {
	*Client
	Versions VersionStore
}

var actionNames = map[client.Action]string{
	client.ActionDelete: "delete", client.ActionUndelete: "undelete",
	client.ActionDestroy: "destroy", client.ActionPurge: "purge",
}

// GetHistory is [client.Client.GetHistory].
func (c *Client) GetHistory(ctx context.Context, path string) (client.History, error) {
	history, err := c.Store.GetHistory(ctx, path)
	if logErr := c.appendRecord(c.newRecord("metadata", path), getOutcome(err), 0); logErr != nil {
		return client.History{}, logErr
	}
	return history, err
}

// GetVersion is [client.Client.GetVersion].
func (c VersionClient) GetVersion(ctx context.Context, path string, version uint64) (client.Secret, error) {
	return c.runRead(path, func() (client.Secret, error) { return c.Versions.GetVersion(ctx, path, version) })
}

// GetRestorableVersion is [client.Client.GetRestorableVersion].
func (c VersionClient) GetRestorableVersion(ctx context.Context, path string, version uint64) (client.Secret, error) {
	return c.runRead(path, func() (client.Secret, error) { return c.Versions.GetRestorableVersion(ctx, path, version) })
}

// PutForRollback is [client.Client.PutForRollback].
func (c VersionClient) PutForRollback(
	ctx context.Context, path string, value []byte, change client.RollbackChange,
) (client.Metadata, error) {
	return c.runWrite(path, func() (client.Metadata, error) { return c.Versions.PutForRollback(ctx, path, value, change) })
}

// ApplyForRollback is [client.Client.ApplyForRollback].
func (c VersionClient) ApplyForRollback(
	ctx context.Context, path string, action client.Action, change client.RollbackChange,
) (client.Metadata, error) {
	return c.runChange(actionNames[action], path, func() (client.Metadata, error) {
		return c.Versions.ApplyForRollback(ctx, path, action, change)
	})
}

// ApplyAction is [client.Client.ApplyAction].
func (c *Client) ApplyAction(
	ctx context.Context, path string, action client.Action, expectedVersion uint64,
) (uint64, error) {
	metadata, err := c.runChange(actionNames[action], path, func() (client.Metadata, error) {
		version, err := c.Store.ApplyAction(ctx, path, action, expectedVersion)
		return client.Metadata{Version: version}, err
	})
	return metadata.Version, err
}

// GetWithHistory is [client.Client.GetWithHistory].
func (c *Client) GetWithHistory(ctx context.Context, path string) (client.Secret, client.History, error) {
	var history client.History
	secret, err := c.runRead(path, func() (secret client.Secret, err error) {
		secret, history, err = c.Store.GetWithHistory(ctx, path)
		return secret, err
	})
	return secret, history, err
}

// PutImported is [client.Client.PutImported].
func (c *Client) PutImported(
	ctx context.Context, path string, value []byte, original client.Metadata, condition client.Condition,
) (client.Metadata, error) {
	return c.runWrite(path, func() (client.Metadata, error) {
		return c.Store.PutImported(ctx, path, value, original, condition)
	})
}

// UpdateSettings is [client.Client.UpdateSettings].
func (c *Client) UpdateSettings(ctx context.Context, path string, change client.SettingsChange) error {
	_, err := c.runChange("configure", path, func() (client.Metadata, error) {
		return client.Metadata{}, c.Store.UpdateSettings(ctx, path, change)
	})
	return err
}
