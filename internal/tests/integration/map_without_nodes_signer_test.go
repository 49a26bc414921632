package integration

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/cluster/config"
	"github.com/wayward-custody/sharevault/internal/cluster/mapservice"
	"github.com/wayward-custody/sharevault/internal/cluster/mapsync"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/redundancy/rebalance"
	"github.com/wayward-custody/sharevault/internal/testbed/devcluster"
)

// Neither a node nor a map server lists the revocations here.
func TestPublicationWithoutNodesRefusesTheMapFileOfARevokedOperator(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *cluster) {
		operator := c.newMapOperator()
		require.NoError(t, config.SaveMap(operator.settings.MapFile, operator.storeMapOfRevokedOperator()))
		c.killNodes(c.listNodes()...)
		require.ErrorIs(t, operator.runSession(func(session *rebalance.Session) error {
			session.PublishesWithoutNodes = true
			return session.Publish(t.Context(), session.GetMap().CreateSuccessor())
		}), mapsync.ErrUnknownRevocations)
		require.EqualValues(t, 1, operator.service.version)
	})
}

func TestPublicationWithoutNodesTakesRevocationsFromTheMapServers(t *testing.T) {
	f := &keyFixture{binary: buildBinary(t)}
	f.runDevUp("--sites", "4")
	local, err := devcluster.Open(f.directory)
	require.NoError(t, err)
	for _, name := range []string{"former", "current"} {
		f.runStep("certificate", "issue", name, "--operator", "--output-directory", f.directory)
	}
	settings, err := config.LoadClient(f.getFile("former.toml"))
	require.NoError(t, err)
	former, err := settings.TLS.LoadCredentials()
	require.NoError(t, err)
	f.repeatStep("certificate", "revoke", f.getFile("former.pem"))
	initial, err := config.LoadMap(settings.MapFile)
	require.NoError(t, err)
	host, _, _ := strings.Cut(initial.GetAddress(placement.NodeID{}), ":")
	f.repeatStep("map", "set-address", "1/1", host+":1", "--config", f.getFile("current.toml"))
	for _, node := range local.ListNodes() {
		require.NoError(t, local.Kill(devcluster.NewNodeTarget(node), false))
	}
	// The map servers show that the other operator is not revoked.
	f.runStep("map", "set-address", "1/1", host+":2", "--without-nodes")

	published, err := config.LoadMap(settings.MapFile)
	require.NoError(t, err)
	revoked := published.CreateSuccessor()
	mapsync.SignMap(former, revoked)
	current, err := config.LoadClient(f.getFile("current.toml"))
	require.NoError(t, err)
	credentials, err := current.TLS.LoadCredentials()
	require.NoError(t, err)
	service := mapservice.NewClient(credentials, settings.MapServiceAddresses)
	require.NoError(t, service.CompareAndSet(t.Context(), 2, mapsync.EncodeMap(revoked)))
	require.NoError(t, config.SaveMap(settings.MapFile, revoked))
	f.expectFailure("signer is revoked", "map", "set-address", "1/1", host+":3", "--without-nodes")
	version, _, err := service.Get(t.Context())
	require.NoError(t, err)
	require.EqualValues(t, 3, version)
}
