package status_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/suspension"
	"github.com/wayward-custody/sharevault/internal/server/status"
	"github.com/wayward-custody/sharevault/internal/server/status/statustest"
)

func TestSummaryFollowsAFailover(t *testing.T) {
	c := statustest.NewCluster(t, 12, 1)
	require.Contains(t, c.Summarize().Failover.Description, "would stop the writes of")
	require.NoError(t, c.Map.SetSurvivalGoal(placement.GoalRegion))
	report := c.Summarize()
	require.False(t, report.IsHealthy)
	require.Contains(t, report.Summary.Problems[0].Text, "is not applied")

	state := suspension.State{
		Term: 1, Phase: suspension.PhaseClosed, TopologyTerm: 1, Topology: suspension.PlanTopology(c.Map),
	}
	summarizeState := func() *status.Report {
		c.ChangeNodes(func(node *status.Node) {
			node.Suspension = suspension.Register{Promise: state.Term, State: state}
		})
		return c.Summarize()
	}
	report = summarizeState()
	require.Equal(t, status.StateHealthy, report.Summary.State)
	require.Equal(t, 2, report.WriteTolerance.SiteCount)

	c.RemoveSites(0, 3, 6, 9)
	require.Equal(t, status.StateWritesFailing, c.Summarize().Summary.State)
	state.Term, state.Phase, state.Sites = 2, suspension.PhaseActive, state.Topology.GetRegionSites(0)
	report = summarizeState()
	require.Equal(t, "Reads and writes work.", report.Summary.Service)
	require.Len(t, report.Failover.SuspendedSites, 4)
	require.Zero(t, report.WriteTolerance.SiteCount)

	c.RemoveSites(1, 4, 7, 10)
	pairCount := 0
	for _, primaries := range c.Map.Ranges {
		if !slices.ContainsFunc(primaries[:], func(group placement.GroupID) bool { return group%3 == 1 }) {
			pairCount++
		}
	}
	report = c.Summarize()
	require.Equal(t, float64(pairCount)/placement.RangeCount, *report.ReadableFraction, "one region answers only as a pair")
	require.Equal(t, status.StateDown, report.Summary.State)
	state.Term, state.Phase, state.Sites = 3, suspension.PhaseClosed, 0
	require.Zero(t, *summarizeState().ReadableFraction, "one region alone answers no other read")
}
