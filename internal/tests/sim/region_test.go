package sim

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/wayward-custody/sharevault/internal/cluster/failover"
	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/register"
	"github.com/wayward-custody/sharevault/internal/core/suspension"
	"github.com/wayward-custody/sharevault/internal/redundancy/catchup"
)

const (
	// regionSeedCount scenarios from each of these have 3 regions of 2 sites, and their faults. The cluster has the
	// survival goal "region", the goal "site", or the former and moves of key ranges.
	firstRegionSeed     = 600_000
	firstSiteGoalSeed   = 700_000
	firstRegionMoveSeed = 1_900_000
	regionSeedCount     = 100_000
	// A pair commits in only a tenth of the scenarios with moves. In the last pairedMoveSeedCount, the outages follow
	// the first inheritance, omit the target of the first path's move, and meet no other scheduled fault.
	pairedMoveSeedCount = 10_000
	firstPairedMoveSeed = firstRegionMoveSeed + regionSeedCount - pairedMoveSeedCount

	regionSiteCount = 6
	// regionFaultPeriod has room for several suspensions.
	regionFaultPeriod = 3 * defaultFaultPeriod

	counterRegionFaults     counter = "outages of a region or two sites"
	counterPairCommits      counter = "commits of a pair"
	counterSuspensions      counter = "suspensions with a commit of a pair"
	counterUnmergedCommits  counter = "commits of a pair beside unmerged sites"
	counterPairSiteRestarts counter = "lost sites during a suspension"
)

func TestRegionFailover(t *testing.T) {
	t.Parallel()
	checkSeeds(t, firstRegionSeed, 16, counterSuspensions, counterPairCommits, counterPairSiteRestarts)
	checkSeeds(t, firstSiteGoalSeed, 3, counterRegionFaults)
}

func TestRegionFailoverWithLiars(t *testing.T) {
	t.Parallel()
	checkSeeds(t, firstLiarSeed+firstRegionSeed, 4, counterSuspensions, counterLies)
}

func TestRegionFailoverDuringMoves(t *testing.T) {
	t.Parallel()
	checkSeeds(t, firstRegionMoveSeed, 3, counterInheritances)
	checkSeeds(t, firstPairedMoveSeed, 8, counterSuspensions, counterInheritances)
	checkSeeds(t, firstHistorySeed+firstRegionMoveSeed+77_003, 1) // A range moves to a suspended site.
}

func (o *runOptions) hasPairedMoves() bool {
	return o.hasScenarioFrom(firstRegionMoveSeed) && o.getScenario() >= firstPairedMoveSeed
}

func (o *runOptions) hasScenarioFrom(firstSeed uint64) bool {
	return o.getScenario() >= firstSeed && o.getScenario() < firstSeed+regionSeedCount
}

func (o *runOptions) hasRegionGoal() bool {
	return o.hasScenarioFrom(firstRegionSeed) ||
		o.hasScenarioFrom(firstRegionMoveSeed) && (!o.hasOutagesDuringInheritance() || o.seed%2 == 0)
}

func (o *runOptions) hasRegions() bool {
	return o.hasRegionGoal() || o.hasScenarioFrom(firstSiteGoalSeed) || o.hasOutagesDuringInheritance()
}

func (o *runOptions) getRegionFixture() clusterFixture {
	fixture := getFixtures()[2]
	if fixture.clusterMap = new(*fixture.clusterMap); o.hasRegionGoal() {
		requireNoError(fixture.clusterMap.SetSurvivalGoal(placement.GoalRegion))
	}
	return fixture
}

// startFailoverWorker draws timeouts with which several suspensions fit into the fault period.
func (e *endpoint) startFailoverWorker() {
	w := e.world
	worker := e.coordinator.NewFailoverWorker(e.newLogger())
	worker.Timeouts = failover.Timeouts{
		Failure: w.drawDuration(100 * time.Millisecond), Recovery: w.drawLogDuration(50*time.Millisecond, time.Second),
		SurveyInterval: w.drawLogDuration(40*time.Millisecond, 200*time.Millisecond),
	}
	e.startTask(func() { worker.Run(context.Background()) })
}

// getHighestState returns that of the serving nodes.
func (w *world) getHighestState() *suspension.State {
	highest := new(suspension.State)
	for _, m := range w.machines {
		if n := m.life; n != nil && n.catchUp.Suspensions.GetState().IsAbove(highest) {
			highest = n.catchUp.Suspensions.GetState()
		}
	}
	return highest
}

// scheduleRegionFaults adds consecutive outages to the random faults. Most of them hit two groups of the first path.
func (w *world) scheduleRegionFaults() {
	if w.drawEvent(0.7) || w.hasPairedMoves() {
		// Frequent losses and delays leave few suspensions that open and close.
		w.lossRate, w.delayRate, w.voteInterruptionRate = w.lossRate/10, w.delayRate/10, w.voteInterruptionRate/10
	}
	if w.hasRegionGoal() && w.drawEvent(0.9) {
		w.runUntil(3*time.Second, func() bool { return w.getHighestState().Phase == suspension.PhaseClosed })
	}
	if w.hasPairedMoves() {
		w.runUntil(3*time.Second, func() bool { return w.counters[counterInheritances] >= placement.GroupSize })
	}
	if w.hasOutagesDuringInheritance() {
		return
	}
	if w.hasOverlappingSuspensions() {
		w.scheduleOverlappingOutages()
		return
	}
	for startAt := w.drawDuration(500 * time.Millisecond); w.now+startAt < w.faultPeriod; {
		duration := min(time.Second+w.drawDuration(5*time.Second), w.faultPeriod+time.Second-w.now-startAt)
		w.scheduleEvent(startAt, func() { w.failTwoSites(duration) })
		startAt += duration + w.drawLogDuration(20*time.Millisecond, 4*time.Second)
	}
}

func (w *world) failTwoSites(duration time.Duration) {
	w.counters[counterRegionFaults]++
	groups := w.clusterMap.GetPrimaries(w.paths[0].key)
	w.random.Shuffle(len(groups), func(a, b int) { groups[a], groups[b] = groups[b], groups[a] })
	index := w.paths[0].key.GetRange()
	if move, isMoving := w.clusterMap.FindMove(index); isMoving && w.hasPairedMoves() {
		target := slices.Index(groups[:], w.clusterMap.Ranges[index][move.Stripe])
		groups[target], groups[len(groups)-1] = groups[len(groups)-1], groups[target]
	} else if w.drawEvent(0.4) {
		groups[1] = groups[0] ^ 1 // The other site of its region.
	}
	if w.drawEvent(0.2) {
		w.restartMachines(w.listMachines(groups[0], placement.AllMembers), duration)
		w.restartMachines(w.listMachines(groups[1], placement.AllMembers), duration+w.drawDuration(time.Second))
	} else {
		w.isolateSites(groups[0], groups[1], duration)
	}
	if w.drawEvent(0.3) {
		w.scheduleEvent(duration/2+w.drawDuration(duration), func() {
			if w.getHighestState().Sites != 0 {
				w.counters[counterPairSiteRestarts]++
			}
			if w.now < w.faultPeriod {
				w.loseDisks(w.listMachines(groups[2], placement.AllMembers), w.drawDuration(10*time.Millisecond))
			}
		})
	}
}

func (w *world) isolateSites(first, second placement.GroupID, duration time.Duration) {
	var side hostSet
	for host, site := range w.sites {
		// The first worker stays outside, and the second may be inside.
		if (site == int(first) || site == int(second)) && host != firstWorkerHost {
			side |= 1 << host
		}
	}
	w.addLinkFaults(duration, &linkFault{senders: side, receivers: ^side}, &linkFault{senders: ^side, receivers: side})
}

// countPairCommit records the coverage of a chosen proposal of path.
func (w *world) countPairCommit(path *pathRecord) {
	if !w.hasRegionGoal() {
		return
	}
	state := w.getHighestState()
	if state.ApplyToMap(w.clusterMap).GetPair(path.key.GetRange()).Term == 0 {
		return
	}
	if state.Unmerged.GetSites() != 0 {
		w.counters[counterUnmergedCommits]++
	}
	if w.counters[counterPairCommits]++; w.lastActiveTerm != state.Term {
		w.lastActiveTerm = state.Term
		w.counters[counterSuspensions]++
	}
}

// collectReports returns what a reader would learn from all serving nodes at this instant.
func (w *world) collectReports(index placement.RangeIndex) (terms suspension.Evidence) {
	for _, m := range w.machines {
		if n := m.life; w.hasRegionGoal() && n != nil && n.replica.IsReady() {
			terms.SetReport(w.clusterMap, m.id,
				n.catchUp.Suspensions.GetState().CreateRangeReport(n.liveMap.Get(), m.id.Group, index))
		}
	}
	return terms
}

// findSuspensionDivergence requires that every node is armed, and suspends no site.
func (w *world) findSuspensionDivergence() error {
	for _, m := range w.machines {
		if !w.hasRegionGoal() {
			break
		}
		if state := m.life.catchUp.Suspensions.GetState(); !state.IsArmed() || state.Phase != suspension.PhaseClosed ||
			state.Sites != 0 {
			return fmt.Errorf("node %v is in phase %v of term %x with the sites %b", m.id, state.Phase, state.Term,
				state.Sites)
		}
	}
	return nil
}

// falsifySuspension has a liar claim an earlier or a later state, a finished merge, or that it is not suspended.
func (w *world) falsifySuspension(reply codec.Message) {
	falsifyReport := func(report *suspension.Report) {
		report.Term = drawElement(w, []placement.Term{report.TopologyTerm, report.Term, 1 << 62})
		report.IsSuspended = false
		report.Phase = drawElement(w, []suspension.Phase{suspension.PhaseActive, suspension.PhaseClosed})
	}
	falsifyReplica := func(replica *suspension.Replica) {
		if w.drawEvent(0.5) {
			replica.Promise, replica.State.Term, replica.State.Sites = 1<<62, 1<<62, 0
		}
		replica.Merged = suspension.MergeMark{Term: replica.State.Term, MapVersion: w.clusterMap.Version}
		if replica.State.Phase == suspension.PhaseActive {
			replica.Merged.MoveMapVersion = w.clusterMap.Version
		}
	}
	if !w.hasRegionGoal() {
		return
	}
	switch reply := reply.(type) {
	case *suspension.Report:
		falsifyReport(reply)
	case *register.ReadReply:
		falsifyReport(&reply.Role.Suspension)
	case *register.Vote:
		falsifyReport(&reply.Role.Suspension)
	case *suspension.Status:
		falsifyReplica(&reply.Replica)
	case *catchup.CompareReply:
		falsifyReplica(&reply.Suspension)
	}
}
