package node

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"sharevault/internal/msglog"
	"sharevault/internal/replica"
	"sharevault/internal/store"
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
	// failureLogInterval limits the warnings of a catch-up that keeps failing.
	failureLogInterval = 10 * time.Second
)

// maintenanceProgress is what the maintenance loops report to status requests.
type maintenanceProgress struct {
	hasScannedItems atomic.Bool
	overdueKeyCount atomic.Uint64
}

func (n *node) startLoops(loops *sync.WaitGroup) {
	loops.Go(func() { n.scheduler.Run(n.ctx) })
	loops.Go(n.runSweeps)
	loops.Go(n.runMapExchanges)
	loops.Go(n.runInheritance)
	loops.Go(func() {
		n.repeatAttempts("recover the group", nil, func() (bool, error) { return false, n.catchUp.AttemptGroupRecovery(n.ctx) })
	})
	loops.Go(func() {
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
		n.logger.Info("caught up", "records", n.store.Count(replica.TableRecords), "items", n.store.Count(replica.TableItems))
		loops.Go(func() { n.runSynchronization(memberSyncInterval, n.catchUp.SynchronizeMember) })
		loops.Go(func() { n.runSynchronization(partnerSyncInterval, n.catchUp.SynchronizePartner) })
		loops.Go(n.runPathIndex)
		n.scanItems()
		for delay := firstScrubDelay; n.waitForWakeup(delay, nil); delay = scrubInterval {
			n.scrubStore()
		}
	})
}

// waitForWakeup waits for duration or wakeup, and reports whether the node still runs.
func (n *node) waitForWakeup(duration time.Duration, wakeup <-chan struct{}) bool {
	select {
	case <-n.ctx.Done():
		return false
	case <-time.After(duration):
	case <-wakeup:
	}
	return true
}

func (n *node) repeatAttempts(action string, wakeup <-chan struct{}, attempt func() (isDone bool, err error)) {
	loggedAt := time.Now()
	for {
		isDone, err := attempt()
		if err != nil && n.ctx.Err() == nil && time.Since(loggedAt) > failureLogInterval {
			n.logger.Warn("action failed; retrying", "action", action, "error", err)
			loggedAt = time.Now()
		}
		if isDone || !n.waitForWakeup(catchUpInterval, wakeup) {
			return
		}
	}
}

func (n *node) runSynchronization(meanInterval time.Duration, synchronize func(context.Context, *rand.Rand) error) {
	random := rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64()))
	for n.waitForWakeup(meanInterval/2+rand.N(meanInterval), nil) {
		n.logFailure("synchronize records", synchronize(n.ctx, random))
	}
}

func (n *node) runSweeps() {
	var resolvingCount atomic.Int64
	for n.waitForWakeup(sweepInterval, nil) {
		n.broker.ApplyTimeouts()
		// Without a worker, an attempt would only postpone the next.
		limit := min(n.broker.CountWorkers(), 1) * (maxResolutionCount - int(resolvingCount.Load()))
		resolutions, overdueCount := n.replica.Sweep(limit)
		n.progress.overdueKeyCount.Store(uint64(overdueCount))
		for _, resolution := range resolutions {
			resolvingCount.Add(1)
			n.broker.RequestMaintenance(n.replica, resolution.Path, resolution.Command, func(bool) { resolvingCount.Add(-1) })
		}
	}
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

func (n *node) scrubStore() {
	n.logFailure("scrub", n.store.Scrub(n.ctx, scrubBytesPerSecond, func(table store.Table, _ store.ID) {
		n.logger.Warn("scrub found a damaged record", "table", table)
		if table == msglog.ReceiptTable {
			return // It is a copy of a record that the log has, and holds no vote.
		}
		if table == replica.TableItems || table == replica.TableBindings {
			n.scheduler.RequestScan()
			return
		}
		n.logFailure("mark the disk as damaged", n.replica.SetComplete(false))
		n.replica.ReportRecordLoss(store.ErrCorrupt)
	}))
}
