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

// A stripe that returns to a former site needs a refresh first, which a version that has lost a stripe fails.
func TestDrainNamesAnOldVersionThatCannotMove(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *cluster) {
		secrets, operator := c.createRetainingPaths(1), c.newMapOperator()
		path := secrets.listPaths()[0]
		c.writeSecrets(c.client, secrets)
		// The group of a new site takes one stripe of one key range from group 3.
		layout, holder := c.getLayout(path), operator.addGroup(4)
		stripe, _ := layout.FindStripe(3)
		require.NoError(t, operator.runSession(func(session *rebalance.Session) error {
			next, err := session.CreateSuccessor()
			require.NoError(t, err)
			return session.Publish(t.Context(), next)
		}))
		operator.publishChange(func(next *placement.Map) { next.StartMove(layout.Key.GetRange(), stripe, holder) })
		operator.runUntil(rebalance.Change{}, func(report *rebalance.Report) bool {
			return report.Phase == rebalance.PhaseWaiting
		})
		c.replaceNodes(listSiteNodes(0)...)
		c.waitUntilUndecodable(1)
		c.writeSecrets(c.client, secrets)

		drained := rebalance.Selection{Groups: []placement.GroupID{holder}}
		var report *rebalance.Report
		err := operator.runSession(func(session *rebalance.Session) (err error) {
			report, err = session.Run(t.Context(), rebalance.Options{
				Change: rebalance.Change{Drained: drained}, BytesPerSecond: rebalance.DefaultBytesPerSecond,
				BatchRangeCount: placement.RangeCount, StallTimeout: 4 * time.Second,
			})
			return err
		})
		knownbugtest.ExpectSymptom(t, "old-version-stalls-drain", errors.Is(err, rebalance.ErrStalled), "the drain returned the error %v", err)
		require.Equal(t, []rebalance.BlockedVersion{{Path: path, Version: 1}}, report.BlockedVersions)
		require.Contains(t, report.LastError, `version 1 of "`+path)

		_, err = c.client.ApplyToVersions(t.Context(), path, client.ActionDestroy, []uint64{1})
		require.NoError(t, err)
		report = operator.runUntil(rebalance.Change{}, nil)
		require.Equal(t, drained.Groups, report.RemovedGroups)
		require.Empty(t, report.BlockedVersions)
		c.verifySecrets(c.client, secrets)
	})
}
