package integration

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/client"
	"github.com/wayward-custody/sharevault/internal/audit"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/suspension"
	"github.com/wayward-custody/sharevault/internal/network/rpc"
	"github.com/wayward-custody/sharevault/internal/network/transport"
	"github.com/wayward-custody/sharevault/internal/redundancy/rebalance"
	"github.com/wayward-custody/sharevault/internal/security/identity"
	"github.com/wayward-custody/sharevault/internal/tests/knownbugtest"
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

// With 4 remaining sites, the two handed-off stripes of about half of the secrets must swap their sites.
func TestRebuildOfARegionKeepsEachStripeThatWasHandedOff(t *testing.T) {
	runFailoverCluster(t, placement.GoalRegion, func(t *testing.T, c *failoverCluster) {
		operator := c.newMapOperator()
		earlier := c.createSecrets("lost", 12, smallSecretSize)
		c.killNodes(listSitesNodes(4, 5)...)
		c.waitForState(suspension.PhaseActive, 4, 5)
		secrets := c.selectPairSecrets(generateSecrets("handed-off", 60, smallSecretSize), 4, 5)
		c.writeOnce(c.client, secrets)

		first := operator.runUntil(lostRegion, func(report *rebalance.Report) bool { return report.Rebuild != nil })
		for path, value := range c.readValues(secrets) {
			for _, location := range value.Locations {
				require.False(t, c.clusterMap.IsRemoved(location.GetHolder()), "%s has the locations %+v", path, value.Locations)
			}
		}
		last := operator.runUntil(rebalance.Change{}, nil)
		require.Positive(t, first.RefreshedSecretCount+last.RefreshedSecretCount)
		maps.Copy(secrets, earlier)
		c.waitUntilSettled(secrets)
		c.killNodes(listSitesNodes(0, 1)...)
		c.verifySecrets(c.client, secrets)
		c.killNodes(c.listRunningNodes()...)
		for _, claim := range c.runAudit(t).Claims {
			require.Contains(t, []audit.Status{audit.StatusProved, audit.StatusGap}, claim.Status, "%+v", claim)
			for _, finding := range claim.Findings {
				require.Regexp(t, "no log covers 7 or more members of group [45] ", finding)
			}
		}
	})
}

// waitForRemovedNodesToFetchMap polls the sites 4 and 5, and offers them no map.
func (c *failoverCluster) waitForRemovedNodesToFetchMap() {
	c.t.Helper()
	pool := c.openPeerPool(getTestPeer(identity.RoleOperator))
	waitUntil(c.t, "the removed nodes have the map", func() error {
		for _, node := range listSitesNodes(4, 5) {
			var reply suspension.Status
			err := rpc.CallNode(c.t.Context(), pool, node, transport.PriorityClient, new(suspension.Request), &reply)
			if err != nil || reply.MapVersion != c.clusterMap.Version {
				return errors.Join(err, fmt.Errorf("node %v has version %d", node, reply.MapVersion))
			}
		}
		return nil
	})
}

// Under the goal site, the two sites have 8 shares and a read quorum of the versions before their removal.
func TestSitesThatWereDeclaredLostFetchTheMapAndAnswerNoRead(t *testing.T) {
	runFailoverCluster(t, placement.GoalSite, func(_ *testing.T, c *failoverCluster) {
		secrets, operator := c.selectPairSecrets(c.createSecrets("lost", 12, smallSecretSize), 4, 5), c.newMapOperator()
		c.isolateSites(4, 5)
		c.verifySecrets(c.regionClients[2], secrets)
		// The key ranges of this map still name the removed groups.
		operator.publishChange(func(next *placement.Map) {
			next.Groups[4].State, next.Groups[5].State = placement.GroupRemoved, placement.GroupRemoved
		})
		c.setPartitions()
		c.waitForRemovedNodesToFetchMap()
		c.isolateSites(4, 5)
		operator.runUntil(rebalance.Change{}, nil)
		latest := secrets.generateNextVersions()
		c.writeSecrets(c.client, latest)
		c.runForSecrets(secrets, func(ctx context.Context, path string, _ []byte) error {
			ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
			defer cancel()
			if _, err := c.regionClients[2].Get(ctx, path); !errors.Is(err, client.ErrUnavailable) {
				return errors.Join(err, errors.New("the removed sites did not refuse a read"))
			}
			return nil
		})
		c.setPartitions()
		c.verifySecrets(c.openSiteClient(4), latest)
	})
}

func TestSitesThatWereDeclaredLostAnswerOldVersionsWhileCutOff(t *testing.T) {
	runFailoverCluster(t, placement.GoalSite, func(t *testing.T, c *failoverCluster) {
		secrets := c.selectPairSecrets(c.createSecrets("lost", 12, smallSecretSize), 4, 5)
		operator, path := c.newMapOperator(), secrets.listPaths()[0]
		operator.settings.SourceAddress = c.block.GetSiteClientAddress(0).String()
		operator.settings.PartitionFile = c.getFile(partitionFileName)
		c.isolateSites(4, 5)
		c.verifyRebuild(operator.runUntil(lostRegion, nil))
		latest := secrets.generateNextVersions()
		c.writeSecrets(c.client, latest)
		secret, err := c.regionClients[2].Get(t.Context(), path)
		knownbugtest.ExpectSymptom(t, "k12-lost-sites-answer-reads", err == nil && bytes.Equal(secret.Value, secrets[path]),
			"the read returned version %d and the error %v", secret.Version, err)

		c.setPartitions()
		c.waitForRemovedNodesToFetchMap()
		c.verifySecrets(c.openSiteClient(4), latest)
	})
}
