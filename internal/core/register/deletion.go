package register

import (
	"cmp"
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

// HasSecret reports whether the items of v must be kept. It includes a soft-deleted value.
func (v *Value) HasSecret() bool { return v.IsReadable() || v.IsSoftDeleted() }

// IsReadable reports whether reads and listings return the secret of v.
func (v *Value) IsReadable() bool { return v.Version != 0 && v.DeletedAt == 0 }

// IsSoftDeleted reports whether v is deleted and can be restored.
func (v *Value) IsSoftDeleted() bool { return v.Version != 0 && v.Deletion == DeletionSoft }

// applyDelete never weakens a deletion, and never extends a retention time.
func (v *Value) applyDelete(command *Command) {
	switch {
	case v.IsReadable():
		v.DeletedAt, v.Deletion = max(command.IssuedAt, 1), command.Deletion
		if v.Deletion == DeletionSoft {
			v.RetainedUntil = command.RetainedUntil
		}
	case v.Version != 0 && command.Deletion == DeletionPurged:
		v.Deletion, v.RetainedUntil = DeletionPurged, 0
	case v.IsSoftDeleted() && command.Deletion != DeletionSoft:
		v.Deletion, v.RetainedUntil = DeletionErased, 0
	}
}

// applyExpiry needs no decision. A repeated command can only match a soft deletion of the
// same version whose retention time has also passed.
func (v *Value) applyExpiry(command *Command) {
	if v.IsSoftDeleted() && v.Version == command.ExpectedVersion && v.RetainedUntil == command.RetainedUntil &&
		command.IssuedAt >= v.RetainedUntil {
		v.Deletion, v.RetainedUntil = DeletionErased, 0
	}
}

// NewExpiry returns the [CommandExpire] of the soft deletion of v. now is the issuer's wall clock.
func (v *Value) NewExpiry(now Timestamp) Command {
	return Command{Kind: CommandExpire, IssuedAt: now, ExpectedVersion: v.Version, RetainedUntil: v.RetainedUntil}
}

// minClockCount is the number of voters whose clocks must confirm an expiry. It exceeds one
// group, so that the wrong time source of one site erases nothing early.
const minClockCount = placement.GroupSize + 1

// overridingClockCount is the number of voters whose clocks expire a deletion although the proposer's
// clock is behind. It exceeds two groups.
const overridingClockCount = 2*placement.GroupSize + 1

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

// getQuorumTime returns the latest time that minClockCount clocks have reached, or 0 if there are
// fewer. In a write quorum, one group moves it in neither direction.
func (c voterClocks) getQuorumTime() Timestamp {
	if len(c) < minClockCount {
		return 0
	}
	return c[len(c)-minClockCount]
}

// startRetention counts the Retention of a soft delete from quorumTime, because the same clocks end it.
func (m *Command) startRetention(quorumTime Timestamp) {
	if m.Retention != 0 {
		m.RetainedUntil = cmp.Or(quorumTime, m.IssuedAt) + m.Retention
	}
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
