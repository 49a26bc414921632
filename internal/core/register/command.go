package register

import (
	"bytes"
	"slices"

	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/sharing"
)

// Bounds on [State.Decisions]. They trade the size of a hot key's state against
// the time for which a retry can learn its outcome; safety holds for any values.
const (
	minDecisionCount = 4
	// Beyond plainDecisionCount, a state keeps only those of the last decisionRetention, and none of a fast clock.
	plainDecisionCount           = 2048
	maxDecisionCount             = 8192
	decisionRetention  Timestamp = 3_000_000
	// maxClockCorrection bounds the effect of fast clocks of the voters on the retention.
	maxClockCorrection Timestamp = 60_000_000
)

// CommandKind selects the effect of a [Command].
type CommandKind uint8

const (
	// CommandFence prevents every command born at or before Birth from applying.
	// With a zero Birth it changes nothing and only resolves older ballots. A proposer
	// exceeds IssuedAt only up to the birth of an item that two voters hold as abandoned.
	CommandFence CommandKind = iota
	// CommandPut makes WriteID the next version. Its 28 items must be durable.
	CommandPut
	// CommandDelete gives Versions the kind Deletion. Without Versions, a soft delete acts on the
	// latest version, and any other on all. A purge also removes the history and the custom metadata.
	CommandDelete
	// CommandEndHandoff records that Stripe of WriteID is durable in its primary group,
	// if the location of the stripe still equals that in Locations. [Value.NewHandoffEnd] creates it.
	CommandEndHandoff
	// CommandRefresh replaces the items of PreviousWriteID by those of WriteID, which
	// must be durable, and keeps the version. It conflicts unless a version has PreviousWriteID.
	CommandRefresh
	// CommandMove replaces the location of Stripe of WriteID by Target, if the locations
	// still equal Locations. [PlanMove] creates it.
	CommandMove
	// CommandUndelete makes the soft-deleted ones of Versions readable. Without Versions it acts on the
	// latest version, and conflicts if that has no items.
	CommandUndelete
	// CommandExpire erases the latest version if it is ExpectedVersion and soft-deleted until RetainedUntil,
	// and each replaced version that is due by then. It has no effect if IssuedAt or the voters' clocks
	// are before RetainedUntil. [State.NewNextExpiry] creates it.
	CommandExpire
	// CommandConfigure applies Change to the settings and the custom metadata, and creates no version.
	CommandConfigure
	commandKindCount
)

// IsMaintenance reports whether a node may ask for a command of kind k. Such a command changes no
// readable value, needs no decision, and may apply more than once.
func (k CommandKind) IsMaintenance() bool {
	return k == CommandFence || k == CommandEndHandoff || k == CommandMove || k == CommandExpire
}

// Command is a request to change a register. It contains no item.
type Command struct {
	Kind CommandKind
	// WriteID is random and also identifies a delete.
	WriteID sharing.WriteID
	Birth   Timestamp
	// IssuedAt is the client's wall clock, which users see in metadata.
	IssuedAt        Timestamp
	HasCondition    bool
	ExpectedVersion uint64
	RequiredState   RequiredState
	// RequiredRevision, unless nil, makes the command conflict with any other [Value.Revision].
	RequiredRevision *Revision
	// RollbackTarget, unless 0, makes the command the [Value.Rollback] of that target time.
	RollbackTarget  Timestamp
	Locations       Locations
	Stripe          uint8
	PreviousWriteID sharing.WriteID
	Target          StripeLocation
	Deletion        Deletion
	RetainedUntil   Timestamp
	// Retention, in microseconds, makes the proposer of a soft delete set RetainedUntil.
	Retention Timestamp
	// VersionLimit, unless 0, is 1 above a version that was chosen while the command's caller still
	// waited. The command is superseded once [Value.CheckedVersion] reaches it. A successful
	// check-and-set therefore settles every write that returned before it began, whatever the clocks.
	VersionLimit uint64
	// Policy belongs to a put or a [CommandConfigure].
	Policy Policy
	// ImportedVersion, unless 0, is the version that a put creates. It must exceed the latest one.
	// ImportedAt, unless 0, is the creation time of the new version.
	ImportedVersion uint64
	ImportedAt      Timestamp
	// Versions selects the versions of a delete or undelete. Absent ones are ignored.
	Versions []uint64
	Change   SettingsChange
	// voterTime, unless 0, is the time of the voters' clocks in the ballot that applies the command.
	voterTime Timestamp
	// timeError is the [Value.TimeError] of voterTime.
	timeError Timestamp
	// retentionStart is at least voterTime. See [voterClocks.setCommandTimes].
	retentionStart Timestamp
	// firstBatchVersion, unless 0, is the lowest version that the ballot which applies the command can create.
	firstBatchVersion uint64
	// ownsDecisions is true if no other state shares the spare capacity of the decisions to which the command applies.
	ownsDecisions bool
	// WaitsForLateHomes makes the [Writer] of a put ignore reply time estimates. It is not sent.
	WaitsForLateHomes bool
}

// Code implements [codec.Message].
func (m *Command) Code(c *codec.Codec) {
	codec.Index(c, &m.Kind, commandKindCount)
	c.Array(m.WriteID[:])
	codec.Uint(c, &m.Birth)
	codec.Uint(c, &m.IssuedAt)
	c.Bool(&m.HasCondition)
	codec.Uint(c, &m.ExpectedVersion)
	codec.Index(c, &m.RequiredState, requiredStateCount)
	codec.Optional(c, &m.RequiredRevision, (*Revision).Code)
	codec.Uint(c, &m.RollbackTarget)
	codec.Uint(c, &m.VersionLimit)
	m.Locations.Code(c)
	codec.Index(c, &m.Stripe, placement.StripeCount)
	if m.Kind == CommandRefresh {
		c.Array(m.PreviousWriteID[:])
	}
	if m.Kind == CommandMove {
		m.Target.Code(c)
	}
	if m.Kind == CommandDelete || m.Kind == CommandExpire {
		codec.Index(c, &m.Deletion, deletionCount)
		codec.Uint(c, &m.RetainedUntil)
		codec.Uint(c, &m.Retention)
	}
	if m.Kind == CommandDelete || m.Kind == CommandUndelete {
		codec.List(c, &m.Versions, func(version *uint64, c *codec.Codec) { codec.Uint(c, version) })
		c.Require(len(m.Versions) <= MaxListedVersionCount)
	}
	if m.Kind == CommandPut {
		m.Policy.Code(c)
		codec.Index(c, &m.ImportedVersion, MaxImportedVersion+1)
		codec.Uint(c, &m.ImportedAt)
	}
	if m.Kind == CommandConfigure {
		m.Policy.Code(c)
		m.Change.Code(c)
	}
}

// IsEmptyFence reports whether m is the command that changes nothing, by which a reader resolves ballots.
func (m *Command) IsEmptyFence() bool {
	return m.Kind == CommandFence && bytes.Equal(codec.Encode(m), codec.Encode(&Command{Kind: CommandFence}))
}

// limitFence keeps a node that asks for a fence from blocking later writes.
func (m *Command) limitFence(abandonedBirth Timestamp) {
	if m.Kind == CommandFence {
		m.Birth = min(m.Birth, max(m.IssuedAt, abandonedBirth))
	}
}

// Status is the result of a command.
type Status uint8

const (
	// StatusUnavailable means that the command did not and will not take effect.
	StatusUnavailable Status = iota
	// StatusIndeterminate means that the command may take effect.
	StatusIndeterminate
	// StatusApplied means that the command took effect.
	StatusApplied
	// StatusConflict means that the command's condition failed.
	StatusConflict
	// StatusFenced means that the command can no longer apply. An earlier attempt
	// may have applied it.
	StatusFenced
	// StatusSuperseded means that the command never applied, and never will with its VersionLimit.
	StatusSuperseded
	// StatusUnverified means that the command applied, but that its items are lost or may be. A [Writer] reports
	// it as StatusIndeterminate.
	StatusUnverified
	statusCount
)

// Outcome is the result of a command with the version at its linearization point.
type Outcome struct {
	Status  Status
	Version uint64
}

// Apply changes s by command and returns the outcome that holds once s is chosen.
func (s *State) Apply(command *Command) Outcome {
	switch command.Kind {
	case CommandFence:
		s.Fence = max(s.Fence, command.Birth)
	case CommandEndHandoff:
		s.updateWrite(command.WriteID, func(value *Value) {
			if location := &value.Locations[command.Stripe]; *location == command.Locations[command.Stripe] {
				location.endHandoff()
			}
		})
	case CommandMove:
		s.updateWrite(command.WriteID, func(value *Value) {
			if value.Locations == command.Locations {
				value.Locations[command.Stripe] = command.Target
			}
		})
	case CommandExpire:
		s.applyExpiry(command)
	default:
		return s.applyOnce(s.Puts.updatePolicy(command))
	}
	return Outcome{Status: StatusApplied, Version: s.Version}
}

func (s *State) applyOnce(command *Command) Outcome {
	decision, isDecided := s.findDecision(command.WriteID)
	if !isDecided {
		if command.Birth <= s.Fence {
			return Outcome{Status: StatusFenced}
		}
		isConflict := s.hasConflict(command) || command.Kind == CommandRefresh && !s.HasWrite(command.PreviousWriteID)
		switch {
		case isConflict:
		case command.VersionLimit != 0 && s.CheckedVersion >= command.VersionLimit:
			return Outcome{Status: StatusSuperseded}
		case command.Kind == CommandRefresh:
			s.applyRefresh(command)
		default:
			s.applyChange(command)
		}
		now := command.getDecisionTime()
		decision = Decision{
			Tag: getTag(command.WriteID), Birth: max(command.Birth, now),
			Version: s.getComparedVersion(command), IsConflict: isConflict,
		}
		if !command.ownsDecisions {
			s.Decisions = slices.Clip(s.Decisions)
		}
		s.recordDecision(decision, now)
	}
	switch {
	case decision.IsConflict:
		return Outcome{Status: StatusConflict, Version: decision.Version}
	case decision.IsUnverified:
		return Outcome{Status: StatusUnverified, Version: decision.Version}
	default:
		return Outcome{Status: StatusApplied, Version: decision.Version}
	}
}

// getDecisionTime returns the voters' time, at most maxClockCorrection after the birth of m. A decision is then
// old only if the voters and the client agree, so no fast clock on either side evicts those of other commands.
func (m *Command) getDecisionTime() Timestamp {
	if m.voterTime == 0 {
		return m.Birth
	}
	return min(m.voterTime, m.Birth+maxClockCorrection)
}

// recordDecision appends decision, and moves the decisions that are old at now behind the fence. It keeps
// the last old one, whose version shows a more recent command that the evicted ones precede it.
func (s *State) recordDecision(decision Decision, now Timestamp) {
	kept := s.Decisions
	for len(kept) >= maxDecisionCount ||
		len(kept) >= plainDecisionCount && max(kept[0].Birth, kept[1].Birth) > now+decisionRetention ||
		len(kept) >= minDecisionCount && max(kept[0].Birth, kept[1].Birth)+decisionRetention < now {
		s.Fence = max(s.Fence, kept[0].Birth)
		kept = kept[1:]
	}
	kept = append(kept, decision)
	s.Decisions = kept
}
