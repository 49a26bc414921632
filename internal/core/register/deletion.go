package register

import (
	"cmp"
	"math"
	"slices"

	"github.com/wayward-custody/sharevault/internal/core/placement"
)

// Deletion is the kind of a deleted [Value].
type Deletion uint8

const (
	// DeletionErased has no items: its soft deletion has ended, or it predates soft deletion.
	DeletionErased Deletion = iota
	// DeletionSoft keeps the items, so that [CommandUndelete] can make them readable again.
	DeletionSoft
	// DeletionDestroyed has no items, and was not soft-deleted when it lost them.
	DeletionDestroyed
	// DeletionPurged has no items, and the HTTP API reports no metadata for it.
	DeletionPurged
	deletionCount
)

// EndedDeletions holds the voters' times of the soft deletions of a version that an undelete has ended. It is zero
// if there is none. The version was deleted from LastAt until EndedAt, and at unknown times from FirstAt until LastAt.
type EndedDeletions struct{ FirstAt, LastAt, EndedAt Timestamp }

// HasSecret reports whether the items of v must be kept. It includes a soft-deleted value, and no lost one.
func (v *Value) HasSecret() bool { return !v.IsErased() && !v.IsLost }

// IsErased reports whether v was never written, or is deleted and cannot be restored.
func (v *Value) IsErased() bool { return !v.IsReadable() && !v.IsSoftDeleted() }

// IsReadable reports whether v is written and not deleted. Listings then show it, and reads return it unless it is lost.
func (v *Value) IsReadable() bool { return v.Version != 0 && v.DeletedAt == 0 }

// IsSoftDeleted reports whether v is deleted and can be restored.
func (v *Value) IsSoftDeleted() bool { return v.Version != 0 && v.Deletion == DeletionSoft }

func (s *State) applyDelete(command *Command) {
	isSoft, isPurge := command.Deletion == DeletionSoft, command.Deletion == DeletionPurged
	s.updateVersions(func(v *Value) {
		if isPurge || slices.Contains(command.Versions, v.Version) ||
			len(command.Versions) == 0 && (!isSoft || v == &s.Value) {
			if v.markDeleted(command); !isSoft {
				s.DestroyedVersion = max(s.DestroyedVersion, v.Version)
			}
		}
	})
	if s.IsErased() {
		s.restartPinnedRetention(command.getRetentionStart())
	}
	// A backup may still hold a named version that the register no longer retains.
	for _, version := range command.Versions {
		if !isSoft && version <= s.Version {
			s.DestroyedVersion = max(s.DestroyedVersion, version)
		}
	}
	if isPurge {
		s.History, s.CustomMetadata = History{DestroyedVersion: s.DestroyedVersion}, ""
	}
	if isPurge || !isSoft && len(command.Versions) == 0 {
		s.ClearedVersion = s.Version
	}
	if !isSoft {
		s.DestroyedAt = cmp.Or(command.voterTime, command.IssuedAt)
	}
}

func (s *State) applyUndelete(command *Command) {
	s.updateVersions(func(v *Value) {
		isSelected := slices.Contains(command.Versions, v.Version) || len(command.Versions) == 0 && v == &s.Value
		if isSelected && v.IsSoftDeleted() {
			v.EndedDeletions = EndedDeletions{
				FirstAt: cmp.Or(v.EndedDeletions.FirstAt, v.DeletedAt), LastAt: v.DeletedAt,
				EndedAt: cmp.Or(command.voterTime, command.IssuedAt),
			}
			v.DeletedAt, v.Deletion, v.RetainedUntil = 0, DeletionErased, 0
			v.TimeError = max(v.TimeError, command.timeError)
		}
	})
}

// markDeleted never weakens a deletion, and never extends a retention time.
func (v *Value) markDeleted(command *Command) {
	switch {
	case v.IsReadable():
		v.DeletedAt, v.Deletion = cmp.Or(command.voterTime, command.IssuedAt, 1), command.Deletion
		v.TimeError = max(v.TimeError, command.timeError)
		if v.Deletion == DeletionSoft {
			v.RetainedUntil = command.RetainedUntil
		}
	case v.Version != 0 && command.Deletion == DeletionPurged:
		v.Deletion, v.RetainedUntil = DeletionPurged, 0
	case v.IsSoftDeleted() && command.Deletion != DeletionSoft:
		v.Deletion, v.RetainedUntil = DeletionErased, 0
	}
}

// applyExpiry needs no decision. A repeated command can only match a version whose time has also passed.
func (s *State) applyExpiry(command *Command) {
	if command.IssuedAt < command.RetainedUntil {
		return
	}
	var kept []RetainedVersion
	for _, version := range s.Retained {
		if version.ExpiresAt > command.RetainedUntil || s.IsPinned(&version) || s.Predecessors.awaitsProof(&version) {
			kept = append(kept, version)
		} else {
			s.Predecessors.addEvicted(&version)
		}
	}
	s.Retained = kept
	s.updateVersions(func(v *Value) {
		isSelected := v != &s.Value || v.Version == command.ExpectedVersion && v.RetainedUntil == command.RetainedUntil
		if isSelected && v.IsSoftDeleted() && v.RetainedUntil <= command.RetainedUntil {
			v.Deletion, v.RetainedUntil = DeletionErased, 0
		}
	})
	s.removeEndedPredecessors()
}

// NewExpiry returns the [CommandExpire] of the soft deletion of v. now is the issuer's wall clock.
func (v *Value) NewExpiry(now Timestamp) Command {
	return Command{Kind: CommandExpire, IssuedAt: now, ExpectedVersion: v.Version, RetainedUntil: v.RetainedUntil}
}

// FindNextExpiry returns the earliest time at which a [CommandExpire] erases a write of s, or at which its
// ballot is to check an unverified put again.
func (s *State) FindNextExpiry() (dueAt Timestamp, isFound bool) {
	dueAt = math.MaxUint64
	if s.Predecessors.IsUnverified && !s.IsLost {
		dueAt, isFound = s.getRecheckTime(), true
	}
	for value := range s.AllVersions() {
		if value.IsSoftDeleted() {
			dueAt, isFound = min(dueAt, value.RetainedUntil), true
		}
	}
	for index := range s.Retained {
		if version := &s.Retained[index]; !version.IsErased() && !s.IsPinned(version) {
			dueAt, isFound = min(dueAt, version.ExpiresAt), true
		}
	}
	return dueAt, isFound
}

// NewNextExpiry returns the [CommandExpire] for the result of [State.FindNextExpiry].
func (s *State) NewNextExpiry(now Timestamp) Command {
	command := s.NewExpiry(now)
	command.RetainedUntil, _ = s.FindNextExpiry()
	return command
}

// minClockCount is the number of voters whose clocks must confirm an expiry. It exceeds one
// group, so that the wrong time source of one site erases nothing early.
const minClockCount = placement.GroupSize + 1

// overridingClockCount is the number of voters whose clocks expire a deletion although the proposer's
// clock is behind. It exceeds two groups.
const overridingClockCount = 2*placement.GroupSize + 1

// maxPairDisagreement, in microseconds, is the difference that right clocks of a pair can show in one ballot.
const maxPairDisagreement Timestamp = 2_000_000

// voterClocks holds the wall clocks in the promises of one ballot, in ascending order.
type voterClocks []Timestamp

func (p *Proposer) listVoterClocks() voterClocks {
	clocks := make(voterClocks, 0, placement.StripeCount*placement.GroupSize)
	for stripe := range p.grantedPromises {
		for _, vote := range p.grantedPromises[stripe] {
			if vote != nil && vote.WallTime != 0 {
				clocks = append(clocks, vote.WallTime)
			}
		}
	}
	slices.Sort(clocks)
	return clocks
}

// setCommandTimes sets the times by which the ballot applies command, unless there are fewer than minClockCount
// clocks. With three groups, one group moves neither time in any direction.
//
// The two groups of a pair cannot outvote each other. The command's own clock then decides between theirs, but a
// retention starts at the later one, because that clock may share the error of its site. For the same reason, the
// command records their difference as the error of its time.
func (c voterClocks) setCommandTimes(command *Command) {
	if len(c) >= minClockCount {
		// Each of these bounds holds for minClockCount clocks, and so for some right one.
		earliest, latest := c[len(c)-minClockCount], c[minClockCount-1]
		command.voterTime = max(earliest, min(command.IssuedAt, latest))
		command.retentionStart = max(earliest, latest)
		if latest > earliest+maxPairDisagreement {
			command.timeError = latest - earliest
		}
	}
	if command.Retention != 0 {
		command.RetainedUntil = command.getRetentionStart() + command.Retention
	}
}

// getRetentionStart returns the time from which m counts a retention. No single site can lower it.
func (m *Command) getRetentionStart() Timestamp {
	return cmp.Or(m.retentionStart, m.voterTime, m.IssuedAt)
}

// limitExpiry disables a [CommandExpire] unless minClockCount clocks have reached its RetainedUntil.
// With overridingClockCount such clocks, it enables the command whatever its IssuedAt.
func (c voterClocks) limitExpiry(command *Command) {
	if command.Kind != CommandExpire {
		return
	}
	count := 0
	for _, wallTime := range c {
		if wallTime >= command.RetainedUntil {
			count++
		}
	}
	if count < minClockCount {
		command.IssuedAt = 0
	} else if count >= overridingClockCount {
		command.IssuedAt = max(command.IssuedAt, command.RetainedUntil)
	}
}
