package client

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/wayward-custody/sharevault/internal/cluster/signedset"
	"github.com/wayward-custody/sharevault/internal/core/access"
	"github.com/wayward-custody/sharevault/internal/security/identity"
	"github.com/wayward-custody/sharevault/internal/security/writerkey"
)

// errTokenTableChange keeps a program from assuming that a change of that path affects any token.
var errTokenTableChange = fmt.Errorf("%w: %s no longer holds the tokens; to discard them, run `token revoke --all`",
	ErrInvalidPath, access.TokenTablePath)

func (c internals) OpenSignedSet() *signedset.Replica { return c.coordinator.NewSignedSet(false) }

func (c internals) EraseTokenTable(ctx context.Context) error {
	_, err := c.runCommand(ctx, access.TokenTablePath, actionCommands[ActionDestroy], nil)
	return err
}

func (c internals) PlanWriterKeyEntry(ctx context.Context) (signedset.Content, error) {
	ctx, cancel := c.applyDefaultTimeout(ctx)
	defer cancel()
	content := signedset.Content{Key: writerKeyEntryKey}
	state, err := c.getReference(ctx, time.Now())
	if err != nil {
		return content, err
	}
	reloadErr := c.writerKeys.ReloadRing()
	ring := c.writerKeys.GetRing()
	reference, err := state.findReference(ring, c.clusterID)
	if c.pool.GetCredentials().GetPeer().Role != identity.RoleOperator {
		content.Payload = writerkey.EncodeReference(reference)
		return content, err
	}
	// Without a reference, the operator declares its ring current. No key is removed before that.
	if err := ring.CheckActiveKey(c.clusterID, reference); err != nil {
		return content, newRingError(errors.Join(err, reloadErr))
	}
	// Only a new key raises the version, so a delayed declaration of the previous key has no effect.
	if content.Version = 1; state.entry != nil {
		content.Version = max(state.entry.Version, 1)
	}
	if reference == nil || reference.KeyID != ring.GetActiveID() {
		content.Version++
	}
	content.Payload = writerkey.EncodeReference(&writerkey.Reference{KeyID: ring.GetActiveID(), WrittenAt: time.Now()})
	return content, nil
}

func (c internals) ConfirmWriterKey(ctx context.Context) (reference *writerkey.Reference, err error) {
	if peer := c.pool.GetCredentials().GetPeer(); !signedset.IsMaintainer(&peer) {
		return nil, fmt.Errorf("%w: the certificate of %v lacks the right to read and write all paths",
			ErrPermissionDenied, peer)
	}
	ctx, cancel := c.applyDefaultTimeout(ctx)
	defer cancel()
	state, err := c.getReference(ctx, time.Now())
	if err != nil || state.entry == nil {
		return nil, err
	}
	// The read may have found an interrupted write.
	if err := c.keyReference.signedSet.WriteEntries(ctx, *state.entry); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrUnavailable, err)
	}
	return writerkey.DecodeReference(state.entry.Payload)
}
