package monitor

import (
	"time"

	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/server/status"
)

// minEstimateTime exceeds one poll, of which the first with a rebuild covers mostly the time before it.
const minEstimateTime = 3 * time.Second

// repairProgress describes the current repair, or the last one if IsActive is false.
type repairProgress struct {
	IsActive bool
	// IsCounting is true while a scan can still raise AwaitingCount.
	IsCounting                  bool
	RebuiltCount, AwaitingCount uint64
	ItemsPerSecond              float64
	// IsBlocked is true while the backlog of a group does not end by local repair.
	IsBlocked bool
	// HasEstimate is false while IsBlocked is true, or a group with a backlog rebuilds nothing.
	HasEstimate   bool
	RemainingTime time.Duration
	// StartedAt is zero if the monitor has seen no repair.
	StartedAt, EndedAt time.Time
}

// rebuildTotal is a node's counter in the life that began at startTime.
type rebuildTotal struct{ startTime, itemCount uint64 }

// rebuildInterval holds the items that each group rebuilt since startedAt, until the next interval.
type rebuildInterval struct {
	startedAt  time.Time
	itemCounts map[placement.GroupID]uint64
}

// repairTracker derives progress from successive reports. The zero value has seen none.
type repairTracker struct {
	totals       map[placement.NodeID]rebuildTotal
	lastPolledAt time.Time
	intervals    []rebuildInterval
	current      repairProgress
	// hasFoundBacklog is true once a report has shown current as active.
	hasFoundBacklog bool
	// finished is the last repair that rebuilt an item.
	finished repairProgress
}

func (t *repairTracker) addReport(report *status.Report, now time.Time) repairProgress {
	interval := rebuildInterval{startedAt: t.lastPolledAt, itemCounts: t.countRebuiltItems(report)}
	if interval.startedAt.IsZero() {
		interval.startedAt = now
	}
	t.lastPolledAt = now
	if t.current.StartedAt.IsZero() {
		t.current, t.intervals = repairProgress{StartedAt: interval.startedAt}, nil
	}
	for _, count := range interval.itemCounts {
		t.current.RebuiltCount += count
	}
	// The delay before the first rebuild is no part of the rate.
	if t.current.RebuiltCount > 0 {
		t.intervals = append(t.intervals, interval)
	}
	for len(t.intervals) > 1 && now.Sub(t.intervals[0].startedAt) > rateWindow {
		t.intervals = t.intervals[1:]
	}
	progress := t.current
	t.estimateRemainingTime(&progress, report, now)
	if progress.IsActive {
		t.hasFoundBacklog = true
		return progress
	}
	// Items that no poll has found missing, such as the late ones of puts, replace no repair.
	if progress.RebuiltCount > 0 && (t.hasFoundBacklog || t.finished.RebuiltCount == 0) {
		t.finished = repairProgress{RebuiltCount: progress.RebuiltCount, StartedAt: progress.StartedAt, EndedAt: now}
	}
	t.current, t.hasFoundBacklog = repairProgress{}, false
	return t.finished
}

// countRebuiltItems returns the items that each group rebuilt since the previous report.
func (t *repairTracker) countRebuiltItems(report *status.Report) map[placement.GroupID]uint64 {
	if t.totals == nil {
		t.totals = map[placement.NodeID]rebuildTotal{}
	}
	counts := map[placement.GroupID]uint64{}
	for node := range iterateNodes(report) {
		if node.Node == nil {
			continue
		}
		previous, isKnown := t.totals[node.id]
		if previous.startTime != node.StartUnixMicroseconds {
			previous.itemCount = 0
		}
		if isKnown && node.RebuiltItemCount > previous.itemCount {
			counts[node.id.Group] += node.RebuiltItemCount - previous.itemCount
		}
		t.totals[node.id] = rebuildTotal{node.StartUnixMicroseconds, node.RebuiltItemCount}
	}
	return counts
}

// estimateRemainingTime takes the slowest group, because groups repair independently.
func (t *repairTracker) estimateRemainingTime(progress *repairProgress, report *status.Report, now time.Time) {
	progress.HasEstimate = len(t.intervals) > 0 && now.Sub(t.intervals[0].startedAt) >= minEstimateTime
	for index := range report.Groups {
		group := &report.Groups[index]
		if group.IsBacklogTransient {
			continue
		}
		progress.AwaitingCount += group.AwaitingRepairCount
		progress.IsBlocked = progress.IsBlocked || group.IsRepairBlocked()
		progress.IsCounting = progress.IsCounting || !group.IsScanComplete && group.HasQuorum()
		var itemCount uint64
		for _, interval := range t.intervals {
			itemCount += interval.itemCounts[group.ID]
		}
		if itemCount == 0 {
			progress.HasEstimate = progress.HasEstimate && group.AwaitingRepairCount == 0
			continue
		}
		itemsPerSecond := float64(itemCount) / now.Sub(t.intervals[0].startedAt).Seconds()
		progress.ItemsPerSecond += itemsPerSecond
		remainingSeconds := float64(group.AwaitingRepairCount) / itemsPerSecond
		progress.RemainingTime = max(progress.RemainingTime, time.Duration(remainingSeconds*float64(time.Second)))
	}
	progress.HasEstimate = progress.HasEstimate && progress.AwaitingCount > 0 && !progress.IsBlocked
	progress.IsActive = progress.IsCounting || progress.IsBlocked || progress.AwaitingCount > 0
}
