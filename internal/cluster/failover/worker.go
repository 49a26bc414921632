package failover

import (
	"context"
	"log/slog"
	"time"

	"github.com/wayward-custody/sharevault/internal/base/timing"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/register"
	"github.com/wayward-custody/sharevault/internal/core/suspension"
)

const (
	// idleInterval separates the surveys while all sites are up and the state is closed.
	idleInterval = 5 * time.Second
	// competitorSurveyCount surveys are the time that a worker leaves to one that has begun a term.
	competitorSurveyCount = 3
	flappingWindow        = time.Minute
	// termRandomBitCount low bits distinguish the terms of different workers.
	termRandomBitCount = 32
)

// Timeouts set the speed of a failover. No answer depends on them.
type Timeouts struct {
	// Failure is the time for which a site is down before it is suspended.
	Failure time.Duration
	// Recovery is the time for which a suspension stays open after its last need. It is short, because the
	// suspended sites lack the writes of the pairs until it has closed, and no other region can fail over.
	Recovery time.Duration
	// FlappingRecovery replaces Recovery for sites that are suspended again within flappingWindow, so that a flapping
	// region causes only two failovers.
	FlappingRecovery time.Duration
	// SurveyInterval is the mean time between surveys while a site is down or a state is unfinished.
	SurveyInterval time.Duration
}

// GetDefaultTimeouts returns those of a gateway.
func GetDefaultTimeouts() Timeouts {
	return Timeouts{
		Failure: 3 * time.Second, Recovery: time.Second, FlappingRecovery: 10 * time.Second,
		SurveyInterval: 500 * time.Millisecond,
	}
}

// Worker arms, opens and closes the suspensions of a cluster. Any number of workers may run at once: each term is
// a Paxos ballot on the nodes' registers, and the later phases of a term follow from its first.
type Worker struct {
	Surveyor
	Map      *placement.LiveMap
	Logger   *slog.Logger
	Timeouts Timeouts

	// known is the highest register that witnesses have reported, and promisedAt the time of its last promise.
	known                  suspension.Register
	promisedAt, surveyedAt time.Time
	observed               suspension.Observation
	downSince              [placement.MaxSiteCount]time.Time
	// closedAt is the time at which known last stopped being open, for closedSites. isFlapping describes its
	// latest opening.
	closedAt    time.Time
	closedSites placement.SiteSet
	isFlapping  bool
}

// Run returns when ctx ends. It sends nothing in a cluster that has never had the goal [placement.GoalRegion].
func (w *Worker) Run(ctx context.Context) {
	for {
		clusterMap := w.Map.Get()
		if clusterMap.SurvivalGoal != "" && w.isSurveyDue(clusterMap) {
			w.runStep(ctx, clusterMap)
		}
		interval := w.Timeouts.SurveyInterval
		if w.Runtime.SleepFor(ctx, interval/2+timing.DrawDuration(w.Runtime, interval)) != nil {
			return
		}
	}
}

func (w *Worker) isSurveyDue(clusterMap *placement.Map) bool {
	state := &w.known.State
	if _, isUnfinished := state.GetSuccessor(); isUnfinished || w.surveyedAt.IsZero() ||
		state.Sites|w.observed.DownSites != 0 || state.Topology != suspension.PlanTopology(clusterMap) {
		return true
	}
	return w.Runtime.GetTimeSince(w.surveyedAt) >= idleInterval ||
		state.Topology.SelectSites(clusterMap, w.isGroupUnreachable) != 0
}

func (w *Worker) isGroupUnreachable(group placement.GroupID) bool {
	reachableCount := 0
	for member := range placement.AllMembers.All() {
		if w.Pool.GetPeerState(placement.NodeID{Group: group, Member: member}).IsReachable {
			reachableCount++
		}
	}
	return reachableCount < placement.WriteMemberCount
}

// runStep spreads the known register, observes the groups, and takes the steps that the result needs.
func (w *Worker) runStep(ctx context.Context, clusterMap *placement.Map) {
	w.surveyedAt = w.Runtime.GetTime()
	survey := w.SurveyNodes(ctx, clusterMap, clusterMap.AllNodes(), w.createRequest(clusterMap), nil)
	w.learnRegister(survey.GetWitnessed())
	w.observeGroups(clusterMap, survey)
	if state := &w.known.State; !state.Topology.IsInMap(clusterMap) || !state.NextTopology.IsInMap(clusterMap) {
		return // The map of this process is outdated.
	}
	if _, isNeeded := w.planTerm(clusterMap, &w.known); isNeeded {
		delay := competitorSurveyCount * w.Timeouts.SurveyInterval
		if w.promisedAt.IsZero() || w.Runtime.GetTimeSince(w.promisedAt) >= delay {
			w.runTerm(ctx, clusterMap)
		}
	} else {
		w.finishTerm(ctx, clusterMap, w.known.State)
	}
}

func (w *Worker) createRequest(clusterMap *placement.Map) *suspension.Request {
	request := &suspension.Request{Register: w.known}
	if w.known.State.IsRequired(clusterMap, &w.observed) {
		timeout := w.Timeouts.Recovery
		if w.isFlapping {
			timeout = max(timeout, w.Timeouts.FlappingRecovery)
		}
		request.RequiredMilliseconds = uint16(timeout.Milliseconds())
	}
	return request
}

func (w *Worker) learnRegister(reported suspension.Register) {
	previous := w.known
	if w.known.Merge(&reported); w.known.Promise != previous.Promise {
		w.promisedAt = w.Runtime.GetTime()
	}
	switch wasOpen, isOpen := previous.State.IsOpen(), w.known.State.IsOpen(); {
	case wasOpen && !isOpen:
		w.closedAt, w.closedSites = w.Runtime.GetTime(), previous.State.Sites
	case isOpen && !wasOpen:
		w.isFlapping = w.known.State.Sites&w.closedSites != 0 && w.Runtime.GetTimeSince(w.closedAt) < flappingWindow
	}
	if state := &w.known.State; *state != previous.State {
		w.Logger.Info("suspension state changed", "term", state.Term>>termRandomBitCount, "phase", state.Phase,
			"is_armed", state.IsArmed(), "sites", w.Map.Get().ListSiteNames(state.Sites),
			"unmerged_sites", w.Map.Get().ListSiteNames(state.Unmerged.GetSites()))
	}
}

func (w *Worker) observeGroups(clusterMap *placement.Map, survey Survey) {
	isDown := func(group placement.GroupID) bool {
		return survey.countMembers(group, func(placement.NodeID, *suspension.Status) bool { return true }) <
			placement.WriteMemberCount
	}
	isRequired := func(_ placement.NodeID, status *suspension.Status) bool { return status.IsRequired }
	// A removed group stays in the topology until no site is suspended, so it must not keep one suspended.
	rangeCounts := clusterMap.CountRanges()
	var observed suspension.Observation
	observed.DownSites = w.known.State.Topology.SelectSites(clusterMap, func(group placement.GroupID) bool {
		return isDown(group) && (!clusterMap.IsRemoved(group) || rangeCounts[group] > 0)
	})
	observed.AbsentSites = w.known.State.Topology.SelectSites(clusterMap, func(group placement.GroupID) bool {
		return isDown(group) && !clusterMap.IsRemoved(group)
	})
	observed.AreAllGroupsUp = !hasPresentGroup(clusterMap, isDown)
	observed.IsRequired = hasPresentGroup(clusterMap, func(group placement.GroupID) bool {
		return survey.countMembers(group, isRequired) >= register.WitnessCount
	})
	// With more blocked members than that, the group has no 8 that have merged.
	state, maxBlockedCount := &w.known.State, placement.GroupSize-placement.WriteMemberCount
	isBlocked := func(_ placement.NodeID, status *suspension.Status) bool { return status.BlockedTerm == state.Term }
	observed.IsMergeBlocked = hasPresentGroup(clusterMap, func(group placement.GroupID) bool {
		return state.GetMergingSites().Contains(clusterMap.GetSite(group)) && !isDown(group) &&
			survey.countMembers(group, isBlocked) > maxBlockedCount
	})
	for site := range clusterMap.Sites {
		if !w.observed.DownSites.Contains(site) {
			w.downSince[site] = w.surveyedAt
		}
		if observed.DownSites.Contains(site) && w.Runtime.GetTimeSince(w.downSince[site]) >= w.Timeouts.Failure {
			observed.FailedSites = observed.FailedSites.Add(site)
		}
	}
	w.observed = observed
}

// hasPresentGroup reports whether a group of clusterMap that is not removed satisfies isMatch.
func hasPresentGroup(clusterMap *placement.Map, isMatch func(placement.GroupID) bool) bool {
	for group := range placement.GroupID(len(clusterMap.Groups)) {
		if !clusterMap.IsRemoved(group) && isMatch(group) {
			return true
		}
	}
	return false
}

// planTerm is [suspension.State.PlanTerm], but also repeats a first state that a higher promise has overtaken.
func (w *Worker) planTerm(clusterMap *placement.Map, current *suspension.Register) (suspension.State, bool) {
	first, isNeeded := current.State.PlanTerm(clusterMap, &w.observed)
	if state := &current.State; !isNeeded && state.Term != 0 && state.Phase.IsFirst() && current.Promise > state.Term {
		return *state, state.Phase.ChangesTopology() && w.observed.AreAllGroupsUp ||
			!state.Phase.ChangesTopology() && state.Topology.IsTolerable(w.observed.DownSites)
	}
	return first, isNeeded
}

// runTerm installs a promise, and then the states that follow from the highest state of its quorum.
func (w *Worker) runTerm(ctx context.Context, clusterMap *placement.Map) {
	expected, _ := w.planTerm(clusterMap, &w.known)
	term := (w.known.Promise>>termRandomBitCount+1)<<termRandomBitCount |
		placement.Term(w.Runtime.Uint64()>>(64-termRandomBitCount))
	promise := &installation{Worker: w, clusterMap: clusterMap, quorum: &expected}
	w.learnRegister(suspension.Register{Promise: term})
	// A state that a single member holds cannot be adopted, so that member does not count.
	promise.isHeld = func(_ placement.NodeID, status *suspension.Status) bool {
		return status.Promise == term && !status.State.IsAbove(&promise.request.State)
	}
	previous := w.known.State
	if !promise.installRegister(ctx, suspension.Register{Promise: term, State: previous}) ||
		!promise.intersectsTopology(&previous) {
		return
	}
	expected.SetTerm(term)
	w.finishTerm(ctx, clusterMap, expected)
}

// finishTerm installs state and its successors, until one fails or the term has ended.
func (w *Worker) finishTerm(ctx context.Context, clusterMap *placement.Map, state suspension.State) {
	for next, hasSuccessor := state.GetSuccessor(); hasSuccessor; next, hasSuccessor = state.GetSuccessor() {
		step := &installation{Worker: w, clusterMap: clusterMap, quorum: &state, requiredSites: state.GetMergingSites()}
		mark := suspension.MergeMark{Term: state.Term, MapVersion: clusterMap.Version}
		step.isHeld = func(node placement.NodeID, status *suspension.Status) bool {
			hasMerged := status.MapVersion <= clusterMap.Version &&
				(status.Merged == mark || !step.requiredSites.Contains(clusterMap.GetSite(node.Group)))
			return status.State == state && (!state.Phase.IsFirst() || status.Promise == state.Term) &&
				(state.Phase != suspension.PhaseMerging || hasMerged) &&
				(state.Phase != suspension.PhaseArming || status.MapVersion >= clusterMap.Version)
		}
		if !step.installRegister(ctx, suspension.Register{Promise: state.Term, State: state}) {
			return
		}
		state = next
		w.learnRegister(suspension.Register{State: state})
		if _, hasSuccessor := state.GetSuccessor(); !hasSuccessor {
			w.SurveyNodes(ctx, clusterMap, clusterMap.AllNodes(), w.createRequest(clusterMap),
				func(Survey) bool { return true })
		}
	}
}
