package register

import "github.com/wayward-custody/sharevault/internal/core/codec"

// Revision identifies the state of a path as clients have left it.
//
// Invariant: each applied put, delete, undelete and change of the settings advances it, even one without another
// effect, and nothing else changes it. A command that requires the revision of a read therefore applies only
// if no client has changed any version or setting since. Refreshes, moves and expiries never make it conflict.
type Revision struct {
	// Incarnation is chosen at random by the first change of a path, and never changes. It stays 0 for a path that
	// was first written under a record format below 9.
	Incarnation uint64
	// Number counts the changes under record format 9 and above.
	Number uint64
	// ChangeID is the [Decision.Tag] of the last change. It distinguishes the states that share a Number: that of
	// an unfinished write which a ballot later omits, and those that a forced recovery has lost.
	ChangeID uint64
}

// Code implements [codec.Message].
func (r *Revision) Code(c *codec.Codec) {
	codec.Uint(c, &r.Incarnation)
	codec.Uint(c, &r.Number)
	codec.Uint(c, &r.ChangeID)
}

// Rollback describes the last change that a rollback has made to a path. No purge or eviction removes it.
type Rollback struct {
	// TargetTime is 0 if no rollback has changed the path.
	TargetTime Timestamp
	// Version and IsDeleted describe the latest version after that change.
	Version   uint64
	IsDeleted bool
}

// Code implements [codec.Message].
func (r *Rollback) Code(c *codec.Codec) {
	codec.Uint(c, &r.TargetTime)
	codec.Uint(c, &r.Version)
	c.Bool(&r.IsDeleted)
}

// applyChange applies a put, delete, undelete or change of the settings whose conditions s meets.
func (s *State) applyChange(command *Command) {
	previous, revision, rollback, puts := s.Value, s.Revision, s.Rollback, s.Puts
	if revision.Number == 0 && s.Version == 0 && s.Settings.Revision == 0 {
		revision.Incarnation = max(getTag(command.WriteID), 1)
	}
	switch command.Kind {
	case CommandPut:
		s.applyPut(command)
		s.Puts.recordPut(&previous, &s.Value, command.Policy)
	case CommandUndelete:
		s.applyUndelete(command)
	case CommandConfigure:
		s.applyConfiguration(command)
	default:
		s.applyDelete(command)
		s.Puts.AbsentSince, s.Puts.AbsentUntil = puts.AbsentSince, puts.AbsentUntil // A purge has cleared them.
	}
	if s.removeEndedPredecessors(); command.RollbackTarget != 0 {
		rollback = Rollback{TargetTime: command.RollbackTarget, Version: s.Version, IsDeleted: !s.IsReadable()}
	}
	s.Revision, s.Rollback = command.getNextRevision(revision), rollback
}

func (m *Command) getNextRevision(previous Revision) Revision {
	return Revision{Incarnation: previous.Incarnation, Number: previous.Number + 1, ChangeID: getTag(m.WriteID)}
}

// GetRevision returns the revision that the applied command has created. It is zero unless the command required
// a revision, because its ballot may have applied other commands after it.
func (r *WriterResult) GetRevision() Revision {
	if r.Command.RequiredRevision == nil || r.Decision == nil {
		return Revision{}
	}
	revision := r.Command.getNextRevision(*r.Command.RequiredRevision)
	revision.Incarnation = r.Decision.Value.Revision.Incarnation
	return revision
}

// IsEqualExceptRevision reports whether v and other differ at most by Revision and Rollback. Each client
// that may change a path advances those, so its rights to a value must not depend on them.
func (v *Value) IsEqualExceptRevision(other *Value) bool {
	compared := *other
	compared.Revision, compared.Rollback = v.Revision, v.Rollback
	return *v == compared
}
