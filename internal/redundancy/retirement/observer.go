package retirement

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/wayward-custody/sharevault/internal/base/timing"
	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/register"
	"github.com/wayward-custody/sharevault/internal/network/rpc"
	"github.com/wayward-custody/sharevault/internal/redundancy/refresh"
	"github.com/wayward-custody/sharevault/internal/redundancy/repair"
	"github.com/wayward-custody/sharevault/internal/storage/store"
)

const (
	observationInterval = 500 * time.Millisecond
	// deathDelay is the absence after which a member counts as dead, and drainedDeathDelay the same after
	// a drain notice, which precedes the absence by at most drainNoticeAge.
	deathDelay        = 30 * time.Second
	drainedDeathDelay = 10 * time.Minute
	drainNoticeAge    = 15 * time.Second
	// maxObservationGap bounds the time outside an active epoch after which an absence still counts as
	// continuous. The absent member may have been in an epoch without this one.
	maxObservationGap = 10 * time.Second
	// minRepairItemCount exceeds the backlog that writes in progress give an owner.
	minRepairItemCount = 32
)

// neverRetired is a [MemberState.RetiredAt] that precedes every write. Zero means unknown.
const neverRetired register.Timestamp = 1

// These name the records of [refresh.DiskTable] that hold a [savedGroupState] and a [groupHistory].
var observationsID, historyID = store.ID{1}, store.ID{2}

// ObserverOptions are the dependencies of an [Observer].
type ObserverOptions struct {
	Map  *placement.LiveMap
	Self placement.NodeID
	// DiskCreatedAt is the result of [refresh.LoadDiskCreationTime].
	DiskCreatedAt register.Timestamp
	Storage       interface {
		Get(table store.Table, id store.ID) ([]byte, error)
		Put(table store.Table, id store.ID, value []byte) error
	}
	// GetView returns the active epoch, or nil.
	GetView func() *repair.View
	IsReady func() bool
	Call    CallFunc
	// GetRepairStatistics covers the keys that the node owns.
	GetRepairStatistics func() repair.Statistics
}

// Observer records when each member of a group retired a machine or a disk. Each time that it reports
// is an upper bound, also after it has lost its record, so no later reading of its clock lowers one.
// It is safe for concurrent use.
type Observer struct {
	ObserverOptions
	// saved, savedHistory and askedEpochs belong to [Observer.Run].
	saved        savedGroupState
	savedHistory groupHistory
	// askedEpochs holds the last epoch in which each member has named its disk.
	askedEpochs [placement.GroupSize]placement.Epoch

	mutex sync.Mutex
	// members omits the present absences.
	members    GroupState
	history    groupHistory
	observedAt time.Time
	// absentSince is zero for a member of the epoch.
	absentSince, drainedAt [placement.GroupSize]time.Time
}

// NewObserver loads the observations of earlier lives.
func NewObserver(options ObserverOptions) *Observer {
	o := &Observer{ObserverOptions: options}
	if data, err := o.Storage.Get(refresh.DiskTable, observationsID); err != nil || codec.Decode(data, &o.saved) != nil {
		o.saved = savedGroupState{} // The creation times of the disks replace the record.
	}
	if data, err := o.Storage.Get(refresh.DiskTable, historyID); err != nil || codec.Decode(data, &o.savedHistory) != nil {
		o.savedHistory = groupHistory{} // The other members have the history.
	}
	o.members, o.history = GroupState(o.saved), o.savedHistory
	o.recordRetirements()
	return o
}

// Run observes the epochs until ctx ends.
func (o *Observer) Run(ctx context.Context) {
	for timing.SleepFor(ctx, observationInterval) == nil {
		view := o.GetView()
		if view == nil {
			continue
		}
		members := savedGroupState(o.recordEpoch(view, o.fetchDiskTimes(ctx, view)))
		// Only this goroutine changes o.history.
		if o.history != o.savedHistory && o.Storage.Put(refresh.DiskTable, historyID, codec.Encode(&o.history)) == nil {
			o.savedHistory = o.history
		}
		if members != o.saved && o.Storage.Put(refresh.DiskTable, observationsID, codec.Encode(&members)) == nil {
			o.saved = members
		}
	}
}

// fetchDiskTimes asks each member once in each epoch, and returns zero for the others.
func (o *Observer) fetchDiskTimes(ctx context.Context, view *repair.View) (times refresh.GroupDiskTimes) {
	var pending []placement.MemberIndex
	for member := range view.Members.Remove(o.Self.Member).All() {
		if o.askedEpochs[member] != view.Epoch {
			pending = append(pending, member)
		}
	}
	rpc.RunAll(len(pending), func(index int) {
		var report Report
		node := placement.NodeID{Group: o.Self.Group, Member: pending[index]}
		if o.Call.callWithTimeout(ctx, node, new(ReportRequest), &report) == nil {
			times[node.Member], o.askedEpochs[node.Member] = report.Members[node.Member].DiskCreatedAt, view.Epoch
		}
	})
	times[o.Self.Member] = o.DiskCreatedAt
	return times
}

func (o *Observer) recordEpoch(view *repair.View, diskTimes refresh.GroupDiskTimes) GroupState {
	isNewGroup := isReceivingFirstRanges(o.Map.Get(), o.Self.Group)
	o.mutex.Lock()
	defer o.mutex.Unlock()
	now := time.Now()
	if now.Sub(o.observedAt) > maxObservationGap {
		clear(o.absentSince[:])
	}
	o.observedAt = now
	for member := range placement.AllMembers.All() {
		state, lastSeenAt := &o.members[member], cmp.Or(o.absentSince[member], now)
		if o.absentSince[member] = lastSeenAt; view.Members.Contains(member) {
			o.absentSince[member] = time.Time{}
			state.recordMachine(view.Incarnations[member], diskTimes[member], convertTime(lastSeenAt))
		}
		if isNewGroup && state.Incarnation == 1 && state.RetiredAt != 0 && state.RetiredAt == state.DiskCreatedAt {
			// The disk has no predecessor, although it is newer than the writes that move to it.
			state.RetiredAt = neverRetired
		}
	}
	o.recordRetirements()
	return o.members
}

func (o *Observer) recordRetirements() {
	for member := range o.members {
		o.history[member].addRetirement(o.members[member].RetiredAt, getExpiryLimit())
	}
}

// isReceivingFirstRanges reports whether group has key ranges, all of which are still moving to it. A map
// without any is no evidence that the group is new: a wiped node starts with such a file.
func isReceivingFirstRanges(clusterMap *placement.Map, group placement.GroupID) (hasRange bool) {
	for index := 0; len(clusterMap.Moves) > 0 && index < placement.RangeCount; index++ {
		previous := clusterMap.GetPreviousPrimaries(placement.RangeIndex(index))
		if slices.Contains(previous[:], group) {
			return false
		}
		hasRange = hasRange || slices.Contains(clusterMap.Ranges[index][:], group)
	}
	return hasRange
}

// recordMachine takes zero for an unknown diskCreatedAt. The certificate proves the incarnation, so a
// false disk hides no replacement from an observer that knew the previous machine.
func (m *MemberState) recordMachine(incarnation placement.Incarnation, diskCreatedAt, lastSeenAt register.Timestamp) {
	isReplaced := m.Incarnation != 0 && incarnation != m.Incarnation
	isWiped := m.DiskCreatedAt != 0 && diskCreatedAt != 0 && diskCreatedAt != m.DiskCreatedAt
	switch {
	case isReplaced || isWiped:
		m.RetiredAt, m.DiskCreatedAt = lastSeenAt, 0
	case m.RetiredAt == 0 && incarnation > 1:
		// The predecessor, which this observer never saw, was retired before its present absence too.
		m.RetiredAt = min(diskCreatedAt, lastSeenAt)
	case m.RetiredAt == 0:
		m.RetiredAt = diskCreatedAt
	}
	m.Incarnation, m.DiskCreatedAt = incarnation, cmp.Or(diskCreatedAt, m.DiskCreatedAt)
}

// HandleDrainNotice has the next absence of member count as a restart at first.
func (o *Observer) HandleDrainNotice(member placement.MemberIndex) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if o.absentSince[member].IsZero() {
		o.drainedAt[member] = time.Now()
	}
}

// GetReport answers a [ReportRequest].
func (o *Observer) GetReport() *Report {
	isServing := o.GetView() != nil && o.IsReady()
	repairs := o.GetRepairStatistics()
	o.mutex.Lock()
	defer o.mutex.Unlock()
	report := &Report{Members: o.members, IsCurrent: isServing && time.Since(o.observedAt) <= maxObservationGap}
	report.IsRepairing = !repairs.IsScanComplete || repairs.ItemCount-repairs.UnplacedCount >= minRepairItemCount
	report.Members[o.Self.Member].DiskCreatedAt = o.DiskCreatedAt
	for member, absentSince := range o.absentSince {
		report.Members[member].ExpiredAt = o.history[member].getLatestBefore(getExpiryLimit())
		delay := deathDelay
		if absentSince.Sub(o.drainedAt[member]) <= drainNoticeAge {
			delay = drainedDeathDelay
		}
		if !absentSince.IsZero() && o.observedAt.Sub(absentSince) >= delay {
			report.Members[member].RetiredAt, report.Members[member].IsDead = convertTime(absentSince), true
		}
	}
	return report
}

// getExpiryLimit returns the time before which a retirement is older than [MaxRetirementAge].
func getExpiryLimit() register.Timestamp { return convertTime(time.Now().Add(-MaxRetirementAge)) }

func convertTime(instant time.Time) register.Timestamp {
	return register.Timestamp(instant.UnixMicro())
}
