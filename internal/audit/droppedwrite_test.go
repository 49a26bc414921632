package audit

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/storage/msglog"
)

// logWitnessedSend has witness log that p is about to be returned to another group.
func (c *collector) logWitnessedSend(witness party, p payload) {
	p.IsSent, p.Peer = true, p.receiver.getSubject().getPeer()
	request := &msglog.WitnessRequest{Sends: []msglog.Material{p.Material}}
	require.NoError(c.t, c.writers[witness].AppendWitnessedSends(p.sender.getPeer(), request))
}

func TestWitnessOfADroppedWrite(t *testing.T) {
	t.Parallel()
	// storeAndReturn leaves a write of which one item has moved, and a witness that has never held an item.
	storeAndReturn := func(c *collector) (returned payload, witness party) {
		id := c.storeWrite()
		returned = c.createItem(id, 1, 0, c.getNode(1, spareMember))
		returned.sender, returned.Purpose = c.getNode(1, 0), msglog.PurposeReturn
		c.logPayloads(returned)
		return returned, c.getNode(1, spareMember+1)
	}
	dropWrite := func(c *collector, returned payload) {
		c.eraseWrite(returned.WriteID)
		require.EqualValues(c.t, 1, c.settleAudit().History.DroppedWriteCount)
	}
	runWithCollector(t, "its log arrives late", func(t *testing.T, c *collector) {
		returned, witness := storeAndReturn(c)
		c.isDelayed[witness.getSubject()] = true
		c.logWitnessedSend(witness, returned)
		c.syncLogs()
		writer := c.writers[witness]
		delete(c.writers, witness)
		c.startEpoch(witness.Node.Group)
		dropWrite(c, returned)
		c.writers[witness] = writer
		clear(c.isDelayed)
		checkReport(t, c.runSteps(stepDuration), proved)
		checkReport(t, c.settleAudit(), proved)
	})
	runWithCollector(t, "it logs after a pause", func(t *testing.T, c *collector) {
		returned, witness := storeAndReturn(c)
		dropWrite(c, returned)
		c.logWitnessedSend(witness, returned)
		checkReport(t, c.runSteps(stepDuration), proved)
		checkReport(t, c.settleAudit(), proved)
	})
	runWithCollector(t, "the sender has a new record too", func(t *testing.T, c *collector) {
		returned, witness := storeAndReturn(c)
		dropWrite(c, returned)
		c.logWitnessedSend(witness, returned)
		c.logSend(returned)
		checkReport(t, c.settleAudit(), statuses{ClaimMatching: StatusViolated})
	})
	runWithCollector(t, "both ends lose their logs", func(t *testing.T, c *collector) {
		returned, witness := storeAndReturn(c)
		dropWrite(c, returned)
		returned.receiver = c.getNode(2, 1)
		c.logWitnessedSend(witness, returned)
		c.killNode(returned.sender)
		c.killNode(returned.receiver)
		checkUnknownOrigin(t, c.settleAudit())
	})
}

func TestLateTailOfAClientContinuesADroppedWrite(t *testing.T) {
	t.Parallel()
	runWithCollector(t, "the item has not left the client", func(t *testing.T, c *collector) {
		id := c.storeWrite()
		c.runSteps(stepDuration)
		c.isDelayed[testClient] = true
		unsent := c.createItem(id, 1, 0, c.getNode(1, spareMember))
		unsent.Sequence = 1
		c.logSend(unsent)
		c.eraseWrite(id)
		require.EqualValues(t, 1, c.settleAudit().History.DroppedWriteCount)
		clear(c.isDelayed)
		checkReport(t, c.settleAudit(), proved)
	})
	runWithCollector(t, "the item arrives after the drop", func(t *testing.T, c *collector) {
		id := c.storeWrite()
		c.runSteps(stepDuration)
		c.isDelayed[testClient] = true
		delayed := c.createItem(id, 1, 0, c.getNode(1, 1))
		delayed.Sequence = 1
		c.logSend(delayed)
		c.eraseWrite(id)
		require.EqualValues(t, 1, c.settleAudit().History.DroppedWriteCount)
		clear(c.isDelayed)
		c.settleAudit()
		c.logReceipt(delayed)
		checkReport(t, c.settleAudit(), statuses{ClaimOneSlotPerNode: StatusGap})
	})
}
