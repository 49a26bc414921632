package retirement

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/wayward-custody/sharevault/internal/base/background"
	"github.com/wayward-custody/sharevault/internal/base/timing"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/register"
	"github.com/wayward-custody/sharevault/internal/core/sharing"
	"github.com/wayward-custody/sharevault/internal/redundancy/keyscan"
	"github.com/wayward-custody/sharevault/internal/redundancy/refresh"
	"github.com/wayward-custody/sharevault/internal/storage/replica"
)

const (
	updateInterval = 500 * time.Millisecond
	// scanSlice is the time for which one update scans. It bounds scans to about a tenth of the time,
	// however often a lying node changes the table.
	scanSlice = updateInterval / 10
	// maxChangedKeyCount bounds the keys that await their evaluation to 1 MiB. Beyond it, a scan replaces them.
	maxChangedKeyCount = 1 << 16
)

// Records is the part of [replica.Replica] that a [Tracker] reads.
type Records interface {
	keyscan.KeyLister
	GetRecord(key placement.KeyID) (register.Record, error)
	GetBindings(writeID sharing.WriteID) replica.Bindings
	IsReady() bool
	IsJoining() bool
}

// TrackerOptions are the dependencies of a [Tracker].
type TrackerOptions struct {
	Map     *placement.LiveMap
	Self    placement.NodeID
	Records Records
	// Gate may be nil.
	Gate *background.Gate
}

// scanScope selects the keys of a range that need an evaluation.
type scanScope uint8

const (
	scopeNone scanScope = iota
	// scopeAssigned selects the keys that are assigned to this group or in the index.
	scopeAssigned
	scopeAll
)

// Tracker indexes the due writes that one node lists. It keeps no durable state, and reads no record
// while neither the table, the map nor a key changes. It is safe for concurrent use.
type Tracker struct {
	TrackerOptions
	startedAt time.Time
	index     dueIndex

	mutex sync.Mutex
	// table is nil until a worker has sent one. tableDigest is that of the last one sent.
	table       Table
	tableDigest uint64
	changedKeys []placement.KeyID
	// unavailableSince holds the groups that every [TakeRequest] since that time has named as unavailable.
	unavailableSince map[placement.GroupID]time.Time
	// downGroups is immutable, and replaced by each [TakeRequest].
	downGroups []placement.GroupID

	// The other fields belong to [Tracker.Run]. basis is what the index reflects once scopes is empty.
	basis     evaluator
	scopes    [placement.RangeCount]scanScope
	nextRange placement.RangeIndex
	// otherSites holds the sites that a write of the range has been in, outside its primary groups.
	otherSites [placement.RangeCount]placement.SiteSet
}

// NewTracker returns a tracker without a table.
func NewTracker(options TrackerOptions) *Tracker {
	return &Tracker{TrackerOptions: options, startedAt: time.Now()}
}

// HandleStripeChange has key evaluated again. It does not block.
func (t *Tracker) HandleStripeChange(key placement.KeyID) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.table != nil && len(t.changedKeys) < maxChangedKeyCount {
		t.changedKeys = append(t.changedKeys, key)
	}
}

// Run keeps the index current until ctx ends.
func (t *Tracker) Run(ctx context.Context) {
	for timing.SleepFor(ctx, updateInterval) == nil {
		t.updateIndex()
	}
}

// getEvaluator returns false until the node can evaluate its records.
func (t *Tracker) getEvaluator() (e evaluator, isReady bool) {
	t.mutex.Lock()
	e = evaluator{clusterMap: t.Map.Get(), table: t.table, group: t.Self.Group, downGroups: t.downGroups}
	t.mutex.Unlock()
	return e, e.table != nil && e.clusterMap.HasGroup(e.group) && t.Records.IsReady()
}

func (t *Tracker) updateIndex() {
	t.mutex.Lock()
	changedKeys := t.changedKeys
	t.changedKeys = nil
	t.mutex.Unlock()
	current, isReady := t.getEvaluator()
	if !isReady || len(changedKeys) == maxChangedKeyCount {
		t.basis = evaluator{}
		return
	}
	t.changeBasis(current)
	t.evaluateKeys(changedKeys, scopeAssigned)
	deadline := time.Now().Add(scanSlice)
	for range placement.RangeCount {
		index := t.nextRange
		if t.nextRange = (index + 1) % placement.RangeCount; t.scopes[index] == scopeNone {
			continue
		}
		if t.scanRange(index); time.Now().After(deadline) {
			return
		}
	}
}

// changeBasis marks the ranges on which current and t.basis may differ.
func (t *Tracker) changeBasis(current evaluator) {
	previous := t.basis
	t.basis = current
	isAllChanged := current.clusterMap != previous.clusterMap
	var changedGroups []placement.GroupID
	var changedSites placement.SiteSet
	for group := placement.GroupID(0); current.clusterMap.HasGroup(group); group++ {
		isStateChanged := *current.table.GetGroup(group) != *previous.table.GetGroup(group)
		if isStateChanged || current.isDown(group) != previous.isDown(group) {
			changedGroups, changedSites = append(changedGroups, group), changedSites.Add(current.clusterMap.GetSite(group))
			isAllChanged = isAllChanged || group == t.Self.Group
		}
	}
	isChanged := func(group placement.GroupID) bool { return slices.Contains(changedGroups, group) }
	for index := 0; index < placement.RangeCount && (isAllChanged || changedSites != 0); index++ {
		primaries := current.clusterMap.Ranges[index][:]
		if isAllChanged {
			t.scopes[index] = scopeAll
		} else if t.otherSites[index]&changedSites != 0 ||
			slices.Contains(primaries, t.Self.Group) && slices.ContainsFunc(primaries, isChanged) {
			t.scopes[index] = max(t.scopes[index], scopeAssigned)
		}
	}
}

func (t *Tracker) scanRange(index placement.RangeIndex) {
	t.otherSites[index] = 0
	for offset := range replica.Bucket(replica.BucketsPerRange) {
		t.evaluateKeys(t.Records.ListKeys(replica.Bucket(index)*replica.BucketsPerRange+offset), t.scopes[index])
	}
	t.scopes[index] = scopeNone
}

func (t *Tracker) evaluateKeys(keys []placement.KeyID, scope scanScope) {
	deadMembers := t.basis.table.GetGroup(t.Self.Group).getDeadMembers()
	t.Gate.RunEach(len(keys), func(index int) {
		key := keys[index]
		switch rank := getListerRank(key, t.Self.Member, deadMembers); {
		case rank >= listerCount && scope == scopeAll:
			t.index.updateKey(key, nil)
		case rank < listerCount && (scope == scopeAll || t.basis.isAssigned(key) || t.index.containsKey(key)):
			t.evaluateKey(key, rank > 0)
		}
	})
}

func (t *Tracker) evaluateKey(key placement.KeyID, isBackup bool) {
	record, err := t.Records.GetRecord(key)
	if err != nil {
		return // The replica has stopped, and the next life scans all keys.
	}
	clusterMap, uptime, sites := t.basis.clusterMap, time.Since(t.startedAt), &t.otherSites[key.GetRange()]
	var due []dueEntry
	for value := range record.Committed.State.AllWrites() {
		entry := dueEntry{writeID: value.WriteID, foundAt: uptime, isBackup: isBackup}
		if isBackup {
			entry.listableAt = uptime + backupDelay
		}
		for stripe, location := range value.Locations {
			*sites |= location.OtherSites
			entry.groups[stripe] = location.GetHolder()
		}
		for group := range value.AllOtherGroups(clusterMap.GetPrimaries(key)) {
			if clusterMap.HasGroup(group) {
				*sites = sites.Add(clusterMap.GetSite(group))
			}
		}
		if result := t.evaluateValue(&t.basis, key, value); result.isDue {
			entry.holderCount = uint8(result.holderCount)
			due = append(due, entry)
		}
	}
	t.index.updateKey(key, due)
}

// evaluateValue leaves a write to its assigned group, unless it is due only by the bindings of this one.
func (t *Tracker) evaluateValue(e *evaluator, key placement.KeyID, value *register.Value) exposure {
	bindings, isAssigned := t.Records.GetBindings(value.WriteID), e.isAssigned(key)
	if !isAssigned && (!hasBinding(bindings) || e.computeExposure(key, value, replica.Bindings{}).isDue) {
		return exposure{}
	}
	return e.computeExposure(key, value, bindings)
}

// GetBacklog returns the due writes that the node has found so far.
func (t *Tracker) GetBacklog() Backlog { return t.index.getBacklog(time.Since(t.startedAt)) }

// HandleTake answers request, with the writes whose paths isVisible accepts.
func (t *Tracker) HandleTake(request *TakeRequest, isVisible func(path string) bool) (*Page, error) {
	t.mutex.Lock()
	if len(request.Table) > 0 {
		t.table, t.tableDigest = request.Table.inheritGroups(t.table), request.TableDigest
	}
	t.recordUnavailableGroups(request.UnavailableGroups)
	needsTable := t.table == nil || t.tableDigest != request.TableDigest
	t.mutex.Unlock()
	if needsTable {
		return &Page{NeedsTable: true}, nil
	}
	names, isStalled := t.index.takeWrites(request, t.Map.Get(), time.Since(t.startedAt))
	writes, err := t.listDueWrites(names, isVisible)
	return &Page{IsStalled: isStalled, DueCount: uint32(t.index.countWrites()), Writes: writes}, err
}

// recordUnavailableGroups needs t.mutex. The delay keeps an epoch change from causing a scan.
func (t *Tracker) recordUnavailableGroups(groups []placement.GroupID) {
	previous := t.unavailableSince
	t.unavailableSince, t.downGroups = map[placement.GroupID]time.Time{}, nil
	for _, group := range groups {
		t.unavailableSince[group] = cmp.Or(previous[group], time.Now())
	}
	for group, since := range t.unavailableSince {
		if time.Since(since) >= deathDelay {
			t.downGroups = append(t.downGroups, group)
		}
	}
}

// HandleConfirm answers request, with the writes whose paths isVisible accepts.
func (t *Tracker) HandleConfirm(request *ConfirmRequest, isVisible func(path string) bool) (*Page, error) {
	var names []sharing.WriteName
	for _, write := range request.Writes {
		names = append(names, sharing.WriteName{Key: t.Map.HashPath(write.Path), WriteID: write.WriteID})
	}
	writes, err := t.listDueWrites(names, isVisible)
	return &Page{Writes: writes}, err
}

func (t *Tracker) listDueWrites(
	names []sharing.WriteName,
	isVisible func(path string) bool,
) (writes []DueWrite, err error) {
	current, isReady := t.getEvaluator()
	if !isReady {
		return nil, nil
	}
	for _, name := range names {
		record, err := t.Records.GetRecord(name.Key)
		if err != nil {
			return nil, fmt.Errorf("list the writes with retired holders: %w", err)
		}
		value := record.Committed.State.FindWrite(name.WriteID)
		if value == nil {
			continue
		}
		if result := t.evaluateValue(&current, name.Key, value); result.isDue && isVisible(record.Path) {
			write := refresh.ListedWrite{Path: record.Path, WriteID: value.WriteID}
			writes = append(writes, DueWrite{write, uint8(result.holderCount)})
		}
	}
	return writes, nil
}
