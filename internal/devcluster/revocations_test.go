package devcluster

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"sharevault/internal/identity"
	"sharevault/internal/revocation"
)

func TestSavedRevocationsIncludeTheListOfEachNode(t *testing.T) {
	c := startTestCluster(t, Options{})
	operator, err := c.loadClient(c.GetOperatorConfigFile()).TLS.LoadCredentials()
	require.NoError(t, err)
	certificate := operator.GetSnapshot().Certificate
	isRevoked := func() bool {
		lists, err := c.loadSavedRevocations(operator)
		require.NoError(t, err)
		return lists.IsCertificateRevoked(identity.Peer{Role: identity.RoleCollector}, certificate)
	}
	require.False(t, isRevoked())

	nodes := c.ListNodes()
	list, err := revocation.OpenDenylist(operator, filepath.Join(c.GetDataDirectory(nodes[len(nodes)-1]), revocation.DenylistFileName))
	require.NoError(t, err)
	require.NoError(t, list.AddOrders(revocation.SignOrder(operator.GetSnapshot(), revocation.GetPublicKey(certificate))))
	require.True(t, isRevoked())
}
