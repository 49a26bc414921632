package audit

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLateBatchOfAClient(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		isDropped bool
		member    int
		expected  statuses
	}{
		"for a spare of a saved write":    {false, spareMember, proved},
		"for a holder of a saved write":   {false, 1, statuses{ClaimOneSlotPerNode: StatusViolated}},
		"for a holder of a dropped write": {true, 1, statuses{ClaimOneSlotPerNode: StatusGap}},
	} {
		runWithCollector(t, name, func(t *testing.T, c *collector) {
			id := c.storeWrite()
			if test.isDropped {
				c.eraseWrite(id)
			}
			require.Equal(t, test.isDropped, c.settleAudit().History.DroppedWriteCount == 1)
			late := c.createItem(id, 1, 0, c.getNode(1, test.member))
			c.logReceipt(late)
			c.runSteps(stepDuration)
			late.Sequence = 1
			c.logSend(late)
			checkReport(t, c.settleAudit(), test.expected)
		})
	}
}

func TestPadNonceIsComparedAcrossRounds(t *testing.T) {
	t.Parallel()
	for name, isReused := range map[string]bool{"distinct": false, "reused": true} {
		runWithCollector(t, name, func(t *testing.T, c *collector) {
			term, expected := c.createReadTerms(c.storeWrite())[0], proved
			term.Sequence, term.IsSent, term.Peer = 1, true, term.receiver.getPeer()
			require.NoError(t, c.writers[term.sender].AppendMaterial(&term.Material))
			checkReport(t, c.runSteps(stepDuration), proved)
			c.reopenState()
			if term.Repair.RepairID = generateID(); isReused {
				expected = statuses{ClaimUniqueMasks: StatusViolated}
			} else {
				term.Pad, term.Sequence = generateID(), 2
			}
			require.NoError(t, c.writers[term.sender].AppendMaterial(&term.Material))
			checkReport(t, c.runSteps(stepDuration), expected)
		})
	}
}
