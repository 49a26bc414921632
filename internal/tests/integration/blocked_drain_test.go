package integration

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/client"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/redundancy/rebalance"
)

// A stripe that returns to a former site needs a refresh first, which a lost version cannot have.
func TestDrainNamesALostVersionThatCannotMove(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *cluster) {
		secrets, operator := c.createRetainingPaths(1), c.newMapOperator()
		path := secrets.listPaths()[0]
		drainGroup := func(group placement.GroupID) rebalance.Change {
			return rebalance.Change{Drained: rebalance.Selection{Groups: []placement.GroupID{group}}}
		}
		c.writeSecrets(c.client, secrets)
		holder := operator.addGroup(4)
		operator.runUntil(drainGroup(3), nil)
		c.killNodes(listSiteNodes(3)...)
		for site := range 3 {
			c.replaceNodes(listSiteNodes(site)...)
			c.waitUntilUndecodable(site + 1)
		}
		c.writeSecrets(c.client, secrets)

		operator.addGroup(3)
		var report *rebalance.Report
		err := operator.runSession(func(session *rebalance.Session) (err error) {
			report, err = session.Run(t.Context(), rebalance.Options{
				Change: drainGroup(holder), BytesPerSecond: rebalance.DefaultBytesPerSecond,
				BatchRangeCount: placement.RangeCount, StallTimeout: 8 * time.Second,
			})
			return err
		})
		require.ErrorIs(t, err, rebalance.ErrStalled)
		require.Equal(t, []rebalance.BlockedVersion{{Path: path, Version: 1}}, report.BlockedVersions)
		require.Contains(t, report.LastError, `version 1 of "`+path)

		_, err = c.client.ApplyToVersions(t.Context(), path, client.ActionDestroy, []uint64{1})
		require.NoError(t, err)
		report = operator.runUntil(rebalance.Change{}, nil)
		require.Equal(t, []placement.GroupID{holder}, report.RemovedGroups)
		require.Empty(t, report.BlockedVersions)
		c.verifySecrets(c.client, secrets)
	})
}
