package replica

import (
	"bytes"
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/register"
)

// expirySchedule holds the keys of one range that have a write with an expiry time. That includes most keys
// of a busy cluster, so a key has only a [deferredExpiry] until its time.
type expirySchedule struct {
	// dueAt is the wall time at which this node next asks for the expiry of a key that is not in deferred.
	dueAt map[placement.KeyID]register.Timestamp
	// earliest is at most the lowest value in dueAt.
	earliest register.Timestamp
	// deferred is nil if deferredCount is 0.
	deferred      *[BucketsPerRange]deferredExpiries
	deferredCount int
	// deferredSeconds is at most the lowest second in deferred. It saves a sweep the visit of each bucket.
	deferredSeconds uint32
}

func (s *expirySchedule) isEmpty() bool { return len(s.dueAt)+s.deferredCount == 0 }

func addDuration(timestamp register.Timestamp, duration time.Duration) register.Timestamp {
	return max(timestamp, timestamp+register.Timestamp(duration.Microseconds()))
}

// scheduleExpiry records that the committed state of key, whose range is locked, changes from previous to current.
func (r *Replica) scheduleExpiry(keys *keyRange, key placement.KeyID, previous, current *register.State) {
	schedule := &keys.expiries
	previousExpiry, hadExpiry := previous.FindNextExpiry()
	expiry, hasExpiry := current.FindNextExpiry()
	if hadExpiry == hasExpiry && previousExpiry == expiry {
		return // The commit of an expiry that too few clocks confirmed must not cancel the wait for the next attempt.
	}
	if _, isDue := schedule.dueAt[key]; isDue {
		if delete(schedule.dueAt, key); len(schedule.dueAt) == 0 {
			schedule.dueAt = nil
		}
	} else if hadExpiry {
		schedule.removeDeferred(key, previousExpiry)
	}
	if hasExpiry {
		schedule.addDeferred(key, expiry)
		r.needsSweep[key.GetRange()].Store(true)
	}
}

// listDueKeys returns the keys that are due at now, earliest first.
func (s *expirySchedule) listDueKeys(now register.Timestamp) (due []placement.KeyID) {
	if now < s.earliest {
		return nil
	}
	s.earliest = math.MaxUint64
	for key, dueAt := range s.dueAt {
		s.earliest = min(s.earliest, dueAt)
		if dueAt <= now {
			due = append(due, key)
		}
	}
	slices.SortFunc(due, func(a, b placement.KeyID) int {
		return cmp.Or(cmp.Compare(s.dueAt[a], s.dueAt[b]), bytes.Compare(a[:], b[:]))
	})
	return due
}

// appendExpiries adds resolutions for versions whose retention time has passed, up to
// limit in all. It erases nothing: only a chosen [register.CommandExpire] does.
func (r *Replica) appendExpiries(resolutions []Resolution, limit int, rangeOrder []int) []Resolution {
	if r.GetWallTime == nil || !r.IsReady() {
		return resolutions
	}
	now := r.GetWallTime()
	for _, index := range rangeOrder {
		if len(resolutions) >= limit {
			break
		}
		keys := &r.ranges[index]
		keys.mutex.Lock()
		if !keys.expiries.isEmpty() && r.IsVoter(placement.RangeIndex(index)) {
			r.activateDeferredExpiries(keys, placement.RangeIndex(index), now)
			due := keys.expiries.listDueKeys(now)
			for _, key := range due[:min(len(due), limit-len(resolutions))] {
				keys.expiries.dueAt[key] = addDuration(now, resolveInterval)
				// A record that cannot be read has already stopped the replica.
				state, err := r.loadKey(keys, key)
				if err == nil {
					command := state.record.Committed.State.NewNextExpiry(now)
					resolutions = append(resolutions, Resolution{Path: state.record.Path, Command: command})
				}
			}
		}
		keys.mutex.Unlock()
	}
	return resolutions
}
