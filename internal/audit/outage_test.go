package audit

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The outage exceeds every timeout of the audit. The collector then runs before any sender has reconnected.
func TestProofResumesAfterALongOutageOfTheCollector(t *testing.T) {
	t.Parallel()
	runWithCollector(t, "the client's log arrives last", func(t *testing.T, c *collector) {
		id := c.storeWrite()
		checkReport(t, c.runSteps(stepDuration), proved)
		const writeCount = 4
		for range writeCount {
			previous := id
			id = c.storeWrite()
			c.logRepair(c.createRepair(id, c.getNode(1, spareMember)))
			c.eraseWrite(previous)
			c.advanceClock()
			time.Sleep(silentMarginCount * testMargin / writeCount)
		}
		c.reopenState()
		c.runRounds()
		c.isDelayed[testClient] = true
		c.settleAudit()
		clear(c.isDelayed)
		report := c.settleAudit()
		checkReport(t, report, proved)
		checkIsCurrent(t, report)
		require.EqualValues(t, writeCount, report.History.RepairCount)
		require.Equal(t, 1, c.countKeys(prefixWrite))
	})
}
