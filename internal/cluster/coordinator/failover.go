package coordinator

import (
	"cmp"
	"context"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"github.com/wayward-custody/sharevault/internal/base/timing"
	"github.com/wayward-custody/sharevault/internal/cluster/failover"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/register"
	"github.com/wayward-custody/sharevault/internal/core/suspension"
	"github.com/wayward-custody/sharevault/internal/security/signing"
)

const (
	// stateRefreshInterval is the least time between two surveys of the suspension state.
	stateRefreshInterval = 100 * time.Millisecond
	// confirmerRefreshInterval is the time for which reads use one ranking of the sites.
	confirmerRefreshInterval = 50 * time.Millisecond
	// unmeasuredRoundTrip is assumed for a site to which the client has not connected.
	unmeasuredRoundTrip = 100 * time.Millisecond
)

// suspensionHint is a client's estimate of the suspension state. It selects the quorums that a ballot seeks, and
// only the votes decide whether they count.
type suspensionHint struct {
	// state is nil until the first survey, and derived caches its application to a map.
	state   atomic.Pointer[suspension.State]
	derived atomic.Pointer[derivedMap]
	// surveySlot is held during a survey, and surveyedAt is the uptime at the end of the last.
	surveySlot timing.Signal
	surveyedAt atomic.Int64
	isStarted  atomic.Bool
	confirmers atomic.Pointer[confirmerRanking]
}

type derivedMap struct {
	state        *suspension.State
	base, result *placement.Map
}

type confirmerRanking struct {
	confirmers []register.Confirmer
	expiresAt  int64
}

// NewFailoverWorker returns a worker on the connections of c. Nodes obey it only if c has all rights to every path.
func (c *Coordinator) NewFailoverWorker(logger *slog.Logger) *failover.Worker {
	return &failover.Worker{
		Surveyor: failover.Surveyor{Pool: c.pool, Runtime: c.runtime}, Map: c.clusterMap, Logger: logger,
		Timeouts: failover.GetDefaultTimeouts(),
	}
}

// RunFailoverWorker runs a worker on a coordinator from [Open] until ctx ends, unless its certificate lacks the rights.
func (c *Coordinator) RunFailoverWorker(ctx context.Context, logger *slog.Logger) {
	if (signing.Rights{Peer: new(c.connections.GetCredentials().GetPeer())}).MayDecide("") {
		c.NewFailoverWorker(logger).Run(ctx)
	}
}

// getMapWithPairs returns the latest map with the pairs of the estimated state.
func (c *Coordinator) getMapWithPairs() *placement.Map {
	base, state := c.clusterMap.Get(), c.suspension.state.Load()
	if state == nil {
		return base
	}
	derived := c.suspension.derived.Load()
	if derived == nil || derived.state != state || derived.base != base {
		derived = &derivedMap{state: state, base: base, result: state.ApplyToMap(base)}
		c.suspension.derived.Store(derived)
	}
	return derived.result
}

func (c *Coordinator) isSurveyDue() bool {
	surveyedAt := c.suspension.surveyedAt.Load()
	return surveyedAt == 0 || c.getUptime()-surveyedAt >= int64(stateRefreshInterval)
}

// refreshState asks the voters of path for the state, unless another call has just done so.
func (c *Coordinator) refreshState(ctx context.Context, path string) {
	hint := &c.suspension
	if !c.runtime.WaitForSignal(ctx, hint.surveySlot, timing.NoTimeout) {
		return
	}
	defer c.runtime.SendSignal(hint.surveySlot)
	if !c.isSurveyDue() {
		return
	}
	clusterMap := c.clusterMap.Get()
	layout := clusterMap.GetLayout(clusterMap.HashPath(path))
	primaries := layout.Primaries
	voters := slices.DeleteFunc(slices.Collect(clusterMap.AllNodes()), func(node placement.NodeID) bool {
		return !slices.Contains(primaries[:], node.Group) || !c.pool.GetPeerState(node).IsReachable
	})
	// A pair that has answered with its active state needs no answer of the suspended groups. A write quorum of 3
	// groups includes a holder of each installed state.
	isSufficient := func(survey failover.Survey) bool {
		state := survey.GetWitnessed().State
		return state.Phase == suspension.PhaseActive && state.GetOmittedStripes(clusterMap, primaries).Count() ==
			placement.SuspendedStripeCount && !state.IsSameAs(hint.state.Load()) ||
			layout.IsWriteQuorum(selectVoters(&layout, func(node placement.NodeID) bool {
				return survey[node.Group][node.Member] != nil
			}))
	}
	survey := failover.Surveyor{Pool: c.pool, Runtime: c.runtime}.SurveyNodes(
		ctx, clusterMap, slices.Values(voters), new(suspension.Request), isSufficient)
	if state := survey.GetWitnessed().State; state.Term != 0 && !state.IsSameAs(hint.state.Load()) {
		hint.state.Store(&state)
	}
	hint.surveyedAt.Store(max(c.getUptime(), 1))
}

// prepareBallot refreshes the state unless path has a write quorum under the estimated one, of nodes that have
// answered this client. A ballot under the wrong pair would pass its command to a relay, which may be suspended.
func (c *Coordinator) prepareBallot(ctx context.Context, path string) {
	clusterMap := c.getMapWithPairs()
	if clusterMap.SurvivalGoal == "" {
		return
	}
	layout := clusterMap.GetLayout(clusterMap.HashPath(path))
	if !layout.IsWriteQuorum(selectVoters(&layout, func(node placement.NodeID) bool {
		state := c.pool.GetPeerState(node)
		return state.IsReachable && state.RoundTripTime != 0
	})) {
		c.refreshState(ctx, path)
	}
}

func selectVoters(layout *placement.Layout, isSelected func(placement.NodeID) bool) (voters placement.VoterSet) {
	for stripe, group := range layout.Primaries {
		for member := range placement.AllMembers.All() {
			if isSelected(placement.NodeID{Group: group, Member: member}) {
				voters[stripe] = voters[stripe].Add(member)
			}
		}
	}
	return voters
}

func (e *execution) getPair(clusterMap *placement.Map) placement.Pair {
	return clusterMap.GetPair(clusterMap.HashPath(e.path).GetRange())
}

// hasPairChanged reports whether a new attempt would seek other quorums.
func (e *execution) hasPairChanged() bool {
	latest := e.coordinator.getMapWithPairs()
	return latest != e.clusterMap && e.getPair(latest) != e.pair
}

// observeReport starts a survey if a voter has another pair than the operation. The voter may be lying.
func (e *execution) observeReport(report *suspension.Report) {
	pair, canVote := report.GetPair()
	if canVote && pair == e.pair {
		return
	}
	e.hasOtherPair.Store(true)
	if c := e.coordinator; c.isSurveyDue() && c.suspension.isStarted.CompareAndSwap(false, true) {
		c.runtime.StartTask(func() {
			defer c.suspension.isStarted.Store(false)
			c.refreshState(context.Background(), e.path)
		})
	}
}

// awaitPairChange reports whether a change of the suspension state may explain the failure of a finished write.
func (e *execution) awaitPairChange(ctx context.Context) bool {
	c := e.coordinator
	if !e.hasOtherPair.Load() {
		return e.hasPairChanged()
	}
	if c.refreshState(ctx, e.path); e.hasPairChanged() {
		return true
	}
	state := c.suspension.state.Load()
	return state != nil && state.Phase.IsFenced() && c.runtime.SleepFor(ctx, stateRefreshInterval) == nil
}

// ListConfirmers implements [register.ReadEnvironment].
func (e *execution) ListConfirmers() []register.Confirmer {
	c := e.coordinator
	ranking := c.suspension.confirmers.Load()
	if now := c.getUptime(); ranking == nil || now >= ranking.expiresAt {
		ranking = &confirmerRanking{confirmers: e.rankConfirmers(), expiresAt: now + int64(confirmerRefreshInterval)}
		c.suspension.confirmers.Store(ranking)
	}
	return ranking.confirmers
}

// rankConfirmers returns the fastest group of each site, fastest first. Equal ones take turns, as do their members.
func (e *execution) rankConfirmers() (confirmers []register.Confirmer) {
	const distanceStep = 2 * time.Millisecond
	clusterMap, rotation := e.coordinator.clusterMap.Get(), int(e.coordinator.runtime.Uint64()>>33)
	for offset := range clusterMap.Groups {
		group := placement.GroupID((rotation + offset) % len(clusterMap.Groups))
		if confirmer, isUsable := e.measureConfirmer(group, rotation); isUsable && !clusterMap.IsRemoved(group) {
			confirmers = append(confirmers, confirmer)
		}
	}
	slices.SortStableFunc(confirmers, func(a, b register.Confirmer) int {
		return cmp.Compare(a.RoundTrip.Truncate(distanceStep), b.RoundTrip.Truncate(distanceStep))
	})
	var sites placement.SiteSet
	return slices.DeleteFunc(confirmers, func(confirmer register.Confirmer) bool {
		previous := sites
		sites = sites.Add(clusterMap.GetSite(confirmer.Group))
		return sites == previous
	})
}

func (e *execution) measureConfirmer(group placement.GroupID, rotation int) (_ register.Confirmer, isUsable bool) {
	type candidate struct {
		member    placement.MemberIndex
		replyTime time.Duration
	}
	candidates := make([]candidate, 0, placement.GroupSize)
	roundTrip := unmeasuredRoundTrip
	for offset := range placement.GroupSize {
		member := placement.MemberIndex((rotation/placement.MaxGroupCount + offset) % placement.GroupSize)
		if state := e.GetPeerState(placement.NodeID{Group: group, Member: member}); state.IsAvailable {
			candidates = append(candidates, candidate{member, state.Tail})
			roundTrip = min(roundTrip, cmp.Or(state.RoundTripTime, unmeasuredRoundTrip))
		}
	}
	if len(candidates) < placement.AcceptMemberCount {
		return register.Confirmer{}, false
	}
	slices.SortStableFunc(candidates, func(a, b candidate) int { return cmp.Compare(a.replyTime, b.replyTime) })
	delay := candidates[placement.AcceptMemberCount-1].replyTime
	confirmer := register.Confirmer{Group: group, RoundTrip: roundTrip + delay}
	for _, chosen := range candidates[:min(len(candidates), placement.AcceptMemberCount+1)] {
		confirmer.Members = confirmer.Members.Add(chosen.member)
	}
	return confirmer, true
}
