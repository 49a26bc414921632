package audit

import (
	"testing"

	"sharevault/internal/knownbugtest"
)

func TestLateLogsOfANeverDroppedWriteLeaveAGap(t *testing.T) {
	t.Parallel()
	runWithCollector(t, "three holders and the client return", func(t *testing.T, c *collector) {
		c.runSteps(stepDuration)
		overwritten := c.storeWrite()
		c.runSteps(stepDuration)
		c.isDelayed[testClient] = true
		id := generateID()
		for slot := 1; slot <= minHelperCount; slot++ {
			c.logSend(c.createItem(id, 1, slot, c.getNode(1, slot)))
		}
		c.eraseWrite(overwritten)
		c.settleAudit()

		clear(c.isDelayed)
		for slot := 1; slot <= minHelperCount; slot++ {
			c.logReceipt(c.createRecoveredItem(id, 1, slot))
		}
		c.logRepair(c.createRepair(id, c.getNode(1, spareMember)))
		report := c.settleAudit()
		knownbugtest.ExpectSymptom(t, "site-crash-leaves-permanent-origin-gap", !report.IsProved, "statuses are %v", getStatuses(report))
	})
}
