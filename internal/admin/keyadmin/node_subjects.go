package keyadmin

import (
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/wayward-custody/sharevault/client"
	"github.com/wayward-custody/sharevault/internal/cluster/enrollment"
	"github.com/wayward-custody/sharevault/internal/cluster/revocation"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/security/identity"
)

// nodeKeyTimeout bounds the time by which the search for the nodes' keys delays a revocation.
const nodeKeyTimeout = 3 * time.Second

// RevokePublicKeys is [Operator.RevokeKeys] for keys whose roles are unknown. No order affects a node, so it fails for
// the key of a node that answers, that has replaced another, or whose certificate is in issued.
//
// Invariant: it returns nil only if issued has each subject, or the keys of all nodes are known. Otherwise it delivers
// the orders, and returns [client.ErrUnavailable].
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
	known = append(known, o.pool.ListNodeCertificates()...)
	if lateErr := refuseNodeKeys(known, subjects); lateErr != nil {
		return Delivery{}, lateErr
	}
	isUnidentified := func(subject revocation.PublicKey) bool {
		return !slices.ContainsFunc(issued, func(certificate *x509.Certificate) bool { return revocation.GetPublicKey(certificate) == subject })
	}
	if nodes := o.listNodesWithoutKeys(known); len(nodes) > 0 && slices.ContainsFunc(subjects, isUnidentified) {
		err = errors.Join(err, fmt.Errorf("%w: a key stays valid if it belongs to one of the silent nodes %v, and is "+
			"otherwise revoked; to confirm that, repeat with the certificate FILE, or with the cluster directory", client.ErrUnavailable, nodes))
	}
	return delivery, err
}

// listNodesWithoutKeys returns the nodes whose latest incarnation has no certificate in known.
func (o *Operator) listNodesWithoutKeys(known []*x509.Certificate) (nodes []placement.NodeID) {
	incarnations := map[placement.NodeID]placement.Incarnation{}
	for _, certificate := range known {
		if peer, err := identity.ParsePeer(certificate); err == nil && peer.Role == identity.RoleNode && !peer.IsForeignNode(o.clusterMap) {
			incarnations[peer.Node] = max(incarnations[peer.Node], peer.Incarnation)
		}
	}
	for node := range o.clusterMap.AllNodes() {
		if incarnations[node] < max(o.pool.GetIncarnation(node), 1) {
			nodes = append(nodes, node)
		}
	}
	return nodes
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
