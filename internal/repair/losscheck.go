package repair

import (
	"context"
	"slices"

	"sharevault/internal/placement"
	"sharevault/internal/sharing"
)

// exceedsAbsences reports whether a stripe lacks an item that the plannedCount drained members do not explain.
func exceedsAbsences(missingCount int, hasUnexplainedLoss bool, plannedCount int) bool {
	return hasUnexplainedLoss || plannedCount > 0 && missingCount > plannedCount
}

// confirmLosses returns the findings of the queued stripes whose losses end a hold-off. The queue alone
// proves none: an entry can be of an earlier epoch, and an inventory can overtake the last item of a write
// or follow the erasure of its first. Two new inventories, minPendingAge apart, must show the loss in one write.
func (s *Scheduler) confirmLosses(ctx context.Context, step session) (findings []*Finding) {
	if s.agent.absences.isReported(placement.AllMembers &^ step.view.Members) {
		return nil
	}
	plannedCount := s.agent.absences.getPlannedMembers().Count()
	keys := s.queue.listSuspectedLosses(plannedCount)
	first := step.inspectLosses(ctx, keys[:min(len(keys), maxBatchSize)], plannedCount)
	if len(first) == 0 || s.runtime.SleepFor(ctx, minPendingAge) != nil {
		return nil
	}
	keys, isFirstLoss := keys[:0], map[sharing.WriteName]bool{}
	for _, task := range first {
		keys, isFirstLoss[task.getWriteName()] = append(keys, task.status.Key), true
	}
	for _, task := range step.inspectLosses(ctx, keys, plannedCount) {
		if isFirstLoss[task.getWriteName()] {
			findings = append(findings, task.finding)
		}
	}
	return findings
}

// inspectLosses returns the tasks of those keys whose losses exceed the absences. It changes nothing.
func (s session) inspectLosses(ctx context.Context, keys []placement.KeyID, plannedCount int) []*stripeTask {
	if len(keys) == 0 {
		return nil
	}
	ctx, cancel := s.Runtime.WithTimeout(ctx, stepTimeout)
	defer cancel()
	_, tasks := s.planStripes(ctx, keys)
	return slices.DeleteFunc(tasks, func(task *stripeTask) bool {
		return !exceedsAbsences(task.finding.MissingCount, task.finding.hasUnexplainedLoss, plannedCount)
	})
}
