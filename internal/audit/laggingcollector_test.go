package audit

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/tests/knownbugtest"
)

// loseNodesDuringLag loses a node, and much later two members of a group in another site. The last member of the
// result receives no frame meanwhile, like a collector that defers its senders. The one before it has its partition.
func (c *collector) loseNodesDuringLag() *collectorSet {
	s := c.startPartitions("1/2", "2/2", "2/2")
	c.storeWriteWithID(generateCellID(0x80))
	s.runSteps(4 * stepDuration)
	s.members[2].isDown = true
	for _, nodes := range [][]party{{c.getNode(1, 9)}, {c.getNode(2, 8), c.getNode(2, 9)}} {
		s.runSteps(settlingDuration)
		for _, node := range nodes {
			c.killNode(node)
		}
		s.runSteps(stepDuration)
		for _, node := range nodes {
			c.startReplacement(node)
		}
	}
	s.members[2].isDown = false
	s.runSteps(settlingDuration)
	require.Equal(c.t, StatusGap, s.members[1].report.GetClaim(ClaimMatching).Status)
	require.Equal(c.t, StatusReconstructed, s.members[1].report.GetClaim(ClaimSecrecy).Status)
	return s
}

func TestClaimIsProvedByOneCollectorAlthoughBothHaveGaps(t *testing.T) {
	t.Parallel()
	runWithCollector(t, "another partition", func(t *testing.T, c *collector) {
		report := c.loseNodesDuringLag().members[0].report
		require.Equal(t, StatusReconstructed, report.GetClaim(ClaimSecrecy).Status, report.FormatText())
		require.Equal(t, StatusGap, report.GetClaim(ClaimMatching).Status, report.FormatText())
	})
}

func TestLaggingCollectorJoinsSeparateLossesToASecrecyGap(t *testing.T) {
	t.Parallel()
	runWithCollector(t, "two sites", func(t *testing.T, c *collector) {
		status := c.loseNodesDuringLag().members[2].report.GetClaim(ClaimSecrecy).Status
		knownbugtest.ExpectSymptom(t, "lagging-collector-loses-logs-of-dead-nodes", status == StatusGap, "secrecy is %s", status)
	})
}
