package audit

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"sharevault/internal/knownbugtest"
	"sharevault/internal/placement"
)

func TestGapOfARemovedGroupWithoutLogsEnds(t *testing.T) {
	t.Parallel()
	for name, wasActive := range map[string]bool{"published": true, "withdrawn": false} {
		runWithCollector(t, name, func(t *testing.T, c *collector) {
			id := c.storeWrite()
			checkReport(t, c.runSteps(stepDuration), proved)
			next, group := *c.options.Map, len(c.options.Map.Groups)
			next.Groups = append(slices.Clone(next.Groups), placement.Group{Site: 1})
			if c.options.Map = &next; wasActive {
				c.runSteps(stepDuration)
			}
			next.Groups[group].State = placement.GroupRemoved
			report := c.settleAudit()
			checkReport(t, report, statuses{ClaimSecrecy: StatusReconstructed, ClaimOneSlotPerNode: StatusGap})
			require.True(t, report.hasLaterProof(), report.FormatText())

			c.logSend(c.createItem(id, 3, 1, c.getNode(3, 0)))
			checkReport(t, c.settleAudit(), statuses{ClaimOneSlotPerNode: StatusViolated})
		})
	}
}

func TestWithdrawnGroupLeavesNoGap(t *testing.T) {
	t.Parallel()
	runWithCollector(t, "before its nodes start", func(t *testing.T, c *collector) {
		c.storeWrite()
		checkReport(t, c.runSteps(stepDuration), proved)
		next := *c.options.Map
		next.Groups = append(slices.Clone(next.Groups), placement.Group{Site: 1, State: placement.GroupRemoved})
		c.options.Map = &next
		status := c.settleAudit().GetClaim(ClaimOneSlotPerNode).Status
		knownbugtest.ExpectSymptom(t, "withdrawn-group-stops-audit", status == StatusGap, "claim %s has status %s", ClaimOneSlotPerNode, status)
	})
}
