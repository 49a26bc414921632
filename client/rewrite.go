package client

import (
	"context"
	"errors"
	"fmt"

	"github.com/wayward-custody/sharevault/internal/core/access"
	"github.com/wayward-custody/sharevault/internal/core/register"
	"github.com/wayward-custody/sharevault/internal/core/sharing"
	"github.com/wayward-custody/sharevault/internal/security/writerkey"
)

// KeyUsage names the writer key that authenticates one version.
type KeyUsage struct {
	Version     uint64
	WriterKeyID string
	// IsRewritten is true if [Client.RewriteValue] has put the version under that key.
	IsRewritten bool
}

// RewriteFilter decides whether [Client.RewriteValue] rewrites the version that it has read.
type RewriteFilter func(current KeyUsage) (bool, error)

// RewriteValue authenticates the latest version of path, also a soft-deleted one, and stores it again
// under the active writer key if shouldRewrite agrees. The version, its times and its deletion stay,
// so no other operation observes the change.
//
// It fails like [Client.Get], and with [ErrConflict] if the version was replaced, erased or refreshed meanwhile.
func (c *Client) RewriteValue(ctx context.Context, path string, shouldRewrite RewriteFilter) (KeyUsage, error) {
	secret, value, err := c.readSecret(ctx, path, true)
	if err != nil {
		return KeyUsage{}, err
	}
	defer clear(secret.Value)
	usage := KeyUsage{Version: secret.Version, WriterKeyID: secret.WriterKeyID}
	if isSelected, err := shouldRewrite(usage); err != nil || !isSelected {
		return usage, err
	}
	if err := c.checkPermission(access.Write, path); err != nil {
		return usage, err
	}
	// To the register this is a refresh: new items, whose payload is bound to the original write ID.
	var keyID writerkey.KeyID
	command := register.Command{Kind: register.CommandRefresh, PreviousWriteID: value.WriteID}
	_, err = c.runCommand(ctx, path, command, func(ring *writerkey.Ring, writeID sharing.WriteID) (*sharing.Split, error) {
		keyID = ring.GetActiveID()
		split, err := c.splitValue(ring, path, value.GetPayloadWriteID(), secret.Value)
		if err == nil {
			split.SetDigests(writeID)
		}
		return split, err
	})
	switch {
	case errors.Is(err, ErrConflict):
		return usage, fmt.Errorf("%w: version %d changed during its rewrite", ErrConflict, secret.Version)
	case err != nil:
		return usage, err
	}
	return KeyUsage{Version: secret.Version, WriterKeyID: keyID.String(), IsRewritten: true}, nil
}
