package refresh

import (
	"context"
	"fmt"
	"slices"
	"time"

	"sharevault/internal/placement"
	"sharevault/internal/register"
	"sharevault/internal/timing"
)

const (
	// defaultDecisionTimeout exceeds the time after which a worker fences an abandoned write.
	defaultDecisionTimeout = 45 * time.Second
	decisionPollInterval   = 250 * time.Millisecond
)

// refreshDecidedSecrets is [pass.refreshDueSecrets] after the writes from before the cutoff are decided.
// A scan sees no write that has only stored its items, which can commit after it.
func (p *pass) refreshDecidedSecrets(ctx context.Context) {
	isDecided := p.awaitDecisions(ctx) == nil
	p.refreshDueSecrets(ctx)
	if isDecided || ctx.Err() != nil || p.report.DeferredCount+p.report.FailedCount+p.report.FailedScanCount > 0 {
		return
	}
	// The refreshes have decided the writes of which some nodes had only missed the commit.
	if err := p.checkDecisions(ctx); err != nil {
		p.updateReport(func(report *Report) { report.FailedScanCount, report.LastError = 1, err.Error() })
	} else {
		p.refreshDueSecrets(ctx)
	}
}

// awaitDecisions returns the result of [pass.checkDecisions] once that is nil, or after p.decisionTimeout.
func (p *pass) awaitDecisions(ctx context.Context) error {
	err := p.checkDecisions(ctx)
	if err != nil && p.startWorker != nil {
		defer p.startWorker()()
	}
	for deadline := time.Now().Add(p.decisionTimeout); err != nil && time.Now().Before(deadline) && timing.SleepFor(ctx, decisionPollInterval) == nil; {
		err = p.checkDecisions(ctx)
	}
	return err
}

// checkDecisions fails if two members of a group have an item of an undecided write from before the cutoff.
// One may lie. A write that can commit without another store has items on 4 of any 7 members.
func (p *pass) checkDecisions(ctx context.Context) error {
	dealer, request := p.getDealer(), &ListRequest{UndecidedBefore: p.getCutoff()}
	nodes := slices.Collect(dealer.Map.AllNodes())
	isUndecided := make([]bool, len(nodes))
	dealer.RunAll(len(nodes), func(index int) {
		var reply ListReply
		isUndecided[index] = dealer.Call(ctx, nodes[index], request, &reply) == nil && reply.HasUndecidedWrite
	})
	undecidedCounts := map[placement.GroupID]int{}
	for index, node := range nodes {
		if isUndecided[index] {
			if undecidedCounts[node.Group]++; undecidedCounts[node.Group] == register.WitnessCount {
				return fmt.Errorf("scan group %d: node %v has an undecided write that is due, or has not checked its items since its start", node.Group, node)
			}
		}
	}
	return nil
}
