package status_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/cluster/logship"
	"github.com/wayward-custody/sharevault/internal/server/status"
	"github.com/wayward-custody/sharevault/internal/server/status/statustest"
	"github.com/wayward-custody/sharevault/internal/tests/knownbugtest"
)

// The command exits with 0 if IsHealthy is true.
func TestReportIsHealthyDespiteAFailedAuditOrALostMapService(t *testing.T) {
	for _, name := range []string{"failed audit", "map service lost", "expired node certificate"} {
		c := statustest.NewCluster(t, 12, 5)
		index := slices.IndexFunc(statustest.Scenarios, func(scenario statustest.Scenario) bool { return scenario.Name == name })
		statustest.Scenarios[index].ApplyFault(c)
		report := c.Summarize()
		knownbugtest.ExpectSymptom(t, "status-exit-code-ignores-problems", report.IsHealthy && report.Summary.State != status.StateHealthy,
			"%s: IsHealthy is %t in the state %q", name, report.IsHealthy, report.Summary.State)
	}
}

func TestDeadCollectorsRemoveTheLastProvedTime(t *testing.T) {
	c := statustest.NewCluster(t, 4, 1)
	require.NotNil(t, c.Summarize().ProvedUntil)
	for index, collector := range c.LogCollectors {
		c.LogCollectors[index] = logship.Status{Address: collector.Address, Error: "connection refused"}
	}
	provedUntil := c.Summarize().ProvedUntil
	knownbugtest.ExpectSymptom(t, "status-page-misleads", provedUntil == nil, "the proved time is %v", provedUntil)
}
