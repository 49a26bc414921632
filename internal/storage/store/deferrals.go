package store

import (
	"slices"
	"time"
)

// ErasureTag names a set of deferred erasures. Two sets that share a tag only cost earlier writes.
type ErasureTag uint32

// deferralShardCount keeps the search of [Store.ExpediteErasures] below 1,000 entries at 200 deferrals a second.
const deferralShardCount = 256

// deferral is a value that the deferred eraser overwrites by deadline.
type deferral struct {
	owner  *segment
	extent valueExtent
	tag    ErasureTag
	// deadline is the time since [deferralIndex.startTime].
	deadline time.Duration
}

// deferralIndex finds deferred erasures by tag, also while the eraser has taken them from their queue. A restart
// needs none of it, because Open queues every obsolete value as prompt. The store's mutex guards it.
type deferralIndex struct {
	// Each shard is in order of deadline.
	shards    [deferralShardCount][]deferral
	startTime time.Time
	// nextKey and nextTag are those of the last [Store.DeferErasure], if hasNext is true.
	nextKey recordKey
	nextTag ErasureTag
	hasNext bool
}

// DeferErasure gives a value [DeferredErasureDelay], if the next call of [Store.Delete] deletes it. A
// small store usually compacts its segment sooner, which saves a random write.
func (s *Store) DeferErasure(table Table, id ID, tag ErasureTag) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.deferrals.nextKey, s.deferrals.nextTag, s.deferrals.hasNext = recordKey{table, id}, tag, true
}

// ExpediteErasures gives the values that were deferred with tag the delay of any other.
func (s *Store) ExpediteErasures(tag ErasureTag) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	shard := &s.deferrals.shards[tag%deferralShardCount]
	*shard = slices.DeleteFunc(*shard, func(entry deferral) bool {
		if entry.tag == tag && !entry.owner.isObsolete {
			s.erasers[urgencyPrompt].queueErasure(entry.owner, entry.extent)
		}
		return entry.tag == tag
	})
}

// addDeferral records the erasure for which [Store.DeferErasure] was last called, and drops those of its
// shard that have ended.
func (i *deferralIndex) addDeferral(owner *segment, extent valueExtent) {
	if i.startTime.IsZero() {
		i.startTime = time.Now()
	}
	shard, now := i.shards[i.nextTag%deferralShardCount], time.Since(i.startTime)
	for len(shard) > 0 && (shard[0].deadline < now || shard[0].owner.isObsolete) {
		shard[0], shard = deferral{}, shard[1:]
	}
	i.shards[i.nextTag%deferralShardCount] = append(shard, deferral{owner, extent, i.nextTag, now + DeferredErasureDelay})
}
