package keyadmin

import (
	"context"
	"crypto/x509"
	"fmt"
	"slices"
	"time"

	"github.com/wayward-custody/sharevault/internal/cluster/enrollment"
	"github.com/wayward-custody/sharevault/internal/cluster/revocation"
	"github.com/wayward-custody/sharevault/internal/security/identity"
)

// nodeKeyTimeout bounds the time by which the search for the nodes' keys delays a revocation.
const nodeKeyTimeout = 3 * time.Second

// RevokePublicKeys is [Operator.RevokeKeys] for keys whose roles are unknown. No order affects a node, so it fails for
// the key of a node that answers, that has replaced another, or whose certificate is in issued.
func (o *Operator) RevokePublicKeys(
	ctx context.Context, issued []*x509.Certificate, subjects ...revocation.PublicKey,
) (Delivery, error) {
	searchContext, cancel := context.WithTimeout(ctx, nodeKeyTimeout)
	defer cancel()
	// It connects to every node. The delivery reports those that do not answer.
	replacements, _ := enrollment.FetchEvidence(searchContext, o.pool, o.clusterMap)
	known := slices.Concat(issued, o.pool.ListNodeCertificates())
	for _, evidence := range replacements {
		known = append(known, evidence.Certificate)
	}
	if err := refuseNodeKeys(known, subjects); err != nil {
		return Delivery{}, err
	}
	delivery, err := o.RevokeKeys(ctx, subjects...)
	if lateErr := refuseNodeKeys(o.pool.ListNodeCertificates(), subjects); lateErr != nil {
		return Delivery{}, lateErr
	}
	return delivery, err
}

func refuseNodeKeys(certificates []*x509.Certificate, subjects []revocation.PublicKey) error {
	for _, certificate := range certificates {
		key := revocation.GetPublicKey(certificate)
		peer, err := identity.ParsePeer(certificate)
		if err == nil && !revocation.IsRevocable(peer.Role) && slices.Contains(subjects, key) {
			return fmt.Errorf("key %v belongs to %v, expected another role; replace a node to end its identity", key, peer)
		}
	}
	return nil
}
