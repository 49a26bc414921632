package client

import (
	"cmp"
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
	// OlderVersion is the next lower version that has a secret, or 0.
	OlderVersion uint64
}

// RewriteFilter decides whether [Client.RewriteValue] rewrites the version that it has read.
type RewriteFilter func(current KeyUsage) (bool, error)

// RewriteValue authenticates the highest version of path up to maxVersion that has a secret, also a soft-deleted
// one, and stores it again under the active writer key if shouldRewrite agrees. A maxVersion of 0 is no limit. The
// version, its times and its deletion stay, so no other operation observes the change.
//
// It fails like [Client.GetVersion], and with [ErrConflict] if the version was erased or refreshed meanwhile.
func (c *Client) RewriteValue(
	ctx context.Context, path string, maxVersion uint64, shouldRewrite RewriteFilter,
) (KeyUsage, error) {
	result, err := c.readHighestWrite(ctx, path, maxVersion)
	if err != nil {
		return KeyUsage{}, err
	}
	secret, err := c.openSecret(path, result, true)
	if err != nil {
		return KeyUsage{}, err
	}
	defer clear(secret.Value)
	value := &result.Value
	usage := KeyUsage{
		Version: secret.Version, WriterKeyID: secret.WriterKeyID, OlderVersion: findWriteBelow(result.State, value.Version),
	}
	if isSelected, err := shouldRewrite(usage); err != nil || !isSelected {
		return usage, err
	}
	if err := c.checkPermission(access.Write, path); err != nil {
		return usage, err
	}
	// To the register this is a refresh: new items, whose payload is bound to the original write ID.
	var keyID writerkey.KeyID
	command := register.Command{Kind: register.CommandRefresh, PreviousWriteID: value.WriteID}
	_, err = c.runCommand(ctx, path, command, func(
		ring *writerkey.Ring, writeID *sharing.WriteID,
	) (*sharing.Split, error) {
		keyID = ring.GetActiveID()
		split, err := c.splitValue(ring, path, value.GetPayloadWriteID(), secret.Value)
		if err == nil {
			split.SetDigests(*writeID)
		}
		return split, err
	})
	switch {
	case errors.Is(err, ErrConflict):
		return usage, fmt.Errorf("%w: version %d changed during its rewrite", ErrConflict, secret.Version)
	case err != nil:
		return usage, err
	}
	usage.WriterKeyID, usage.IsRewritten = keyID.String(), true
	return usage, nil
}

// readHighestWrite returns a result without a secret only if no version up to maxVersion has one.
func (c *Client) readHighestWrite(ctx context.Context, path string, maxVersion uint64) (*register.ReaderResult, error) {
	for version := maxVersion; ; {
		if version != 0 {
			if err := c.checkPermission(access.History, path); err != nil {
				return nil, err
			}
		}
		result, err := c.runRead(ctx, path, func(ctx context.Context) *register.ReaderResult {
			return c.coordinator.ReadVersion(ctx, path, version, true)
		})
		if result != nil && result.IsLost {
			result, err = &register.ReaderResult{State: result.UnreadableState, Revision: result.Revision}, nil
		}
		if err != nil || result.Value.HasSecret() {
			return result, err
		}
		if version = findWriteBelow(result.State, cmp.Or(version, result.State.Version)); version == 0 {
			return result, nil
		}
	}
}

// findWriteBelow returns the highest version of state below limit that has a secret, or 0.
func findWriteBelow(state *register.State, limit uint64) uint64 {
	for value := range state.AllWrites() {
		if value.Version < limit {
			return value.Version
		}
	}
	return 0
}
