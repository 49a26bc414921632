package audit

import (
	"testing"

	"github.com/stretchr/testify/require"

	"sharevault/internal/identity"
	"sharevault/internal/placement"
)

func TestOperatorMayReadOnlyKeysThatAnOperatorStored(t *testing.T) {
	t.Parallel()
	operator := party{Role: identity.RoleOperator, Name: "test"}
	for name, isFormat2 := range map[string]bool{"current state": false, "state of format 2": true} {
		runWithCollector(t, name, func(t *testing.T, c *collector) {
			c.openLog(operator)
			var stored payload
			systemWriteID := generateID()
			for slot := range placement.SlotsPerStripe {
				stored = c.createItem(systemWriteID, 1, slot, c.getNode(1, slot))
				stored.sender, stored.Key = operator, c.options.Map.HashPath("sys/canary")
				c.logPayloads(stored)
			}
			id := c.storeWrite()
			for _, delta := range c.createRefresh(id) {
				delta.sender = operator
				c.logPayloads(delta)
			}
			c.runSteps(4 * stepDuration)
			c.reopenState()
			if isFormat2 {
				c.downgradeStateToFormat2()
			}
			c.logOperatorRead(operator, stored)
			checkReport(t, c.runSteps(stepDuration), proved)

			// An operator may refresh every key, which permits no read.
			c.logOperatorRead(operator, c.createItem(id, 1, 0, c.getNode(1, 0)))
			report := c.runSteps(4 * stepDuration)
			checkReport(t, report, statuses{ClaimSecrecy: StatusViolated})
			require.Len(t, report.EvidenceFiles, 1)
			require.True(t, report.hasLaterProof())
		})
	}
}
