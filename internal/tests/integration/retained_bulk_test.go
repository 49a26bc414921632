package integration

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/cluster/bulk"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/redundancy/rebalance"
)

// The loss of a site rebuilds stripes, and a drain copies them.
func TestBulkJobsCoverRetainedVersions(t *testing.T) {
	runCluster(t, clusterOptions{hasHandoffSite: true}, func(t *testing.T, c *cluster) {
		const pathCount = 6
		secrets, operator := c.createRetainingPaths(pathCount), c.newMapOperator()
		for range retainedTestVersionCount {
			c.writeSecrets(c.client, secrets)
		}
		before := c.waitUntilAllWritesAreWhole(secrets)
		options := getRefreshOptions(0)
		options.MaxQueueingDelay = bulk.DefaultMaxQueueingDelay
		refreshed, err := c.openOperatorSession().Run(t.Context(), options)
		require.NoError(t, err)
		require.True(t, refreshed.IsComplete(), "report is %+v", refreshed)
		for name, value := range c.waitUntilAllWritesAreWhole(secrets) {
			require.NotEqual(t, before[name].WriteID, value.WriteID, name)
		}

		c.killNodes(listSiteNodes(0)...)
		report := operator.runUntil(rebalance.Change{Lost: rebalance.Selection{Groups: []placement.GroupID{0}}}, nil)
		require.GreaterOrEqual(t, report.Rebuild.RebuiltStripeCount, retainedTestVersionCount)
		require.Equal(t, pathCount*retainedTestVersionCount*placement.StripeCount, report.Rebuild.StripeCount)
		c.waitUntilAllWritesAreWhole(secrets)

		operator.addGroup(1)
		report = operator.runUntil(rebalance.Change{Drained: rebalance.Selection{Groups: []placement.GroupID{1}}}, nil)
		require.EqualValues(t, pathCount*retainedTestVersionCount, report.MovedStripeCount)
		require.Zero(t, report.PostponedKeyCount)
		c.killNodes(listSiteNodes(1)...)
		c.waitUntilAllWritesAreWhole(secrets)
		c.killNodes(append(listSiteNodes(2), listSiteNodes(3)...)...)
		c.verifyAllVersions(secrets)
	})
}
