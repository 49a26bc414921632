package listing

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/wayward-custody/sharevault/internal/base/timing"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/suspension"
)

const (
	// hedgeDelay is the wait for a node, beyond its round trip, before another is asked.
	hedgeDelay = 300 * time.Millisecond
	// retryDelay is the wait before a node that failed is asked again.
	retryDelay = 200 * time.Millisecond
	// tickInterval is the period at which overdue and failed nodes are replaced.
	tickInterval = 50 * time.Millisecond
	// A call that may miss ranges retries failed nodes for minQuorumWait, and awaits silent ones for maxQuorumWait.
	minQuorumWait = 3 * retryDelay
	maxQuorumWait = 4 * time.Second
)

// callState is the progress of the call to one node.
type callState struct {
	// excludedUntil is the time before which the node is not asked again.
	excludedUntil time.Time
	// overdueAt is the time at which a pending call stops counting toward a quorum.
	overdueAt time.Time
	isPending bool
	// ranges is set once the node has answered.
	ranges *RangeSet
}

// quorumCall collects replies until a read quorum has answered for each of ranges.
type quorumCall[Reply any] struct {
	*Lister
	ranges []placement.RangeIndex
	// callNode returns the reply of node, and the ranges for which it counts.
	callNode func(ctx context.Context, node placement.NodeID) (Reply, *RangeSet, error)
	// cutoffCounts, if not nil, holds how often each node has ended a scan of this page. The lowest
	// counts are asked first, so that a lying node cannot end every scan at its start.
	cutoffCounts map[placement.NodeID]int
	// missingRanges, if not nil, receives the ranges without a read quorum, which then fail no call.
	missingRanges *RangeSet

	states [][placement.GroupSize]callState
	// firstMember spreads the load of successive calls over each group.
	firstMember int
	startedAt   time.Time
	// terms holds the report that preceded each reply, and those of other nodes.
	terms suspension.Evidence
}

type callResult[Reply any] struct {
	node   placement.NodeID
	reply  Reply
	ranges *RangeSet
	report suspension.Report
	err    error
}

// collectReplies returns the replies, or an error when ctx ends.
func (q *quorumCall[Reply]) collectReplies(ctx context.Context) (map[placement.NodeID]Reply, error) {
	for ranges := q.ranges; ; q.ranges = ranges {
		if replies, err := q.collectRepliesOnce(ctx); !errors.Is(err, errUnconfirmedTerm) {
			return replies, err
		} else if ctx.Err() != nil {
			return nil, fmt.Errorf("%w: %w", err, timing.GetCause(ctx))
		}
	}
}

func (q *quorumCall[Reply]) collectRepliesOnce(ctx context.Context) (map[placement.NodeID]Reply, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	q.states, q.firstMember = make([][placement.GroupSize]callState, len(q.Map.Groups)), rand.IntN(placement.GroupSize)
	// A node has at most one pending call, so no sender blocks.
	results := make(chan callResult[Reply], len(q.states)*placement.GroupSize)
	replies := map[placement.NodeID]Reply{}
	ticker := time.NewTicker(tickInterval)
	defer ticker.Stop()
	pendingCount, needsPlan, lastFailure := 0, true, ""
	q.startedAt, q.terms = time.Now(), suspension.Evidence{}
	confirmations := q.askConfirmers(ctx)
	for {
		// Ranges that have their quorum keep it, so each is checked about once.
		for len(q.ranges) > 0 && q.hasQuorum(q.ranges[0]) {
			q.ranges = q.ranges[1:]
		}
		if len(q.ranges) == 0 {
			return replies, nil
		}
		if elapsed := time.Since(q.startedAt); q.missingRanges != nil &&
			(elapsed >= maxQuorumWait || elapsed >= minQuorumWait && pendingCount == 0) && len(replies) > 0 {
			q.recordMissingRanges()
			return replies, nil
		}
		if needsPlan || pendingCount == 0 {
			for _, node := range q.selectNodes() {
				pendingCount++
				go func() { results <- q.askNode(ctx, node) }()
			}
		}
		if pendingCount == 0 && q.missingRanges == nil && q.terms.IsArmed() &&
			time.Since(q.startedAt) >= restartDelay &&
			q.getVoters(q.ranges[0]).IsStrictReadQuorum() {
			return nil, errUnconfirmedTerm
		}
		select {
		case <-ctx.Done():
			return nil, fmt.Errorf("no read quorum of key range %d answered%s: %w", q.ranges[0], lastFailure, timing.GetCause(ctx))
		case <-ticker.C:
			needsPlan = true
		case confirmed := <-confirmations:
			if q.states[confirmed.node.Group][confirmed.node.Member].ranges == nil {
				q.terms.SetReport(q.Map, confirmed.node, confirmed.report)
			}
		case result := <-results:
			pendingCount--
			state := callState{ranges: result.ranges}
			if result.err == nil {
				replies[result.node] = result.reply
				q.terms.SetReport(q.Map, result.node, result.report)
			} else {
				state, lastFailure = callState{excludedUntil: time.Now().Add(retryDelay)}, fmt.Sprintf(" (node %v: %v)", result.node, result.err)
			}
			q.states[result.node.Group][result.node.Member], needsPlan = state, result.err != nil && len(results) == 0
		}
	}
}

func (q *quorumCall[Reply]) recordMissingRanges() {
	for _, index := range q.ranges {
		if !q.hasQuorum(index) {
			q.missingRanges.AddRange(index)
		}
	}
}

func (q *quorumCall[Reply]) hasQuorum(index placement.RangeIndex) bool {
	return q.terms.PermitsRead(q.Map.Ranges[index], q.getVoters(index))
}

func (q *quorumCall[Reply]) getVoters(index placement.RangeIndex) (voters placement.VoterSet) {
	for stripe, group := range q.Map.Ranges[index] {
		for member := range placement.AllMembers.All() {
			if ranges := q.states[group][member].ranges; ranges != nil && ranges.HasRange(index) {
				voters[stripe] = voters[stripe].Add(member)
			}
		}
	}
	return voters
}

// groupPlan describes what a group can still contribute.
type groupPlan struct {
	// candidates holds the members that can be asked now.
	candidates []placement.NodeID
	roundTrip  time.Duration
}

func (q *quorumCall[Reply]) planGroup(group placement.GroupID, now time.Time) (plan groupPlan) {
	for offset := range placement.GroupSize {
		node := placement.NodeID{Group: group, Member: placement.MemberIndex((q.firstMember + offset) % placement.GroupSize)}
		state, peer := &q.states[group][node.Member], q.GetPeerState(node)
		if plan.roundTrip = max(plan.roundTrip, peer.RoundTripTime); peer.IsAvailable && !state.isPending && state.ranges == nil && now.After(state.excludedUntil) {
			plan.candidates = append(plan.candidates, node)
		}
	}
	slices.SortStableFunc(plan.candidates, func(a, b placement.NodeID) int { return q.cutoffCounts[a] - q.cutoffCounts[b] })
	return plan
}

// countMissingMembers returns how many further members of group the range needs,
// if the pending calls that are not overdue succeed.
func (q *quorumCall[Reply]) countMissingMembers(group placement.GroupID, index placement.RangeIndex, now time.Time) int {
	missingCount := placement.AcceptMemberCount
	for member := range q.states[group] {
		if state := &q.states[group][member]; state.isPending && now.Before(state.overdueAt) || state.ranges != nil && state.ranges.HasRange(index) {
			missingCount--
		}
	}
	return max(missingCount, 0)
}

// selectNodes marks as pending, and returns, the nodes that the quorums still
// need. It prefers the groups that are already asked, and then the nearest.
func (q *quorumCall[Reply]) selectNodes() (nodes []placement.NodeID) {
	now, plans := time.Now(), make([]groupPlan, len(q.states))
	for group := range plans {
		plans[group] = q.planGroup(placement.GroupID(group), now)
	}
	type option struct {
		plan         *groupPlan
		missingCount int
	}
	var options []option
	for _, index := range q.ranges {
		options = options[:0]
		for _, group := range q.Map.Ranges[index] {
			if missingCount := q.countMissingMembers(group, index, now); missingCount <= len(plans[group].candidates) {
				options = append(options, option{&plans[group], missingCount})
			}
		}
		slices.SortFunc(options, func(a, b option) int {
			return cmp.Or(cmp.Compare(a.missingCount, b.missingCount), cmp.Compare(a.plan.roundTrip, b.plan.roundTrip))
		})
		options = options[:min(len(options), q.getGroupCount(now))]
		if len(options) < placement.AcceptGroupCount && q.missingRanges != nil {
			// Without a quorum, any remaining member may be the only one that knows a path.
			options = options[:0]
			for _, group := range q.Map.Ranges[index] {
				options = append(options, option{&plans[group], len(plans[group].candidates)})
			}
		}
		for _, selected := range options {
			for _, node := range selected.plan.candidates[:selected.missingCount] {
				q.states[node.Group][node.Member] = callState{isPending: true, overdueAt: now.Add(hedgeDelay + 4*selected.plan.roundTrip)}
				nodes = append(nodes, node)
			}
			selected.plan.candidates = selected.plan.candidates[selected.missingCount:]
		}
	}
	return nodes
}
