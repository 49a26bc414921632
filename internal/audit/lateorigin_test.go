package audit

import (
	"testing"

	"github.com/stretchr/testify/require"

	"sharevault/internal/knownbugtest"
)

func TestLateClientLogProvesMaterialOfADroppedWrite(t *testing.T) {
	t.Parallel()
	for name, isDropped := range map[string]bool{"saved write": false, "dropped write": true} {
		runWithCollector(t, name, func(t *testing.T, c *collector) {
			c.runSteps(stepDuration)
			c.isDelayed[testClient] = true
			id, spare := c.storeWrite(), c.getNode(1, spareMember)
			c.logRepair(c.createRepair(id, spare))
			c.runSteps(stepDuration)
			_, err := Declare(Declaration{Subject: testClient.getPeer(), Operator: c.operator, IsLoss: true,
				LogDirectories: []string{c.collectedDirectory}, OutputDirectory: c.collectedDirectory})
			require.NoError(t, err)
			if isDropped {
				c.eraseWrite(id)
			}
			c.settleAudit()
			require.Equal(t, isDropped, c.settleAudit().History.DroppedWriteCount == 1)

			c.logReceipt(c.createRecoveredItem(id, 1, 5))
			leak := c.createItem(id, 1, 5, spare)
			leak.sender = c.getNode(1, 5)
			c.logPayloads(leak)
			require.False(t, c.settleAudit().IsProved)

			clear(c.isDelayed)
			if report := c.settleAudit(); isDropped {
				knownbugtest.ExpectSymptom(t, "late-client-log-proves-dropped-write", report.IsProved, "statuses are %v", getStatuses(report))
			} else {
				checkReport(t, report, statuses{ClaimOneSlotPerNode: StatusViolated})
			}
		})
	}
}
