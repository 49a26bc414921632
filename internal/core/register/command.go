package register

import (
	"slices"

	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/sharing"
)

// Bounds on [State.Decisions]. They trade the size of a hot key's state against
// the time for which a retry can learn its outcome; safety holds for any values.
const (
	minDecisionCount            = 4
	maxDecisionCount            = 2048
	decisionRetention Timestamp = 3_000_000
	// maxClockCorrection bounds the effect of wrong clocks of the voters on the retention.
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
	// CommandDelete gives the current version the kind Deletion.
	CommandDelete
	// CommandEndHandoff records that Stripe of WriteID is durable in its primary group,
	// if the location of the stripe still equals that in Locations. [Value.NewHandoffEnd] creates it.
	CommandEndHandoff
	// CommandRefresh replaces the items of PreviousWriteID by those of WriteID, which
	// must be durable, and keeps the version. It conflicts unless PreviousWriteID is current.
	CommandRefresh
	// CommandMove replaces the location of Stripe of WriteID by Target, if the locations
	// still equal Locations. [PlanMove] creates it.
	CommandMove
	// CommandUndelete makes a soft-deleted version readable. It conflicts if the version has no items.
	CommandUndelete
	// CommandExpire erases the version ExpectedVersion if it is soft-deleted until RetainedUntil,
	// and neither IssuedAt nor the voters' clocks are before that. [Value.NewExpiry] creates it.
	CommandExpire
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
	// voterTime, unless 0, is the time of the voters' clocks in the ballot that applies the command.
	voterTime Timestamp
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
		if location := &s.Locations[command.Stripe]; s.WriteID == command.WriteID && *location == command.Locations[command.Stripe] {
			location.endHandoff()
		}
	case CommandMove:
		if s.WriteID == command.WriteID && s.Locations == command.Locations {
			s.Locations[command.Stripe] = command.Target
		}
	case CommandExpire:
		s.applyExpiry(command)
	default:
		return s.applyOnce(command)
	}
	return Outcome{Status: StatusApplied, Version: s.Version}
}

func (s *State) applyOnce(command *Command) Outcome {
	decision, isDecided := s.findDecision(command.WriteID)
	if !isDecided {
		if command.Birth <= s.Fence {
			return Outcome{Status: StatusFenced}
		}
		isConflict := s.hasConflict(command) || command.Kind == CommandRefresh && !s.IsCurrent(command.PreviousWriteID)
		switch {
		case isConflict:
		case command.VersionLimit != 0 && s.CheckedVersion >= command.VersionLimit:
			return Outcome{Status: StatusSuperseded}
		case command.Kind == CommandRefresh:
			s.OriginalWriteID = s.GetPayloadWriteID()
			s.WriteID, s.RefreshedAt, s.Locations = command.WriteID, max(command.IssuedAt, 1), command.Locations
		case command.Kind == CommandPut:
			s.Value = Value{
				Version: s.Version + 1, WriteID: command.WriteID, CreatedAt: command.IssuedAt, Locations: command.Locations, CheckedVersion: s.CheckedVersion,
			}
			if command.HasCondition {
				s.CheckedVersion = s.Version
			}
		case command.Kind == CommandUndelete:
			s.DeletedAt, s.Deletion, s.RetainedUntil = 0, DeletionErased, 0
		default:
			s.applyDelete(command)
		}
		now := command.getDecisionTime()
		decision = Decision{
			Tag: getTag(command.WriteID), Birth: max(command.Birth, now),
			Version: s.getComparedVersion(command), IsConflict: isConflict,
		}
		s.recordDecision(decision, now)
	}
	if decision.IsConflict {
		return Outcome{Status: StatusConflict, Version: decision.Version}
	}
	return Outcome{Status: StatusApplied, Version: decision.Version}
}

// getDecisionTime returns the voters' time, within maxClockCorrection of the birth of m. A client's wrong
// clock then shortens the retention neither of its own decision nor of others.
func (m *Command) getDecisionTime() Timestamp {
	if m.voterTime == 0 {
		return m.Birth
	}
	return min(max(m.voterTime, m.Birth-min(m.Birth, maxClockCorrection)), m.Birth+maxClockCorrection)
}

// recordDecision appends decision, and moves the decisions that are old at now behind the fence. It keeps
// the last old one, whose version shows a more recent command that the evicted ones precede it.
func (s *State) recordDecision(decision Decision, now Timestamp) {
	kept := s.Decisions
	for len(kept) >= maxDecisionCount ||
		len(kept) >= minDecisionCount && max(kept[0].Birth, kept[1].Birth)+decisionRetention < now {
		s.Fence = max(s.Fence, kept[0].Birth)
		kept = kept[1:]
	}
	s.Decisions = append(slices.Clip(kept), decision)
}
