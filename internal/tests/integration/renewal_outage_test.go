package integration

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/redundancy/refresh"
	"github.com/wayward-custody/sharevault/internal/security/identity"
	"github.com/wayward-custody/sharevault/internal/server/status"
)

func TestSparesAreRenewedWhileASiteIsDown(t *testing.T) {
	const downSite = 1
	runCluster(t, clusterOptions{repairDelay: shortRepairDelay, hasHandoffSite: true}, func(t *testing.T, c *cluster) {
		secrets, members := c.createSecrets("accounts", 40, smallSecretSize), listSiteNodes(0)
		c.killNodes(listSiteNodes(downSite)...)
		isRepaired := func(report *status.Report) bool { return report.Groups[0].Problem == "" }
		// Any 6 members include 3 homes of each stripe, so every stripe of group 0 uses all its spares.
		for _, id := range members[:6] {
			c.killNodes(id)
			c.waitForReport("repair has placed what it can", func(report *status.Report) bool {
				group := &report.Groups[0]
				return group.IsScanComplete && len(group.Members) == placement.GroupSize-1 &&
					group.AwaitingRepairCount == group.AwaitingReplacementCount
			})
			c.startNodes(id)
			c.waitForReport("the member has its items again", func(report *status.Report) bool {
				return len(report.Groups[0].Members) == placement.GroupSize && isRepaired(report)
			})
		}
		require.NotZero(t, c.getReport().Groups[0].NoSpareStripeCount)

		stopRenewal := c.startRenewal(getTestPeer(identity.RoleClient))
		c.waitForReport("group 0 has a spare for every stripe", func(report *status.Report) bool {
			return isRepaired(report) && report.Groups[0].NoSpareStripeCount == 0
		})
		stopRenewal()
		c.verifySecrets(c.client, secrets)
		require.NotZero(t, c.getReport().HandedOffStripeCount)

		c.startNodes(listSiteNodes(downSite)...)
		c.waitUntilRenewed(secrets)
		c.verifySecrets(c.client, secrets)
		require.NoError(t, c.client.Close())
		c.verifyAudit()
	})
}

func TestOnlyADealerThatMayReadGetsTheTermsOfAStripe(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *cluster) {
		path := c.createSecrets("accounts", 1, smallSecretSize).listPaths()[0]
		home := c.getLayout(path).GetNode(0, 0)
		request := &refresh.StripeTermsRequest{ListedWrite: refresh.ListedWrite{Path: path}}
		for _, rights := range []string{"write:*", "read:*", "read+write:other"} {
			dealer := c.openRefreshSession(c.createPeerConfig(c.createRestrictedPeer(rights))).GetDealer()
			require.ErrorContains(t, dealer.Call(t.Context(), home, request, new(refresh.StripeTermsReply)),
				denialMessage, rights)
		}
		operator := c.openOperatorSession().GetDealer()
		require.ErrorContains(t, operator.Call(t.Context(), home, request, new(refresh.StripeTermsReply)), denialMessage)

		// Only an operator can replace the right to read by signed keys.
		request.HasSignedKeys = true
		require.NoError(t, operator.Call(t.Context(), home, request, new(refresh.StripeTermsReply)))
		writer := c.openRefreshSession(c.createPeerConfig(c.createRestrictedPeer("write:*"))).GetDealer()
		require.ErrorContains(t, writer.Call(t.Context(), home, request, new(refresh.StripeTermsReply)), denialMessage)
	})
}
