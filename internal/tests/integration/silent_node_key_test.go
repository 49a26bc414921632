package integration

import (
	"crypto/x509"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/client"
	"github.com/wayward-custody/sharevault/internal/cluster/revocation"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/security/identity"
)

func TestRevocationOfAKeyThatASilentNodeMayHaveIsNotConfirmed(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *cluster) {
		silent := placement.NodeID{Member: 2}
		certificate, err := identity.LoadCertificate(c.nodes[silent].settings.TLS.CertificateFile)
		require.NoError(t, err)
		c.killNodes(silent)
		operator := c.openKeyOperator()
		_, err = operator.RevokePublicKeys(t.Context(), nil, revocation.GetPublicKey(certificate), revocation.PublicKey{1})
		require.ErrorIs(t, err, client.ErrUnavailable)
		require.ErrorContains(t, err, "silent nodes [0/2]")
		orders, err := c.openKeyOperator().ListRevocations(t.Context())
		require.NoError(t, err)
		require.Len(t, orders, 2, "a silent node must delay no revocation")

		_, err = operator.RevokePublicKeys(t.Context(), []*x509.Certificate{certificate}, revocation.PublicKey{1})
		require.NoError(t, err)
		issued, err := identity.LoadCertificate(c.createClientConfig(identity.RoleClient, "").TLS.CertificateFile)
		require.NoError(t, err)
		_, err = operator.RevokePublicKeys(t.Context(), []*x509.Certificate{issued}, revocation.GetPublicKey(issued))
		require.NoError(t, err)

		c.startNodes(silent)
		_, err = c.openKeyOperator().RevokePublicKeys(t.Context(), nil, revocation.PublicKey{2})
		require.NoError(t, err)
	})
}
