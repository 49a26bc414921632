package signedset

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/wayward-custody/sharevault/internal/base/timing"
	"github.com/wayward-custody/sharevault/internal/core/placement"
)

const (
	// hedgeDelay is the time after which a read asks all voters.
	hedgeDelay = 250 * time.Millisecond
	// The delay before a round asks a node again doubles from minRetryDelay to maxRetryDelay.
	minRetryDelay = 50 * time.Millisecond
	maxRetryDelay = 2 * time.Second
)

// ErrNoQuorum reports that too few nodes answered before the context ended.
var ErrNoQuorum = errors.New("no quorum of the signed set answered")

var errVotersChanged = errors.New("the voters have changed")

// round collects answers until they suffice.
type round struct {
	// entries are delivered to each node first.
	entries []Entry
	// needsWriteQuorum describes the failure of a round without entries.
	needsWriteQuorum bool
	// extraVoters are asked in addition to voters.
	extraVoters Voters
	// listFirstNodes, if set, selects the nodes that are asked before widenDelay has passed.
	listFirstNodes func(jointVoters) []placement.NodeID
	widenDelay     time.Duration
	// widensAfterFailure also asks all nodes as soon as one has failed or has not caught up.
	widensAfterFailure bool
	isFinished         func(*round) bool

	voters    jointVoters
	startedAt time.Time
	answers   map[placement.NodeID]answer
}

type exchangeResult struct {
	node   placement.NodeID
	answer answer
	err    error
}

// newCounter returns a counter of the members whose answers satisfy isCounted.
func (o *round) newCounter(isCounted func(placement.NodeID, answer) bool) MemberCounter {
	return func(group placement.GroupID) (count int) {
		for member := range placement.AllMembers.All() {
			node := placement.NodeID{Group: group, Member: member}
			if received, hasAnswered := o.answers[node]; hasAnswered && isCounted(node, received) {
				count++
			}
		}
		return count
	}
}

func (o *round) countAnswers(group placement.GroupID) int {
	return o.newCounter(func(placement.NodeID, answer) bool { return true })(group)
}

func (o *round) countCurrent(group placement.GroupID) int {
	return o.newCounter(func(_ placement.NodeID, received answer) bool { return received.isCurrent })(group)
}

func listMembers(group placement.GroupID) (nodes []placement.NodeID) {
	for member := range placement.AllMembers.All() {
		nodes = append(nodes, placement.NodeID{Group: group, Member: member})
	}
	return nodes
}

func (o *round) listAllNodes() (nodes []placement.NodeID) {
	for _, voter := range append(slices.Concat(o.voters...), o.extraVoters...) {
		nodes = append(nodes, listMembers(voter.Group)...)
	}
	return nodes
}

// runRound starts again whenever the voters change. An answer that precedes the completion of a configuration
// may lack the entries of the earlier ones, so it must not count for the new configuration alone.
func (r *Replica) runRound(ctx context.Context, o *round) error {
	for {
		if err := r.collectAnswers(ctx, o); !errors.Is(err, errVotersChanged) {
			return err
		}
	}
}

func (r *Replica) collectAnswers(ctx context.Context, o *round) error {
	var exchanges sync.WaitGroup
	defer exchanges.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	r.updateAuthorities()
	o.voters, o.startedAt, o.answers = r.getJointVoters(r.options.Map.Get()), time.Now(), map[placement.NodeID]answer{}
	results, latestResults := make(chan exchangeResult), map[placement.NodeID]exchangeResult{}
	isAsked := map[placement.NodeID]bool{}
	askNodes := func(nodes []placement.NodeID) {
		for _, node := range nodes {
			if !isAsked[node] {
				isAsked[node] = true
				exchanges.Go(func() { r.repeatExchange(ctx, node, o.entries, results) })
			}
		}
	}
	isWide := o.listFirstNodes == nil
	if !isWide {
		askNodes(o.listFirstNodes(o.voters))
	}
	ticker := time.NewTicker(hedgeDelay)
	defer ticker.Stop()
	for hasWidened := false; ; {
		if isWide && !hasWidened {
			hasWidened = true
			askNodes(o.listAllNodes())
		}
		select {
		case <-ctx.Done():
			return o.describeFailure(ctx, latestResults)
		case result := <-results:
			latestResults[result.node] = result
			isWide = isWide || o.widensAfterFailure && !result.answer.isCurrent
		case <-ticker.C:
			isWide = isWide || time.Since(o.startedAt) >= o.widenDelay
			if len(o.answers) == 0 && r.options.SearchMap != nil {
				r.options.SearchMap()
			}
		}
		if err := r.recordAnswers(o, latestResults); err != nil {
			return err
		}
		if !slices.EqualFunc(o.voters, r.getJointVoters(r.options.Map.Get()), slices.Equal) {
			return errVotersChanged
		}
		if o.isFinished(o) {
			return nil
		}
	}
}

// recordAnswers moves the results that count from results to o.answers. It returns [ErrUntrusted] if a read
// quorum holds entries that this process cannot verify, because no write quorum then lacks them.
func (r *Replica) recordAnswers(o *round, results map[placement.NodeID]exchangeResult) error {
	var untrustedErr error
	untrustedCounts := map[placement.GroupID]int{}
	for node, result := range results {
		if result.err == nil && r.isConfirmed(node, result.answer.life) {
			o.answers[node] = result.answer
			delete(results, node)
		} else if errors.Is(result.err, ErrUntrusted) {
			untrustedErr = result.err
			untrustedCounts[node.Group]++
		}
	}
	if o.voters.isQuorum(Voters.IsReadQuorum, func(group placement.GroupID) int { return untrustedCounts[group] }) {
		return untrustedErr
	}
	return nil
}

// repeatExchange returns after a confirmed answer of a node that has caught up, or when ctx ends. A node with
// unconfirmed entries is thus still a witness when a second member reports them.
func (r *Replica) repeatExchange(
	ctx context.Context, node placement.NodeID, entries []Entry, results chan<- exchangeResult,
) {
	for delay := minRetryDelay; ; delay = min(2*delay, maxRetryDelay) {
		received, err := r.exchangeWithNode(ctx, node, entries)
		select {
		case results <- exchangeResult{node: node, answer: received, err: err}:
		case <-ctx.Done():
			return
		}
		if received.isCurrent && r.isConfirmed(node, received.life) || timing.SleepFor(ctx, delay) != nil {
			return
		}
	}
}

func (o *round) describeFailure(ctx context.Context, failures map[placement.NodeID]exchangeResult) error {
	voters, memberCount := o.voters[0], ReadMemberCount
	if len(o.entries) > 0 || o.needsWriteQuorum {
		memberCount = WriteMemberCount
	}
	absent := slices.DeleteFunc(slices.Clone(voters), func(voter Voter) bool {
		return o.countCurrent(voter.Group) >= memberCount
	})
	err := fmt.Errorf("%w: %d of %d sites lack %d members that have caught up and answer (%w)",
		ErrNoQuorum, len(absent), len(voters), memberCount, timing.GetCause(ctx))
	for _, node := range slices.SortedFunc(maps.Keys(failures), compareNodes) {
		if failures[node].err != nil {
			return fmt.Errorf("%w; node %v: %s", err, node, failures[node].err.Error())
		}
	}
	return err
}

func compareNodes(a, b placement.NodeID) int {
	return cmp.Or(cmp.Compare(a.Group, b.Group), cmp.Compare(a.Member, b.Member))
}
