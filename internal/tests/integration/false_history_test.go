package integration

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/register"
	"github.com/wayward-custody/sharevault/internal/core/sharing"
	"github.com/wayward-custody/sharevault/internal/embedded"
	"github.com/wayward-custody/sharevault/internal/redundancy/rebalance"
	"github.com/wayward-custody/sharevault/internal/tests/knownbugtest"
)

// countSharesOfRejoinedSite moves stripe 0 of a secret out of its site, calls betweenMoves, and moves stripe 1 into
// that site. It returns the highest number of shares of one write that the site has stored.
func (c *cluster) countSharesOfRejoinedSite(betweenMoves func(path string, value register.Value)) (maxCount int) {
	secrets, operator := c.createSecrets("app", 1, smallSecretSize), c.newMapOperator()
	path := secrets.listPaths()[0]
	key := c.clusterMap.HashPath(path)
	rejoining, spare := c.clusterMap.GetPrimaries(key)[0], c.clusterMap.ListHandoffGroups(key)[0]
	shares := map[sharing.WriteID]map[[2]uint8]bool{}
	addStoredShares := func() {
		c.waitUntilSettled(secrets)
		for writeID, items := range c.readDisks(listSiteNodes(int(rejoining))...).items {
			if shares[writeID] == nil {
				shares[writeID] = map[[2]uint8]bool{}
			}
			for _, item := range items {
				if item.Slot.IsShare() {
					shares[writeID][[2]uint8{item.Stripe, uint8(item.Slot)}] = true
				}
			}
			maxCount = max(maxCount, len(shares[writeID]))
		}
	}
	moveStripe := func(stripe int, target placement.GroupID) {
		operator.publishChange(func(next *placement.Map) { next.StartMove(key.GetRange(), stripe, target) })
		// The run ends before it restores the balance.
		operator.runUntil(rebalance.Change{}, func(report *rebalance.Report) bool { return report.Phase == rebalance.PhaseWaiting })
		addStoredShares()
	}
	addStoredShares()
	moveStripe(0, spare)
	betweenMoves(path, c.readValues(secrets)[path])
	moveStripe(1, rejoining)
	c.verifySecrets(c.client, secrets)
	return maxCount
}

// The client has not written the secret, and may not read it.
func TestWriterThatErasesTheHistoryGivesASiteTwoStripes(t *testing.T) {
	runCluster(t, clusterOptions{hasHandoffSite: true}, func(t *testing.T, c *cluster) {
		shareCount := c.countSharesOfRejoinedSite(func(path string, value register.Value) {
			require.NotZero(t, value.Locations[0].OtherSites)
			command := register.Command{Kind: register.CommandMove, WriteID: value.WriteID, Locations: value.Locations, Target: value.Locations[0]}
			command.Target.OtherSites = 0
			writer := embedded.GetCoordinator(c.openRestrictedClient("write:app"))
			writer.FetchLatestMap(t.Context())
			writer.DecideCommand(path, command, 0)
		})
		knownbugtest.ExpectSymptom(t, "false-history-gives-site-two-stripes", shareCount >= placement.ShareThreshold,
			"one site has stored %d shares of one write", shareCount)
	})
}
