package audit

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/sharing"
)

// A leak and a correct history leave the same records once these logs are lost, so only a gap is sound.
func TestLeakAmongLogsThatAreLostTogetherIsAGap(t *testing.T) {
	testCases := map[string]struct {
		listLostLogs func(c *collector) []party
		listLeak     func(c *collector, id sharing.WriteID) []payload
		brokenClaim  ClaimName
	}{
		"two members and a node of another site": {
			func(c *collector) []party { return []party{c.getNode(1, 1), c.getNode(1, 2), c.getNode(2, 1)} },
			func(c *collector, id sharing.WriteID) []payload {
				leak := c.createItem(id, 1, 1, c.getNode(2, 1))
				leak.sender = c.getNode(1, 1) // The other member is its witness.
				return []payload{leak}
			},
			ClaimOneStripe,
		},
		"a client and a node": {
			func(c *collector) []party { return []party{testClient, c.getNode(1, 1)} },
			func(c *collector, id sharing.WriteID) (leak []payload) {
				for index := range placement.ShareThreshold {
					leak = append(leak, c.createItem(id, index/placement.SharesPerStripe, index%placement.SharesPerStripe, c.getNode(1, 1)))
				}
				return leak
			},
			ClaimSecrecy,
		},
	}
	for name, testCase := range testCases {
		runWithCollector(t, name+", shipped", func(t *testing.T, c *collector) {
			c.logPayloads(testCase.listLeak(c, c.storeWrite())...)
			require.Equal(t, StatusViolated, c.settleAudit().GetClaim(testCase.brokenClaim).Status)
		})
		runWithCollector(t, name+", lost", func(t *testing.T, c *collector) {
			id := c.storeWrite()
			expected, lost := c.runSteps(stepDuration), testCase.listLostLogs(c)
			c.logPayloads(testCase.listLeak(c, id)...)
			// A surviving receipt shows that the client's log has lost a tail.
			c.logPayloads(c.createItem(generateID(), 0, 0, c.getNode(0, 0)))
			for _, owner := range lost {
				c.destroyDisk(owner)
			}
			c.runSteps(stepDuration)
			for _, owner := range lost {
				if owner.isNode() {
					c.startReplacement(owner)
				}
			}
			c.settleAudit()
			report := c.runSteps(testMargin)
			require.Equal(t, expected.Worst.Site.Rank, report.Worst.Site.Rank)
			require.Equal(t, StatusGap, report.GetClaim(ClaimSecrecy).Status)
			require.Equal(t, StatusGap, report.GetClaim(testCase.brokenClaim).Status)
		})
	}
}
