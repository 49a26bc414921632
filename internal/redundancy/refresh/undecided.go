package refresh

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/wayward-custody/sharevault/internal/base/timing"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/register"
	"github.com/wayward-custody/sharevault/internal/redundancy/delegation"
)

const (
	// defaultDecisionTimeout exceeds the time after which a worker fences an abandoned write.
	defaultDecisionTimeout = 45 * time.Second
	decisionPollInterval   = 250 * time.Millisecond
)

// refreshDecidedSecrets is [pass.refreshDueSecrets] after the writes from before the cutoff are decided.
// A scan sees no write that has only stored its items, which can commit after it.
func (p *pass) refreshDecidedSecrets(ctx context.Context) {
	isDecided := awaitDecisions(ctx, p.checkDecisions, p.startWorker, p.decisionTimeout) == nil
	p.refreshDueSecrets(ctx)
	if isDecided || ctx.Err() != nil || p.report.DeferredCount+p.report.FailedCount+p.report.FailedScanCount > 0 {
		return
	}
	// The refreshes have decided the writes of which some nodes had only missed the commit.
	if err := p.checkDecisions(ctx); err != nil {
		p.recordScanFailure(err)
	} else {
		p.refreshDueSecrets(ctx)
	}
}

// AwaitStoredWrites returns nil once each write whose items were durable before the call is decided.
// It compares no clocks, and runs a worker if it has to wait.
func (s *Session) AwaitStoredWrites(ctx context.Context) error {
	startTime := time.Now()
	s.coordinator.FetchLatestMap(ctx)
	check := func(ctx context.Context) error { return s.GetDealer().checkStoredWrites(ctx, time.Since(startTime)) }
	return awaitDecisions(ctx, check, func() func() { return delegation.StartWorker(s.coordinator) }, defaultDecisionTimeout)
}

// awaitDecisions returns the result of check once that is nil, or after timeout. startWorker may be nil.
func awaitDecisions(ctx context.Context, check func(context.Context) error, startWorker func() (stop func()), timeout time.Duration) error {
	err := check(ctx)
	if err != nil && startWorker != nil {
		defer startWorker()()
	}
	for deadline := time.Now().Add(timeout); err != nil && time.Now().Before(deadline) && timing.SleepFor(ctx, decisionPollInterval) == nil; {
		err = check(ctx)
	}
	return err
}

// checkDecisions fails if one node has an item of an undecided write from before the cutoff, whose writer may store the others later.
func (p *pass) checkDecisions(ctx context.Context) error {
	_, err := p.getDealer().surveyWrites(ctx, &ListRequest{UndecidedBefore: p.getCutoff()}, 1)
	return err
}

// checkStoredWrites fails if a write whose items are at least minAge old may be undecided. One site
// may be silent: a write that can still be chosen has items in two, on 4 of any 7 members of a group. One member may lie.
func (d *Dealer) checkStoredWrites(ctx context.Context, minAge time.Duration) error {
	replyCounts, err := d.surveyWrites(ctx, &ListRequest{UndecidedBefore: math.MaxUint64, MinUndecidedAge: uint32(minAge.Milliseconds())},
		register.WitnessCount)
	silentSites := map[int]bool{}
	for node := range d.Map.AllNodes() {
		if replyCounts[node.Group] < placement.MinActiveMemberCount {
			silentSites[d.Map.GetSite(node.Group)] = true
		}
	}
	if err == nil && len(silentSites) > 1 {
		err = fmt.Errorf("%d sites have a group of which fewer than %d members answered, expected at most 1", len(silentSites), placement.MinActiveMemberCount)
	}
	return cmp.Or(context.Cause(ctx), err)
}

// surveyWrites counts the answers to request by group. It fails if witnessCount members of a group report an undecided write.
func (d *Dealer) surveyWrites(ctx context.Context, request *ListRequest, witnessCount int) (replyCounts map[placement.GroupID]int, err error) {
	nodes := slices.Collect(d.Map.AllNodes())
	replies, isAnswered := make([]ListReply, len(nodes)), make([]bool, len(nodes))
	d.RunAll(len(nodes), func(index int) {
		isAnswered[index] = d.Call(ctx, nodes[index], request, &replies[index]) == nil && !replies[index].IsCatchingUp
	})
	replyCounts, undecidedCounts := map[placement.GroupID]int{}, map[placement.GroupID]int{}
	for index, node := range nodes {
		if !isAnswered[index] {
			continue
		}
		if replyCounts[node.Group]++; replies[index].HasUndecidedWrite {
			if undecidedCounts[node.Group]++; undecidedCounts[node.Group] == witnessCount {
				return nil, fmt.Errorf("scan group %d: node %v has an undecided write that is due, or has not checked its items since its start", node.Group, node)
			}
		}
	}
	return replyCounts, nil
}
