package integration

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/client"
	"github.com/wayward-custody/sharevault/internal/admin/maintenance"
	"github.com/wayward-custody/sharevault/internal/redundancy/catchup"
	"github.com/wayward-custody/sharevault/internal/server/status"
	"github.com/wayward-custody/sharevault/internal/tests/knownbugtest"
)

// announcementDuration suffices for a rollback counter to reach every site.
const announcementDuration = 10 * catchup.AnnouncementInterval

// rollBackThreeGroups creates one secret, and calls change while its fourth primary group is down. It then
// restarts all four, the other three from snapshots that precede change.
func (c *cluster) rollBackThreeGroups(change func(secretSet)) secretSet {
	secrets := c.createSecrets("accounts", 1, smallSecretSize)
	c.waitUntilSettled(secrets)
	time.Sleep(announcementDuration)
	primaries := c.getLayout(secrets.listPaths()[0]).Primaries
	restored := slices.Concat(listSiteNodes(int(primaries[0])), listSiteNodes(int(primaries[1])), listSiteNodes(int(primaries[2])))
	rollBackDisks := c.copyDisks(restored...)
	c.killNodes(listSiteNodes(int(primaries[3]))...)
	change(secrets)
	rollBackDisks()
	c.startNodes(slices.Concat(restored, listSiteNodes(int(primaries[3])))...)
	return secrets
}

// Only the handoff site has the commit of the put.
func TestPutJustBeforeARollbackOfThreeGroupsHidesItsPredecessor(t *testing.T) {
	runCluster(t, clusterOptions{hasHandoffSite: true}, func(_ *testing.T, c *cluster) {
		secrets := c.rollBackThreeGroups(func(secrets secretSet) {
			c.writeSecrets(c.client, secretSet{secrets.listPaths()[0]: generateValue(smallSecretSize)})
		})
		c.waitUntilServing()
		path := secrets.listPaths()[0]
		c.verifyRefusal(c.openClient(""), path)

		secrets[path] = generateValue(smallSecretSize)
		c.writeSecrets(c.client, secrets)
		c.verifySecrets(c.openClient(""), secrets)
	})
}

func TestThreeRestoredGroupsWaitForAnOperator(t *testing.T) {
	runCluster(t, clusterOptions{hasHandoffSite: true}, func(t *testing.T, c *cluster) {
		secrets := c.rollBackThreeGroups(func(secrets secretSet) {
			c.applyAction(c.client, client.ActionDelete, secrets)
			time.Sleep(announcementDuration)
		})
		path := secrets.listPaths()[0]
		c.waitForReport("the primary groups need consent", func(report *status.Report) bool {
			for _, group := range c.getLayout(path).Primaries {
				if !namesRemedy(report, "`sharevault node force-recovery --accept-data-loss`", int(group)) {
					return false
				}
			}
			return true
		})
		c.verifyRefusal(c.openClient(""), path)

		waitUntil(t, "the forced recovery has finished", func() error {
			_, err := maintenance.ForceRecovery(t.Context(), c.collector, catchup.EvidenceGap{LacksDisks: true}, waitTimeout)
			return err
		})
		c.waitUntilServing()
		c.verifySecrets(c.client, secrets)

		// The consent has ended the evidence, so the next restart needs none.
		time.Sleep(announcementDuration)
		c.killNodes(c.listNodes()...)
		c.startNodes(c.listNodes()...)
		c.waitUntilServing()
		_, err := c.openClient("").Get(t.Context(), path)
		require.NoError(t, err)
	})
}

func TestTwoRefreshesSinceTheSnapshotsOfThreeGroupsBlockAnIntactSecret(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *cluster) {
		secrets := c.createSecrets("accounts", 2, smallSecretSize)
		c.waitUntilSettled(secrets)
		time.Sleep(announcementDuration)
		rollBackDisks := c.copyDisks(slices.Concat(listSiteNodes(0), listSiteNodes(1), listSiteNodes(2))...)
		dealer, paths := c.openOperatorSession().GetDealer(), secrets.listPaths()
		for _, path := range []string{paths[0], paths[1], paths[1]} {
			c.refreshPath(dealer, path)
			time.Sleep(announcementDuration)
		}
		rollBackDisks()
		c.startNodes(slices.Concat(listSiteNodes(0), listSiteNodes(1), listSiteNodes(2))...)
		waitUntil(t, "the recovery has been forced", func() error {
			forced, err := maintenance.ForceRecovery(t.Context(), c.collector, catchup.EvidenceGap{LacksDisks: true}, waitTimeout)
			if err == nil && len(forced) == 0 {
				return errors.New("no recovery is blocked yet")
			}
			return err
		})
		c.waitUntilServing()
		vault := c.openClient("")
		waitUntil(t, "the secret with one refresh reads", func() error {
			_, err := vault.Get(t.Context(), paths[0])
			return err
		})
		c.verifySecrets(vault, secretSet{paths[0]: secrets[paths[0]]})

		_, err := vault.Get(t.Context(), paths[1])
		knownbugtest.ExpectSymptom(t, "two-refreshes-and-snapshots-block-intact-secret", errors.Is(err, client.ErrUnavailable),
			"the read returned %v", err)
	})
}
