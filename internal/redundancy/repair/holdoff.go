package repair

import (
	"context"
	"slices"

	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/protocol"
	"github.com/wayward-custody/sharevault/internal/core/sharing"
)

// HandleDrainNotice holds off the repair of member's items if it leaves the epoch soon.
func (s *Scheduler) HandleDrainNotice(member placement.MemberIndex) {
	s.agent.members.addNotice(member, s.runtime.GetTime())
}

// exceedsAbsences reports whether a stripe lacks an item that the plannedCount drained members do not explain.
func exceedsAbsences(missingCount int, hasUnexplainedLoss bool, plannedCount int) bool {
	return hasUnexplainedLoss || plannedCount > 0 && missingCount > plannedCount
}

func (s *Scheduler) isLossCheckDue(state *groupState) bool {
	table, backlog := &s.agent.members, s.queue.getBacklog()
	return !table.isReported(placement.AllMembers&^state.view.Members) &&
		backlog.hasSuspectedLosses(table.getPlannedMembers().Count())
}

// checkLosses ends the hold-off if a queued stripe has a loss that it does not explain. The queue alone
// proves none: an entry can be of an earlier epoch, and an inventory can overtake the last item of a write
// or follow the erasure of its first. Two new inventories, minPendingAge apart, must show the loss in one write.
func (s *Scheduler) checkLosses(ctx context.Context, state *groupState) {
	step, table := s.newSession(state), &s.agent.members
	plannedCount := table.getPlannedMembers().Count()
	keys := s.queue.listSuspectedLosses(plannedCount)
	first := step.inspectLosses(ctx, keys[:min(len(keys), maxBatchSize)], plannedCount)
	if len(first) == 0 || s.runtime.SleepFor(ctx, minPendingAge) != nil {
		return
	}
	keys, isFirstLoss := keys[:0], map[sharing.WriteName]bool{}
	for _, task := range first {
		keys, isFirstLoss[task.getWriteName()] = append(keys, task.finding.getID()), true
	}
	for _, task := range step.inspectLosses(ctx, keys, plannedCount) {
		switch {
		case !isFirstLoss[task.getWriteName()] || !step.isCurrent():
		case task.finding.hasUnexplainedLoss:
			table.reportLoss(placement.AllMembers &^ state.view.Members)
		default:
			table.reportMissingItems(task.finding.MissingCount)
		}
	}
}

// inspectLosses returns the tasks of those keys whose losses exceed the absences. It changes nothing.
func (s session) inspectLosses(ctx context.Context, keys []stripeID, plannedCount int) []*stripeTask {
	ctx, cancel := s.Runtime.WithTimeout(ctx, stepTimeout)
	defer cancel()
	_, tasks := s.planStripes(ctx, keys)
	return slices.DeleteFunc(tasks, func(task *stripeTask) bool {
		counts := newStripeCounts(task.finding)
		return !exceedsAbsences(int(counts.missingCount), counts.hasUnexplainedLoss, plannedCount)
	})
}

// lossNotice tells a member that a stripe lacks an item that the absence of members does not explain.
type lossNotice struct{ members placement.MemberSet }

func (n *lossNotice) Code(c *codec.Codec) { codec.Index(c, &n.members, placement.AllMembers+1) }

func (s session) serveLossNotice(notice *lossNotice) (result, error) {
	s.members.endHoldOff(notice.members &^ s.view.Members)
	return result{isSuccess: true}, nil
}

func (s *Scheduler) isLossNoticeDue(state *groupState) bool {
	_, recipients := s.agent.members.getLossNotice(state.view.Members)
	return recipients.Remove(s.agent.Self.Member) != 0
}

// sendLossNotice sends the notice of a loss to each member that has yet to confirm it.
func (s *Scheduler) sendLossNotice(ctx context.Context, state *groupState) {
	notice, recipients := s.agent.members.getLossNotice(state.view.Members)
	ctx, cancel := s.runtime.WithTimeout(ctx, stepTimeout)
	defer cancel()
	_, answered := callMembers[result](ctx, s.newSession(state), protocol.TypeEndHoldOff,
		recipients.Remove(s.agent.Self.Member), func(placement.MemberIndex) []lossNotice { return []lossNotice{notice} })
	s.agent.members.markInformed(notice, answered)
}
