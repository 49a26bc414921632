package integration

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestColdStartLeavesANodeFewConnections(t *testing.T) {
	runCluster(t, clusterOptions{hasHandoffSite: true, lacksWorker: true}, func(t *testing.T, c *cluster) {
		nodes := c.listNodes()
		getMaxPeerCount := func() (maxCount int) {
			for _, id := range nodes {
				maxCount = max(maxCount, len(c.network.ListPeers(c.getNodeAddress(id))))
			}
			return maxCount
		}
		// The nodes of runCluster begin without a recovery.
		initialCount := getMaxPeerCount()
		require.Less(t, initialCount, 40)
		c.killNodes(nodes...)
		c.startNodes(nodes...)
		c.waitUntilHealthy()
		time.Sleep(70 * time.Second) // This exceeds the lifetime of an idle background connection.
		require.Less(t, getMaxPeerCount(), 30, "peers of one of %d nodes, which had %d before the restart", len(nodes), initialCount)
	})
}
