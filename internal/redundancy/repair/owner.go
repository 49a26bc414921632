package repair

import (
	"context"
	"encoding/binary"
	"io"
	"sync/atomic"

	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/protocol"
	"github.com/wayward-custody/sharevault/internal/core/sharing"
	"github.com/wayward-custody/sharevault/internal/storage/replica"
)

const (
	// maxBatchSize is the number of keys in one step.
	maxBatchSize = 1024
	// maxElementCount bounds the elements of one request.
	maxElementCount = maxBatchSize * placement.SlotsPerStripe
	// maxReportedByteCount bounds what one member's results charge to the owner's budget. A target
	// receives at most that from its helpers, and a false count would suspend repair for hours.
	maxReportedByteCount = placement.GroupSize * maxContributionBytes
)

// stripeTask is the work for one stripe in one step.
type stripeTask struct {
	status  taskStatus
	plan    Plan
	finding *Finding
	// isAccepted is that of a [replica.PendingWrite].
	isAccepted bool
	// hasMismatch is true if an order's sum differed from its digest.
	hasMismatch bool
	// oversizedOrders holds the orders that were refused for their size limit, and itemSize the size of their items.
	oversizedOrders []Order
	itemSize        int
}

// taskStatus is the part of a [StripeStatus] that outlives the planning.
type taskStatus struct {
	Key       placement.KeyID
	Stripe    replica.Stripe
	Positions placement.Positions
	Answered  placement.MemberSet
	// Asked holds the members whose holdings are from the inventory, not assumed.
	Asked placement.MemberSet
}

func (t *stripeTask) getWriteName() sharing.WriteName {
	return sharing.WriteName{Key: t.status.Key, WriteID: t.status.Stripe.WriteID}
}

// ListOwnedKeys returns the keys in bucket that this member reconciles in view.
func (a *Agent) ListOwnedKeys(view *View, bucket replica.Bucket) []placement.KeyID {
	return a.ListKeysToInspect(view, nil, bucket)
}

func (s session) takeInventory(ctx context.Context, names *memberBatches[sharing.WriteName]) ([placement.GroupSize][]Holding, placement.MemberSet) {
	// Every member answered the survey, so one without names needs no empty request.
	var omitted placement.MemberSet
	if s.survey != nil {
		omitted = s.getReachableMembers() &^ names.members
	}
	holdings, answered := callMembers[Holding](ctx, s, protocol.TypeInventory,
		s.view.Members&^omitted&^s.unready, names.getBatch)
	return holdings, answered | omitted
}

// planStripes returns a finding for each of ids, and a task for each that has work.
func (s session) planStripes(ctx context.Context, ids []stripeID) (findings []Finding, tasks []*stripeTask) {
	findings, keys := make([]Finding, len(ids)), listStripeKeys(ids)
	names := newMemberBatches[sharing.WriteName](s, len(keys))
	held := make([]stripeTask, 0, len(keys))
	s.readStripes(ctx, keys, func(index int, stripes []replica.Stripe) {
		key, stripe, finding := keys[index], ids[index].selectStripe(stripes), &findings[index]
		*finding = Finding{subject: subject{stripeID: ids[index], isResolved: true}, IsComplete: stripe == nil}
		if ids[index].isLatest() {
			finding.retained = appendRetainedStripes(nil, key, stripes)
		}
		if stripe != nil {
			finding.resolvedWriteID, finding.isRetained = stripe.WriteID, stripe.IsReplaced
			finding.IsUnverified = true // Until the inventory succeeds.
			task := stripeTask{finding: finding, status: taskStatus{
				Key: key, Stripe: *stripe, Positions: placement.GetPositions(key, s.Self.Group),
			}}
			task.status.Asked = s.chooseInventoryMembers(key, stripe)
			if finding.needsSlowMember = s.excludesAny(task.status.Asked); finding.needsSlowMember {
				return
			}
			for member := range task.status.Asked.All() {
				names.addElement(member, task.getWriteName())
			}
			held = append(held, task)
		}
	})
	var preference [4]byte
	if _, err := io.ReadFull(s.Random, preference[:]); err != nil || len(held) == 0 {
		return findings, nil
	}
	holdings, answered := s.takeInventory(ctx, &names)
	if answered.Count() < placement.MinActiveMemberCount || s.survey != nil && !answered.Contains(s.Self.Member) {
		return findings, nil
	}
	status := &StripeStatus{Incarnations: s.view.Incarnations, Answered: answered, Awaited: s.view.Members &^ answered, Deferred: s.deferred}
	s.runEach(len(held), func(index int) {
		task := &held[index]
		task.status.Answered = answered
		status.Key, status.Stripe, status.Positions = task.status.Key, task.status.Stripe, task.status.Positions
		for member := range (answered & task.status.Asked).All() {
			status.Holdings[member], holdings[member] = holdings[member][0], holdings[member][1:]
		}
		assumed := answered &^ task.status.Asked
		for position, member := range status.Positions {
			if assumed.Contains(member) {
				status.Holdings[member] = Holding{
					HasItem: position < placement.SlotsPerStripe, Slot: sharing.Slot(position % placement.SlotsPerStripe), Bindings: status.Holdings[s.Self.Member].Bindings,
				}
			}
		}
		if status.Isolated = 0; status.Stripe.IsHandoff {
			status.Isolated = s.findIsolatedMembers()
		}
		status.IsOverdue = s.isOverdue != nil && s.isOverdue(task.finding.getID())
		// Every set of helpers without the slow members may include a liar.
		if status.Slow = s.slow; len(s.slow) > 0 && s.hasFailed(task.finding.getID()) {
			status.Slow = nil
		}
		task.plan = PlanRepair(status, binary.BigEndian.Uint32(preference[:])+uint32(index))
		*task.finding = newFinding(task.finding.subject, status, &task.plan, s.unready)
		task.finding.needsSlowMember = s.excludesAny(task.plan.getParticipants())
		if task.finding.IsOwned = s.isOwner(s.view, status.Key, &status.Positions); !task.finding.IsComplete && !task.finding.needsSlowMember {
			tasks = append(tasks, task)
		}
	})
	return findings, s.removeSupersededTasks(ctx, tasks)
}

// repairStripes performs one step for each of ids, which includes the return of a whole handoff stripe. It
// returns their findings, and the number of bytes that it moved between nodes.
func (a *Agent) repairStripes(ctx context.Context, view *View, ids []stripeID) (findings []Finding, byteCount int) {
	s := session{Agent: a, view: view, wireBytes: new(atomic.Int64)}
	findings, tasks := s.planStripes(ctx, ids)
	byteCount = s.executePlans(ctx, tasks, true)
	return findings, byteCount + int(s.wireBytes.Load())
}

// executePlans updates the findings of tasks, and returns the bytes that other
// members moved for them.
func (s session) executePlans(ctx context.Context, tasks []*stripeTask, mayReturn bool) (byteCount int) {
	var releases memberBatches[sharing.WriteName]
	var releaseTasks memberBatches[*stripeTask]
	var returns []*stripeTask
	var undecodable []placement.KeyID
	for _, task := range tasks {
		task.finding.IsComplete = task.plan.IsFinal && !task.status.Stripe.IsHandoff
		for _, spare := range task.plan.Releases {
			releases.addElement(spare.Member, task.getWriteName())
			releaseTasks.addElement(spare.Member, task)
		}
		if task.finding.AwaitsReturn && mayReturn {
			returns = append(returns, task)
		}
		if task.finding.IsUndecodable && task.status.Stripe.IsHandoff && mayReturn {
			undecodable = append(undecodable, task.status.Key)
		}
	}
	s.copyBindings(ctx, tasks)
	byteCount = s.sendOrders(ctx, tasks)
	s.recordMismatches(tasks)
	results, answered := callMembers[result](ctx, s, protocol.TypeRelease, releases.members, releases.getBatch)
	applyResults(&releaseTasks, &results, answered, func(*Finding) {})
	s.learnStates(ctx, undecodable)
	return byteCount + s.returnStripes(ctx, returns)
}

// applyResults updates the finding of each task from its result, and returns the
// sum of their byte counts.
func applyResults(tasks *memberBatches[*stripeTask], results *[placement.GroupSize][]result, answered placement.MemberSet, onSuccess func(*Finding)) (byteCount int) {
	for member := range tasks.members.All() {
		reportedByteCount := 0
		for index, task := range tasks.batches[member] {
			if answered.Contains(member) {
				reportedByteCount += int(results[member][index].byteCount)
				task.hasMismatch = task.hasMismatch || results[member][index].isMismatch
			}
			if answered.Contains(member) && results[member][index].isSuccess {
				task.finding.HasProgressed = true
				onSuccess(task.finding)
			} else if !answered.Contains(member) || results[member][index].itemSize == 0 || len(task.oversizedOrders) == 0 {
				task.finding.IsComplete = false
			}
		}
		byteCount += min(reportedByteCount, maxReportedByteCount)
	}
	return byteCount
}

// copyBindings sends the bindings of tasks to all members if one lacks them. No order depends
// on the result.
func (s session) copyBindings(ctx context.Context, tasks []*stripeTask) {
	var requests []bindRequest
	var findings []*Finding
	for _, task := range tasks {
		if task.plan.NeedsBind {
			requests, findings = append(requests, bindRequest{task.getWriteName(), task.plan.Bindings}), append(findings, task.finding)
		}
	}
	if len(requests) == 0 {
		return
	}
	results, answered := callMembers[result](ctx, s, protocol.TypeBind, tasks[0].status.Answered, func(placement.MemberIndex) []bindRequest { return requests })
	for index, finding := range findings {
		successCount := 0
		for member := range answered.All() {
			if results[member][index].isSuccess {
				successCount++
			}
		}
		finding.IsComplete = finding.IsComplete && successCount >= placement.MinActiveMemberCount
	}
}
