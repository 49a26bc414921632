package replica

import (
	"encoding/binary"
	"math"
	"slices"
	"time"

	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/register"
)

const (
	// maxActivationCount bounds the records that one sweep reads for a locked range.
	maxActivationCount = 64
	// maxDueKeyCount bounds [expirySchedule.dueAt] while no worker runs the expiries.
	maxDueKeyCount = 1024
)

// deferredExpiry names a key of a known bucket by 4 further bytes, and has the second of its next expiry.
type deferredExpiry struct{ keyTag, unixSeconds uint32 }

// deferredExpiries is the multiset of one bucket.
type deferredExpiries struct {
	entries []deferredExpiry
	// earliestSeconds is at most the lowest unixSeconds.
	earliestSeconds uint32
}

func getKeyTag(key placement.KeyID) uint32 { return binary.BigEndian.Uint32(key[2:]) }

func getUnixSeconds(timestamp register.Timestamp) uint32 {
	return uint32(min(timestamp/register.Timestamp(time.Second/time.Microsecond), math.MaxUint32))
}

func (s *expirySchedule) addDeferred(key placement.KeyID, expiry register.Timestamp) {
	if s.deferredCount++; s.deferred == nil {
		s.deferred = new([BucketsPerRange]deferredExpiries)
	}
	bucket, entry := &s.deferred[getBucketIndex(key)], deferredExpiry{getKeyTag(key), getUnixSeconds(expiry)}
	bucket.entries, bucket.earliestSeconds = append(bucket.entries, entry), min(bucket.earliestSeconds, entry.unixSeconds)
	s.deferredSeconds = min(s.deferredSeconds, entry.unixSeconds)
}

func (s *expirySchedule) removeDeferred(key placement.KeyID, expiry register.Timestamp) {
	if s.deferred == nil {
		return
	}
	bucket := &s.deferred[getBucketIndex(key)]
	if index := slices.Index(bucket.entries, deferredExpiry{getKeyTag(key), getUnixSeconds(expiry)}); index >= 0 {
		last := len(bucket.entries) - 1
		bucket.entries[index], bucket.entries = bucket.entries[last], bucket.entries[:last]
		if s.deferredCount--; s.deferredCount == 0 {
			s.deferred = nil
		}
	}
}

// takeDueEntries removes and returns up to limit entries that are due at nowSeconds.
func (e *deferredExpiries) takeDueEntries(nowSeconds uint32, limit int) (due []deferredExpiry) {
	if nowSeconds < e.earliestSeconds || limit <= 0 {
		return nil
	}
	e.earliestSeconds = math.MaxUint32
	e.entries = slices.DeleteFunc(e.entries, func(entry deferredExpiry) bool {
		isTaken := entry.unixSeconds <= nowSeconds && len(due) < limit
		if isTaken {
			due = append(due, entry)
		} else {
			e.earliestSeconds = min(e.earliestSeconds, entry.unixSeconds)
		}
		return isTaken
	})
	return due
}

// activateDeferredExpiries moves keys of the locked range whose second has come to [expirySchedule.dueAt].
func (r *Replica) activateDeferredExpiries(keys *keyRange, index placement.RangeIndex, now register.Timestamp) {
	schedule, nowSeconds := &keys.expiries, getUnixSeconds(now)
	if nowSeconds < schedule.deferredSeconds {
		return
	}
	schedule.deferredSeconds = math.MaxUint32
	limit := min(maxActivationCount, maxDueKeyCount-len(schedule.dueAt))
	for offset := 0; offset < BucketsPerRange && schedule.deferredCount > 0; offset++ {
		bucket := &schedule.deferred[offset]
		due := bucket.takeDueEntries(nowSeconds, limit)
		schedule.deferredSeconds = min(schedule.deferredSeconds, bucket.earliestSeconds)
		if len(due) == 0 {
			continue
		}
		limit, schedule.deferredCount = limit-len(due), schedule.deferredCount-len(due)
		for _, key := range r.ListKeys(Bucket(int(index)*BucketsPerRange + offset)) {
			if slices.ContainsFunc(due, func(entry deferredExpiry) bool { return entry.keyTag == getKeyTag(key) }) {
				r.activateExpiry(keys, key, due)
			}
		}
	}
	if schedule.deferredCount == 0 {
		schedule.deferred = nil
	}
}

// activateExpiry has no effect on a key that only shares its tag with an element of due.
func (r *Replica) activateExpiry(keys *keyRange, key placement.KeyID, due []deferredExpiry) {
	state, err := r.loadKey(keys, key)
	if err != nil {
		return // A record that cannot be read has already stopped the replica.
	}
	expiry, hasExpiry := state.record.Committed.State.FindNextExpiry()
	if !hasExpiry || !slices.Contains(due, deferredExpiry{getKeyTag(key), getUnixSeconds(expiry)}) {
		return
	}
	schedule, dueAt := &keys.expiries, addDuration(expiry, r.getResolverDelay(key))
	if schedule.dueAt == nil {
		schedule.dueAt = map[placement.KeyID]register.Timestamp{}
	}
	schedule.dueAt[key], schedule.earliest = dueAt, min(schedule.earliest, dueAt)
}
