package repair

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/sharing"
	"github.com/wayward-custody/sharevault/internal/storage/replica"
)

// A pending write has no owner, because only its holders and acceptors know of it. Each of them
// inspects its stripe, and has the missing items rebuilt on their homes. No spare takes one: only
// the committed state says which slots the writer sent to the spares.
const (
	// minPendingAge keeps the writes in progress out of the inspections.
	minPendingAge = time.Second
	// pendingInterval separates the inspections in one epoch, and pendingRetryInterval those that
	// follow one with a backlog.
	pendingInterval      = 10 * time.Second
	pendingRetryInterval = 500 * time.Millisecond
	// pendingIdleFactor lengthens that interval under overload, when many writes time out and all their
	// holders inspect them.
	pendingIdleFactor = 4
)

// pendingInspection is the result of one pass over the pending writes.
type pendingInspection struct {
	epoch   placement.Epoch
	backlog Backlog
}

// pendingProgress is the state of the jobs for pending writes.
type pendingProgress struct {
	// inspection is nil before the first.
	inspection atomic.Pointer[pendingInspection]
	// epochSeenAt is the replica's time of the first attempt in epoch, and dueAt the time of the next inspection.
	epoch       placement.Epoch
	epochSeenAt time.Duration
	dueAt       time.Time
	// ages counts the calls of [Scheduler.learnDueCommits] that have listed each write.
	ages map[sharing.WriteName]uint
}

func (s *Scheduler) isPendingInspectionDue(state *groupState) bool {
	return state.view.Epoch != s.pending.epoch || !s.runtime.GetTime().Before(s.pending.dueAt)
}

// inspectPendingWrites inspects and repairs the pending writes, in each new epoch and then periodically.
func (s *Scheduler) inspectPendingWrites(ctx context.Context, state *groupState) {
	p, now := &s.pending, s.agent.Replica.GetTime()
	if state.view.Epoch != p.epoch {
		p.epoch, p.epochSeenAt, p.dueAt = state.view.Epoch, now, time.Time{}
	}
	// The first pass of an epoch must cover every write that can have lost an item before it.
	writes, isComplete := s.agent.Replica.ListPendingWrites(max(now-minPendingAge, p.epochSeenAt))
	isRecent := func(write replica.PendingWrite) bool { return now-write.Since < minPendingAge }
	if !isComplete || slices.ContainsFunc(writes, isRecent) {
		return
	}
	inspection, previous := &pendingInspection{epoch: p.epoch}, p.inspection.Load()
	step := session{Agent: s.agent, view: state.view, unready: state.unready, wireBytes: new(atomic.Int64)}
	step.isOverdue = func(stripeID) bool { return previous != nil && previous.backlog.StripeCount > 0 }
	for chunk := range slices.Chunk(writes, maxBatchSize) {
		s.repairPendingWrites(ctx, step, chunk, &inspection.backlog)
	}
	p.inspection.Store(inspection)
	if p.dueAt = s.runtime.GetTime().Add(pendingInterval); inspection.backlog != (Backlog{}) {
		idleTime := pendingIdleFactor * (s.agent.Replica.GetTime() - now)
		p.dueAt = s.runtime.GetTime().Add(min(max(idleTime, pendingRetryInterval), pendingInterval))
	}
}

// repairPendingWrites performs one step for each of writes, and adds what remains to backlog.
func (s *Scheduler) repairPendingWrites(
	ctx context.Context, step session, writes []replica.PendingWrite, backlog *Backlog,
) {
	inventoryContext, cancel := s.runtime.WithTimeout(ctx, stepTimeout)
	tasks, isVerified := step.planPendingWrites(inventoryContext, writes)
	cancel()
	if s.budget.addDeficit(ctx, int(step.wireBytes.Swap(0))); !isVerified {
		backlog.UnverifiedCount += len(writes)
	}
	ordered := slices.DeleteFunc(slices.Clone(tasks), func(task *stripeTask) bool { return len(task.plan.Orders) == 0 })
	for batch := range slices.Chunk(ordered, s.getBatchSize()) {
		s.runPacedBatch(ctx, step, batch, func(ctx context.Context, step session) int { return step.sendOrders(ctx, batch) })
	}
	for _, task := range tasks {
		backlog.addPendingStripe(task)
	}
}

// planPendingWrites returns a task for each of writes that lacks an item, if enough members answer.
func (s session) planPendingWrites(
	ctx context.Context, writes []replica.PendingWrite,
) (tasks []*stripeTask, isVerified bool) {
	var names memberBatches[sharing.WriteName]
	for _, write := range writes {
		for member := range s.view.Members.All() {
			names.addElement(member, write.WriteName)
		}
	}
	holdings, answered := s.takeInventory(ctx, &names)
	if answered.Count() < placement.MinActiveMemberCount {
		return nil, false
	}
	status := &StripeStatus{Incarnations: s.view.Incarnations, Answered: answered, Awaited: s.view.Members &^ answered}
	s.runEach(len(writes), func(index int) {
		for member := range answered.All() {
			status.Holdings[member] = holdings[member][index]
		}
		if task := s.planPendingWrite(&writes[index], status); task != nil {
			tasks = append(tasks, task)
		}
	})
	return s.removeSupersededTasks(ctx, tasks), true
}

// planPendingWrite completes status, which has the holdings of write. It returns nil if the stripe is
// whole, or if it is undecodable and the write is not accepted: a writer that stopped during its
// stores leaves that, and no proposer applies such a write.
func (s session) planPendingWrite(write *replica.PendingWrite, status *StripeStatus) *stripeTask {
	status.Key, status.Positions = write.Key, placement.GetPositions(write.Key, s.Self.Group)
	status.Stripe = replica.Stripe{Index: write.StripeIndex, WriteID: write.WriteID}
	for spare := range status.Stripe.WriterSpares {
		status.Stripe.WriterSpares[spare] = sharing.AllSlots
	}
	status.IsOverdue = s.isOverdue != nil && s.isOverdue(stripeID(write.WriteName))
	plan := PlanRepair(status, uint32(s.Runtime.Uint64()))
	if plan.Available == sharing.AllSlots || !write.IsAccepted && !sharing.IsDecodable(int(write.StripeIndex), plan.Available|plan.Unknown) {
		return nil
	}
	// An item on a spare stays there until the commit.
	plan.Orders = slices.DeleteFunc(plan.Orders, func(order Order) bool { return plan.Available.Contains(order.Target.Slot) })
	record, _ := s.Replica.GetRecord(write.Key) // An unreadable record has stopped the replica.
	for index := range plan.Orders {
		plan.Orders[index].path = record.Path
	}
	// Every holder inspects the stripe, so only that of the highest slot counts its items.
	owner := GetOwner(&status.Positions, s.view.Members)
	for slot := range plan.Available.All() {
		owner = plan.Holders[slot]
	}
	return &stripeTask{
		status: taskStatus{Key: write.Key, Stripe: status.Stripe}, plan: plan, isAccepted: write.IsAccepted,
		finding: &Finding{AwaitingCount: plan.GetMissingCount(), IsOwned: owner == s.Self.Member},
	}
}

// addPendingStripe counts the stripe of task after its orders.
func (b *Backlog) addPendingStripe(task *stripeTask) {
	plan, missingCount := &task.plan, task.finding.AwaitingCount
	counts := stripeCounts{
		missingCount: uint8(missingCount), missingShareCount: uint8(min(plan.GetMissingShareCount(), missingCount)),
		isUnverified: plan.Unknown != 0,
	}
	switch {
	case missingCount == 0 && !counts.isUnverified:
		return
	case !task.isAccepted && missingCount == plan.UnplacedCount && !counts.isUnverified:
		// Nearly all such writes were refused, and only a worker ends them. They lower the share
		// bound, but do not keep a group with an absent member unhealthy.
		b.CountsByMissingShares[counts.missingShareCount]++
		return
	}
	if task.finding.IsOwned {
		counts.awaitingCount, counts.unplacedCount = uint8(missingCount), uint8(plan.UnplacedCount)
		counts.isUndecodable = plan.IsUndecodable
	}
	b.addStripe(counts, 1)
}

// addBacklog adds the counts that [Backlog.addPendingStripe] sets in other.
func (b *Backlog) addBacklog(other *Backlog) {
	b.StripeCount += other.StripeCount
	b.UnverifiedCount += other.UnverifiedCount
	b.ItemCount += other.ItemCount
	b.UnplacedCount += other.UnplacedCount
	b.UndecodableCount += other.UndecodableCount
	for missingCount, stripeCount := range other.CountsByMissingShares {
		b.CountsByMissingShares[missingCount] += stripeCount
	}
}
