package integration

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/client"
	"github.com/wayward-custody/sharevault/internal/cluster/mapsync"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/suspension"
	"github.com/wayward-custody/sharevault/internal/redundancy/rebalance"
)

// moveOtherStripe starts a move in each key range of secrets, of a stripe outside the sites 4 and 5, to a site without one.
func moveOtherStripe(next *placement.Map, secrets secretSet) {
	for path := range secrets {
		index := next.HashPath(path).GetRange()
		if _, isMoving := next.FindMove(index); isMoving {
			continue
		}
		target := placement.GroupID(0)
		for slices.Contains(next.Ranges[index][:], target) {
			target++
		}
		next.StartMove(index, slices.IndexFunc(next.Ranges[index][:], func(group placement.GroupID) bool { return group < 4 }), target)
	}
}

// startMovesWithoutRegion kills the sites 4 and 5, and then moves another stripe of each of secrets, so that no target
// can inherit. The map names the substitutes for which isListed is true.
func (c *failoverCluster) startMovesWithoutRegion(secrets secretSet, isListed func(placement.NodeID) bool) *mapOperator {
	operator, survey := c.newMapOperator(), c.surveyNodes()
	c.killNodes(listSitesNodes(4, 5)...)
	operator.publishChange(func(next *placement.Map) {
		moveOtherStripe(next, secrets)
		next.SetSubstitutes(func(node placement.NodeID) (process placement.ServingProcess) {
			if isListed(node) {
				process.Life = survey[node.Group][node.Member].Life
			}
			return process
		})
	})
	return operator
}

func (c *failoverCluster) waitForMoveMerges() {
	c.t.Helper()
	waitUntil(c.t, "the pairs have merged the moving key ranges", func() error {
		survey := c.surveyNodes()
		for _, id := range c.listRunningNodes() {
			if status := survey[id.Group][id.Member]; status == nil || status.Merged.MoveMapVersion == 0 {
				return fmt.Errorf("node %v has not", id)
			}
		}
		return nil
	})
}

func (c *failoverCluster) getReadableFraction() float64 {
	report := c.getReport()
	report.Summarize(time.Now())
	return *report.ReadableFraction
}

func TestRegionOutageBeforeAnInheritanceStopsNoRead(t *testing.T) {
	for _, goal := range []placement.SurvivalGoal{placement.GoalSite, placement.GoalRegion} {
		t.Run(string(goal), func(t *testing.T) {
			runFailoverCluster(t, goal, func(t *testing.T, c *failoverCluster) {
				secrets := c.selectPairSecrets(c.createSecrets("moving", 16, smallSecretSize), 4, 5)
				deleted := secrets.listPaths()[0]
				c.applyAction(c.client, client.ActionPurge, secretSet{deleted: nil})
				secrets[deleted] = nil
				operator := c.startMovesWithoutRegion(secrets, func(placement.NodeID) bool { return true })
				c.verifySecrets(c.client, secrets)
				c.verifySecrets(c.openSiteClient(2), secrets)
				require.InDelta(t, 1, c.getReadableFraction(), 0)
				if goal == placement.GoalRegion {
					c.waitForState(suspension.PhaseActive, 4, 5)
					secrets = secrets.generateNextVersions()
					c.writeSecrets(c.client, secrets)
				}

				// No target has lost a vote, so the loss of the region needs no consent.
				c.verifyRebuild(operator.runUntil(lostRegion, nil))
				c.verifySecrets(c.client, secrets)
				require.Empty(t, c.clusterMap.Substitutes)
			})
		})
	}
}

// A process that the map does not name may belong to a target that has voted, and has lost its disks since.
func TestRestartedProcessesAreNoSubstitutes(t *testing.T) {
	runFailoverCluster(t, placement.GoalSite, func(t *testing.T, c *failoverCluster) {
		secrets := c.selectPairSecrets(c.createSecrets("moving", 16, smallSecretSize), 4, 5)
		operator := c.startMovesWithoutRegion(secrets, func(node placement.NodeID) bool { return node.Member < placement.AcceptMemberCount })
		c.verifySecrets(c.client, secrets)
		path := secrets.listPaths()[0]
		index := c.clusterMap.HashPath(path).GetRange()
		move, _ := c.clusterMap.FindMove(index)
		restarted := placement.NodeID{Group: c.clusterMap.Ranges[index][move.Stripe]}
		c.killNodes(restarted)
		c.startNodes(restarted)
		waitUntil(t, "the restarted node has caught up", func() error {
			if status := c.surveyNodes()[restarted.Group][restarted.Member]; status == nil || !status.IsReady {
				return client.ErrUnavailable
			}
			return nil
		})
		c.verifyRefusal(c.client, path)
		require.Less(t, c.getReadableFraction(), 1.0)

		err := operator.runSession(func(session *rebalance.Session) error {
			_, err := session.Run(t.Context(), rebalance.Options{Change: lostRegion, BytesPerSecond: 1, BatchRangeCount: 1, StallTimeout: 1})
			return err
		})
		require.ErrorIs(t, err, mapsync.ErrRollbackRisk)
		c.verifyRebuild(operator.runUntil(rebalance.Change{Lost: lostRegion.Lost, AcceptsDataLoss: true}, nil))
		c.verifySecrets(c.client, secrets)
	})
}

// The blocked key ranges have two groups in the region, and the other has three previous groups outside it.
func TestKeyRangeThatCannotInheritBlocksNoOtherOfItsBatch(t *testing.T) {
	runFailoverCluster(t, placement.GoalSite, func(t *testing.T, c *failoverCluster) {
		operator := c.newMapOperator()
		blocked, other := c.createSecretsInSites("blocked", 0, 1, 4, 5), c.createSecretsInSites("other", 0, 1, 2, 4)
		c.killNodes(listSitesNodes(4, 5)...)
		operator.publishChange(func(next *placement.Map) {
			for _, path := range append(blocked.listPaths(), other.listPaths()...) {
				index := next.HashPath(path).GetRange()
				next.StartMove(index, slices.Index(next.Ranges[index][:], 0), 3)
			}
		})
		time.Sleep(10 * time.Second) // This is virtual time.
		census := suspension.NewCensus(c.clusterMap, c.getReport().GetMember)
		for path, expectedCount := range map[string]int{other.listPaths()[0]: placement.GroupSize, blocked.listPaths()[0]: 0} {
			index := c.clusterMap.HashPath(path).GetRange()
			move, _ := c.clusterMap.FindMove(index)
			require.Equal(t, expectedCount, census.GetVoters(index)[move.Stripe].Count(), path)
		}
		c.writeOnce(c.client, secretSet{other.listPaths()[0]: nil})
		other[other.listPaths()[0]] = nil
		c.verifySecrets(c.client, other)
		c.verifyRefusal(c.client, blocked.listPaths()[0])

		c.startNodes(listSitesNodes(4, 5)...)
		c.waitForInheritedVotes(3)
		c.verifySecrets(c.client, other)
		c.verifySecrets(c.client, blocked)
	})
}

// The key ranges move within the surviving sites, out of the suspended ones, and into them. Site 1 votes in each.
func TestSiteRestartsInAFailoverDuringMoves(t *testing.T) {
	runFailoverCluster(t, placement.GoalRegion, func(_ *testing.T, c *failoverCluster) {
		operator, rollBackSite := c.newMapOperator(), c.copyDisks(listSiteNodes(1)...)
		writable, leaving := c.createSecretsInSites("within", 0, 1, 4, 5), c.createSecretsInSites("leaving", 1, 2, 4, 5)
		entering := c.createSecretsInSites("entering", 0, 1, 2, 4)
		operator.publishChange(func(next *placement.Map) {
			startMove := func(secrets secretSet, source, target placement.GroupID) {
				index := next.HashPath(secrets.listPaths()[0]).GetRange()
				next.StartMove(index, slices.Index(next.Ranges[index][:], source), target)
			}
			startMove(writable, 0, 2)
			startMove(leaving, 4, 0)
			startMove(entering, 0, 5)
		})
		for _, target := range []placement.GroupID{0, 2, 5} {
			c.waitForInheritedVotes(target)
		}
		c.killNodes(listSitesNodes(4, 5)...)
		c.waitForState(suspension.PhaseActive, 4, 5)
		maps.Copy(writable, leaving)
		writable = writable.generateNextVersions()
		c.writeSecrets(c.client, writable)
		c.waitForMoveMerges()

		rollBackSite()
		c.startNodes(listSiteNodes(1)...)
		c.waitForPairMerges()
		c.verifySecrets(c.client, writable)
		c.verifySecrets(c.client, entering)
		writable = writable.generateNextVersions()
		c.writeSecrets(c.client, writable)
		c.verifySecrets(c.client, writable)
	})
}

// The first key range moves within the surviving sites, and the second out of the suspended ones. The target returns
// with its disks from before the first write.
func TestTargetThatRestartsInAFailoverInheritsFromThePair(t *testing.T) {
	runFailoverCluster(t, placement.GoalRegion, func(_ *testing.T, c *failoverCluster) {
		const target = 2
		operator, rollBackTarget := c.newMapOperator(), c.copyDisks(listSiteNodes(target)...)
		secrets, leaving := c.createSecretsInSites("within", 0, 1, 4, 5), c.createSecretsInSites("leaving", 1, 3, 4, 5)
		operator.publishChange(func(next *placement.Map) {
			for path, source := range map[string]placement.GroupID{secrets.listPaths()[0]: 0, leaving.listPaths()[0]: 4} {
				index := next.HashPath(path).GetRange()
				next.StartMove(index, slices.Index(next.Ranges[index][:], source), target)
			}
		})
		c.waitForInheritedVotes(target)
		c.killNodes(listSitesNodes(4, 5)...)
		c.waitForState(suspension.PhaseActive, 4, 5)
		maps.Copy(secrets, leaving)
		secrets = secrets.generateNextVersions()
		c.writeSecrets(c.client, secrets)
		c.waitForMoveMerges()

		rollBackTarget()
		c.startNodes(listSiteNodes(target)...)
		c.waitForInheritedVotes(target)
		c.verifySecrets(c.client, secrets)
		secrets = secrets.generateNextVersions()
		c.writeSecrets(c.client, secrets)

		c.waitForMoveMerges()
		c.killNodes(listSiteNodes(1)...)
		c.startNodes(listSiteNodes(1)...)
		c.waitForMoveMerges()
		c.verifySecrets(c.client, secrets)
		secrets = secrets.generateNextVersions()
		c.writeSecrets(c.client, secrets)

		c.startNodes(listSitesNodes(4, 5)...)
		c.waitForState(suspension.PhaseClosed)
		c.verifySecrets(c.client, secrets)
	})
}
