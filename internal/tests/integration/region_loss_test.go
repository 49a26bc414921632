package integration

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/audit"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/suspension"
	"github.com/wayward-custody/sharevault/internal/redundancy/rebalance"
)

// lostRegion is the last region of a [failoverCluster].
var lostRegion = rebalance.Change{Lost: rebalance.Selection{Sites: []string{"site4", "site5"}}}

func (c *failoverCluster) verifyRebuild(report *rebalance.Report) {
	c.t.Helper()
	require.True(c.t, report.Rebuild.IsWhole, "report is %+v", report.Rebuild)
	require.Positive(c.t, report.Rebuild.RebuiltStripeCount)
	require.Zero(c.t, report.Rebuild.UnverifiedStripeCount+report.Rebuild.MismatchCount+report.PostponedKeyCount)
}

func TestLostRegionIsRebuiltInTheOthers(t *testing.T) {
	runFailoverCluster(t, placement.GoalSite, func(t *testing.T, c *failoverCluster) {
		secrets, operator := c.createSecrets("lost", 24, smallSecretSize), c.newMapOperator()
		retaining := c.createRetainingPaths(6)
		for range retainedTestVersionCount {
			c.writeSecrets(c.client, retaining)
		}
		// Stripes that have been in further sites need a refresh for some moves. Others are handed off to the region.
		writeWithoutSite := func(site int) {
			c.isolateSites(site)
			handedOff := generateSecrets(fmt.Sprintf("without-site%d", site), 40, smallSecretSize)
			c.writeSecrets(c.regionClients[1], handedOff)
			maps.Copy(secrets, handedOff)
			c.selectPairSecrets(handedOff, 4, 5)
		}
		writeWithoutSite(0)
		c.setPartitions()
		c.waitUntilHealthy()
		writeWithoutSite(1)
		c.selectPairSecrets(retaining, 4, 5)
		c.killNodes(listSitesNodes(4, 5)...)
		c.setPartitions()

		report := operator.runUntil(lostRegion, nil)
		c.verifyRebuild(report)
		require.Positive(t, report.RefreshedSecretCount)
		c.waitUntilHealthy()
		c.killNodes(listSitesNodes(0, 2)...)
		c.verifySecrets(c.client, secrets)
		c.verifyAllVersions(retaining)
		// The only findings are those of the time in which the lost groups have no logs.
		c.killNodes(c.listRunningNodes()...)
		for _, claim := range c.runAudit(t).Claims {
			require.Contains(t, []audit.Status{audit.StatusProved, audit.StatusGap}, claim.Status, "%+v", claim)
			require.LessOrEqual(t, claim.FindingCount, 2, "%+v", claim)
			for _, finding := range claim.Findings {
				require.Regexp(t, "no log covers 7 or more members of group [45] ", finding)
			}
		}
	})
}

func TestRegionIsLostDuringItsFailoverAndAnotherIsAdded(t *testing.T) {
	runFailoverCluster(t, placement.GoalRegion, func(t *testing.T, c *failoverCluster) {
		secrets, operator := c.createSecrets("lost", 24, smallSecretSize), c.newMapOperator()
		c.selectPairSecrets(secrets, 4, 5)
		c.killNodes(listSitesNodes(4, 5)...)
		c.waitForState(suspension.PhaseActive, 4, 5)
		// Only the pairs have the records of these writes, and two of their stripes are handed off.
		handedOff := generateSecrets("handed-off", 30, smallSecretSize)
		c.writeOnce(c.client, c.selectPairSecrets(handedOff, 4, 5))
		c.writeOnce(c.client, handedOff)
		maps.Copy(secrets, handedOff)
		load := c.startLoad(c.client)

		operator.runUntil(lostRegion, func(report *rebalance.Report) bool { return report.Rebuild != nil })
		load.verifyHistories(secrets)
		c.verifyRebuild(operator.runUntil(rebalance.Change{}, nil))
		c.waitUntilSettled(secrets)

		for _, site := range []int{6, 7} {
			operator.addGroupInRegion(site, "d")
			require.NoError(t, operator.runSession(func(session *rebalance.Session) error {
				next, err := session.CreateSuccessor()
				require.NoError(t, err)
				return session.Publish(t.Context(), next)
			}))
		}
		operator.runUntil(rebalance.Change{}, nil)
		rangeCounts := slices.DeleteFunc(c.clusterMap.CountRanges(), func(count int) bool { return count == 0 })
		require.Len(t, rangeCounts, 6)
		require.LessOrEqual(t, slices.Max(rangeCounts)-slices.Min(rangeCounts), 1)
		c.waitUntilSettled(secrets)

		c.killNodes(listSitesNodes(0, 1)...)
		c.waitForState(suspension.PhaseActive, 0, 1)
		c.verifySecrets(c.client, secrets)
		c.writeOnce(c.client, secrets.generateNextVersions())
	})
}
