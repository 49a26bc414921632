package node

import (
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"time"

	"sharevault/internal/codec"
	"sharevault/internal/identity"
	"sharevault/internal/placement"
	"sharevault/internal/revocation"
	"sharevault/internal/transport"
)

const (
	revocationFileName = "revocations.pem"
	// remotePullInterval is the period of pulls from other groups, which repair
	// lost announcements.
	remotePullInterval = 30 * time.Second
	// expiryWarningTime is the remaining validity from which a node warns.
	expiryWarningTime     = 30 * 24 * time.Hour
	expiryWarningInterval = time.Hour
)

// ErrReplaced ends a node that has learned of a higher incarnation of itself.
var ErrReplaced = errors.New("node is replaced")

// openRevocationLists must precede the creation of the pool, which reports to them.
func (n *node) openRevocationLists(credentials *identity.Credentials, dataDirectory string) (err error) {
	n.revocations = revocation.NewList(revocation.Options{
		Map: n.clusterMap, Credentials: credentials, File: filepath.Join(dataDirectory, revocationFileName), OnRevocation: n.applyRevocation,
	})
	n.denylist, err = revocation.OpenDenylist(credentials, filepath.Join(dataDirectory, revocation.DenylistFileName))
	return err
}

// startCredentialTasks applies the saved revocations, and keeps pulling new ones.
func (n *node) startCredentialTasks() error {
	if err := n.revocations.LoadFile(); err != nil {
		return err
	}
	if n.revocations.IsRevoked(&n.self) {
		return context.Cause(n.ctx)
	}
	n.pool.StartPeriodicTask(revocation.PullInterval, func(ctx context.Context) {
		n.logFailure("pull revocations", n.revocations.PullFromConnectedNode(ctx, n.pool))
		if donors := n.pool.ListConnectedNodes(); len(donors) > 0 {
			n.pullRevokedKeys(ctx, donors[rand.N(len(donors))], transport.PriorityClient)
		}
	})
	n.pool.StartPeriodicTask(remotePullInterval, func(ctx context.Context) {
		donor := placement.NodeID{Group: placement.GroupID(rand.N(len(n.clusterMap.Get().Groups))), Member: n.self.Node.Member}
		n.logFailure("pull revocations", n.revocations.PullFromNode(ctx, n.pool, donor, transport.PriorityBackground))
		n.pullRevokedKeys(ctx, donor, transport.PriorityBackground)
	})
	n.warnOfExpiry(n.ctx)
	n.pool.StartPeriodicTask(expiryWarningInterval, n.warnOfExpiry)
	return nil
}

func (n *node) pullRevokedKeys(ctx context.Context, donor placement.NodeID, priority transport.Priority) {
	ctx, cancel := context.WithTimeout(ctx, revocation.PullInterval)
	defer cancel()
	n.logFailure("pull revoked keys", n.denylist.ExchangeWithNode(ctx, n.pool, donor, priority, nil))
}

func (n *node) recordReplacement(certificate *x509.Certificate) {
	n.logFailure("record a replacement", n.revocations.AddCertificates(certificate.Raw))
}

// applyRevocation announces a replacement in this group to the member with this
// node's index in every other group.
func (n *node) applyRevocation(replacement identity.Peer, certificate *x509.Certificate) {
	n.pool.RaiseIncarnation(replacement.Node, replacement.Incarnation)
	if n.revocations.IsRevoked(&n.self) {
		n.stopAsReplaced(fmt.Errorf("%w: the certificate of %v is revoked by a higher incarnation", ErrReplaced, n.self))
	} else if n.hasStarted() && replacement.Node.Group == n.self.Node.Group {
		request := &revocation.Request{Certificate: certificate.Raw}
		for group := range placement.GroupID(len(n.clusterMap.Get().Groups)) {
			if group != n.self.Node.Group {
				n.pool.Notify(placement.NodeID{Group: group, Member: n.self.Node.Member}, uint8(request.GetType()), transport.PriorityBackground, codec.Encode(request))
			}
		}
	}
}

func (n *node) warnOfExpiry(context.Context) {
	if expiresAt := n.pool.GetCredentials().GetSnapshot().Certificate.NotAfter; time.Until(expiresAt) < expiryWarningTime {
		n.logger.Warn("certificate expires soon; renew it with `sharevault certificate renew`", "expires_at", expiresAt)
	}
}

// newReloadErrorLogger returns a [transport.PoolOptions.OnReloadError] that logs
// at most once in failureLogInterval.
func (n *node) newReloadErrorLogger() func(error) {
	var loggedAt time.Time
	return func(err error) {
		if time.Since(loggedAt) > failureLogInterval {
			n.logger.Warn("keeping the previous certificate", "error", err)
			loggedAt = time.Now()
		}
	}
}
