package audit

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRestoredDisksRepeatReceiptsOfADroppedWrite(t *testing.T) {
	t.Parallel()
	runWithCollector(t, "in separate rounds", func(t *testing.T, c *collector) {
		erased := c.storeWrite()
		c.runSteps(stepDuration)
		c.eraseWrite(erased)
		require.EqualValues(t, 1, c.settleAudit().History.DroppedWriteCount)
		// With 3 stored items in one group, the state keeps the write between the rounds.
		for _, slots := range [][]int{{0, 1, 2}, {3}} {
			for _, slot := range slots {
				recovered := c.createItem(erased, 0, slot, c.getNode(0, slot))
				recovered.IsRecovered = true
				c.logReceipt(recovered)
			}
			checkReport(t, c.settleAudit(), proved)
		}

		c.logRepair(c.createRepair(erased, c.getNode(1, 5)))
		report := c.settleAudit()
		checkReport(t, report, statuses{ClaimMatching: StatusViolated})
		require.Contains(t, report.FormatText(), "that write was erased")
	})
}
