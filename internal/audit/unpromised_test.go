package audit

import (
	"testing"

	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/storage/msglog"
)

// startEpochWithoutLogs starts an epoch of all members of group 1, which the first two do not log.
func (c *collector) startEpochWithoutLogs() {
	writers := map[party]*msglog.Writer{}
	for member := range 2 {
		node := c.getNode(1, member)
		writers[node], c.writers[node] = c.writers[node], nil
	}
	c.promiseEpoch(1, placement.AllMembers)
	c.installEpoch(1, placement.AllMembers)
	for node, writer := range writers {
		c.writers[node] = writer
	}
}

func TestEpochThatTwoFullDisksHaveNotLoggedIsProved(t *testing.T) {
	runWithCollector(t, "restart", func(t *testing.T, c *collector) {
		c.runSteps(stepDuration)
		c.startEpochWithoutLogs()
		c.runSteps(stepDuration)
		c.openLogs([]party{c.getNode(1, 0), c.getNode(1, 1)})
		c.startEpoch(1)
		checkReport(t, c.settleAudit(), proved)
	})
	runWithCollector(t, "loss of a third log", func(t *testing.T, c *collector) {
		c.runSteps(stepDuration)
		c.startEpochWithoutLogs()
		c.runSteps(stepDuration)
		lost := c.getNode(1, 2)
		c.killNode(lost)
		c.startReplacement(lost)
		checkReport(t, c.settleAudit(), statuses{ClaimSecrecy: StatusReconstructed, ClaimOneSlotPerNode: StatusGap})
	})
}
