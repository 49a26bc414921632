package integration

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/cluster/revocation"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/security/identity"
	"github.com/wayward-custody/sharevault/internal/server/status"
	"github.com/wayward-custody/sharevault/internal/tests/knownbugtest"
)

func TestKeyOfASilentNodeIsRevokedWithoutEffect(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *cluster) {
		silent := placement.NodeID{Member: 2}
		certificate, err := identity.LoadCertificate(c.nodes[silent].settings.TLS.CertificateFile)
		require.NoError(t, err)
		c.killNodes(silent)
		_, err = c.openKeyOperator().RevokePublicKeys(t.Context(), nil, revocation.GetPublicKey(certificate))
		knownbugtest.ExpectSymptom(t, "silent-node-key-is-revoked-with-a-warning", err == nil, "the revocation returned the error %v", err)

		c.startNodes(silent)
		c.waitForReport("the node has rejoined its group", func(report *status.Report) bool {
			return len(report.Groups[0].Members) == placement.GroupSize
		})
	})
}
