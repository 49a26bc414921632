package repair

import (
	"context"
	"slices"
	"sync/atomic"
	"time"
)

const (
	// Up to maxWorkerCount steps run at once, so that one computes while others wait
	// for a disk, a peer or the budget.
	maxWorkerCount = 6
	// While both the queue and the scan have keys, the less urgent of them gets one step in stepCycleLength.
	stepCycleLength = 4
	// maxPlanAge bounds the use of an inventory whose orders need several batches.
	maxPlanAge = 3 * time.Second
)

// getWorkerLimit keeps the burst within a small budget, although each step takes a key.
func (s *Scheduler) getWorkerLimit() int {
	workerLimit := min(1+3*s.budget.getBytesWithin(stepBudgetTime)/maxBytesPerKey, maxWorkerCount)
	if s.sizer.isCongested.Load() {
		return min(workerLimit, congestedWorkerCount)
	}
	return workerLimit
}

// getBatchBytes returns the bytes that one batch of orders aims to move.
func (s *Scheduler) getBatchBytes() int {
	if s.sizer.isCongested.Load() {
		return congestedSizeFactor * s.budget.getStepBytes()
	}
	return s.budget.getStepBytes()
}

// getBatchSize returns the number of keys that one batch of orders may repair.
func (s *Scheduler) getBatchSize() int { return s.sizer.getKeyCount(s.getBatchBytes()) }

// getQueueStepSize returns the number of keys that one step takes from the queue.
func (s *Scheduler) getQueueStepSize() int { return max(s.queueSize.getKeyCount(), s.getBatchSize()) }

// findRunnableScan returns nil if no scan has keys for a step in state.
func (s *Scheduler) findRunnableScan(state *groupState) *scan {
	if latest := s.scans.latest.Load(); latest != nil && latest.isRunnable(state, s.runtime.GetTime()) {
		return latest
	}
	return nil
}

// isStepDue reports whether the loop starts a worker. Keys that are neither many nor urgent wait for the
// running workers, so that they share a step.
func (s *Scheduler) isStepDue(state *groupState) bool {
	workerCount := int(s.workerCount.Load())
	top, hasKeys := s.queue.getTopPriority(s.runtime.GetTime())
	isQueueDue := hasKeys &&
		(workerCount == 0 || top >= multiLossPriority || s.queue.estimateReadyCount() >= s.getQueueStepSize())
	return workerCount < s.getWorkerLimit() && (isQueueDue || s.findRunnableScan(state) != nil)
}

// runSteps is one worker. It ends with its epoch, or once the queue and the scan lack a full step.
func (s *Scheduler) runSteps(ctx context.Context) {
	defer s.workerCount.Add(-1)
	for ctx.Err() == nil {
		state := s.state.Load()
		if state.view == nil || !s.newSession(state).isCurrent() || !s.runStep(ctx, state) ||
			int(s.workerCount.Load()) > s.getWorkerLimit() {
			return
		}
	}
}

// runStep runs one step, and reports whether the keys suffice for another. Stripes that are known to lack
// several items precede the scan, and the scan precedes the others, because it may find worse ones.
func (s *Scheduler) runStep(ctx context.Context, state *groupState) (hasMore bool) {
	top, hasKeys := s.queue.getTopPriority(s.runtime.GetTime())
	pass, isPreferredTurn := s.findRunnableScan(state), s.stepCount.Add(1)%stepCycleLength != 0
	if pass != nil && (!hasKeys || isPreferredTurn == (top < multiLossPriority)) {
		s.runScanStep(ctx, state, pass, min(top, multiLossPriority))
		return true
	}
	size := s.getQueueStepSize()
	keys := s.queue.takeKeys(s.runtime.GetTime(), size)
	if len(keys) == size {
		s.requestWorker()
	}
	step := s.newSession(state)
	findings, tasks := s.inspectKeys(ctx, &step, keys)
	s.queueSize.recordInspection(len(keys), len(tasks), s.getBatchSize())
	s.executeTasks(ctx, step, tasks)
	s.finishSteps(state, findings)
	return len(keys) == size || pass != nil
}

// requestWorker has the loop start another worker now, and not after its idle interval.
func (s *Scheduler) requestWorker() {
	if int(s.workerCount.Load()) < s.getWorkerLimit() {
		s.runtime.SendSignal(s.wakeup)
	}
}

// runScanStep inspects the next keys of pass. It repairs those of at least minPriority from that
// inventory, which saves a second one, and queues the others.
func (s *Scheduler) runScanStep(ctx context.Context, state *groupState, pass *scan, minPriority priority) {
	pass.beginStep()
	defer pass.endStep()
	step := s.newSession(state)
	listed := pass.takeSlowStripes(s.getBatchSize())
	isSlowStep := len(listed) > 0
	if !isSlowStep {
		listed = pass.takeStripes(ctx, step, s.getBatchSize())
	}
	keys, hasQueuedKeys := s.queue.takeListedKeys(listed)
	if pass.hasKeys() {
		s.requestWorker()
	}
	if pass.basis == state.getBasis() && !hasQueuedKeys {
		step.survey = pass.survey
	}
	step.excludesSlow = step.survey != nil && !isSlowStep
	findings, tasks := s.inspectKeys(ctx, &step, keys)
	slowStripes := removeSlowStripes(findings)
	pass.addRetainedKeys(findings)
	if pass.countLosses(tasks); pass.hasMultiLossStripes() {
		minPriority = multiLossPriority
	}
	tasks = slices.DeleteFunc(tasks, func(task *stripeTask) bool {
		finding := task.finding
		if finding.IsUndecodable {
			// The items of a superseded write are gone too, and this member may have yet to learn
			// the commit. A later step decides.
			*finding = Finding{subject: finding.subject, IsUnverified: true}
			return true
		}
		finding.isSkipped = finding.getPriority() < minPriority
		return finding.isSkipped
	})
	pass.size.recordInspection(len(keys), len(tasks)+len(slowStripes), s.getBatchSize())
	s.executeTasks(ctx, step, tasks)
	s.finishSteps(state, findings)
	pass.addSlowStripes(slowStripes)
}

// inspectKeys takes an inventory in step. It returns a finding for each of keys, and the tasks that
// have work now, those with the most missing items first.
func (s *Scheduler) inspectKeys(ctx context.Context, step *session, keys []stripeID) ([]Finding, []*stripeTask) {
	step.wireBytes, step.isOverdue, step.hasFailed = new(atomic.Int64), s.queue.isOverdue, s.queue.hasFailed
	step.slow = s.agent.lateness.listSlowMembers(step.view.Members, s.runtime.GetTime())
	inventoryContext, cancel := s.runtime.WithTimeout(ctx, stepTimeout)
	findings, tasks := step.planStripes(inventoryContext, keys)
	cancel()
	s.budget.addDeficit(ctx, int(step.wireBytes.Swap(0)))
	slices.SortStableFunc(tasks, func(first, second *stripeTask) int {
		return second.finding.MissingCount - first.finding.MissingCount
	})
	return findings, tasks
}

// executeTasks runs tasks in batches within the budget. It skips those whose plan is older than maxPlanAge.
func (s *Scheduler) executeTasks(ctx context.Context, step session, tasks []*stripeTask) {
	tasks = slices.DeleteFunc(tasks, func(task *stripeTask) bool { return task.finding.isDeferred })
	plannedAt := s.runtime.GetTime()
	for len(tasks) > 0 && s.runtime.GetTimeSince(plannedAt) < maxPlanAge && step.isCurrent() {
		// Rounding avoids a small last batch.
		batchSize := s.getBatchSize()
		batch := tasks[:len(tasks)/max((len(tasks)+batchSize*3/4)/batchSize, 1)]
		s.runPacedBatch(ctx, step, batch, func(ctx context.Context, step session) int {
			return step.executePlans(ctx, batch, false)
		})
		tasks = tasks[len(batch):]
	}
	for _, task := range tasks {
		task.finding.isSkipped = true
	}
}

// runPacedBatch calls execute for tasks with step, whose orders then wait for the budget. execute
// returns the bytes that other members moved.
func (s *Scheduler) runPacedBatch(
	ctx context.Context, step session, tasks []*stripeTask, execute func(context.Context, session) (byteCount int),
) {
	stepContext, cancel := s.runtime.WithTimeout(ctx, stepTimeout)
	defer cancel()
	step.pacer = &orderPacer{Scheduler: s, runContext: ctx}
	cost := &step.pacer.cost
	cost.byteCount = execute(stepContext, step) + int(step.wireBytes.Swap(0))
	for _, task := range tasks {
		if task.finding.HasProgressed {
			cost.progressCount++
		}
	}
	s.sizer.recordStep(*cost)
	s.budget.addDeficit(ctx, cost.byteCount-step.pacer.chargedBytes)
}

// finishSteps passes findings, which are of a step in state, to the queues.
func (s *Scheduler) finishSteps(state *groupState, findings []Finding) {
	now := s.runtime.GetTime()
	for index := range findings {
		finding := &findings[index]
		if finding.HasProgressed {
			// A step can overtake the last item of a write, which must not end a hold-off. The next step decides.
			finding.MissingCount = min(finding.MissingCount, max(finding.AwaitingCount, 1))
			finding.hasUnexplainedLoss = false
		}
		if finding.needsBallot() {
			s.returns.addKey(newBlankFinding(finding.getResolvedID()))
			// A spare can send its item, so the return does not wait for a move to a home that may be unable
			// to store. That move keeps the key in both queues.
			finding.IsComplete = finding.AwaitsReturn && finding.AwaitingCount == 0
		}
		s.queue.finishStep(finding, now)
	}
	// The loop has resumed the waiting keys before these were among them.
	if s.state.Load().changesPlans(state) {
		s.queue.resumeKeys()
	}
}
