package rebuild

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"maps"
	"slices"
	"time"

	"github.com/wayward-custody/sharevault/internal/cluster/bulk"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/protocol"
	"github.com/wayward-custody/sharevault/internal/core/sharing"
)

// maxBatchBytes bounds the terms of an order with several tasks. One helper sends
// one target at most an eighth of them, which fits in a reply.
const maxBatchBytes = 16 << 20

// batch holds the tasks of one order.
type batch struct {
	order     Order
	byteCount int
	// soleSurvivorTasks holds the indexes of the tasks of order whose digests only one member reports.
	soleSurvivorTasks []int
}

// createBatches divides tasks into orders, those of latest versions first. An order holds at most one second
// of the budget. Neighbouring keys have the same groups, so an order of them has few participants.
func (r *rebuilder) createBatches(tasks []*plannedTask) (batches []batch) {
	slices.SortFunc(tasks, func(a, b *plannedTask) int {
		return cmp.Or(cmp.Compare(a.getPriorityRank(), b.getPriorityRank()), cmp.Compare(a.group, b.group),
			bytes.Compare(a.Key[:], b.Key[:]))
	})
	var b *batch
	for _, task := range tasks {
		if b == nil || b.order.TargetGroup != task.group || len(b.order.Tasks) == maxTaskCount ||
			b.byteCount+task.byteCount > r.getMaxBatchBytes() {
			batches = append(batches, batch{order: Order{TargetGroup: task.group, AllowsUnverified: r.AllowsUnverified}})
			b = &batches[len(batches)-1]
		}
		if task.hasSoleSurvivor {
			b.soleSurvivorTasks = append(b.soleSurvivorTasks, len(b.order.Tasks))
		}
		b.order.Tasks, b.byteCount = append(b.order.Tasks, task.Task), b.byteCount+task.byteCount
	}
	return batches
}

// runJob executes the orders that job lists. Its report holds every failure.
func (r *rebuilder) runJob(ctx context.Context, job *bulk.Job[batch], onProgress func(*bulk.Progress)) {
	job.GetCost = func(b *batch) int { return b.byteCount }
	job.ProcessItem = func(ctx context.Context, b *batch) (bulk.Outcome, error) {
		r.runBatch(ctx, b)
		return "", nil
	}
	_, _ = bulk.Run(ctx, job, bulk.Options{Throttle: r.throttle, OnProgress: onProgress}) // It fails only with ctx.
}

// runTasks executes tasks within the budget.
func (r *rebuilder) runTasks(ctx context.Context, tasks []*plannedTask) {
	r.runJob(ctx, bulk.NewListJob(r.createBatches(tasks)), nil)
}

func (b *batch) getHome(task *Task, slot sharing.Slot) placement.NodeID {
	return placement.NodeID{Group: b.order.TargetGroup, Member: placement.GetPositions(task.Key, b.order.TargetGroup)[slot]}
}

// listParticipants returns the set of helpers and targets, with true for a target.
func (b *batch) listParticipants() map[placement.NodeID]bool {
	helpers, targets := map[placement.NodeID]bool{}, map[placement.NodeID]bool{}
	for index := range b.order.Tasks {
		task := &b.order.Tasks[index]
		for _, source := range task.Sources {
			helpers[source.Node] = false
		}
		for slot := range task.Slots.All() {
			targets[b.getHome(task, slot)] = true
		}
	}
	maps.Copy(helpers, targets)
	return helpers
}

// createRequests returns request for each key of nodes.
func createRequests[T any](nodes map[placement.NodeID]T, request protocol.Request) map[placement.NodeID]protocol.Request {
	requests := map[placement.NodeID]protocol.Request{}
	for node := range nodes {
		requests[node] = request
	}
	return requests
}

// runBatch executes one order. A participant that fails costs only its own tasks,
// which the next pass plans again.
func (r *rebuilder) runBatch(ctx context.Context, b *batch) {
	order, isTarget := &b.order, b.listParticipants()
	_, _ = rand.Read(order.ID[:]) // It never fails.
	open := OpenRequest{ID: order.ID}
	keys, failures := callNodes[Signed](ctx, r.callNode, createRequests(isTarget, &open))
	r.recordFailures(failures)
	for node, key := range keys {
		// One invalid key would make every participant refuse the order.
		if signer, err := key.VerifyNodeKey(r.Credentials, getKeyPrefix(order.ID)); err == nil && signer.Node == node {
			if order.Keys = append(order.Keys, *key); isTarget[node] {
				order.Incarnations[node.Member] = signer.Incarnation
			}
		}
	}
	order.ExpiresAt = uint64(time.Now().Add(orderLifetime).Unix())
	targets, failures := callNodes[protocol.Empty](ctx, r.callNode, createRequests(keys, SignOrder(r.Credentials, order)))
	r.recordFailures(failures)
	maps.DeleteFunc(targets, func(node placement.NodeID, _ *protocol.Empty) bool { return !isTarget[node] })
	sums, failures := callNodes[Results](ctx, r.callNode, createRequests(targets, &SumRequest{open}))
	r.recordFailures(failures)

	commit := &CloseRequest{ID: order.ID}
	for index := range order.Tasks {
		commit.Digests = append(commit.Digests, b.collectDigests(index, sums))
	}
	requests := createRequests(keys, &CloseRequest{ID: order.ID})
	maps.Copy(requests, createRequests(sums, commit))
	// An interrupted run still erases the keys of its sessions.
	stores, failures := callNodes[Results](context.WithoutCancel(ctx), r.callNode, requests)
	r.recordFailures(failures)
	r.updateReport(func(report *Report) {
		report.ContributionBytes += int64(b.byteCount)
		for index := range order.Tasks {
			report.addTask(&order.Tasks[index], b.countOutcomes(index, sums, OutcomeMismatch), b.countOutcomes(index, stores, OutcomeStored))
		}
	})
}

func (b *batch) getResult(taskIndex int, slot sharing.Slot, replies map[placement.NodeID]*Results) Result {
	if reply := replies[b.getHome(&b.order.Tasks[taskIndex], slot)]; reply != nil && taskIndex < len(reply.Tasks) {
		return reply.Tasks[taskIndex]
	}
	return Result{}
}

func (b *batch) countOutcomes(taskIndex int, replies map[placement.NodeID]*Results, outcome Outcome) (count int) {
	for slot := range b.order.Tasks[taskIndex].Slots.All() {
		if b.getResult(taskIndex, slot, replies).Outcome == outcome {
			count++
		}
	}
	return count
}

// collectDigests returns the digests to store with the items of a task: those on which two
// survivors agree, or else those that the home of each slot has computed or holds, or else nil.
func (b *batch) collectDigests(taskIndex int, sums map[placement.NodeID]*Results) *sharing.StripeDigests {
	task := &b.order.Tasks[taskIndex]
	isWitnessed := task.Digests != nil && !slices.Contains(b.soleSurvivorTasks, taskIndex)
	if !isWitnessed && b.countOutcomes(taskIndex, sums, OutcomeVerified) < task.Slots.Count() {
		return nil
	}
	if task.Digests != nil {
		return task.Digests
	}
	digests := new(sharing.StripeDigests)
	for slot := range sharing.AllSlots.All() {
		digests[slot] = b.getResult(taskIndex, slot, sums).Digest
	}
	return digests
}

// getPriorityRank orders the latest and pinned versions before the replaced ones.
func (t *plannedTask) getPriorityRank() int {
	if t.isReplaced {
		return 1
	}
	return 0
}
