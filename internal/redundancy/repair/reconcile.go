package repair

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/wayward-custody/sharevault/internal/base/timing"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/protocol"
	"github.com/wayward-custody/sharevault/internal/core/sharing"
	"github.com/wayward-custody/sharevault/internal/storage/replica"
)

// A job is one kind of work that the reconciliation loop starts. It runs as a task, so that its
// wait for a peer delays no other job.
type job struct {
	// isDue must not block. If it is nil, the job is always due.
	isDue func(*groupState) bool
	run   func(context.Context, *groupState)
	// interval is the least time between two starts.
	interval time.Duration
	// needsEpoch is true if the job runs only with a view. Its context then ends with the epoch.
	needsEpoch bool
	// wakesLoop is true if the end of the job can make another job due.
	wakesLoop bool

	isRunning atomic.Bool
	dueAt     time.Time
}

// listJobs returns the jobs other than the steps of the queue.
func (s *Scheduler) listJobs() []*job {
	return []*job{
		{run: s.probeMembers, isDue: isProbeDue, interval: idleInterval / 2, needsEpoch: true, wakesLoop: true},
		{run: s.probeHosts, isDue: s.isHostProbeDue, interval: idleInterval, wakesLoop: true},
		{run: s.dialWitnesses, isDue: s.isWitnessDialDue},
		{run: s.synchronizeRecords, isDue: s.isSynchronizationDue, needsEpoch: true, wakesLoop: true},
		{run: s.startScan, isDue: s.isScanDue, needsEpoch: true, wakesLoop: true},
		{run: s.repeatComparison, isDue: s.isComparisonDue, interval: comparisonInterval, needsEpoch: true},
		{run: s.checkLosses, isDue: s.isLossCheckDue, interval: idleInterval, needsEpoch: true, wakesLoop: true},
		{run: s.sendLossNotice, isDue: s.isLossNoticeDue, interval: idleInterval, needsEpoch: true},
		{run: s.checkHandoffOwners, isDue: s.isOwnerCheckDue, needsEpoch: true},
		{run: s.inspectPendingWrites, isDue: s.isPendingInspectionDue, interval: idleInterval, needsEpoch: true},
		{run: s.updateMargins, isDue: s.isMarginUpdateDue, interval: idleInterval / 2, needsEpoch: true},
		{run: s.returnQueuedStripes, isDue: s.isReturnDue, interval: idleInterval},
		{run: s.announceHandoffs, isDue: s.isAnnouncementDue, interval: idleInterval},
		{run: func(ctx context.Context, _ *groupState) { s.budget.repayScanDebt(ctx) }, isDue: s.hasScanDebt},
		{run: s.learnDueCommits, interval: learningInterval},
		{run: s.checkHoldings, interval: holdingCheckInterval},
		{run: s.learnUndeletes, isDue: s.hasWithheldKeys, interval: idleInterval},
		{run: s.checkFormerRanges, interval: formerRangeInterval},
		{run: func(ctx context.Context, _ *groupState) { s.agent.ConfirmDepartures(ctx) }, interval: idleInterval},
		{run: s.maintainBindings, isDue: s.isBindingMaintenanceDue, interval: idleInterval},
		{run: s.compactBindings, interval: LeaseInterval},
	}
}

// Run is the reconciliation loop. Each iteration applies the current view to the member table, and
// starts the jobs that are due in the resulting state. It returns once ctx and all jobs have ended.
func (s *Scheduler) Run(ctx context.Context) {
	tasks, jobs := timing.NewTaskGroup(s.runtime), s.listJobs()
	defer tasks.WaitForTasks()
	for ctx.Err() == nil {
		s.reconcileEpoch(ctx, tasks, jobs)
	}
}

// reconcileEpoch runs the loop until the active epoch changes. It then cancels the exchanges that use its keys.
func (s *Scheduler) reconcileEpoch(ctx context.Context, tasks *timing.TaskGroup, jobs []*job) {
	epochContext, cancel := s.runtime.WithCancel(ctx)
	defer cancel()
	state := s.updateState()
	for epoch := state.getBasis().epoch; ctx.Err() == nil && state.getBasis().epoch == epoch; state = s.updateState() {
		if state.view != nil && s.isStepDue(state) {
			s.workerCount.Add(1)
			tasks.StartTask(func() { s.runSteps(epochContext) })
		}
		for _, due := range jobs {
			if !due.needsEpoch {
				s.startJob(ctx, tasks, due, state)
			} else if state.view != nil {
				s.startJob(epochContext, tasks, due, state)
			}
		}
		s.runtime.WaitForSignal(ctx, s.wakeup, idleInterval)
	}
}

// startJob starts candidate if it is due and not running.
func (s *Scheduler) startJob(ctx context.Context, tasks *timing.TaskGroup, candidate *job, state *groupState) {
	now := s.runtime.GetTime()
	if candidate.isRunning.Load() || now.Before(candidate.dueAt) || candidate.isDue != nil && !candidate.isDue(state) {
		return
	}
	candidate.dueAt = now.Add(candidate.interval)
	candidate.isRunning.Store(true)
	tasks.StartTask(func() {
		candidate.run(ctx, state)
		if candidate.isRunning.Store(false); candidate.wakesLoop {
			s.runtime.SendSignal(s.wakeup)
		}
	})
}

// updateState publishes and returns the current state. A change of the members gives each waiting key a step.
func (s *Scheduler) updateState() *groupState {
	previous, view, now := s.state.Load(), s.agent.GetView(), s.runtime.GetTime()
	state := &groupState{deferred: previous.deferred}
	if view != nil && s.agent.Replica.IsReady() {
		s.agent.members.recordCount.Store(int64(s.agent.Replica.Storage.Count(replica.TableRecords)))
		state = s.agent.members.applyView(view, s.getDelay, now)
		s.budget.setGroupBudget(s.getBudget(), view.Members.Count())
	}
	s.state.Store(state)
	if state.view != nil && state.getBasis().epoch != previous.getBasis().epoch {
		s.queue.expireUndecodableStripes()
		s.margins.stopRecording()
	}
	if state.changesPlans(previous) {
		s.queue.resumeKeys()
	}
	return state
}

func (s *Scheduler) newSession(state *groupState) session {
	return session{Agent: s.agent, view: state.view, deferred: state.deferred, unready: state.unready}
}

// isDelayed reports whether no spare may take the slots of an absent member yet.
func (s *Scheduler) isDelayed() bool { return s.state.Load().deferred != 0 }

func isProbeDue(state *groupState) bool { return !state.isProbed || state.unready != 0 }

// probeMembers sends an empty inventory to the members that are not known to have caught up.
func (s *Scheduler) probeMembers(ctx context.Context, state *groupState) {
	members := state.view.Members
	if state.isProbed {
		members = state.unready
	}
	ctx, cancel := s.runtime.WithTimeout(ctx, stepTimeout)
	defer cancel()
	getNames := func(placement.MemberIndex) []sharing.WriteName { return nil }
	_, answered := callMembers[Holding](ctx, s.newSession(state), protocol.TypeInventory, members, getNames)
	s.agent.members.recordProbe(state.view, answered, s.runtime.GetTime())
}

// serveReadinessCheck serves an inventory before the catch-up has ended. It answers only the empty one of
// [Scheduler.probeMembers], and only if a wait for this member would be in vain.
func (s session) serveReadinessCheck(names []sharing.WriteName) ([]Holding, error) {
	if len(names) > 0 || s.IsCatchUpBlocked == nil || !s.IsCatchUpBlocked() {
		return nil, errNotReady
	}
	return nil, nil
}
