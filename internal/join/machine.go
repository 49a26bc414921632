package join

import (
	"context"
	"crypto/ed25519"
	"crypto/x509"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"sharevault/internal/codec"
	"sharevault/internal/config"
	"sharevault/internal/identity"
	"sharevault/internal/mapsync"
	"sharevault/internal/placement"
	"sharevault/internal/provision"
)

// RedeemToken generates the keys of the token's node in the directory bundle, and obtains its certificate
// and configuration. A call after a failure, a crash or a success completes the same join.
func RedeemToken(ctx context.Context, token *Token, bundle string) error {
	// A local cluster holds the lock of bundle itself.
	keyDirectory := filepath.Join(bundle, provision.KeyDirectory)
	if err := os.MkdirAll(keyDirectory, 0o700); err != nil {
		return err
	}
	node := provision.JoiningNode{Bundle: bundle, Name: token.Name, Peer: token.Order.GetPeer()}
	return provision.RunLocked(keyDirectory, func() error {
		isJoined, err := node.IsJoined()
		if err == nil && !isJoined {
			err = token.obtainFiles(ctx, node)
		}
		if err != nil {
			return err
		}
		return node.RemovePendingKey()
	})
}

func (t *Token) obtainFiles(ctx context.Context, node provision.JoiningNode) error {
	authorities := x509.NewCertPool()
	if !authorities.AppendCertsFromPEM(t.authorityPEM) {
		return errors.New("the join token holds no authority certificate")
	}
	privateKey, err := node.EnsureKey()
	if err != nil {
		return err
	}
	var reply Reply
	nodeKey := privateKey.Public().(ed25519.PublicKey)
	body := codec.Encode(newRedemption(identity.NewJoinRequest(t.Order, t.getKey(), nodeKey), privateKey))
	caller := collectorClient{addresses: t.collectorAddresses, authorities: authorities}
	if err := caller.callAny(ctx, JoinPath, body, &reply); err != nil {
		return err
	}
	certificate, peer, err := parseCertificate(authorities, reply.Certificate)
	if err != nil {
		return err
	}
	if peer != node.Peer || !nodeKey.Equal(certificate.PublicKey) {
		return fmt.Errorf("the collector sent a certificate of %v, expected one of %v with this machine's key",
			peer, node.Peer)
	}
	clusterMap, err := config.DecodeMap(reply.Map)
	if err == nil {
		err = t.verifyMap(authorities, clusterMap)
	}
	if err != nil {
		return fmt.Errorf("the collector's cluster map: %w", err)
	}
	return node.InstallFiles(certificate, t.authorityPEM, clusterMap, reply.Settings)
}

// verifyMap accepts the provisioner's map, or one that an operator signed.
func (t *Token) verifyMap(authorities *x509.CertPool, clusterMap *placement.Map) error {
	if digest, err := computeMapDigest(clusterMap); err != nil || digest == t.mapDigest {
		return err
	}
	return mapsync.VerifyMap(authorities, clusterMap)
}
