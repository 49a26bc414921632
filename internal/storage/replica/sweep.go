package replica

import (
	"bytes"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/register"
)

// These timers decide only when a node asks for a new ballot. What that ballot
// chooses decides whether an item is erased.
const (
	// cacheTime is how long a settled key stays decoded in memory.
	cacheTime = 500 * time.Millisecond
	// ballotTimeout is the age at which an unresolved ballot counts as abandoned.
	ballotTimeout = 4 * time.Second
	// itemTimeout is the age at which an undecided item counts as abandoned.
	itemTimeout = 15 * time.Second
	// resolverStagger separates the attempts of a key's 40 voters. It exceeds the
	// time of a ballot, so that one attempt usually settles the key for all.
	resolverStagger = 500 * time.Millisecond
	// resolveInterval is the least time between one node's attempts for a key.
	resolveInterval = 10 * time.Second
)

// Resolution asks for a ballot that settles a key whose writer seems dead, or that ends an
// expired version.
type Resolution struct {
	Path    string
	Command register.Command
}

// Sweep erases retired items and drops settled keys from memory. It returns up to
// limit resolutions to run now, and the number of keys that are overdue.
func (r *Replica) Sweep(limit int) (resolutions []Resolution, overdueCount int) {
	now := r.GetTime()
	r.eraseRetiredItems(now)
	rangeOrder := slices.DeleteFunc(r.drawRangeOrder(now), func(index int) bool { return !r.needsSweep[index].Load() })
	for _, index := range rangeOrder {
		keys := &r.ranges[index]
		keys.mutex.Lock()
		var due []*keyState
		keys.peakActiveCount = max(keys.peakActiveCount, len(keys.active))
		for key, state := range keys.active {
			if state.record.IsSettled() && len(state.undecided) == 0 {
				if now-state.changedAt > cacheTime {
					delete(keys.active, key)
				}
			} else if _, isOverdue := r.getResolution(state, now); isOverdue {
				due = append(due, state)
			}
		}
		keys.shrinkActiveMap()
		if len(keys.active) == 0 && keys.expiries.isEmpty() {
			r.needsSweep[index].Store(false)
		}
		// Map order is random; a seeded simulation needs a fixed one.
		slices.SortFunc(due, func(a, b *keyState) int { return bytes.Compare(a.key[:], b.key[:]) })
		overdueCount += len(due)
		for _, state := range due {
			if now >= state.resolveAt && len(resolutions) < limit && r.IsReady() {
				resolution, _ := r.getResolution(state, now)
				resolutions, state.resolveAt = append(resolutions, resolution), now+resolveInterval
			}
		}
		keys.mutex.Unlock()
	}
	return r.appendExpiries(resolutions, limit, rangeOrder), overdueCount
}

// drawRangeOrder returns the indexes of all ranges, in an order that is pseudorandom in the node and
// now. The keys of a backlog are due at all their voters, which would select the same ones in a
// common order.
func (r *Replica) drawRangeOrder(now time.Duration) []int {
	seed := uint64(r.Self.Group)*placement.GroupSize + uint64(r.Self.Member)
	return rand.New(rand.NewPCG(uint64(now), seed)).Perm(len(r.Map.Get().Ranges))
}

// CountEarlierItems returns the number of items that the node stored before it had mapVersion, and
// whose writes may still commit. It omits the items of a current write, which no fence decides.
// Until [Replica.ScanItems] has classified the items of earlier lives, it counts those too.
func (r *Replica) CountEarlierItems(mapVersion uint64) (itemCount int) {
	if !r.hasScannedItems.Load() {
		itemCount = r.Storage.Count(TableItems)
	}
	for index := range r.ranges {
		keys := &r.ranges[index]
		keys.mutex.Lock()
		for _, state := range keys.active {
			for _, item := range state.undecided {
				if item.mapVersion < mapVersion && !state.record.Committed.State.HasWrite(item.header.WriteID) {
					itemCount++
				}
			}
		}
		keys.mutex.Unlock()
	}
	return itemCount
}

// HasUndecidedItem reports whether the node stored an item of key at least minAge ago, whose write
// may still commit. The items of earlier lives may have any age, and any key until
// [Replica.ScanItems] has classified them.
func (r *Replica) HasUndecidedItem(key placement.KeyID, minAge time.Duration) bool {
	if !r.hasScannedItems.Load() {
		return true
	}
	keys := r.lockRange(key)
	defer keys.mutex.Unlock()
	state := keys.active[key]
	return state != nil && slices.ContainsFunc(state.undecided, func(item undecidedItem) bool {
		return r.mayHaveAge(&item, minAge) && !state.record.Committed.State.HasWrite(item.header.WriteID)
	})
}

func (r *Replica) mayHaveAge(item *undecidedItem, minAge time.Duration) bool {
	return item.isFromEarlierLife || r.GetTime()-item.storedAt >= minAge
}

// HasUndecidedWrite reports whether the node has an item with a birth before limit, stored at least minAge
// ago, whose write may still commit. It is true until [Replica.ScanItems] has classified the items of earlier lives.
// It omits the known paths that isVisible rejects.
func (r *Replica) HasUndecidedWrite(limit register.Timestamp, minAge time.Duration, isVisible func(path string) bool) bool {
	isFound := !r.hasScannedItems.Load()
	for index := 0; index < len(r.ranges) && !isFound; index++ {
		keys := &r.ranges[index]
		keys.mutex.Lock()
		for _, state := range keys.active {
			if path := state.record.Path; path != "" && !isVisible(path) {
				continue
			}
			for _, item := range state.undecided {
				isFound = isFound || item.header.Birth < limit && r.mayHaveAge(&item, minAge) && !state.record.Committed.State.HasWrite(item.header.WriteID)
			}
		}
		keys.mutex.Unlock()
	}
	return isFound
}

// minShrunkKeyCount is the peak size above which an active map is worth replacing.
const minShrunkKeyCount = 32

// shrinkActiveMap replaces a mostly empty map. A Go map keeps the memory of its peak
// size, and each sweep would iterate over all of it.
func (k *keyRange) shrinkActiveMap() {
	if k.peakActiveCount > minShrunkKeyCount && len(k.active) < k.peakActiveCount/4 {
		k.active, k.peakActiveCount = maps.Collect(maps.All(k.active)), len(k.active)
	}
}

// getResolverDelay returns the time by which this node follows the first voter that resolves key.
func (r *Replica) getResolverDelay(key placement.KeyID) time.Duration {
	stripe, _ := r.Map.FindStripe(key, r.Self.Group)
	rank := (int(r.Self.Member)*placement.StripeCount + stripe + 1 + int(key[5])) % (placement.GroupSize * placement.StripeCount)
	return time.Duration(rank) * resolverStagger
}

func (r *Replica) getResolution(state *keyState, now time.Duration) (resolution Resolution, isOverdue bool) {
	now -= r.getResolverDelay(state.key)
	isOverdue = !state.record.IsSettled() && now-state.floorChangedAt > ballotTimeout
	birth := state.getAbandonedBirth(now)
	resolution = Resolution{Path: state.record.Path, Command: register.Command{Kind: register.CommandFence, Birth: birth}}
	// An item is no reason to preempt a ballot in progress: its 28 holders
	// would preempt each other's ballots without end.
	isOverdue = isOverdue || birth != 0 && state.record.IsSettled()
	// An item without a record has no known path until a peer's record arrives.
	return resolution, isOverdue && resolution.Path != ""
}

// getAbandonedBirth returns the highest birth of the items that have been undecided for itemTimeout, or 0.
func (s *keyState) getAbandonedBirth(now time.Duration) (birth register.Timestamp) {
	for _, item := range s.undecided {
		if now-item.storedAt > itemTimeout {
			birth = max(birth, item.header.Birth)
		}
	}
	return birth
}

// GetFloorHint returns the time of the highest ballot that the node knows for path, or 0.
func (r *Replica) GetFloorHint(path string) register.Timestamp {
	record, _ := r.GetRecord(r.Map.HashPath(path)) // An unreadable record has stopped the replica.
	return record.GetFloor().Time
}
