package audit

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"sharevault/internal/knownbugtest"
	"sharevault/internal/msglog"
)

// runWithDeadline audits the collected logs up to the start of the last step, as `sharevault audit` does.
func (c *collector) runWithDeadline() *Report {
	require.NoError(c.t, c.continuous.Close())
	c.continuous = nil
	defer c.reopenState()
	options := c.options
	options.StateDirectory, options.Until = c.stateDirectory, time.Now().Add(-stepDuration)
	report, err := Run(c.t.Context(), options)
	require.NoError(c.t, err)
	return report
}

// withholdClientLog seals and ships the client's chain, and starts another that is not shipped.
func (c *collector) withholdClientLog() {
	c.runSteps(stepDuration)
	require.NoError(c.t, c.writers[testClient].Close())
	c.shipLogs()
	c.isDelayed[testClient] = true
	c.openLog(testClient)
	c.runSteps(stepDuration)
}

func TestAbsentClientChainIsAGapUntilItArrives(t *testing.T) {
	t.Parallel()
	absent := statuses{ClaimMatching: StatusGap}
	runWithCollector(t, "honest", func(t *testing.T, c *collector) {
		c.withholdClientLog()
		c.storeWrite()
		c.settleAudit()
		checkReport(t, c.runWithDeadline(), absent)
		clear(c.isDelayed)
		c.settleAudit()
		checkReport(t, c.runWithDeadline(), nil)
	})
	runWithCollector(t, "forged receipt during the absent chain", func(t *testing.T, c *collector) {
		c.withholdClientLog()
		c.runSteps(testMargin)
		c.logReceipt(c.createItem(generateID(), 0, 0, c.getNode(0, 0)))
		c.settleAudit()
		checkReport(t, c.runWithDeadline(), absent)
		clear(c.isDelayed)
		c.settleAudit()
		checkReport(t, c.runWithDeadline(), statuses{ClaimMatching: StatusViolated})
	})
	runWithCollector(t, "forged receipt before the absent chain", func(t *testing.T, c *collector) {
		c.runSteps(testMargin + stepDuration)
		c.logReceipt(c.createItem(generateID(), 0, 0, c.getNode(0, 0)))
		c.runSteps(testMargin)
		c.withholdClientLog()
		c.storeWrite()
		c.settleAudit()
		checkReport(t, c.runWithDeadline(), statuses{ClaimMatching: StatusViolated})
	})
	runWithCollector(t, "leak from the absent chain", func(t *testing.T, c *collector) {
		c.withholdClientLog()
		id := c.storeWrite()
		c.logPayloads(c.createItem(id, 0, 1, c.getNode(0, 0)))
		c.settleAudit()
		require.Subset(t, getStatuses(c.runWithDeadline()), statuses{ClaimOneSlotPerNode: StatusViolated})
	})
}

// storeWriteWithAbsentLog stores a write from another process of the client, whose log is never shipped.
func (c *collector) storeWriteWithAbsentLog() {
	shipped := c.writers[testClient]
	absent, err := msglog.Open(msglog.Options{Directory: c.t.TempDir(), Credentials: c.issueCredentials(testClient)})
	require.NoError(c.t, err)
	c.writers[testClient] = absent
	c.storeWrite()
	require.NoError(c.t, absent.Close())
	c.writers[testClient] = shipped
}

// With clock skew or a late record, the receipts of one process fall into the chain of the previous or next one.
func TestReceiptWithinTheMarginOfAChainBoundaryIsAGap(t *testing.T) {
	t.Parallel()
	runWithCollector(t, "start", func(t *testing.T, c *collector) {
		c.runSteps(stepDuration)
		c.storeWriteWithAbsentLog()
		c.settleAudit()
		checkReport(t, c.runWithDeadline(), statuses{ClaimMatching: StatusGap})
	})
	runWithCollector(t, "end", func(t *testing.T, c *collector) {
		c.runSteps(testMargin + stepDuration)
		c.storeWriteWithAbsentLog()
		c.withholdClientLog()
		c.settleAudit()
		checkReport(t, c.runWithDeadline(), statuses{ClaimMatching: StatusGap})
	})
}

func TestAbsentLogOfAConcurrentProcessViolatesMatching(t *testing.T) {
	t.Parallel()
	runWithCollector(t, "honest", func(t *testing.T, c *collector) {
		c.runSteps(testMargin + stepDuration)
		c.storeWriteWithAbsentLog()
		c.settleAudit()
		matching := getStatuses(c.runWithDeadline())[ClaimMatching]
		knownbugtest.ExpectSymptom(t, "added-collector-misses-issued-clients", matching == StatusViolated, "matching is %v", matching)
	})
}

func getStatuses(report *Report) statuses {
	actual := statuses{}
	for _, claim := range report.Claims {
		actual[claim.Name] = claim.Status
	}
	return actual
}
