package node

import (
	"context"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/wayward-custody/sharevault/internal/base/timing"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/redundancy/catchup"
	"github.com/wayward-custody/sharevault/internal/storage/replica"
)

const (
	catchUpInterval = 200 * time.Millisecond
	sweepInterval   = 500 * time.Millisecond
	// maxResolutionCount bounds the abandoned ballots that a node resolves at once.
	// Overload abandons ballots, so resolving them must add little load.
	maxResolutionCount  = 4
	memberSyncInterval  = 3 * time.Second
	partnerSyncInterval = 10 * time.Second
	// scrubInterval separates scrubs. At scrubBytesPerSecond, one takes about 15
	// minutes on a full node.
	scrubInterval       = 6 * time.Hour
	scrubBytesPerSecond = 4 << 20
	// firstScrubDelay keeps the first scrub clear of the repair that follows a start.
	firstScrubDelay = 30 * time.Second
	// erasureResumeDelay exceeds an ordinary catch-up, after which one scan of the items suffices.
	erasureResumeDelay = 30 * time.Second
	// failureLogInterval limits the warnings of a catch-up that keeps failing.
	failureLogInterval = 10 * time.Second
)

// maintenanceProgress is what the maintenance loops report to status requests.
type maintenanceProgress struct {
	hasScannedItems atomic.Bool
	overdueKeyCount atomic.Uint64
}

// runLoops returns after the life has ended.
func (n *node) runLoops() {
	loops := timing.NewTaskGroup(n.runtime)
	defer loops.WaitForTasks()
	loops.StartTask(func() { n.scheduler.Run(n.ctx) })
	loops.StartTask(n.runSweeps)
	loops.StartTask(n.resumeErasures)
	loops.StartTask(n.runMapExchanges)
	loops.StartTask(n.runInheritance)
	loops.StartTask(n.runSuspensionMerges)
	if n.signedSet != nil {
		loops.StartTask(n.runSignedSet)
	}
	loops.StartTask(func() {
		n.repeatAttempts("recover the group", nil, func() (bool, error) { return false, n.catchUp.AttemptGroupRecovery(n.ctx) })
	})
	loops.StartTask(func() {
		n.repeatAttempts("catch up", n.viewChanged, func() (bool, error) {
			if n.replica.IsReady() {
				return n.epochs.GetView() != nil, nil
			}
			err := n.catchUp.AttemptCatchUp(n.ctx)
			return n.replica.IsReady(), err
		})
		if n.ctx.Err() != nil {
			return
		}
		n.logger.Info("caught up", "records", n.storage.Count(replica.TableRecords), "items", n.storage.Count(replica.TableItems))
		loops.StartTask(func() { n.runSynchronization(memberSyncInterval, n.catchUp.SynchronizeMember) })
		loops.StartTask(func() { n.runSynchronization(partnerSyncInterval, n.catchUp.SynchronizePartner) })
		loops.StartTask(n.runCounterAnnouncements)
		if n.listing != nil {
			loops.StartTask(n.runPathIndex)
		}
		if n.hooks.OnCatchUp != nil {
			n.hooks.OnCatchUp()
		}
		if n.store != nil {
			loops.StartTask(n.runSuspectChecks)
		}
		n.scanItems()
		for delay := firstScrubDelay; n.waitForWakeup(delay, nil); delay = scrubInterval {
			n.scrubStore()
		}
	})
}

// waitForWakeup waits for duration or wakeup, and reports whether the node still runs.
func (n *node) waitForWakeup(duration time.Duration, wakeup timing.Signal) bool {
	n.runtime.WaitForSignal(n.ctx, wakeup, duration)
	return n.ctx.Err() == nil
}

func (n *node) repeatAttempts(action string, wakeup timing.Signal, attempt func() (isDone bool, err error)) {
	loggedAt := n.runtime.GetTime()
	for {
		isDone, err := attempt()
		if err != nil && n.ctx.Err() == nil && n.runtime.GetTimeSince(loggedAt) > failureLogInterval {
			n.logger.Warn("action failed; retrying", "action", action, "error", err)
			loggedAt = n.runtime.GetTime()
		}
		if isDone || !n.waitForWakeup(catchUpInterval, wakeup) {
			return
		}
	}
}

func (n *node) runSynchronization(meanInterval time.Duration, synchronize func(context.Context, *rand.Rand) error) {
	random := rand.New(n.runtime)
	for n.waitForWakeup(meanInterval/2+timing.DrawDuration(n.runtime, meanInterval), nil) {
		n.logFailure("synchronize records", synchronize(n.ctx, random))
	}
}

// runCounterAnnouncements draws its intervals, so that the voters of a key do not all sync at once.
func (n *node) runCounterAnnouncements() {
	const meanInterval = catchup.AnnouncementInterval
	for n.waitForWakeup(meanInterval/2+timing.DrawDuration(n.runtime, meanInterval), nil) {
		n.logFailure("announce the rollback counter", n.catchUp.AnnounceCounter(n.ctx))
	}
}

func (n *node) runSweeps() {
	var resolvingCount atomic.Int64
	for n.waitForWakeup(sweepInterval, nil) {
		n.broker.ApplyTimeouts()
		// Without a worker, an attempt would only postpone the next.
		limit := 0
		if n.broker.IsPolled() {
			limit = maxResolutionCount - int(resolvingCount.Load())
		}
		resolutions, overdueCount := n.replica.Sweep(limit)
		n.progress.overdueKeyCount.Store(uint64(overdueCount))
		for _, resolution := range resolutions {
			resolvingCount.Add(1)
			n.broker.RequestMaintenance(n.replica, resolution.Path, resolution.Command, func(bool) { resolvingCount.Add(-1) })
		}
	}
}

// resumeErasures keeps a catch-up that lasts as long as an outage from delaying erasures: those of the earlier life,
// and those of the commits that the node has missed.
func (n *node) resumeErasures() {
	if !n.waitForWakeup(erasureResumeDelay, nil) {
		return
	}
	n.repeatAttempts("resume the erasures", nil, func() (bool, error) {
		err := n.replica.ResumeErasures(n.ctx)
		return err == nil, err
	})
	random := rand.New(n.runtime)
	for !n.replica.IsReady() && n.waitForWakeup(partnerSyncInterval, nil) {
		// A catch-up that can proceed transfers the same records within the site.
		if n.replica.IsComplete() && n.isCatchUpBlocked() {
			n.logFailure("synchronize records", n.catchUp.SynchronizePartner(n.ctx, random))
		}
	}
}

func (n *node) isCatchUpBlocked() bool {
	view, gap := n.catchUp.GetView(), n.catchUp.GetEvidenceGap()
	return view == nil || view.Members.Count() < placement.MinActiveMemberCount || !gap.IsZero()
}

func (n *node) scanItems() {
	removedCount := 0
	n.repeatAttempts("scan the items", nil, func() (bool, error) {
		count, err := n.replica.ScanItems(n.ctx)
		removedCount += count
		return err == nil, err
	})
	if removedCount > 0 {
		n.logger.Warn("removed unreadable items", "count", removedCount)
		n.scheduler.RequestScan()
	}
	n.progress.hasScannedItems.Store(true)
}
