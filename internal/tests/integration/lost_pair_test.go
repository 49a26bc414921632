package integration

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/cluster/mapsync"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/suspension"
	"github.com/wayward-custody/sharevault/internal/redundancy/rebalance"
)

// The removal is published as by a run whose check preceded the suspension. Only the removed sites have the deletes.
func TestSuspensionAfterTheCheckOfARemovalNeedsConsent(t *testing.T) {
	runFailoverCluster(t, placement.GoalRegion, func(t *testing.T, c *failoverCluster) {
		secrets, operator := c.createSecrets("lost", 24, smallSecretSize), c.newMapOperator()
		deleted := c.selectPairSecrets(c.selectPairSecrets(secrets, 0, 1), 4, 5)
		c.isolateSites(0, 1)
		c.waitForState(suspension.PhaseActive, 0, 1)
		for path := range deleted {
			require.NoError(t, c.regionClients[1].Delete(t.Context(), path))
		}
		c.killNodes(listSitesNodes(4, 5)...)
		c.setPartitions()

		err := operator.runSession(func(session *rebalance.Session) error {
			next, err := session.CreateSuccessor()
			require.NoError(t, err)
			next.Groups[4].State, next.Groups[5].State = placement.GroupRemoved, placement.GroupRemoved
			require.NoError(t, session.Publish(t.Context(), next))
			_, err = session.Run(t.Context(), rebalance.Options{
				BytesPerSecond: rebalance.DefaultBytesPerSecond, BatchRangeCount: placement.RangeCount, StallTimeout: waitTimeout,
			})
			return err
		})
		require.ErrorIs(t, err, mapsync.ErrRollbackRisk)
		c.verifyRefusal(c.regionClients[0], deleted.listPaths()[0])

		operator.runUntil(rebalance.Change{AcceptsDataLoss: true}, nil)
		// A commit notice that the partition has delayed can still deliver a delete, so those paths may have either state.
		c.writeSecrets(c.client, deleted)
		c.verifySecrets(c.client, secrets)
	})
}
