package integration

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/cluster/enrollment"
	"github.com/wayward-custody/sharevault/internal/cluster/revocation"
	"github.com/wayward-custody/sharevault/internal/network/rpc"
	"github.com/wayward-custody/sharevault/internal/security/identity"
)

func TestSimultaneousJoinsWithinTheLimitSucceed(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *cluster) {
		addresses, nodes := []string{c.startEnrollmentService(0), c.startEnrollmentService(1), c.startEnrollmentService(2)}, listSiteNodes(1)[:3]
		p := c.newProvisioner(1, 3, time.Hour, addresses...)
		c.destroyNodes(nodes...)
		var tokens []*enrollment.Token
		for index, node := range nodes {
			tokens = append(tokens, p.requireToken(node, "id"))
			tokens[index].CollectorAddresses = addresses[index:][:1]
		}
		failures := make([]error, len(tokens))
		rpc.RunAll(len(tokens), func(index int) { failures[index] = c.redeemToken(tokens[index]) })
		require.Equal(t, make([]error, len(tokens)), failures)
	})
}

func TestLeaseOfAStoppedCollectorExpires(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *cluster) {
		p, node, lease := c.newProvisioner(1, 1, time.Hour, c.startEnrollmentService(0)), listSiteNodes(1)[0], revocation.JoinLease{Site: 1}
		c.destroyNodes(node)
		token := p.requireToken(node, "id")
		require.False(t, revocation.SendLease(t.Context(), p.pool, c.clusterMap, lease), "a provisioner has taken the lease")
		_, stopped := c.openConfiguredPool(c.createPeerConfig(identity.Peer{Role: identity.RoleCollector}))
		require.True(t, revocation.SendLease(t.Context(), stopped, c.clusterMap, lease))
		require.ErrorContains(t, c.redeemToken(token), "another collector")
		time.Sleep(revocation.JoinLeaseDuration)
		require.NoError(t, c.redeemToken(token))
	})
}
