package audit

import (
	"slices"
	"testing"

	"github.com/wayward-custody/sharevault/internal/tests/knownbugtest"
)

func TestThreeLogsThatAreLostTogetherLeaveAGapInSecrecy(t *testing.T) {
	t.Parallel()
	runWithCollector(t, "two members and a node of another site", func(t *testing.T, c *collector) {
		c.runSteps(stepDuration)
		lost := []party{c.getNode(1, 1), c.getNode(1, 2), c.getNode(2, 1)}
		for _, node := range lost {
			c.destroyDisk(node)
		}
		c.runSteps(stepDuration)
		for _, node := range lost {
			c.startReplacement(node)
		}
		c.settleAudit()
		claims := c.runSteps(testMargin).Claims
		secrecy := claims[slices.IndexFunc(claims, func(claim Claim) bool { return claim.Name == ClaimSecrecy })]
		knownbugtest.ExpectSymptom(t, "joint-log-losses-leave-secrecy-gap", secrecy.Status == StatusGap, "secrecy is %s", secrecy.Status)
	})
}
