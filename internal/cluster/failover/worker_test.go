package failover

import (
	"log/slog"
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/base/timing"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/suspension"
)

const testSiteCount = 6

// newTestWorker returns the worker of an armed cluster with 3 regions of 2 sites. Site S has the groups S and S + 6.
func newTestWorker(t *testing.T) *Worker {
	sites, groups := make([]placement.Site, testSiteCount), make([]placement.Group, 2*testSiteCount)
	for index := range groups {
		site := index % testSiteCount
		sites[site], groups[index].Site = placement.Site{Name: strconv.Itoa(site), Region: strconv.Itoa(site / 2)}, site
	}
	clusterMap, err := placement.NewMap(make([]byte, placement.SaltSize), sites, groups)
	require.NoError(t, err)
	require.NoError(t, clusterMap.SetSurvivalGoal(placement.GoalRegion))
	w := &Worker{Map: placement.NewLiveMap(clusterMap), Logger: slog.New(slog.DiscardHandler), Timeouts: GetDefaultTimeouts()}
	w.Runtime = timing.System
	w.known.State = suspension.State{
		Term: 1, Phase: suspension.PhaseClosed, TopologyTerm: 1, Topology: suspension.PlanTopology(clusterMap),
	}
	return w
}

func learnNextTerm(w *Worker, phase suspension.Phase, sites placement.SiteSet) {
	state := w.known.State
	state.Term, state.Phase, state.Sites = state.Term+1, phase, sites
	w.learnRegister(suspension.Register{State: state})
}

func TestRemovedGroupsWithoutKeyRangesKeepNoSiteSuspended(t *testing.T) {
	w := newTestWorker(t)
	learnNextTerm(w, suspension.PhaseActive, 0b11)
	clusterMap := w.Map.Get().CreateSuccessor()
	clusterMap.Groups[6].State, clusterMap.Groups[7].State = placement.GroupRemoved, placement.GroupRemoved
	survey := make(Survey, len(clusterMap.Groups))
	for node := range clusterMap.AllNodes() {
		survey[node.Group][node.Member] = &suspension.Status{IsReady: true}
	}
	w.observeGroups(clusterMap, survey)
	_, isNeeded := w.planTerm(clusterMap, &w.known)
	require.False(t, isNeeded, "the key ranges that name both groups need their pairs")

	for _, move := range clusterMap.PlanMoves() {
		clusterMap.Ranges[move.Range][move.Stripe] = move.To
	}
	w.observeGroups(clusterMap, survey)
	first, isNeeded := w.planTerm(clusterMap, &w.known)
	require.True(t, isNeeded)
	require.Equal(t, suspension.PhaseClosing, first.Phase)
	require.Zero(t, first.AbsentSites)
}

func TestRemovedGroupsCountAsMissingUnlessThatPreventsEveryInstallation(t *testing.T) {
	w := newTestWorker(t)
	clusterMap := w.Map.Get().CreateSuccessor()
	for _, step := range []struct {
		removed  placement.GroupID
		expected placement.SiteSet
	}{{6, 0b1}, {8, 0b101}, {10, 0}, {4, 0b10000}} {
		clusterMap.Groups[step.removed].State = placement.GroupRemoved
		require.Equal(t, step.expected, w.known.State.Topology.SelectMissingSites(clusterMap, clusterMap.IsRemoved), step)
	}
}

func TestOnlyAFlappingRegionStaysSuspendedForLong(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newTestWorker(t)
		failOver := func(sites placement.SiteSet) time.Duration {
			w.observed.FailedSites = sites
			learnNextTerm(w, suspension.PhaseOpening, sites)
			request := w.createRequest(w.Map.Get())
			learnNextTerm(w, suspension.PhaseClosing, sites)
			return time.Duration(request.RequiredMilliseconds) * time.Millisecond
		}
		require.Equal(t, w.Timeouts.Recovery, failOver(0b11))
		require.Equal(t, w.Timeouts.FlappingRecovery, failOver(0b11))
		require.Equal(t, w.Timeouts.Recovery, failOver(0b1100))
		time.Sleep(flappingWindow)
		require.Equal(t, w.Timeouts.Recovery, failOver(0b1100))
	})
}
