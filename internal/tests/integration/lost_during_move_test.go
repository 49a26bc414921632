package integration

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/core/placement"
)

// Of the 4 remaining sites, the two stripes can go only to each other's.
func TestMoveToTheHolderOfALostGroupsStripeFinishes(t *testing.T) {
	runCluster(t, clusterOptions{hasHandoffSite: true}, func(t *testing.T, c *cluster) {
		path := c.findPathByLostGroup(true)
		layout, secrets := c.getLayout(path), secretSet{path: generateValue(smallSecretSize)}
		// The audit ignores a removed group that nobody has used.
		c.writeSecrets(c.client, secrets)
		secrets = secrets.generateNextVersions()
		c.killNodes(listSiteNodes(int(lostGroup))...)
		c.writeSecrets(c.client, secrets)
		lostStripe, _ := layout.FindStripe(lostGroup)
		operator := c.newMapOperator()
		operator.publishChange(func(next *placement.Map) {
			next.StartMove(layout.Key.GetRange(), (lostStripe+1)%placement.StripeCount, next.ListHandoffGroups(layout.Key)[0])
		})
		c.rebalanceAfterGroupLoss()
		c.waitUntilSettled(secrets)
		require.Equal(t, 16, c.waitUntilHealthy().MinShareCount)
		c.verifySecrets(c.openClient(""), secrets)
		c.verifyAudit(lostGroup)
	})
}
