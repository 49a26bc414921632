package cli

import (
	"context"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/wayward-custody/sharevault/client"
	"github.com/wayward-custody/sharevault/internal/admin/keyadmin"
	"github.com/wayward-custody/sharevault/internal/base/timing"
	"github.com/wayward-custody/sharevault/internal/embedded"
	"github.com/wayward-custody/sharevault/internal/redundancy/refresh"
	"github.com/wayward-custody/sharevault/internal/security/signing"
	"github.com/wayward-custody/sharevault/internal/security/writerkey"
)

// referenceExpiryTime allows a writer's clock to run 10% slower than that of this process.
const referenceExpiryTime = writerkey.MaxReferenceAge * 11 / 10

var errKeyNotDeclared = errors.New("no newer key is declared, so writers may still use this one; activate a newer key, and run `keys sign`")

// checkKeyIsUnused returns nil if no value is under the inactive key id, and no write under it can still be chosen.
func (f *writerKeyFlags) checkKeyIsUnused(
	command *cobra.Command, vault *bulkClient, ring *writerkey.Ring, id writerkey.KeyID,
) error {
	if !(signing.Rights{Peer: &vault.peer}).MayRefresh("") {
		return fmt.Errorf("%w: the certificate of %v lacks the right to write all paths", client.ErrPermissionDenied, vault.peer)
	}
	writersErr := awaitWritersOfKey(command.Context(), vault, ring, id)
	if writersErr != nil && !errors.Is(writersErr, errKeyNotDeclared) {
		return writersErr
	}
	usage, err := f.scanValues(command, vault, nil)
	switch {
	case err != nil:
		return err
	case usage.ValueCounts[id.String()] > 0:
		return fmt.Errorf("%d values are under key %v; run `keys writer rewrite` and `keys sign`", usage.ValueCounts[id.String()], id)
	}
	return writersErr
}

// awaitWritersOfKey relies on the check that each writer makes after its stores. A check that passes
// for id precedes the end of the sleep, so the nodes then have the items of that write.
func awaitWritersOfKey(ctx context.Context, vault *bulkClient, ring *writerkey.Ring, id writerkey.KeyID) error {
	var declared *writerkey.Reference
	err := keyadmin.RetryOperation(ctx, func() (err error) {
		declared, err = embedded.ExtendClient(vault.vault).ConfirmWriterKey(ctx)
		return err
	})
	if err != nil {
		return err
	}
	if declared == nil || !ring.IsOlderKey(id, declared.KeyID) {
		return errKeyNotDeclared
	}
	if err := timing.SleepFor(ctx, referenceExpiryTime); err != nil {
		return err
	}
	if err := refresh.NewSession(embedded.GetCoordinator(vault.vault)).AwaitStoredWrites(ctx); err != nil {
		return fmt.Errorf("%w: a put under key %v may still take effect: %w", client.ErrUnavailable, id, err)
	}
	return nil
}
