package audit

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"sharevault/internal/knownbugtest"
	"sharevault/internal/placement"
)

func TestStatelessAuditProvesARemovedSiteWithADeclaredStop(t *testing.T) {
	t.Parallel()
	runWithCollector(t, "both sites sealed", func(t *testing.T, c *collector) {
		nodes := c.stopMembers(placement.GroupSize, 2, 3)
		c.advanceClock()
		options := c.options
		options.Until = time.Now()
		c.advanceClock()
		c.shipLogs()
		for _, node := range nodes {
			_, err := Declare(Declaration{Subject: node.getPeer(), Operator: c.operator,
				LogDirectories: options.LogDirectories, OutputDirectory: c.collectedDirectory})
			require.NoError(t, err)
		}
		isPeriodProved := func() bool {
			report, err := Run(t.Context(), options)
			require.NoError(t, err)
			return report.IsProved && !report.Until.Before(options.Until)
		}
		require.False(t, isPeriodProved())
		options.Map.Groups[3].State = placement.GroupRemoved
		knownbugtest.ExpectSymptom(t, "stateless-audit-proves-removed-declared-site", isPeriodProved(), "until is %v", options.Until)
	})
}
