package integration

import (
	"context"
	"errors"
	"log/slog"
	"testing"
	"time"

	"github.com/wayward-custody/sharevault/client"
	"github.com/wayward-custody/sharevault/internal/base/timing"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/suspension"
	"github.com/wayward-custody/sharevault/internal/embedded"
	"github.com/wayward-custody/sharevault/internal/redundancy/rebalance"
	"github.com/wayward-custody/sharevault/internal/tests/knownbugtest"
)

// runClusterWithoutReturns runs a [failoverCluster] that has one failover worker with the default timeouts, and no
// worker that returns handoffs.
func runClusterWithoutReturns(t *testing.T, test func(*testing.T, *failoverCluster)) {
	t.Helper()
	options := clusterOptions{regions: "aabbcc", survivalGoal: placement.GoalRegion, lacksWorker: true}
	runCluster(t, options, func(t *testing.T, base *cluster) {
		c := &failoverCluster{cluster: base}
		c.regionClients[0] = c.openSiteClient(0)
		ctx, cancel := context.WithCancel(context.Background())
		tasks := timing.NewTaskGroup(timing.System)
		worker := embedded.GetCoordinator(c.regionClients[0]).NewFailoverWorker(slog.New(slog.DiscardHandler))
		tasks.StartTask(func() { worker.Run(ctx) })
		registerCleanup(t, func() {
			cancel()
			tasks.WaitForTasks()
		})
		c.waitForState(suspension.PhaseClosed)
		test(t, c)
	})
}

func TestRegionFailsOverSoonAfterTheReturnOfAnother(t *testing.T) {
	runClusterWithoutReturns(t, func(_ *testing.T, c *failoverCluster) {
		secrets := c.createSecrets("accounts", 16, smallSecretSize)
		c.isolateSites(4, 5)
		c.waitForState(suspension.PhaseActive, 4, 5)
		c.setPartitions()
		time.Sleep(7 * time.Second) // This is virtual time, and below the timeout for a flapping region.
		c.killNodes(listSitesNodes(0, 1)...)
		c.waitForState(suspension.PhaseActive, 0, 1)
		c.verifySecrets(c.client, secrets)
		c.writeSecrets(c.client, secrets.generateNextVersions())
	})
}

func TestRegionThatFailsBeforeASuspensionHasClosedStopsReads(t *testing.T) {
	runClusterWithoutReturns(t, func(t *testing.T, c *failoverCluster) {
		secrets := c.selectPairSecrets(c.selectPairSecrets(c.createSecrets("accounts", 128, smallSecretSize), 0, 1), 4, 5)
		c.isolateSites(4, 5)
		c.waitForState(suspension.PhaseActive, 4, 5)
		c.isolateSites(0, 1)
		time.Sleep(15 * time.Second) // This is virtual time, and the bound of a failover.
		ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
		defer cancel()
		_, err := c.openSiteClient(2).Get(ctx, secrets.listPaths()[0])
		knownbugtest.ExpectSymptom(t, "second-region-outage-gets-no-failover", errors.Is(err, client.ErrUnavailable),
			"the read returned %v", err)

		c.setPartitions()
		c.waitForState(suspension.PhaseClosed)
		c.verifySecrets(c.client, secrets)
	})
}

func TestLostRegionWithPendingHandoffsIsRebuilt(t *testing.T) {
	runClusterWithoutReturns(t, func(_ *testing.T, c *failoverCluster) {
		operator := c.newMapOperator()
		c.isolateSites(4, 5)
		c.waitForState(suspension.PhaseActive, 4, 5)
		secrets := generateSecrets("handed-off", 150, smallSecretSize)
		c.writeSecrets(c.regionClients[0], secrets)
		c.setPartitions()
		c.waitForState(suspension.PhaseClosed)
		c.killNodes(listSitesNodes(2, 3)...)
		c.verifyRebuild(operator.runUntil(rebalance.Change{Lost: rebalance.Selection{Sites: []string{"site2", "site3"}}}, nil))
		c.verifySecrets(c.client, secrets)
	})
}
