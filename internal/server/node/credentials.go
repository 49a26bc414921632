package node

import (
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"time"

	"github.com/wayward-custody/sharevault/internal/cluster/revocation"
	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/protocol"
	"github.com/wayward-custody/sharevault/internal/network/transport"
	"github.com/wayward-custody/sharevault/internal/security/identity"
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
	n.denylist, err = revocation.OpenDenylist(credentials, filepath.Join(dataDirectory, revocation.DenylistFileName))
	n.revocations = revocation.NewList(revocation.Options{
		Credentials: credentials, File: filepath.Join(dataDirectory, revocationFileName), OnRevocation: n.applyRevocation,
		Denylist: n.denylist, IsCatchingUp: func() bool { return !n.replica.IsReady() },
	})
	return err
}

func (n *node) isCallerRevoked(peer identity.Peer, certificate *x509.Certificate) bool {
	return n.denylist.IsCertificateRevoked(peer, certificate) || n.revocations.IsUnconfirmedJoin(peer, certificate)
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
		// After a rotation of the authority, only this node has evidence of its incarnation that peers can verify.
		n.recordReplacement(n.pool.GetCredentials().GetSnapshot().Certificate)
		n.logFailure("pull revocations", n.revocations.PullFromConnectedNode(ctx, n.pool))
		if donors := n.pool.ListConnectedNodes(); len(donors) > 0 {
			n.pullRevokedKeys(ctx, donors[rand.N(len(donors))], transport.PriorityClient)
		}
	})
	n.pool.StartPeriodicTask(remotePullInterval, func(ctx context.Context) {
		donor := chooseCounterpart(n.clusterMap.Get(), n.self.Node, rand.New(n.runtime))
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

// callDonor is callNode for catch-up. It first pulls the revoked keys of each donor, so that
// a node that was down or wiped never serves a key whose revocation its group has confirmed.
func (n *node) callDonor(ctx context.Context, donor placement.NodeID, request protocol.Request, reply codec.Message) error {
	// A lying donor may answer pings, and nothing else.
	ctx, cancel := n.runtime.WithTimeout(ctx, taskTimeout+time.Second)
	defer cancel()
	if request.GetType() == protocol.TypeCompareRanges && !n.replica.IsReady() && n.denylist != nil {
		// The first donor may withhold the order for a key whose signatures it sends.
		n.groupOrderPulls[donor.Group].RunTask(func() {
			n.denylist.PullFromGroup(ctx, n.pool, donor.Group, placement.MinActiveMemberCount)
		})
		// An order that this node cannot verify or save must not keep it from catching up.
		if err := n.denylist.ExchangeWithNode(ctx, n.pool, donor, transport.PriorityBackground, nil); err != nil && !errors.Is(err, revocation.ErrNotAdded) {
			return err
		}
	}
	return n.callNode(ctx, donor, request, reply)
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
		for _, peer := range listCounterparts(n.clusterMap.Get(), n.self.Node) {
			n.pool.Notify(peer, uint8(request.GetType()), transport.PriorityBackground, codec.Encode(request))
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
