package repair

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"sharevault/internal/placement"
	"sharevault/internal/replica"
	"sharevault/internal/sharing"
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
)

// pendingInspection is the result of one pass over the pending writes.
type pendingInspection struct {
	epoch   placement.Epoch
	backlog Backlog
}

// runPendingRepairs inspects and repairs the pending writes, in each new epoch and then periodically.
func (s *Scheduler) runPendingRepairs(ctx context.Context) {
	var epoch placement.Epoch
	var epochSeenAt time.Duration
	var dueAt time.Time
	for records := s.agent.Replica; s.runtime.SleepFor(ctx, idleInterval) == nil; {
		view, now := s.agent.GetView(), records.GetTime()
		if view == nil || !records.IsReady() {
			continue
		}
		if view.Epoch != epoch {
			epoch, epochSeenAt, dueAt = view.Epoch, now, time.Time{}
		}
		if s.runtime.GetTime().Before(dueAt) {
			continue
		}
		// The first pass of an epoch must cover every write that can have lost an item before it.
		writes, isComplete := records.ListPendingWrites(max(now-minPendingAge, epochSeenAt))
		if !isComplete || slices.ContainsFunc(writes, func(write replica.PendingWrite) bool { return now-write.Since < minPendingAge }) {
			continue
		}
		inspection, previous := &pendingInspection{epoch: epoch}, s.pending.Load()
		isOverdue := func(placement.KeyID) bool { return previous != nil && previous.backlog.StripeCount > 0 }
		for batch := range slices.Chunk(writes, s.getBatchSize()) {
			step := session{Agent: s.agent, view: view, wireBytes: new(atomic.Int64), isOverdue: isOverdue}
			s.runPacedStep(ctx, step, func(ctx context.Context, step session) (byteCount, progressCount int) {
				return step.repairPendingWrites(ctx, batch, &inspection.backlog)
			})
		}
		s.pending.Store(inspection)
		if dueAt = s.runtime.GetTime().Add(pendingInterval); inspection.backlog != (Backlog{}) {
			dueAt = s.runtime.GetTime().Add(pendingRetryInterval)
		}
	}
}

// repairPendingWrites performs one step for each of writes, and adds what remains to backlog.
func (s session) repairPendingWrites(ctx context.Context, writes []replica.PendingWrite, backlog *Backlog) (byteCount, progressCount int) {
	var names memberBatches[sharing.WriteName]
	for _, write := range writes {
		for member := range s.view.Members.All() {
			names.addElement(member, write.WriteName)
		}
	}
	holdings, answered := s.takeInventory(ctx, &names)
	if answered.Count() < placement.MinActiveMemberCount {
		backlog.UnverifiedCount += len(writes)
		return int(s.wireBytes.Load()), 0
	}
	var tasks []*stripeTask
	status := &StripeStatus{Incarnations: s.view.Incarnations, Answered: answered, Awaited: s.view.Members &^ answered}
	s.runEach(len(writes), func(index int) {
		for member := range answered.All() {
			status.Holdings[member] = holdings[member][index]
		}
		if task := s.planPendingWrite(&writes[index], status); task != nil {
			tasks = append(tasks, task)
		}
	})
	tasks = s.removeSupersededTasks(ctx, tasks)
	byteCount = s.sendOrders(ctx, tasks)
	for _, task := range tasks {
		if task.finding.HasProgressed {
			progressCount++
		}
		backlog.addPendingStripe(task)
	}
	return byteCount + int(s.wireBytes.Load()), progressCount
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
	status.IsOverdue = s.isOverdue != nil && s.isOverdue(write.Key)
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
		finding: &Finding{Key: write.Key, AwaitingCount: plan.GetMissingCount(), IsOwned: owner == s.Self.Member},
	}
}

// addPendingStripe counts the stripe of task after its orders.
func (b *Backlog) addPendingStripe(task *stripeTask) {
	plan, missingCount := &task.plan, task.finding.AwaitingCount
	entry := queueEntry{
		missingCount: uint8(missingCount), missingShareCount: uint8(min(plan.GetMissingShareCount(), missingCount)),
		isUnverified: plan.Unknown != 0,
	}
	switch {
	case missingCount == 0 && !entry.isUnverified:
		return
	case !task.isAccepted && missingCount == plan.UnplacedCount && !entry.isUnverified:
		// Nearly all such writes were refused, and only a worker ends them. They lower the share
		// bound, but do not keep a group with an absent member unhealthy.
		b.CountsByMissingShares[entry.missingShareCount]++
		return
	}
	if task.finding.IsOwned {
		entry.awaitingCount, entry.unplacedCount, entry.isUndecodable = uint8(missingCount), uint8(plan.UnplacedCount), plan.IsUndecodable
	}
	b.addEntry(entry, 1)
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
