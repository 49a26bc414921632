package integration

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"sharevault/internal/config"
	"sharevault/internal/mapsync"
	"sharevault/internal/rebalance"
)

func TestMapThatNoNodeHasIsNotAcknowledged(t *testing.T) {
	c := startCluster(t, clusterOptions{})
	operator := c.newMapOperator()
	requireVersions := func(expectedStoredVersion, expectedFileVersion uint64) {
		local, err := config.LoadMapWithAdditions(operator.settings.MapFile)
		require.NoError(t, err)
		require.Equal(t, []uint64{expectedStoredVersion, expectedFileVersion}, []uint64{operator.service.version, local.Version})
	}
	// The cancellation replaces the timeout of the wait for the nodes.
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	operator.service.beforeSet = func() {
		c.killNodes(c.listNodes()...)
		cancel()
	}
	require.NoError(t, operator.runSession(func(session *rebalance.Session) error {
		// The nodes stop during the first publication, and are down before the second.
		for range 2 {
			require.ErrorIs(t, session.Publish(ctx, session.GetMap().CreateSuccessor()), mapsync.ErrNoQuorum)
			requireVersions(1, 0)
		}
		session.PublishesWithoutNodes = true
		return session.Publish(ctx, session.GetMap().CreateSuccessor())
	}))
	requireVersions(2, 2)
}
