package audit

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"sharevault/internal/knownbugtest"
	"sharevault/internal/placement"
)

func TestLossesWithinOneMarginCountAsSimultaneous(t *testing.T) {
	t.Parallel()
	for name, isReplaced := range map[string]bool{"unreplaced nodes": false, "replaced nodes": true} {
		runWithCollector(t, name, func(t *testing.T, c *collector) {
			c.runSteps(stepDuration)
			c.killNode(c.getNode(2, 1))
			c.runSteps(stepDuration)
			c.destroyDisk(c.getNode(1, 1))
			c.killNode(c.getNode(1, 2))
			if isReplaced {
				c.runSteps(stepDuration)
				for _, dead := range []party{c.getNode(2, 1), c.getNode(1, 1), c.getNode(1, 2)} {
					c.startReplacement(dead)
				}
			}
			claim := c.settleAudit().GetClaim(ClaimSecrecy)
			knownbugtest.ExpectSymptom(t, "k24-losses-within-one-margin", claim.Status == StatusGap, "secrecy is %s", claim.Status)
			require.Contains(t, claim.Findings[0], "could have no witness", claim.Findings)
		})
	}
}

// No surviving log shows this leak, so no verdict better than a gap is sound after a double loss.
func TestLeakBetweenTwoLostTailsIsAGap(t *testing.T) {
	t.Parallel()
	runWithCollector(t, "members of one epoch", func(t *testing.T, c *collector) {
		leak := c.createItem(c.storeWrite(), 1, 1, c.getNode(1, 2))
		leak.sender = c.getNode(1, 1)
		expected := c.runSteps(stepDuration).Worst
		c.logPayloads(leak)
		c.destroyDisk(leak.sender)
		c.killNode(leak.receiver)
		report := c.settleAudit()
		checkReport(t, report, statuses{ClaimSecrecy: StatusReconstructed, ClaimOneSlotPerNode: StatusGap})
		require.Equal(t, expected, report.Worst)
	})
}

func TestContinuousAuditMissesLeaksOfForgottenFacts(t *testing.T) {
	t.Parallel()
	runWithCollector(t, "a second item of a dropped write", func(t *testing.T, c *collector) {
		id := c.storeWrite()
		c.eraseWrite(id)
		require.EqualValues(t, 1, c.settleAudit().History.DroppedWriteCount)
		c.logPayloads(c.createItem(id, 1, 0, c.getNode(1, 1)))
		report := c.settleAudit()
		knownbugtest.ExpectSymptom(t, "k26-late-item", report.IsProved, "IsProved is %t", report.IsProved)
	})
	runWithCollector(t, "a pad in two rounds", func(t *testing.T, c *collector) {
		id, pad := c.storeWrite(), generateID()
		for _, term := range c.createReadTerms(id) {
			term.Pad, term.IsSent, term.Peer = pad, true, term.receiver.getPeer()
			require.NoError(t, c.writers[term.sender].AppendMaterial(&term.Material))
			c.runSteps(stepDuration)
		}
		report := c.runRounds()
		knownbugtest.ExpectSymptom(t, "k26-reused-pad", report.IsProved, "IsProved is %t", report.IsProved)
	})
}

func TestImmediateRestartOfAGroupIsProvedWithoutLogs(t *testing.T) {
	t.Parallel()
	runWithCollector(t, "messages within the receipt tolerance", func(t *testing.T, c *collector) {
		c.runSteps(stepDuration)
		for member := range placement.GroupSize {
			node := c.getNode(3, member)
			c.stopNode(node)
			c.isDelayed[node.getSubject()] = true
			c.openLog(node)
			c.logMessageReceipt(node, c.getNode(0, member))
		}
		report := c.runSteps(stepDuration)
		knownbugtest.ExpectSymptom(t, "restarted-site-is-proved-without-logs", report.IsProved && !report.Until.Before(time.Now()),
			"IsProved is %t until %v", report.IsProved, report.Until)
	})
}

func TestStatementWithoutEndsExcusesALaterDeletion(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	node := f.getNode(1, 1)
	f.storeWrite()
	f.closeLogs()
	_, err := Declare(Declaration{Subject: node.getPeer(), IsLoss: true, Operator: f.operator, OutputDirectory: f.directory})
	require.NoError(t, err)
	f.deleteLog(node)
	report := f.runAudit()
	knownbugtest.ExpectSymptom(t, "replace-statement-excuses-later-deletion", report.IsProved, "IsProved is %t", report.IsProved)
}
