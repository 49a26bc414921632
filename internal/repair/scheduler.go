package repair

import (
	"context"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"sharevault/internal/placement"
	"sharevault/internal/replica"
	"sharevault/internal/timing"
)

const (
	// DefaultDelay is the least result of [GetDefaultDelay].
	DefaultDelay = 2 * time.Second
	// restartTimePerRecord exceeds the 3.3 µs per record that a restart under load takes.
	restartTimePerRecord = 4 * time.Microsecond

	// idleInterval is the period at which an idle scheduler looks for work. It
	// also gathers the keys of single commits into batches.
	idleInterval = 200 * time.Millisecond
	// RescanInterval is the period of the scans that do not rely on summaries.
	RescanInterval = 30 * time.Minute
	// stepTimeout bounds the inventory of a step, and each round of its orders.
	stepTimeout = 10 * time.Second
	// Up to maxWorkerCount steps run at once, so that one computes while others wait
	// for a disk, a peer or the budget.
	maxWorkerCount = 6
	// budgetFraction leaves room for the owners' steps that coincide in one second.
	budgetFraction = 0.95
	// maxOwnerCount divides the budget of a whole group. A replacement lacks no item of
	// the keys that it owns, so usually 9 owners work. With 10, the rate is 6% above the budget.
	maxOwnerCount = placement.GroupSize - 1
	// stepBudgetTime is the part of an owner's budget that one step aims to use. A step
	// costs about 25 exchanges and 18 syncs at any size, and its bytes move in one burst.
	stepBudgetTime = 100 * time.Millisecond
)

// GetDefaultDelay returns how long members wait before spares take the slots of the
// others. If only one is absent, the delay outlasts its restart with recordCount
// records: a spare stays bound for life, so a rolling restart would use up all 3.
func GetDefaultDelay(members placement.MemberSet, recordCount int) time.Duration {
	if members.Count() < placement.GroupSize-1 {
		return DefaultDelay
	}
	return max(DefaultDelay, time.Duration(recordCount)*restartTimePerRecord)
}

// Scheduler runs an [Agent]: a throttled scan and repair of the owned keys in each
// new epoch, throttled workers for the queue that scans and commits feed, and
// unthrottled steps for reads.
type Scheduler struct {
	agent     *Agent
	runtime   timing.Runtime
	getBudget func() Budget
	getDelay  func(members placement.MemberSet) time.Duration
	budget    ownerBudget
	sizer     *stepSizer
	// returns holds the whole stripes that await the move to their primary group.
	queue, returns queue
	// scannedEpoch is the epoch of the last complete scan.
	scannedEpoch    atomic.Pointer[placement.Epoch]
	isScanRequested atomic.Bool
	// activeScan is nil between scans.
	activeScan atomic.Pointer[scan]
	// announcements is the progress of runAnnouncements.
	announcements atomic.Pointer[announcementState]
	// isDelayed is true while no spare may take the slot of an absent member yet.
	isDelayed atomic.Bool
	margins   marginTracker
	handoffs  recentHandoffs
	// pending is nil before the first inspection of the pending writes.
	pending atomic.Pointer[pendingInspection]
}

// NewScheduler returns a scheduler that moves at most the current budget for the
// whole group, and waits for getDelay of the remaining members after one leaves the epoch.
func NewScheduler(agent *Agent, getBudget func() Budget, getDelay func(members placement.MemberSet) time.Duration) *Scheduler {
	s := &Scheduler{agent: agent, runtime: agent.Runtime, getBudget: getBudget, getDelay: getDelay, sizer: newStepSizer()}
	s.budget.runtime = s.runtime
	s.budget.limiter = rate.NewLimiter(rate.Limit(getBudget().Pace/placement.GroupSize), budgetBurstBytes)
	agent.intake = newIntakePacer(s.runtime, getBudget().Limit)
	agent.lease.turn = timing.NewSemaphore(1)
	s.announcements.Store(&announcementState{generations: make([]uint64, len(agent.Replica.GetGenerations()))})
	return s
}

// AddKey queues key, whose stripe has lost an item, and ends a hold-off. It does not block. Until the
// inspection, the stripe counts as lacking one share besides those of its absent homes.
func (s *Scheduler) AddKey(key placement.KeyID) {
	if view := s.agent.GetView(); view != nil {
		s.agent.absences.reportLoss(placement.AllMembers &^ view.Members)
	} else {
		s.agent.absences.reportLoss(s.agent.absences.getPlannedMembers())
	}
	s.queue.addKey(&Finding{Key: key, MissingShareCount: min(1+s.agent.countAbsentShares(key, 0), placement.SharesPerStripe)})
}

// HandleCommit queues key if its newly learned stripe needs an inspection. It does not block.
func (s *Scheduler) HandleCommit(key placement.KeyID, stripe replica.Stripe, isNotice bool) {
	if stripe.IsHandoff {
		s.handoffs.addKey(key)
	}
	switch s.agent.ClassifyCommit(key, stripe, isNotice) {
	case CommitIncomplete:
		var lacking placement.MemberSet
		if !s.agent.Replica.HasItem(stripe.WriteID) {
			lacking = lacking.Add(s.agent.Self.Member)
		}
		s.queue.addKey(&Finding{Key: key, MissingShareCount: max(1, s.agent.countAbsentShares(key, lacking))})
	case CommitUnconfirmed:
		s.queue.addUnconfirmedKey(key)
	case CommitRegular:
	}
}

// RequestScan starts a scan of all keys, owned or not, after the node lost items
// whose keys it does not know.
func (s *Scheduler) RequestScan() { s.isScanRequested.Store(true) }

// Statistics describe one node's part in repair.
type Statistics struct {
	Backlog
	// IsScanComplete is true if Backlog covers every owned key in the active epoch.
	// Until then, its ItemCount includes an estimate.
	IsScanComplete bool
	// RebuiltFromThreeCount and RebuiltFromFourCount count the items that this
	// process rebuilt, by number of helpers.
	RebuiltFromThreeCount, RebuiltFromFourCount uint64
	// DigestMismatchCount counts the sums that were discarded.
	DigestMismatchCount uint64
}

// GetStatistics returns the current statistics.
func (s *Scheduler) GetStatistics() Statistics {
	view, scanned := s.agent.GetView(), s.scannedEpoch.Load()
	isScanComplete := view != nil && scanned != nil && *scanned == view.Epoch && !s.isScanRequested.Load() && s.hasAnnounced(view)
	// A key moves between the queues by entering one before it leaves the other.
	returnCount := s.returns.getBacklog().StripeCount
	backlog := s.queue.getBacklog()
	backlog.ReturnCount = max(returnCount, s.returns.getBacklog().StripeCount)
	if active := s.activeScan.Load(); active != nil {
		backlog.ItemCount += active.estimateRemainingItems()
	}
	pending := s.pending.Load()
	if pending != nil {
		backlog.addBacklog(&pending.backlog)
	}
	isScanComplete = isScanComplete && pending != nil && pending.epoch == view.Epoch
	return Statistics{
		IsScanComplete: isScanComplete && backlog.UnverifiedCount == 0, Backlog: backlog, DigestMismatchCount: s.agent.digestMismatchCount.Load(),
		RebuiltFromThreeCount: s.agent.rebuiltCounts[3].Load(), RebuiltFromFourCount: s.agent.rebuiltCounts[4].Load(),
	}
}

// Run works until ctx ends.
func (s *Scheduler) Run(ctx context.Context) {
	workers := timing.NewTaskGroup(s.runtime)
	defer workers.WaitForTasks()
	workers.StartTask(func() { s.runAnnouncements(ctx) })
	workers.StartTask(func() { s.runPendingRepairs(ctx) })
	workers.StartTask(func() { s.runCommitLearning(ctx) })
	workers.StartTask(func() { s.runReturns(ctx) })
	workers.StartTask(func() { s.runDepartures(ctx) })
	workers.StartTask(func() { s.runBindingMaintenance(ctx) })
	workers.StartTask(func() { s.runMarginUpdates(ctx) })
	workers.StartTask(func() { s.runLossNotices(ctx) })
	workers.StartTask(func() { s.runFormerRangeChecks(ctx) })
	var delays spareDelays
	var deferred placement.MemberSet
	var lastEpoch placement.Epoch
	exhaustiveAt := s.runtime.GetTime().Add(RescanInterval)
	for ctx.Err() == nil {
		view := s.agent.GetView()
		if view == nil || !s.agent.Replica.IsReady() {
			_ = s.runtime.SleepFor(ctx, idleInterval)
			continue
		}
		current := s.updateDeferral(ctx, view, deferred, &delays)
		if current.members != deferred || view.Epoch != lastEpoch {
			s.queue.resumeDeferredKeys()
		}
		deferred = current.members
		if !lastEpoch.IsZero() && lastEpoch != view.Epoch {
			s.queue.expireUndecodableStripes()
		}
		lastEpoch = view.Epoch
		s.budget.limiter.SetLimitAt(s.runtime.GetTime(), rate.Limit(budgetFraction*s.getBudget().Pace/float64(min(view.Members.Count(), maxOwnerCount))))
		isExhaustive := s.runtime.GetTime().After(exhaustiveAt)
		if !s.hasScanned(view) || s.isScanRequested.Load() || isExhaustive {
			if s.scanKeys(ctx, view, current, isExhaustive) && isExhaustive {
				exhaustiveAt = s.runtime.GetTime().Add(RescanInterval)
			}
			continue
		}
		s.checkHandoffOwners(ctx, view)
		if step := (session{Agent: s.agent, view: view, deferred: deferred, isOverdue: s.queue.isOverdue}); s.runStep(ctx, step) {
			s.runFullSteps(ctx, step)
		}
		_ = s.runtime.SleepFor(ctx, idleInterval)
	}
}

// runFullSteps runs concurrent steps until the queue is short or a scan is due. If step has
// deferred members, it stops after DefaultDelay, because their delays may have ended.
func (s *Scheduler) runFullSteps(ctx context.Context, step session) {
	startedAt := s.runtime.GetTime()
	s.runWorkers(ctx, step.view, func() bool {
		isOutdated := step.deferred != 0 && s.runtime.GetTimeSince(startedAt) > DefaultDelay
		return !isOutdated && !s.isScanRequested.Load() && s.runStep(ctx, step)
	})
}

// runWorkers has each worker call work until it returns false.
// It reports whether view is still current.
func (s *Scheduler) runWorkers(ctx context.Context, view *View, work func() bool) bool {
	isCurrent := func() bool { return ctx.Err() == nil && session{Agent: s.agent, view: view}.isCurrent() }
	s.agent.RunAll(s.getWorkerCount(), func(int) {
		for hasWork := true; hasWork && isCurrent(); {
			hasWork = work()
		}
	})
	return isCurrent()
}

// getWorkerCount keeps the burst within a small budget, although each step takes a key.
func (s *Scheduler) getWorkerCount() int {
	return min(1+3*s.budget.getStepBytes()/maxBytesPerKey, maxWorkerCount)
}

// getBatchSize returns the number of keys that one step may repair.
func (s *Scheduler) getBatchSize() int {
	return s.sizer.getKeyCount(s.budget.getStepBytes())
}

// runPacedStep calls execute with step, whose orders then wait for the budget. execute returns
// the bytes that it moved, and the number of keys that progressed.
func (s *Scheduler) runPacedStep(ctx context.Context, step session, execute func(context.Context, session) (byteCount, progressCount int)) {
	stepContext, cancel := s.runtime.WithTimeout(ctx, stepTimeout)
	defer cancel()
	step.pacer = &orderPacer{Scheduler: s, runContext: ctx}
	cost := &step.pacer.cost
	cost.byteCount, cost.progressCount = execute(stepContext, step)
	s.sizer.recordStep(*cost)
	s.budget.addDeficit(ctx, cost.byteCount-step.pacer.chargedBytes)
}

// runStep repairs one batch of the queue, and reports whether the batch was full.
func (s *Scheduler) runStep(ctx context.Context, step session) bool {
	batchSize := s.getBatchSize()
	keys := s.queue.takeKeys(s.runtime.GetTime(), batchSize)
	s.runPacedStep(ctx, step, func(ctx context.Context, step session) (byteCount, progressCount int) {
		findings, byteCount := step.repairStripes(ctx, keys, false)
		for index := range findings {
			if s.finishQueuedStep(&findings[index]); findings[index].HasProgressed {
				progressCount++
			}
		}
		return byteCount, progressCount
	})
	return len(keys) == batchSize
}

func (s *Scheduler) finishQueuedStep(finding *Finding) {
	if finding.HasProgressed {
		// A step can overtake the last item of a write, which must not end a hold-off. The next step decides.
		finding.MissingCount, finding.hasUnexplainedLoss = min(finding.MissingCount, max(finding.AwaitingCount, 1)), false
	}
	// Both cases need a ballot, which runReturns paces. That of an undecodable stripe repeats until a
	// rebuild, so only the owner asks for it.
	if finding.AwaitsReturn || finding.IsHandoff && finding.IsUndecodable && finding.IsOwned {
		s.returns.addKey(&Finding{Key: finding.Key})
		// A spare can send its item, so the return does not wait for a move to a home that may be unable
		// to store. That move keeps the key in both queues.
		finding.IsComplete = finding.AwaitsReturn && finding.AwaitingCount == 0
	}
	s.queue.finishStep(finding, s.runtime.GetTime())
}
