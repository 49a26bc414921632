package mapsync

import (
	"context"
	"crypto/x509"
	"errors"
	"fmt"

	"github.com/wayward-custody/sharevault/internal/cluster/config"
	"github.com/wayward-custody/sharevault/internal/cluster/revocation"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/network/transport"
	"github.com/wayward-custody/sharevault/internal/security/identity"
)

// An operator who signs a successor vouches for the whole map. The rule is therefore that of a node:
// the map of a revoked signer counts only if a quorum has installed it, which it did before the revocation.

// ErrRevokedSigner reports a map of a revoked operator that no quorum of the nodes has installed.
var ErrRevokedSigner = errors.New("its signer is revoked, and too few nodes have it")

// ErrUnknownRevocations reports a signer that may be revoked.
var ErrUnknownRevocations = errors.New("too few nodes have listed the revoked keys, which may include its signer's")

// RevocationPuller adds the revocations of the map servers to a list, and reports whether one has answered.
type RevocationPuller func(context.Context, *revocation.Denylist) bool

// InstallStoredMap installs document, which the map service holds, unless its signer is revoked.
func (e *Exchanger) InstallStoredMap(ctx context.Context, document []byte, pullFromServers RevocationPuller) error {
	stored, err := config.DecodeMap(document)
	if err != nil {
		return err
	}
	if err := e.checkSignerRevocation(ctx, stored, pullFromServers); err != nil {
		return fmt.Errorf("version %d: %w", stored.Version, err)
	}
	return e.InstallDocument(document)
}

// CheckInstalledSigner is [Exchanger.checkSignerRevocation] for installed, which may be from a file of this machine.
func (e *Exchanger) CheckInstalledSigner(
	ctx context.Context, installed *placement.Map, pullFromServers RevocationPuller,
) error {
	err := e.checkSignerRevocation(ctx, installed, pullFromServers)
	if errors.Is(err, ErrRevokedSigner) {
		err = fmt.Errorf("%w; %s", err, localMapRemedy)
	}
	if err != nil {
		return fmt.Errorf("this machine has cluster map version %d: %w", installed.Version, err)
	}
	return nil
}

// checkSignerRevocation returns nil if the signer of signed is not revoked, or a quorum has installed signed.
// It returns [ErrUnknownRevocations] if neither a quorum nor pullFromServers, which may be nil, answers.
func (e *Exchanger) checkSignerRevocation(
	ctx context.Context, signed *placement.Map, pullFromServers RevocationPuller,
) error {
	switch isRevoked, isKnown := e.fetchSignerState(ctx, signed, pullFromServers); {
	case isKnown && !isRevoked, isRevoked && e.confirmMap(signed, false):
		return nil
	case isKnown:
		return ErrRevokedSigner
	default:
		return ErrUnknownRevocations
	}
}

// fetchSignerState pulls the revocations of a quorum, or else those of pullFromServers, which may be nil.
// isKnown is false if both fail. A map without another operator's certificate needs no pull.
func (e *Exchanger) fetchSignerState(
	ctx context.Context, signed *placement.Map, pullFromServers RevocationPuller,
) (isRevoked, isKnown bool) {
	if signed.Signature == nil {
		return false, true
	}
	certificate, err := x509.ParseCertificate(signed.Signature.Certificate)
	ownKey := revocation.GetPublicKey(e.Credentials.GetSnapshot().Certificate)
	if err != nil || revocation.GetPublicKey(certificate) == ownKey {
		return false, true
	}
	denylist, _ := revocation.OpenDenylist(e.Credentials, "") // It reads no file.
	isKnown = e.pollQuorum(e.Map.Get(), false, func(ctx context.Context, node placement.NodeID) bool {
		err := denylist.ExchangeWithNode(ctx, e.Pool, node, transport.PriorityClient, nil)
		return err == nil || errors.Is(err, revocation.ErrNotAdded)
	})
	isKnown = isKnown || pullFromServers != nil && pullFromServers(ctx, denylist)
	return denylist.IsCertificateRevoked(identity.Peer{Role: identity.RoleOperator}, certificate), isKnown
}
