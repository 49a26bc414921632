package integration

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/suspension"
	"github.com/wayward-custody/sharevault/internal/redundancy/retirement"
	"github.com/wayward-custody/sharevault/internal/tests/knownbugtest"
)

// countRetiredShares kills 8 holders of a secret in turn, during an outage of the sites of its other stripes. It
// returns the shares of the current write that the dead disks have.
func (c *cluster) countRetiredShares(secrets secretSet, downSites []int, awaitFailover func()) int {
	path, disks := secrets.listPaths()[0], retiredDisks{}
	c.waitUntilSettled(secrets)
	layout, initial := c.getLayout(path), c.readValues(secrets)[path]
	c.startRetirementWorker(nil)
	c.killNodes(listSitesNodes(downSites...)...)
	awaitFailover()
	for slot := range placement.SharesPerStripe {
		var holders []placement.NodeID
		for stripe, group := range layout.Primaries {
			if !slices.Contains(downSites, int(group)) {
				holders = append(holders, layout.GetNode(stripe, slot))
			}
		}
		disks.killNodes(c, holders...)
		for _, holder := range holders {
			c.replaceNode(holder)
		}
		time.Sleep(15 * time.Second)
	}
	c.verifySecrets(c.client, secrets)
	current := c.readValues(secrets)[path]
	require.Equal(c.t, initial.Version, current.Version)
	return disks.countItems(current.WriteID)
}

// Under the goal site, two groups are no write quorum.
func TestDeathsDuringAnOutageOfTwoSitesAddUpToASecret(t *testing.T) {
	runCluster(t, clusterOptions{regions: "aabbcc", repairDelay: shortRepairDelay}, func(t *testing.T, c *cluster) {
		secrets := c.createSecrets("accounts", 1, smallSecretSize)
		primaries := c.getLayout(secrets.listPaths()[0]).Primaries
		retiredCount := c.countRetiredShares(secrets, []int{int(primaries[2]), int(primaries[3])}, func() {})
		knownbugtest.ExpectSymptom(t, "no refresh in an outage of two sites", retiredCount >= placement.ShareThreshold,
			"the retired disks hold %d shares of the current write", retiredCount)
	})
}

func TestRetiredHoldersAreRefreshedDuringAFailover(t *testing.T) {
	runFailoverCluster(t, placement.GoalRegion, func(t *testing.T, c *failoverCluster) {
		candidates := c.selectPairSecrets(generateSecrets("accounts", 24, smallSecretSize), 4, 5)
		path := candidates.listPaths()[0]
		secrets := secretSet{path: candidates[path]}
		c.writeSecrets(c.client, secrets)
		retiredCount := c.countRetiredShares(secrets, []int{4, 5}, func() { c.waitForState(suspension.PhaseActive, 4, 5) })
		require.Less(t, retiredCount, retirement.DueHolderCount)

		c.startNodes(listSitesNodes(4, 5)...)
		c.waitUntilSettled(secrets)
		c.killNodes(listSitesNodes(0, 1)...)
		c.verifySecrets(c.client, secrets)
	})
}
