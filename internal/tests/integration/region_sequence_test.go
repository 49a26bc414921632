package integration

import (
	"context"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/client"
	"github.com/wayward-custody/sharevault/internal/base/timing"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/suspension"
	"github.com/wayward-custody/sharevault/internal/embedded"
	"github.com/wayward-custody/sharevault/internal/redundancy/rebalance"
)

// runClusterWithoutReturns runs a [failoverCluster] that has one failover worker with the default timeouts, and no
// worker that returns handoffs.
func runClusterWithoutReturns(t *testing.T, test func(*testing.T, *failoverCluster)) {
	t.Helper()
	options := clusterOptions{regions: "aabbcc", survivalGoal: placement.GoalRegion, lacksWorker: true}
	runCluster(t, options, func(t *testing.T, base *cluster) {
		c := &failoverCluster{cluster: base}
		c.regionClients[0] = c.openSiteClient(0)
		c.startFailoverWorker(c.regionClients[0])
		c.waitForState(suspension.PhaseClosed)
		test(t, c)
	})
}

func (c *failoverCluster) startFailoverWorker(vault *client.Client) {
	ctx, cancel := context.WithCancel(context.Background())
	tasks := timing.NewTaskGroup(timing.System)
	worker := embedded.GetCoordinator(vault).NewFailoverWorker(slog.New(slog.DiscardHandler))
	tasks.StartTask(func() { worker.Run(ctx) })
	registerCleanup(c.t, func() {
		cancel()
		tasks.WaitForTasks()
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

// Only the sites 0 and 1 have the deletes of their pairs, so those key ranges must refuse. All others fail over.
func TestRegionThatFailsBeforeASuspensionHasClosedGetsItsFailover(t *testing.T) {
	runClusterWithoutReturns(t, func(t *testing.T, c *failoverCluster) {
		secrets := c.createSecrets("accounts", 48, smallSecretSize)
		maps.Copy(secrets, c.createSecretsInSites("paired", 0, 1, 4, 5))
		paired := c.selectPairSecrets(c.selectPairSecrets(secrets, 0, 1), 4, 5)
		maps.DeleteFunc(secrets, func(path string, _ []byte) bool { return paired[path] != nil })
		c.isolateSites(4, 5)
		c.waitForState(suspension.PhaseActive, 4, 5)
		secrets = secrets.generateNextVersions()
		c.writeSecrets(c.regionClients[0], secrets)
		for path := range paired {
			require.NoError(t, c.regionClients[0].Delete(t.Context(), path))
			paired[path] = nil
		}
		c.startFailoverWorker(c.openSiteClient(2))

		failedAt := time.Now()
		c.isolateSites(0, 1)
		c.waitForState(suspension.PhaseActive, 0, 1)
		require.Less(t, time.Since(failedAt), failoverTarget)
		returned := c.openSiteClient(4)
		c.verifySecrets(returned, secrets)
		secrets = secrets.generateNextVersions()
		c.writeSecrets(returned, secrets)
		c.verifyRefusal(returned, paired.listPaths()[0])

		c.setPartitions()
		c.waitForState(suspension.PhaseClosed)
		c.killNodes(listSitesNodes(0, 1)...)
		maps.Copy(secrets, paired)
		c.verifySecrets(returned, secrets)
	})
}

// createSecretsInSites stores one secret whose primary groups are those of sites.
func (c *failoverCluster) createSecretsInSites(prefix string, sites ...placement.GroupID) secretSet {
	for index := 0; ; index++ {
		path := fmt.Sprintf("%s/%d", prefix, index)
		if primaries := c.getLayout(path).Primaries; slices.Equal(slices.Sorted(slices.Values(primaries[:])), sites) {
			secrets := secretSet{path: generateValue(smallSecretSize)}
			c.writeSecrets(c.client, secrets)
			return secrets
		}
	}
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
