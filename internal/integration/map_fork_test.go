package integration

import (
	"testing"

	"github.com/stretchr/testify/require"

	"sharevault/internal/addresstest"
	"sharevault/internal/config"
	"sharevault/internal/mapsync"
	"sharevault/internal/placement"
	"sharevault/internal/rebalance"
)

// forkMap gives the map file and the map service of o two lineages, which no node has yet.
func (o *mapOperator) forkMap(local, stored *placement.Map) {
	credentials, err := o.settings.TLS.LoadCredentials()
	require.NoError(o.t, err)
	mapsync.SignMap(credentials, local)
	mapsync.SignMap(credentials, stored)
	require.NoError(o.t, config.SaveMap(o.settings.MapFile, local))
	o.service.version, o.service.document = 1, mapsync.EncodeMap(stored)
}

func TestChangeFromAForkedMapKeepsTheMapOfTheService(t *testing.T) {
	c := startCluster(t, clusterOptions{})
	operator := c.newMapOperator()
	local, stored := c.clusterMap.CreateSuccessor(), c.clusterMap.CreateSuccessor()
	localNode, storedNode := placement.NodeID{Group: 0}, placement.NodeID{Group: 1}
	localAddress, storedAddress := addresstest.ReserveAddress(t), addresstest.ReserveAddress(t)
	require.NoError(t, local.SetAddress(localNode, localAddress))
	require.NoError(t, stored.SetAddress(storedNode, storedAddress))
	operator.forkMap(local, stored)
	require.NoError(t, operator.runSession(func(session *rebalance.Session) error {
		next := session.GetMap().CreateSuccessor()
		require.NoError(t, next.SetAddress(localNode, localAddress))
		return session.Publish(t.Context(), next)
	}))
	published, err := config.DecodeMap(operator.service.document)
	require.NoError(t, err)
	require.EqualValues(t, 2, published.Version)
	require.Equal(t, []string{localAddress, storedAddress}, []string{published.GetAddress(localNode), published.GetAddress(storedNode)})
}
