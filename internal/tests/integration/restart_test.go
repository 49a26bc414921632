package integration

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/client"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/server/status"
)

// diskFault prepares a fault of the disks of ids. The result kills the nodes and applies it.
type diskFault func(c *cluster, ids []placement.NodeID) (applyFault func())

var diskFaults = map[string]diskFault{
	"old disk":   func(c *cluster, ids []placement.NodeID) func() { return c.copyDisks(ids...) },
	"empty disk": func(c *cluster, ids []placement.NodeID) func() { return func() { c.destroyNodes(ids...) } },
	"corrupted disk": func(c *cluster, ids []placement.NodeID) func() {
		return func() {
			c.killNodes(ids...)
			for _, id := range ids {
				c.flipStoreBits(id, rand.New(rand.NewPCG(1, uint64(id.Member))), 20)
				c.corruptStateFiles(id)
			}
		}
	},
}

// restartWithDiskFault returns the expected secrets, some of which the faulty disks have forgotten.
func (c *cluster) restartWithDiskFault(prepareFault diskFault, ids []placement.NodeID) secretSet {
	c.t.Helper()
	secrets, rewritten := c.createSecrets("accounts", 30, smallSecretSize), c.createSecrets("rewritten", 30, smallSecretSize)
	applyFault := prepareFault(c, ids)
	rewritten = rewritten.generateNextVersions()
	c.writeSecrets(c.client, rewritten)
	maps.Copy(secrets, rewritten)
	maps.Copy(secrets, c.createSecrets("new", 30, smallSecretSize))
	applyFault()
	c.startNodes(ids...)
	// These reads race with the catch-up.
	c.verifySecrets(c.openClient(""), secrets)
	return secrets
}

func TestNodeReturnsWithFaultyDisk(t *testing.T) {
	t.Parallel()
	for name, prepareFault := range diskFaults {
		t.Run(name, func(t *testing.T) {
			runCluster(t, clusterOptions{}, func(_ *testing.T, c *cluster) {
				// Two nodes in each site, the most that local repair always restores.
				ids := slices.DeleteFunc(c.listNodes(), func(id placement.NodeID) bool { return id.Member >= 2 })
				secrets := c.restartWithDiskFault(prepareFault, ids)
				c.waitUntilSettled(secrets)
				c.killNodes(append(listSiteNodes(0), listSiteNodes(1)...)...)
				c.verifySecrets(c.client, secrets)
			})
		})
	}
}

func TestSiteReturnsWithFaultyDisks(t *testing.T) {
	t.Parallel()
	for name, prepareFault := range diskFaults {
		t.Run(name, func(t *testing.T) {
			runCluster(t, clusterOptions{}, func(t *testing.T, c *cluster) {
				secrets := c.restartWithDiskFault(prepareFault, listSiteNodes(0))
				c.waitUntilServing()
				// A node that serves has every acknowledged version on its disk.
				require.NoError(t, c.readDisks(listSiteNodes(0)...).checkRecords(c.clusterMap, c.readValues(secrets)))
				c.waitForReport("lost stripes are reported", func(report *status.Report) bool {
					return report.UndecodableStripeCount > 0 && !report.IsHealthy || name == "corrupted disk" && report.IsHealthy
				})

				c.killNodes(listSiteNodes(1)...)
				c.verifySecrets(c.client, secrets)
				c.startNodes(listSiteNodes(1)...)
				secrets = secrets.generateNextVersions()
				c.writeSecrets(c.client, secrets)
				c.waitUntilSettled(secrets)
			})
		})
	}
}

// A node whose disk is old must not vote or answer while it cannot catch up.
func TestOldDisksAnswerNothingBeforeCatchUp(t *testing.T) {
	runCluster(t, clusterOptions{}, func(_ *testing.T, c *cluster) {
		secrets := c.createSecrets("accounts", 1, smallSecretSize)
		oldSites, newSites := append(listSiteNodes(0), listSiteNodes(1)...), append(listSiteNodes(2), listSiteNodes(3)...)
		c.waitUntilSettled(secrets)
		rollBackDisks := c.copyDisks(oldSites...)
		secrets = c.createSecrets("accounts", 1, smallSecretSize)

		// The two old sites are a read quorum, and hold 8 shares of the old version.
		rollBackDisks()
		c.killNodes(newSites...)
		c.startNodes(oldSites...)
		c.waitForReport("the old sites have active epochs", func(report *status.Report) bool {
			return len(report.Groups[0].Members) == placement.GroupSize && len(report.Groups[1].Members) == placement.GroupSize
		})
		c.verifyRefusal(c.openClient(""), secrets.listPaths()[0])

		c.startNodes(newSites...)
		c.verifySecrets(c.client, secrets)
	})
}

func TestWholeClusterPowerLoss(t *testing.T) {
	runCluster(t, clusterOptions{hasHandoffSite: true}, func(t *testing.T, c *cluster) {
		secrets := c.createSecrets("accounts", 50, smallSecretSize)
		load := c.startLoad(c.client, c.openSiteClient(0), c.openSiteClient(1))
		for name, random := range map[string]*rand.Rand{"lost": nil, "torn": rand.New(rand.NewPCG(1, 2))} {
			t.Logf("unsynced writes are %s", name)
			c.cutPower(random, c.listNodes()...)
			c.startNodes(c.listNodes()...)
			load.waitForProgress()
		}
		load.verifyHistories(secrets)
		c.verifySecrets(c.client, secrets)
		c.waitUntilHealthy()
		require.NoError(t, c.readDisks(c.listNodes()...).checkWholeWrites(c.readValues(secrets)))
	})
}

// ScyllaDB issue 8970: tombstones expired before repair had reached every replica.
func TestDeletedSecretStaysDeletedWithOldDisks(t *testing.T) {
	runClusterForEachFormat(t, clusterOptions{}, func(t *testing.T, c *cluster, secretFactor int) {
		secrets := c.createSecrets("accounts", 20, smallSecretSize)
		c.waitUntilSettled(secrets)
		// One whole site and 3 nodes of each other site.
		ids := slices.DeleteFunc(c.listNodes(), func(id placement.NodeID) bool { return id.Group != 0 && id.Member >= 3 })
		rollBackDisks := c.copyDisks(ids...)
		oldFiles := c.nodes[placement.NodeID{Group: 1, Member: 9}].disk.ReadFiles()
		for path := range secrets {
			secrets[path] = nil
		}
		c.writeSecrets(c.client, secrets)
		waitUntil(t, "compaction has removed the segments that held the secrets", func() error {
			c.writeSecrets(c.client, generateSecrets("filler", 16*secretFactor, client.MaxSecretSize))
			for path := range c.nodes[placement.NodeID{Group: 1, Member: 9}].disk.ReadFiles() {
				if oldFiles[path] != nil {
					return fmt.Errorf("file %s remains", path)
				}
			}
			return nil
		})
		for path := range generateSecrets("filler", 16*secretFactor, 1) {
			secrets[path] = nil
		}
		c.writeSecrets(c.client, secrets)

		rollBackDisks()
		c.startNodes(ids...)
		c.verifySecrets(c.openClient(""), secrets)
		c.waitUntilSettled(secrets)
		c.killNodes(append(listSiteNodes(2), listSiteNodes(3)...)...)
		c.verifySecrets(c.client, secrets)
	})
}
