package integration

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/tests/knownbugtest"
)

// A dealer hands off the stripe of one unavailable site, and not those of two.
func TestDeathsDuringAnOutageOfTwoSitesAddUpToASecret(t *testing.T) {
	runCluster(t, clusterOptions{regions: "aabbcc", repairDelay: shortRepairDelay}, func(t *testing.T, c *cluster) {
		secrets, disks := c.createSecrets("accounts", 1, smallSecretSize), retiredDisks{}
		path := secrets.listPaths()[0]
		c.waitUntilSettled(secrets)
		layout, initial := c.getLayout(path), c.readValues(secrets)[path]
		c.startRetirementWorker(nil)
		c.killNodes(slices.Concat(listSiteNodes(int(layout.Primaries[2])), listSiteNodes(int(layout.Primaries[3])))...)
		for slot := range placement.SharesPerStripe {
			holders := []placement.NodeID{layout.GetNode(0, slot), layout.GetNode(1, slot)}
			disks.killNodes(c, holders...)
			for _, holder := range holders {
				c.replaceNode(holder)
			}
			time.Sleep(15 * time.Second)
		}
		c.verifySecrets(c.client, secrets)
		current := c.readValues(secrets)[path]
		require.Equal(t, initial.Version, current.Version)
		retiredCount := disks.countItems(current.WriteID)
		knownbugtest.ExpectSymptom(t, "no refresh in an outage of two sites", retiredCount >= placement.ShareThreshold,
			"the retired disks hold %d shares of the current write", retiredCount)
	})
}
