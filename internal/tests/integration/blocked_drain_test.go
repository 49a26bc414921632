package integration

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/client"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/redundancy/rebalance"
	"github.com/wayward-custody/sharevault/internal/tests/knownbugtest"
)

// drainHolderOfOldVersion drains a group that holds a stripe of version 1, whose move needs a refresh. loseItems
// damages that version.
func (c *cluster) drainHolderOfOldVersion(
	operator *mapOperator, secrets secretSet, stallTimeout time.Duration, loseItems func(),
) (report *rebalance.Report, err error) {
	c.writeSecrets(c.client, secrets)
	// The group of a new site takes one stripe of one key range from group 3.
	layout, holder := c.getLayout(secrets.listPaths()[0]), operator.addGroup(4)
	stripe, _ := layout.FindStripe(3)
	require.NoError(c.t, operator.runSession(func(session *rebalance.Session) error {
		next, err := session.CreateSuccessor()
		require.NoError(c.t, err)
		return session.Publish(c.t.Context(), next)
	}))
	operator.publishChange(func(next *placement.Map) { next.StartMove(layout.Key.GetRange(), stripe, holder) })
	operator.runUntil(rebalance.Change{}, func(report *rebalance.Report) bool {
		return report.Phase == rebalance.PhaseWaiting
	})
	loseItems()
	c.writeSecrets(c.client, secrets)

	err = operator.runSession(func(session *rebalance.Session) (err error) {
		report, err = session.Run(c.t.Context(), rebalance.Options{
			Change:         rebalance.Change{Drained: rebalance.Selection{Groups: []placement.GroupID{holder}}},
			BytesPerSecond: rebalance.DefaultBytesPerSecond, BatchRangeCount: placement.RangeCount, StallTimeout: stallTimeout,
		})
		return err
	})
	return report, err
}

func TestDrainMovesAnOldVersionThatHasLostAStripe(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *cluster) {
		secrets := c.createRetainingPaths(1)
		report, err := c.drainHolderOfOldVersion(c.newMapOperator(), secrets, waitTimeout, func() {
			c.replaceNodes(listSiteNodes(0)...)
			c.waitUntilUndecodable(1)
		})
		require.NoError(t, err)
		require.Len(t, report.RemovedGroups, 1)
		require.Equal(t, 16, c.waitUntilHealthy().MinShareCount)
		secret, err := c.client.GetVersion(t.Context(), secrets.listPaths()[0], 1)
		require.NoError(t, err)
		require.EqualValues(t, 1, secret.Version)
	})
}

func TestDrainNamesAnOldVersionThatCannotMove(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *cluster) {
		secrets, operator := c.createRetainingPaths(1), c.newMapOperator()
		path := secrets.listPaths()[0]
		report, err := c.drainHolderOfOldVersion(operator, secrets, 4*time.Second, func() {
			for site := range 3 {
				c.replaceNodes(listSiteNodes(site)...)
				c.waitUntilUndecodable(site + 1)
			}
		})
		knownbugtest.ExpectSymptom(t, "old-version-stalls-drain", errors.Is(err, rebalance.ErrStalled), "the drain returned the error %v", err)
		require.Equal(t, []rebalance.BlockedVersion{{Path: path, Version: 1}}, report.BlockedVersions)
		require.Contains(t, report.LastError, `version 1 of "`+path)

		_, err = c.client.ApplyToVersions(t.Context(), path, client.ActionDestroy, []uint64{1})
		require.NoError(t, err)
		report = operator.runUntil(rebalance.Change{}, nil)
		require.Equal(t, []placement.GroupID{4}, report.RemovedGroups)
		require.Empty(t, report.BlockedVersions)
		c.verifySecrets(c.client, secrets)
	})
}

// No node can know that the stripe in the draining group is useless, so the drain must not give it up.
func TestStalledDrainKeepsAnOldVersionUntilItsDisksReturn(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *cluster) {
		secrets, operator := c.createRetainingPaths(1), c.newMapOperator()
		path := secrets.listPaths()[0]
		var rollBackDisks func()
		_, err := c.drainHolderOfOldVersion(operator, secrets, 4*time.Second, func() {
			rollBackDisks = c.copyDisks(listSiteNodes(0)...)
			for site := range 3 {
				c.destroyNodes(listSiteNodes(site)...)
				c.startNodes(listSiteNodes(site)...)
				c.waitUntilUndecodable(site + 1)
			}
		})
		require.ErrorIs(t, err, rebalance.ErrStalled)

		rollBackDisks()
		c.startNodes(listSiteNodes(0)...)
		waitUntil(t, "version 1 is readable", func() error {
			_, err := c.client.GetVersion(t.Context(), path, 1)
			return err
		})
	})
}
