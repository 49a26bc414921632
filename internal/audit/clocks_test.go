package audit

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/core/placement"
)

const year = 365 * 24 * time.Hour

func TestTimesOfAFastClockDoNotAdvanceTheProof(t *testing.T) {
	for name, isRestarted := range map[string]bool{"running nodes": false, "restarted nodes": true} {
		runWithCollector(t, name, func(t *testing.T, c *collector) {
			checkIsCurrent(t, c.runSteps(stepDuration))
			var fast []party
			for member := range placement.MinActiveMemberCount {
				fast = append(fast, c.getNode(1, member))
				if c.clockOffsets.Store(fast[member], year); isRestarted {
					c.openLog(fast[member])
				}
			}
			c.runSteps(stepDuration)
			for _, node := range fast {
				c.isDelayed[node.getSubject()] = true
			}
			shippedUntil := time.Now()
			report := c.settleAudit()
			require.False(t, report.Until.After(shippedUntil), report.FormatText())
			require.Contains(t, report.AwaitedLogs, fast[0].getSubject().String())

			clear(c.isDelayed)
			c.clockOffsets.Clear()
			report = c.settleAudit()
			checkIsCurrent(t, report)
			checkReport(t, report, proved)
		})
	}
}

func TestFastClocksDoNotBackdateAFinding(t *testing.T) {
	for name, fastMembers := range map[string]placement.MemberSet{"one survivor": 0b100, "the whole group": placement.AllMembers} {
		runWithCollector(t, name, func(t *testing.T, c *collector) {
			c.runSteps(stepDuration)
			for member := range fastMembers.All() {
				c.clockOffsets.Store(c.getNode(1, int(member)), year)
			}
			c.runSteps(3 * stepDuration)
			lostAt, lost := time.Now(), []party{c.getNode(1, 0), c.getNode(1, 1)}
			for _, node := range lost {
				c.destroyDisk(node)
			}
			c.startEpoch(1)
			c.runSteps(stepDuration)
			c.reopenState()
			for _, node := range lost {
				c.startReplacement(node)
			}
			c.clockOffsets.Clear()
			correctedAt := time.Now()
			c.settleAudit()
			report := c.settleAudit()
			checkIsCurrent(t, report)
			require.Equal(t, StatusGap, report.GetClaim(ClaimMatching).Status, report.FormatText())
			require.WithinRange(t, report.AffectedUntil, lostAt, correctedAt.Add(2*stepDuration), report.FormatText())
			require.True(t, report.hasLaterProof(), report.FormatText())
		})
	}
}

func TestFastClocksHideNoOverlapOfLossesInTwoSites(t *testing.T) {
	runWithCollector(t, "one fast group", func(t *testing.T, c *collector) {
		c.runSteps(stepDuration)
		for member := range placement.GroupSize {
			c.clockOffsets.Store(c.getNode(1, member), year)
		}
		c.runSteps(3 * testMargin)
		lost := []party{c.getNode(1, 0), c.getNode(1, 1), c.getNode(2, 0)}
		for _, node := range lost {
			c.destroyDisk(node)
		}
		c.startEpoch(1)
		c.startEpoch(2)
		c.runSteps(stepDuration)
		for _, node := range lost {
			c.startReplacement(node)
		}
		c.clockOffsets.Clear()
		c.settleAudit()
		report := c.settleAudit()
		checkIsCurrent(t, report)
		require.Equal(t, StatusGap, report.GetClaim(ClaimSecrecy).Status, report.FormatText())
	})
}

func TestLifeThatStartsBeforeItsCertificateIsProved(t *testing.T) {
	runWithCollector(t, "slow clock", func(t *testing.T, c *collector) {
		node := c.getNode(1, 0)
		c.runSteps(stepDuration)
		c.clockOffsets.Store(node, -year)
		c.openLog(node)
		c.runSteps(stepDuration)
		c.clockOffsets.Clear()
		report := c.settleAudit()
		checkIsCurrent(t, report)
		checkReport(t, report, proved)
	})
}

func TestWrongClockAccusesNoSenderWhoseLogIsInTransit(t *testing.T) {
	testCases := map[string]struct {
		senderOffset, receiverOffset time.Duration
		isForged                     bool
	}{
		"slow receiver":                 {receiverOffset: -3 * testMargin},
		"fast sender":                   {senderOffset: 48 * time.Hour},
		"forged receipt, slow receiver": {receiverOffset: -3 * testMargin, isForged: true},
	}
	for name, testCase := range testCases {
		runWithCollector(t, name, func(t *testing.T, c *collector) {
			id, receiver := c.storeWrite(), c.getNode(0, spareMember)
			terms := c.createRepair(id, receiver)
			sender := terms[0].sender
			c.settleAudit()
			c.clockOffsets.Store(sender, testCase.senderOffset)
			c.clockOffsets.Store(receiver, testCase.receiverOffset)
			c.settleAudit()
			c.isDelayed[sender.getSubject()] = true
			if c.logReceipt(terms[0]); !testCase.isForged {
				c.logSend(terms[0])
			}
			require.NotEqual(t, StatusViolated, c.settleAudit().GetClaim(ClaimMatching).Status)

			clear(c.isDelayed)
			if testCase.isForged {
				require.Equal(t, StatusViolated, c.settleAudit().GetClaim(ClaimMatching).Status)
				return
			}
			c.clockOffsets.Clear()
			report := c.settleAudit()
			checkIsCurrent(t, report)
			checkReport(t, report, proved)
		})
	}
}

// A clock that stands still leaves the same times in a log as a pause.
func TestWriteAwaitsTheBufferedReceiptOfAPausedHolder(t *testing.T) {
	runWithCollector(t, "one round after its first checkpoint", func(t *testing.T, c *collector) {
		id, paused := c.storeWrite(), c.getNode(0, spareMember)
		buffered := c.createItem(id, 0, 0, paused)
		c.logSend(buffered)
		c.eraseWrite(id, paused)
		c.startEpoch(0)
		for step := range 6 {
			c.clockOffsets.Store(paused, -time.Duration(step+1)*stepDuration)
			c.runSteps(stepDuration)
		}
		c.clockOffsets.Clear()
		c.runSteps(stepDuration)
		c.logReceipt(buffered)
		c.eraseWrite(id)
		c.settleAudit()
		checkReport(t, c.settleAudit(), proved)
		require.Zero(t, c.countKeys(prefixWrite))
	})
}
