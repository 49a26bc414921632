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

// expirySchedule holds the soft-deleted keys of one range.
type expirySchedule struct {
	// dueAt is the wall time at which this node next asks for the expiry of a key.
	dueAt map[placement.KeyID]register.Timestamp
	// earliest is at most the lowest value in dueAt.
	earliest register.Timestamp
}

func addDuration(timestamp register.Timestamp, duration time.Duration) register.Timestamp {
	return max(timestamp, timestamp+register.Timestamp(duration.Microseconds()))
}

// scheduleExpiry records the committed value of key, whose range is locked.
func (r *Replica) scheduleExpiry(keys *keyRange, key placement.KeyID, value *register.Value) {
	schedule := &keys.expiries
	if !value.IsSoftDeleted() {
		if delete(schedule.dueAt, key); len(schedule.dueAt) == 0 {
			schedule.dueAt = nil
		}
		return
	}
	if schedule.dueAt == nil {
		schedule.dueAt = map[placement.KeyID]register.Timestamp{}
	}
	dueAt := addDuration(value.RetainedUntil, r.getResolverDelay(key))
	// The commit of an expiry that too few clocks confirmed must not cancel the wait for the next attempt.
	if retryAt, isScheduled := schedule.dueAt[key]; isScheduled && r.GetWallTime != nil {
		dueAt = max(dueAt, min(retryAt, addDuration(r.GetWallTime(), resolveInterval)))
	}
	r.needsSweep[key.GetRange()].Store(true)
	schedule.dueAt[key], schedule.earliest = dueAt, min(schedule.earliest, dueAt)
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

// appendExpiries adds resolutions for soft deletions whose retention time has passed, up to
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
		if len(keys.expiries.dueAt) > 0 && r.IsVoter(placement.RangeIndex(index)) {
			due := keys.expiries.listDueKeys(now)
			for _, key := range due[:min(len(due), limit-len(resolutions))] {
				keys.expiries.dueAt[key] = addDuration(now, resolveInterval)
				// A record that cannot be read has already stopped the replica.
				state, err := r.loadKey(keys, key)
				if err == nil {
					command := state.record.Committed.State.NewExpiry(now)
					resolutions = append(resolutions, Resolution{Path: state.record.Path, Command: command})
				}
			}
		}
		keys.mutex.Unlock()
	}
	return resolutions
}
