package integration

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/cluster/mapsync"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/suspension"
	"github.com/wayward-custody/sharevault/internal/redundancy/rebalance"
)

// startMovesOfEachKind moves the key ranges of secrets in turn out of the sites 4 and 5, into them, and between other
// sites, as far as the region limit permits.
func startMovesOfEachKind(next *placement.Map, secrets secretSet) {
	for count, path := range secrets.listPaths() {
		index, isFromLost, isToLost := next.HashPath(path).GetRange(), count%3 == 0, count%3 == 1
		stripe := slices.IndexFunc(next.Ranges[index][:], func(group placement.GroupID) bool { return group >= 4 == isFromLost })
		target := slices.IndexFunc([]placement.GroupID{0, 1, 2, 3, 4, 5}, func(group placement.GroupID) bool {
			return group >= 4 == isToLost && !slices.Contains(next.Ranges[index][:], group)
		})
		if _, isMoving := next.FindMove(index); !isMoving && stripe >= 0 && target >= 0 {
			next.StartMove(index, stripe, placement.GroupID(target))
		}
	}
}

// The enumeration is move phase × suspension phase, for the loss of the sites 4 and 5. Each has key ranges with none,
// one and two of their groups there. [status_test.TestClaimsAndPromptsMatchTheQuorumsOfTheRegister] has the claims.
func TestLossOfARegionEndsInEveryPhaseOfAMoveAndASuspension(t *testing.T) {
	for _, hasInherited := range []bool{false, true} {
		for _, phase := range []string{"none", "active", "beside an unmerged region"} {
			t.Run(fmt.Sprintf("inherited %t, suspension %s", hasInherited, phase), func(t *testing.T) {
				goal := placement.GoalRegion
				if phase == "none" {
					goal = placement.GoalSite
				}
				runFailoverCluster(t, goal, func(_ *testing.T, c *failoverCluster) {
					c.loseRegionDuringMoves(hasInherited, phase == "beside an unmerged region")
				})
			})
		}
	}
}

func (c *failoverCluster) loseRegionDuringMoves(hasInherited, hasUnmergedRegion bool) {
	secrets, operator := c.createSecrets("moving", 12, smallSecretSize), c.newMapOperator()
	survey := c.surveyNodes()
	startMoves := func() {
		operator.publishChange(func(next *placement.Map) {
			startMovesOfEachKind(next, secrets)
			next.SetSubstitutes(func(node placement.NodeID) placement.ServingProcess {
				return placement.ServingProcess{Life: survey[node.Group][node.Member].Life}
			})
		})
	}
	if hasInherited {
		startMoves()
		operator.runUntil(rebalance.Change{}, func(report *rebalance.Report) bool { return report.Phase == rebalance.PhaseMoving })
	}
	if hasUnmergedRegion {
		c.isolateSites(2, 3)
		c.waitForState(suspension.PhaseActive, 2, 3)
	}
	c.killNodes(listSitesNodes(4, 5)...)
	if c.setPartitions(); !hasInherited {
		startMoves()
	}
	if c.clusterMap.SurvivalGoal == placement.GoalRegion {
		c.waitForState(suspension.PhaseActive, 4, 5)
	}
	change := lostRegion
	if hasUnmergedRegion {
		// The lost sites were the pair of some key ranges.
		require.ErrorIs(c.t, operator.runSession(func(session *rebalance.Session) error {
			_, err := session.Run(c.t.Context(), rebalance.Options{Change: change, BytesPerSecond: 1, BatchRangeCount: 1, StallTimeout: 1})
			return err
		}), mapsync.ErrRollbackRisk)
		change.AcceptsDataLoss = true
	} else {
		c.verifySecrets(c.client, secrets)
	}
	c.verifyRebuild(operator.runUntil(change, nil))
	c.verifySecrets(c.client, secrets)
	c.writeSecrets(c.client, secrets.generateNextVersions())
	if c.clusterMap.SurvivalGoal == placement.GoalRegion {
		waitUntil(c.t, "no site is suspended", func() error {
			if state := c.surveyNodes().GetWitnessed().State; state.GetSuspendedSites()&0b1111 != 0 || state.IsOpen() {
				return fmt.Errorf("the sites %b are, in the phase %v", state.GetSuspendedSites(), state.Phase)
			}
			return nil
		})
	}
}

// The rebuild waits for ballots, such as that of an undecided put, and can take hours.
func TestEachKeyRangeHasAWriteQuorumBeforeTheRebuildOfALostRegion(t *testing.T) {
	runFailoverCluster(t, placement.GoalSite, func(t *testing.T, c *failoverCluster) {
		secrets, operator := c.selectPairSecrets(c.createSecrets("moving", 12, smallSecretSize), 4, 5), c.newMapOperator()
		operator.publishChange(func(next *placement.Map) { moveOtherStripe(next, secrets) })
		operator.runUntil(rebalance.Change{}, func(report *rebalance.Report) bool { return report.Phase == rebalance.PhaseMoving })
		c.killNodes(listSitesNodes(4, 5)...)
		operator.runUntil(lostRegion, func(report *rebalance.Report) bool { return report.Phase == rebalance.PhaseRebuilding })
		for index, primaries := range c.clusterMap.Ranges {
			require.Less(t, c.clusterMap.SelectRemovedStripes(primaries).Count(), 2, "key range %d", index)
		}
		secrets = secrets.generateNextVersions()
		c.writeSecrets(c.client, secrets)
		operator.runUntil(rebalance.Change{}, nil)
		c.verifySecrets(c.client, secrets)
	})
}

// The batch has moves of key ranges with none, one and two removed groups. Some take a stripe from a lost site while the
// other lost site has a second stripe.
func TestTargetRestartsAfterTheEndOfABatchFromBeforeTheLossOfARegion(t *testing.T) {
	for _, goal := range []placement.SurvivalGoal{placement.GoalSite, placement.GoalRegion} {
		t.Run(string(goal), func(t *testing.T) {
			runFailoverCluster(t, goal, func(t *testing.T, c *failoverCluster) {
				secrets, operator := c.createSecrets("moving", 48, smallSecretSize), c.newMapOperator()
				operator.publishChange(func(next *placement.Map) { startMovesOfEachKind(next, secrets) })
				operator.runUntil(rebalance.Change{}, func(report *rebalance.Report) bool { return report.Phase == rebalance.PhaseMoving })
				batchVersion := c.clusterMap.Version
				require.True(t, slices.ContainsFunc(c.clusterMap.Moves, func(move placement.Move) bool {
					return move.From >= 4 && slices.Max(c.clusterMap.Ranges[move.Range][:]) >= 4
				}), "no move leaves one of the sites 4 and 5 while the other is a primary group")
				c.killNodes(listSitesNodes(4, 5)...)
				if goal == placement.GoalRegion {
					c.waitForState(suspension.PhaseActive, 4, 5)
				}
				operator.runUntil(lostRegion, func(report *rebalance.Report) bool { return report.FinishedMoveCount > 0 })
				require.NotEmpty(t, c.clusterMap.Moves)
				c.killNodes(listSitesNodes(0)...)
				c.startNodes(listSitesNodes(0)...)
				waitUntil(t, "group 0 has the votes of the batch", func() error {
					for member, status := range c.surveyNodes()[0] {
						if status == nil || !status.IsReady || status.InheritedVersion < batchVersion {
							return fmt.Errorf("member %d has not caught up and inherited version %d", member, batchVersion)
						}
					}
					return nil
				})
				c.verifyRebuild(operator.runUntil(rebalance.Change{}, nil))
				c.verifySecrets(c.client, secrets)
				secrets = secrets.generateNextVersions()
				c.writeSecrets(c.client, secrets)
				c.verifySecrets(c.client, secrets)
			})
		})
	}
}
