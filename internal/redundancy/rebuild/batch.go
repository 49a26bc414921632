package rebuild

import (
	"bytes"
	"cmp"
	"context"
	"crypto/ecdh"
	"crypto/rand"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/wayward-custody/sharevault/internal/cluster/bulk"
	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/protocol"
	"github.com/wayward-custody/sharevault/internal/core/sharing"
	"github.com/wayward-custody/sharevault/internal/network/transport"
)

const (
	// maxBatchBytes bounds the terms of an order with several tasks. One helper sends
	// one target at most an eighth of them, which fits in a reply.
	maxBatchBytes = 16 << 20
	// maxParticipantCount bounds the nodes of an order. Each receives and parses the key of every
	// other, so the cost of an order is quadratic in them. The groups of one key range have 40 members.
	maxParticipantCount = 70
)

// batch holds the tasks of one order.
type batch struct {
	tasks     []*plannedTask
	byteCount int
	// isTarget has each participant: true for a target, and false for another helper.
	isTarget map[placement.NodeID]bool
}

func newBatch(tasks []*plannedTask) batch {
	b := batch{isTarget: map[placement.NodeID]bool{}}
	for _, task := range tasks {
		b.addTask(task)
	}
	return b
}

func (b *batch) addTask(task *plannedTask) {
	b.tasks, b.byteCount = append(b.tasks, task), b.byteCount+task.byteCount
	for node, isTarget := range task.listParticipants(task.group) {
		b.isTarget[node] = b.isTarget[node] || isTarget
	}
}

// hasCapacity reports whether task may join b, which has at least one.
func (b *batch) hasCapacity(task *plannedTask, maxBytes int) bool {
	participantCount := len(b.isTarget)
	for node := range task.listParticipants(task.group) {
		if _, isPresent := b.isTarget[node]; !isPresent {
			participantCount++
		}
	}
	return b.tasks[0].group == task.group && len(b.tasks) < maxTaskCount && b.byteCount+task.byteCount <= maxBytes &&
		participantCount <= maxParticipantCount
}

// createBatches divides tasks into orders, those of latest versions first. An order holds at most one second
// of the budget. Neighbouring keys have the same groups, so an order of them has few participants.
func (r *rebuilder) createBatches(tasks []*plannedTask) (batches []batch) {
	slices.SortFunc(tasks, func(a, b *plannedTask) int {
		return cmp.Or(cmp.Compare(a.getPriorityRank(), b.getPriorityRank()), cmp.Compare(a.group, b.group),
			bytes.Compare(a.Key[:], b.Key[:]))
	})
	for _, task := range tasks {
		if len(batches) == 0 || !batches[len(batches)-1].hasCapacity(task, r.getMaxBatchBytes()) {
			batches = append(batches, newBatch(nil))
		}
		batches[len(batches)-1].addTask(task)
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

// createRequests returns request for each key of nodes.
func createRequests[T any](nodes map[placement.NodeID]T, request protocol.Request) map[placement.NodeID]protocol.Request {
	requests := map[placement.NodeID]protocol.Request{}
	for node := range nodes {
		requests[node] = request
	}
	return requests
}

// openOrder starts the session of a new order on each participant of b, and returns the nodes that have one.
func (r *rebuilder) openOrder(ctx context.Context, b *batch) (*Order, map[placement.NodeID]*Signed) {
	order := &Order{TargetGroup: b.tasks[0].group, AllowsUnverified: r.AllowsUnverified}
	for _, task := range b.tasks {
		order.Tasks = append(order.Tasks, task.Task)
	}
	_, _ = rand.Read(order.ID[:]) // It never fails.
	keys, failures := callNodes[Signed](ctx, r.callNode, createRequests(b.isTarget, &OpenRequest{ID: order.ID}))
	r.recordFailures(failures)
	for node, key := range keys {
		// One invalid key would make every participant refuse the order.
		signer, err := key.VerifyNodeKey(r.Credentials, getKeyPrefix(order.ID))
		if err == nil && signer.Node == node && isPublicKeyValid(key.Payload) {
			if order.Keys = append(order.Keys, *key); b.isTarget[node] {
				order.Incarnations[node.Member] = signer.Incarnation
			}
		}
	}
	order.ExpiresAt = uint64(time.Now().Add(orderLifetime).Unix())
	return order, keys
}

// isPublicKeyValid reports whether an X25519 exchange with encoded succeeds. That depends on no private key.
func isPublicKeyValid(encoded []byte) bool {
	publicKey, err := ecdh.X25519().NewPublicKey(encoded)
	if err == nil {
		_, err = getProbeKey().ECDH(publicKey)
	}
	return err == nil
}

var getProbeKey = sync.OnceValue(func() *ecdh.PrivateKey {
	privateKey, _ := ecdh.X25519().NewPrivateKey(make([]byte, 32)) // It fails only for another length.
	return privateKey
})

// runBatch executes one order. A participant that fails costs only its own tasks,
// which the next pass plans again.
//
// The size of an order is known only with its participants' certificates. One that exceeds the signer's
// request limit is divided. That ends, because one task fits even with certificates of the largest size.
func (r *rebuilder) runBatch(ctx context.Context, b *batch) {
	order, keys := r.openOrder(ctx, b)
	open, signedOrder := OpenRequest{ID: order.ID}, SignOrder(r.Credentials, order)
	requests := createRequests(keys, &CloseRequest{ID: order.ID})
	if len(b.tasks) > 1 && len(codec.Encode(signedOrder)) > transport.GetMaxRequestSize(r.Credentials.GetPeer().Role) {
		_, _ = callNodes[Results](context.WithoutCancel(ctx), r.callNode, requests) // A session also expires.
		for tasks := range slices.Chunk(b.tasks, (len(b.tasks)+1)/2) {
			r.runBatch(ctx, new(newBatch(tasks)))
		}
		return
	}
	targets, failures := callNodes[protocol.Empty](ctx, r.callNode, createRequests(keys, signedOrder))
	r.recordFailures(failures)
	maps.DeleteFunc(targets, func(node placement.NodeID, _ *protocol.Empty) bool { return !b.isTarget[node] })
	sums, failures := callNodes[Results](ctx, r.callNode, createRequests(targets, &SumRequest{open}))
	r.recordFailures(failures)

	commit := &CloseRequest{ID: order.ID}
	for index := range order.Tasks {
		commit.Digests = append(commit.Digests, b.collectDigests(index, sums))
	}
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
	if reply := replies[b.tasks[taskIndex].getHome(b.tasks[taskIndex].group, slot)]; reply != nil && taskIndex < len(reply.Tasks) {
		return reply.Tasks[taskIndex]
	}
	return Result{}
}

func (b *batch) countOutcomes(taskIndex int, replies map[placement.NodeID]*Results, outcome Outcome) (count int) {
	for slot := range b.tasks[taskIndex].Slots.All() {
		if b.getResult(taskIndex, slot, replies).Outcome == outcome {
			count++
		}
	}
	return count
}

// collectDigests returns the digests to store with the items of a task: those on which two
// survivors agree, or else those that the home of each slot has computed or holds, or else nil.
func (b *batch) collectDigests(taskIndex int, sums map[placement.NodeID]*Results) *sharing.StripeDigests {
	task := b.tasks[taskIndex]
	isWitnessed := task.Digests != nil && !task.hasSoleSurvivor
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
