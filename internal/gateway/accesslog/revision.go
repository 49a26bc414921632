package accesslog

import (
	"context"
	"slices"

	"github.com/wayward-custody/sharevault/client"
)

// ApplyAtRevision is [client.Client.ApplyAtRevision]. Its record has the highest of versions.
func (c *Client) ApplyAtRevision(
	ctx context.Context, path string, action client.Action, versions []uint64, revision client.Revision,
) (client.Revision, error) {
	metadata, err := c.runChange(actionNames[action], path, func() (metadata client.Metadata, err error) {
		metadata.Revision, err = c.Store.ApplyAtRevision(ctx, path, action, versions, revision)
		if err == nil && len(versions) > 0 {
			metadata.Version = slices.Max(versions)
		}
		return metadata, err
	})
	return metadata.Revision, err
}
