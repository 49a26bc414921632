package repair

import (
	"context"
	"slices"

	"github.com/wayward-custody/sharevault/internal/core/protocol"
)

// orderPacer makes the orders of one step wait for the budget. Each round of orders has its own
// timeout, because a member that ignores the inventory uses up that of the step.
type orderPacer struct {
	*Scheduler
	// runContext is that of [Scheduler.Run].
	runContext context.Context
	cost       stepCost
	// chargedBytes is the part of the step's bytes that the budget already counts.
	chargedBytes int
}

// runRound calls send, which returns the bytes that it moved, once the budget covers estimate.
// It adds the time of send to the step's cost if isTimed is true.
func (p *orderPacer) runRound(estimate int, isTimed bool, send func(context.Context) int) {
	p.budget.reserveEstimate(p.runContext, estimate)
	ctx, cancel := p.runtime.WithTimeout(p.runContext, stepTimeout)
	defer cancel()
	startedAt := p.runtime.GetTime()
	byteCount := send(ctx)
	if isTimed {
		p.cost.duration += p.runtime.GetTimeSince(startedAt)
	}
	p.budget.deficit.Add(int64(byteCount - estimate))
	p.chargedBytes += byteCount
}

// sendOrders has the targets rebuild the items of tasks. The owner knows no item's size, so helpers
// refuse the items that are much larger than its estimate, and report their size. Those follow in
// further rounds.
func (s session) sendOrders(ctx context.Context, tasks []*stripeTask) (byteCount int) {
	tasks = slices.DeleteFunc(slices.Clone(tasks), func(task *stripeTask) bool { return len(task.plan.Orders) == 0 })
	getPlannedOrders := func(task *stripeTask) []Order { return task.plan.Orders }
	p := s.pacer
	if p == nil || len(tasks) == 0 {
		return s.callTargets(ctx, tasks, getPlannedOrders, 0)
	}
	stepBytes := p.getBatchBytes()
	sizeLimit := p.sizer.getSizeLimit(len(tasks), stepBytes)
	p.cost.orderedCount = len(tasks)
	p.runRound(min(p.sizer.estimateBytes(len(tasks)), stepBytes), true, func(ctx context.Context) int {
		return s.callTargets(ctx, tasks, getPlannedOrders, sizeLimit)
	})
	tasks = slices.DeleteFunc(tasks, func(task *stripeTask) bool { return len(task.oversizedOrders) == 0 })
	for len(tasks) > 0 && p.runContext.Err() == nil && s.isCurrent() {
		taskCount, estimate := selectRound(tasks, stepBytes)
		round := tasks[:taskCount]
		p.runRound(estimate, false, func(ctx context.Context) int {
			return s.callTargets(ctx, round, func(task *stripeTask) []Order { return task.oversizedOrders }, 0)
		})
		tasks = tasks[taskCount:]
	}
	for _, task := range tasks {
		task.finding.IsComplete = false
	}
	return p.chargedBytes
}

// selectRound returns the number of leading tasks, at least 1, whose oversized orders move up to
// stepBytes, and their bytes.
func selectRound(tasks []*stripeTask, stepBytes int) (taskCount, byteCount int) {
	for _, task := range tasks {
		taskBytes := 0
		for _, order := range task.oversizedOrders {
			taskBytes += len(order.Helpers) * task.itemSize
		}
		if taskCount > 0 && byteCount+taskBytes > stepBytes {
			break
		}
		taskCount, byteCount = taskCount+1, byteCount+taskBytes
	}
	return taskCount, byteCount
}

// callTargets sends getOrders of each of tasks, and returns the bytes that the targets moved. An order
// that exceeds a nonzero sizeLimit becomes one of the task's oversizedOrders, and does not count as failed.
func (s session) callTargets(ctx context.Context, tasks []*stripeTask, getOrders func(*stripeTask) []Order, sizeLimit uint32) (byteCount int) {
	orders, orderTasks := newMemberBatches[Order](s, len(tasks)), newMemberBatches[*stripeTask](s, len(tasks))
	for _, task := range tasks {
		for _, order := range getOrders(task) {
			order.sizeLimit = sizeLimit
			orders.addElement(order.Target.Member, order)
			orderTasks.addElement(order.Target.Member, task)
		}
	}
	results, answered := callMembers[result](ctx, s, protocol.TypeRebuild, orders.members, orders.getBatch)
	for member := range answered.All() {
		for index, task := range orderTasks.batches[member] {
			if outcome := &results[member][index]; sizeLimit == 0 || outcome.isSuccess {
				outcome.itemSize = 0
			} else if outcome.itemSize != 0 {
				task.oversizedOrders, task.itemSize = append(task.oversizedOrders, orders.batches[member][index]), int(outcome.itemSize)
			}
		}
	}
	return applyResults(&orderTasks, &results, answered, func(finding *Finding) { finding.AwaitingCount-- })
}
