package client

import (
	"context"
	"fmt"
	"time"

	"github.com/wayward-custody/sharevault/internal/base/timing"
	"github.com/wayward-custody/sharevault/internal/core/access"
)

// revocationCheckInterval is also the least duration of an operation that fails with [ErrRevoked], so that a
// caller's retries do not spin.
const revocationCheckInterval = 50 * time.Millisecond

// watchRevocation returns a child of parent that ends with [ErrRevoked], and a function that ends both. It
// costs nothing while the nodes accept the certificate.
func (c *Client) watchRevocation(parent context.Context, cancelParent context.CancelFunc) (context.Context, context.CancelFunc) {
	if c.pool.HasConnection() && !c.pool.IsRevoked() {
		return parent, cancelParent
	}
	ctx, cancel := context.WithCancelCause(parent)
	go func() {
		for timing.SleepFor(ctx, revocationCheckInterval) == nil {
			if c.pool.IsRevoked() {
				cancel(timing.MarkOwnCause(ErrRevoked))
			}
		}
	}()
	return ctx, func() { cancelParent(); cancel(nil) }
}

// checkPermission validates path, and refuses without a round trip what every
// node would refuse.
func (c *Client) checkPermission(required access.Permission, path string) error {
	if err := ValidatePath(path); err != nil {
		return err
	}
	return c.checkRights(required, path)
}

// checkRights also accepts the empty path, which stands for all paths.
func (c *Client) checkRights(required access.Permission, path string) error {
	credentials := c.pool.GetCredentials().GetSnapshot()
	if expiresAt := credentials.Certificate.NotAfter; time.Now().After(expiresAt) {
		return fmt.Errorf("%w: the certificate of %v expired at %s", ErrPermissionDenied, credentials.Peer, expiresAt.Format(time.RFC3339))
	}
	if credentials.Peer.GetPermissions(path)&required == 0 {
		return fmt.Errorf("%w: the certificate of %v lacks the right to %v %q", ErrPermissionDenied, credentials.Peer, required, path)
	}
	return nil
}
