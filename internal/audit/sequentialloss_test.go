package audit

import (
	"slices"
	"testing"

	"sharevault/internal/knownbugtest"
	"sharevault/internal/placement"
)

func TestSequentialLossStatementsRevokeTheProofOfARestart(t *testing.T) {
	t.Parallel()
	runWithCollector(t, "complete and linked logs", func(t *testing.T, c *collector) {
		nodes := c.stopMembers(placement.GroupSize, 2, 3)
		c.runSteps(stepDuration)
		for _, node := range nodes {
			c.openLog(node)
		}
		for members := range slices.Chunk(nodes, placement.GroupSize) {
			checkReport(t, c.runSteps(testMargin+stepDuration), proved)
			for _, node := range members {
				c.declareLoss(node)
			}
		}
		report := c.runSteps(stepDuration)
		knownbugtest.ExpectSymptom(t, "sequential-loss-statements-revoke-restart-proof", !report.IsProved, "statuses are %v", getStatuses(report))
	})
}
