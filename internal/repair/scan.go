package repair

import (
	"context"
	"sync/atomic"
	"time"

	"sharevault/internal/placement"
	"sharevault/internal/replica"
)

const (
	// The number of keys in one inventory adapts, so that usually one step repairs them.
	// maxPlanAge bounds the use of an inventory that needs several.
	initialInspectionSize = 64
	maxInspectionSize     = 2 * maxBatchSize
	maxPlanAge            = 3 * time.Second
	// itemsPerMultiLossStripe is the ratio above which stripes that lack several items are
	// not worth a second inventory of all others. The loss of two members gives a ratio of 3.
	itemsPerMultiLossStripe = 20
	// maxSampleItemCount is the number of missing items at which a scan waits for resumeAt.
	maxSampleItemCount = 400
	// maxSampleWait bounds that wait, during which the backlog is only an estimate.
	maxSampleWait = 15 * time.Second
)

// scan is one pass over the keys in one epoch, shared by the workers.
type scan struct {
	*Scheduler
	view   *View
	survey *Survey
	cursor keyCursor
	// resumeAt is the time before which the scan repairs nothing, because of the members in deferred.
	resumeAt       time.Time
	deferred       placement.MemberSet
	inspectionSize atomic.Int64
	// awaitingCount counts the items that the scan has found awaiting repair, and
	// multiLossCount the decodable stripes that lacked several.
	awaitingCount, multiLossCount atomic.Int64
	// hasMultiLossStripes is true once multiLossCount is significant. The scan then only
	// queues keys, so that all such stripes are repaired before the others.
	hasMultiLossStripes atomic.Bool
}

// scanKeys repairs or queues every owned key whose stripe is not known to be
// complete. Unless isExhaustive is true, it relies on the members' summaries. It reports
// whether it finished before the epoch ended.
func (s *Scheduler) scanKeys(ctx context.Context, view *View, current deferral, isExhaustive bool) (isFinished bool) {
	pass := &scan{Scheduler: s, view: view, resumeAt: current.endAt, deferred: current.members}
	pass.cursor = keyCursor{
		bucketCount: s.agent.countBuckets(), gate: s.agent.Gate,
		locateRecords: s.agent.Replica.Storage.LocateRecords, startFraction: uint16(view.Epoch.Nonce),
	}
	pass.cursor.listKeys = func(bucket replica.Bucket) []placement.KeyID {
		return s.agent.ListKeysToInspect(view, pass.survey, bucket)
	}
	if s.isScanRequested.Load() {
		s.scannedEpoch.Store(nil)
		s.isScanRequested.Store(false)
		pass.cursor.listKeys, isExhaustive = s.agent.Replica.ListKeys, true
		// The summaries do not show the loss, so no other member's scan would find it.
		defer func() {
			if !isFinished {
				s.RequestScan()
			}
		}()
	}
	s.agent.waitForMembers(ctx, view)
	synchronizationContext, cancel := s.runtime.WithTimeout(ctx, stepTimeout)
	s.agent.SynchronizeMembers(synchronizationContext)
	cancel()
	s.updateComparison(ctx, view)
	if !isExhaustive {
		surveyContext, cancel := s.runtime.WithTimeout(ctx, stepTimeout)
		var byteCount int
		pass.survey, byteCount = s.agent.TakeSurvey(surveyContext, view)
		cancel()
		s.agent.comparison.Load().addSuspects(pass.survey)
		s.budget.addDeficit(ctx, byteCount)
	}
	pass.inspectionSize.Store(initialInspectionSize)
	s.activeScan.Store(pass)
	defer s.activeScan.Store(nil)
	if isFinished = s.runWorkers(ctx, view, func() bool { return pass.scanBatch(ctx) }); isFinished {
		s.scannedEpoch.Store(&view.Epoch)
	}
	return isFinished
}

// updateComparison compares the records of the members of view, within the budget.
func (s *Scheduler) updateComparison(ctx context.Context, view *View) {
	comparisonContext, cancel := s.runtime.WithTimeout(ctx, stepTimeout)
	comparedByteCount := s.agent.compareRecords(comparisonContext, view)
	cancel()
	s.budget.addDeficit(ctx, comparedByteCount)
}

// estimateRemainingItems extrapolates to the keys that the scan has not reached.
func (s *scan) estimateRemainingItems() int {
	return s.cursor.extrapolateCount(int(s.awaitingCount.Load()))
}

// scanBatch takes the next keys, and reports whether more may remain.
func (s *scan) scanBatch(ctx context.Context) (hasKeys bool) {
	// A queued key needs a second inventory, so before resumeAt the scan takes only a sample.
	if delay := -s.runtime.GetTimeSince(s.resumeAt); delay > 0 && delay < maxSampleWait &&
		s.awaitingCount.Load() >= maxSampleItemCount && !s.hasMultiLossStripes.Load() {
		_ = s.runtime.SleepFor(ctx, min(delay, idleInterval))
		return true
	}
	size := int(s.inspectionSize.Load())
	keys := s.cursor.takeKeys(size)
	if len(keys) > 0 {
		s.inspectKeys(ctx, keys)
	}
	return len(keys) == size
}

// inspectKeys repairs from its own inventory if it may, which saves the queue and a
// second inventory. It queues what remains.
func (s *scan) inspectKeys(ctx context.Context, keys []placement.KeyID) {
	stepContext, cancel := s.runtime.WithTimeout(ctx, stepTimeout)
	inspection := s.agent.InspectStripes(stepContext, s.view, s.survey, keys)
	cancel()
	step, findings, tasks := inspection.step, inspection.Findings, inspection.tasks
	for _, task := range tasks {
		task.classifyLosses(s.view, s.deferred)
		if finding := task.finding; !finding.IsUndecodable {
			if s.awaitingCount.Add(int64(finding.AwaitingCount)); finding.MissingCount > 1 {
				s.multiLossCount.Add(1)
			}
		}
	}
	if s.multiLossCount.Load()*itemsPerMultiLossStripe > s.awaitingCount.Load() {
		s.hasMultiLossStripes.Store(true)
	}
	s.budget.addDeficit(ctx, int(step.wireBytes.Swap(0)))
	deadline, nextSize := s.runtime.GetTime().Add(maxPlanAge), 2*len(keys)
	if len(tasks) > 0 && s.mayRepair(deadline) {
		nextSize = min(nextSize, s.getBatchSize()*len(keys)/len(tasks))
	}
	s.inspectionSize.Store(int64(min(nextSize, maxInspectionSize)))
	for len(tasks) > 0 && s.mayRepair(deadline) {
		// Rounding avoids a small last step.
		batchSize := s.getBatchSize()
		count := len(tasks) / max((len(tasks)+batchSize*3/4)/batchSize, 1)
		s.executeTasks(ctx, step, tasks[:count])
		tasks = tasks[count:]
	}
	for index := range findings {
		switch finding := &findings[index]; {
		case finding.IsUndecodable && -s.runtime.GetTimeSince(s.resumeAt) < maxSampleWait:
			// The items of a superseded write are gone too, and this member may have yet to
			// learn the commit. A step after the scan decides.
			s.queue.addKey(&Finding{Key: finding.Key, IsUnverified: true})
		case !finding.IsComplete:
			s.queue.addKey(finding)
		}
	}
}

func (s *scan) executeTasks(ctx context.Context, step session, tasks []*stripeTask) {
	s.runPacedStep(ctx, step, func(ctx context.Context, step session) (byteCount, progressCount int) {
		byteCount = step.executePlans(ctx, tasks, false) + int(step.wireBytes.Swap(0))
		for _, task := range tasks {
			if task.finding.HasProgressed {
				progressCount++
			}
		}
		return byteCount, progressCount
	})
}

func (s *scan) mayRepair(deadline time.Time) bool {
	now := s.runtime.GetTime()
	return now.After(s.resumeAt) && now.Before(deadline) && !s.hasMultiLossStripes.Load()
}
