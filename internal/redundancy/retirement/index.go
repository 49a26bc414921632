package retirement

import (
	"slices"
	"sync"
	"time"

	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/sharing"
)

const (
	// minListingDelay is the time before a listed write is listed again. It doubles up to
	// maxListingShift times, so that writes whose refresh fails do not hold up the others.
	minListingDelay = 4 * time.Second
	maxListingShift = 7
	// stallDelay exceeds the repair of a full node. A write that is still due this long after its first
	// listing is stalled, and follows all others until its count rises.
	stallDelay = 10 * time.Minute
	// maxRepairWait bounds the time for which a write with at most [DueHolderCount] retired holders yields
	// to the repair of its groups. Its refresh would compete with that repair, and fail while it lacks an item.
	maxRepairWait = 10 * time.Minute
	// backupDelay lets the first lister of a key list it before the second does.
	backupDelay = 10 * time.Second
)

// Backlog summarizes the due writes of one node.
type Backlog struct {
	// WriteCount omits the writes for which another member is the first lister.
	WriteCount     int
	MaxHolderCount int
	// MaxWait starts when this life of the node found the write.
	MaxWait time.Duration
}

// dueEntry is a due write. Its times are uptimes of the node.
type dueEntry struct {
	writeID sharing.WriteID
	// groups hold the stripes.
	groups      [placement.StripeCount]placement.GroupID
	foundAt     time.Duration
	isBackup    bool
	holderCount uint8
	listingHistory
}

// listingHistory covers the listings of a write at one level.
type listingHistory struct {
	firstListedAt, listableAt time.Duration
	listingCount              uint8
}

func (h *listingHistory) isStalled(uptime time.Duration) bool {
	return h.listingCount > 0 && uptime-h.firstListedAt > stallDelay
}

func (h *listingHistory) recordListing(uptime time.Duration) {
	if h.listingCount == 0 {
		h.firstListedAt = uptime
	}
	h.listableAt, h.listingCount = uptime+minListingDelay<<h.listingCount, min(h.listingCount+1, maxListingShift)
}

// dueIndex holds the due writes by their number of retired holders, those of a key latest first. The
// zero value is empty. It is safe for concurrent use.
type dueIndex struct {
	mutex  sync.Mutex
	levels [maxHolderCount + 1]map[placement.KeyID][]dueEntry
	// writeCount counts the entries of levels.
	writeCount int
}

func (d *dueIndex) containsKey(key placement.KeyID) bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for _, entries := range d.levels {
		if _, isPresent := entries[key]; isPresent {
			return true
		}
	}
	return false
}

func (d *dueIndex) countWrites() int {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.writeCount
}

// updateKey replaces the entries of key by due, which it modifies. A write keeps its
// foundAt, and at the same level also its listing delay.
func (d *dueIndex) updateKey(key placement.KeyID, due []dueEntry) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for level, entries := range d.levels {
		for _, previous := range entries[key] {
			d.writeCount--
			index := slices.IndexFunc(due, func(entry dueEntry) bool { return entry.writeID == previous.writeID })
			if index < 0 {
				continue
			}
			if due[index].foundAt = previous.foundAt; due[index].holderCount == previous.holderCount {
				due[index].listingHistory = previous.listingHistory
			}
		}
		if delete(entries, key); len(entries) == 0 {
			d.levels[level] = nil // A map does not shrink.
		}
	}
	for _, entry := range due {
		level := &d.levels[entry.holderCount]
		if *level == nil {
			*level = map[placement.KeyID][]dueEntry{}
		}
		(*level)[key] = append((*level)[key], entry)
	}
	d.writeCount += len(due)
}

// takeWrites returns a page of the writes with the highest priority that request selects at uptime. It has at
// most one of a key, so that their refreshes do not contend.
func (d *dueIndex) takeWrites(
	request *TakeRequest, clusterMap *placement.Map, uptime time.Duration,
) (names []sharing.WriteName, isStalled bool) {
	// A dealer hands off the stripe of one unavailable group, or of two after a failover. That of a removed
	// group awaits its rebuild.
	blockingWeight := uint8(placement.SuspendedStripeCount)
	if clusterMap.SurvivalGoal == placement.GoalRegion {
		blockingWeight++
	}
	var weights [placement.MaxGroupCount]uint8
	for _, group := range request.UnavailableGroups {
		if weights[group] = 1; isRemoved(clusterMap, group) {
			weights[group] = blockingWeight
		}
	}
	var isRepairing, isDamaged [placement.MaxGroupCount]bool
	for _, group := range request.RepairingGroups {
		isRepairing[group] = true
	}
	for _, group := range request.DamagedGroups {
		isDamaged[group] = true
	}
	isBlocked := func(entry *dueEntry, holderCount uint8) bool {
		mayWait := holderCount <= DueHolderCount && uptime-entry.foundAt < maxRepairWait
		var total uint8
		for _, group := range entry.groups {
			group = min(group, placement.MaxGroupCount-1)
			if mayWait && isRepairing[group] || holderCount > DueHolderCount && isDamaged[group] {
				return true
			}
			total += weights[group]
		}
		return total >= blockingWeight
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for _, isStalled = range []bool{false, true} {
		for level := uint8(maxHolderCount); level > 0 && getPriority(level, isStalled) >= request.MinPriority; level-- {
			isListable := func(entry dueEntry) bool {
				return entry.listableAt <= uptime && entry.isStalled(uptime) == isStalled && !isBlocked(&entry, level)
			}
			for key, entries := range d.levels[level] {
				index := slices.IndexFunc(entries, isListable)
				if index < 0 {
					continue
				}
				entries[index].recordListing(uptime)
				if names = append(names, sharing.WriteName{Key: key, WriteID: entries[index].writeID}); len(names) == pageWriteCount {
					break
				}
			}
			if len(names) > 0 {
				return names, isStalled
			}
		}
	}
	return nil, false
}

// getPriority orders the refreshes from the highest result, which is at most maxHolderCount.
func getPriority(holderCount uint8, isStalled bool) uint8 {
	if isStalled {
		return 0
	}
	return holderCount
}

func (d *dueIndex) getBacklog(uptime time.Duration) (backlog Backlog) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for level, entriesByKey := range d.levels {
		for _, entries := range entriesByKey {
			for _, entry := range entries {
				if backlog.MaxHolderCount, backlog.MaxWait = level, max(backlog.MaxWait, uptime-entry.foundAt); !entry.isBackup {
					backlog.WriteCount++
				}
			}
		}
	}
	return backlog
}
