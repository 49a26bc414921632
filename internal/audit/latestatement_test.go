package audit

import (
	"testing"

	"sharevault/internal/knownbugtest"
	"sharevault/internal/placement"
)

func TestRestartBeforeALossStatementProvesAnUnloggedLife(t *testing.T) {
	t.Parallel()
	runWithCollector(t, "both sites restored", func(t *testing.T, c *collector) {
		nodes := c.stopMembers(placement.GroupSize, 2, 3)
		c.runSteps(stepDuration)
		for _, node := range nodes {
			c.openLog(node)
		}
		c.runSteps(stepDuration)
		for _, node := range nodes[:placement.GroupSize-placement.MinActiveMemberCount+1] {
			c.stopNode(node)
			c.openLog(node)
		}
		c.runSteps(stepDuration)
		for _, node := range nodes {
			c.declareLoss(node)
		}
		report := c.runSteps(stepDuration)
		knownbugtest.ExpectSymptom(t, "restart-before-loss-statement-proves-unlogged-life", report.IsProved, "statuses are %v", getStatuses(report))
	})
}
