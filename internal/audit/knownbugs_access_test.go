package audit

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"sharevault/internal/identity"
	"sharevault/internal/knownbugtest"
	"sharevault/internal/msglog"
	"sharevault/internal/placement"
	"sharevault/internal/sharing"
)

// storeOperatorWrite opens the log of an operator, who sends each item of a write of testPath.
func (c *collector) storeOperatorWrite() (operator party, id sharing.WriteID) {
	operator, id = party{Role: identity.RoleOperator, Name: "test"}, generateID()
	c.openLog(operator)
	for index := range itemCount {
		stripe, slot := index/placement.SlotsPerStripe, index%placement.SlotsPerStripe
		stored := c.createItem(id, stripe, slot, c.getNode(stripe, slot))
		stored.sender = operator
		c.logPayloads(stored)
	}
	return operator, id
}

// logOperatorRead logs that the holder of stored sends it to operator.
func (c *collector) logOperatorRead(operator party, stored payload) {
	read := c.createItem(stored.WriteID, int(stored.Stripe), int(stored.Slot), operator)
	read.sender, read.Purpose, read.Key = stored.receiver, msglog.PurposeRead, stored.Key
	c.logSend(read)
}

// downgradeStateToFormat2 removes the operators' keys from the saved state.
func (c *collector) downgradeStateToFormat2() {
	var saved progress
	database := c.continuous.database
	_, err := loadProgress(database, &saved)
	require.NoError(c.t, err)
	saved.FormatVersion, saved.History.Operators = 2, operatorAccess{}
	require.NoError(c.t, (&transaction{database: database, batch: database.NewBatch()}).commitChanges(&saved))
}

func TestDeniedOperatorStoreHidesALaterLeak(t *testing.T) {
	t.Parallel()
	runWithCollector(t, "without the store", func(t *testing.T, c *collector) {
		operator := party{Role: identity.RoleOperator, Name: "test"}
		c.openLog(operator)
		c.logOperatorRead(operator, c.createItem(c.storeWrite(), 1, 0, c.getNode(1, 0)))
		checkReport(t, c.runSteps(stepDuration), statuses{ClaimSecrecy: StatusViolated})
	})
	runWithCollector(t, "after the store", func(t *testing.T, c *collector) {
		id := c.storeWrite()
		// testPath is outside sys/, so nodes deny these items after they have logged them.
		operator, _ := c.storeOperatorWrite()
		c.logOperatorRead(operator, c.createItem(id, 1, 0, c.getNode(1, 0)))
		report := c.runSteps(stepDuration)
		knownbugtest.ExpectSymptom(t, "denied-operator-store-hides-leak", report.IsProved, "IsProved is %t", report.IsProved)
	})
}

func TestUpgradeOmitsARefreshedOperatorKey(t *testing.T) {
	t.Parallel()
	runWithCollector(t, "state of format 2", func(t *testing.T, c *collector) {
		operator, id := c.storeOperatorWrite()
		deltas := c.createRefresh(id)
		for _, delta := range deltas {
			delta.sender = operator
			c.logPayloads(delta)
		}
		c.eraseWrite(id)
		require.EqualValues(t, 1, c.settleAudit().History.DroppedWriteCount)
		c.logOperatorRead(operator, deltas[0])
		checkReport(t, c.runSteps(stepDuration), proved)

		c.reopenState()
		c.downgradeStateToFormat2()
		c.logOperatorRead(operator, deltas[0])
		claim := c.runSteps(stepDuration).GetClaim(ClaimSecrecy)
		knownbugtest.ExpectSymptom(t, "upgrade-forgets-refreshed-operator-key", claim.Status == StatusViolated, "secrecy is %s", claim.Status)
		require.Len(t, claim.Findings, 1)
		require.Contains(t, claim.Findings[0], "a key that an operator wrote")

		// Another store by an operator revokes the finding.
		id = generateID()
		for slot := range placement.SlotsPerStripe {
			stored := c.createItem(id, 1, slot, c.getNode(1, slot))
			stored.sender = operator
			c.logPayloads(stored)
		}
		checkReport(t, c.runSteps(stepDuration), proved)
	})
}

func TestUnpublishedGroupBlocksAudit(t *testing.T) {
	t.Parallel()
	runWithCollector(t, "with its logs", func(t *testing.T, c *collector) {
		options := c.options
		c.addGroup()
		checkReport(t, c.runSteps(stepDuration), proved)
		latest := *c.options.Map
		latest.Published = &placement.Extent{SiteCount: len(options.Map.Sites), GroupCount: len(options.Map.Groups)}
		options.Map = latest.GetPublished()
		_, err := Run(t.Context(), options)
		knownbugtest.ExpectSymptom(t, "unpublished-group-blocks-audit", errors.Is(err, errUnknownGroup), "Run returned %v", err)
		require.ErrorContains(t, err, "rebalance")
	})
}
