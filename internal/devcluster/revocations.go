package devcluster

import (
	"context"
	"crypto/x509"
	"path/filepath"
	"slices"

	"sharevault/internal/identity"
	"sharevault/internal/revocation"
)

// savedRevocations holds the lists of revoked keys on the disks of all nodes.
type savedRevocations []*revocation.Denylist

func (c *Cluster) loadSavedRevocations(credentials *identity.Credentials) (lists savedRevocations, err error) {
	for _, node := range c.ListNodes() {
		list, err := revocation.OpenDenylist(credentials, filepath.Join(c.GetDataDirectory(node), revocation.DenylistFileName))
		if err != nil {
			return nil, err
		}
		lists = append(lists, list)
	}
	return lists, nil
}

// AwaitOrders returns nil, because a pull would ask only some of the same nodes.
func (savedRevocations) AwaitOrders(context.Context) error { return nil }

// IsCertificateRevoked reports whether any node has saved a revocation of certificate.
func (lists savedRevocations) IsCertificateRevoked(peer identity.Peer, certificate *x509.Certificate) bool {
	return slices.ContainsFunc(lists, func(list *revocation.Denylist) bool { return list.IsCertificateRevoked(peer, certificate) })
}
