package register

import "slices"

// RequiredState is a condition for a caller that has read nothing, or only a version number. A change
// that follows from a read requires its [Revision] instead.
type RequiredState uint8

const (
	// StateAny accepts every state.
	StateAny RequiredState = iota
	// StateReadable requires that the latest version is not deleted.
	StateReadable
	// StatePurgedAsUnwritten accepts every state, but a purged path has version 0 in the
	// condition and in the outcome of a conflict.
	StatePurgedAsUnwritten
	// StateListedSecrets requires that each of [Command.Versions] is retained, and has a secret.
	StateListedSecrets
	requiredStateCount
)

// getComparedVersion returns the version that the condition of command sees.
func (v *Value) getComparedVersion(command *Command) uint64 {
	if command.RequiredState == StatePurgedAsUnwritten && v.Deletion == DeletionPurged {
		return 0
	}
	return v.Version
}

// isConditional reports whether m names the version or the revision that it replaces.
func (m *Command) isConditional() bool { return m.HasCondition || m.RequiredRevision != nil }

// lacksSecret reports whether version is absent or erased.
func (s *State) lacksSecret(version uint64) bool {
	value := s.FindVersion(version)
	return value == nil || !value.HasSecret()
}

// hasConflict reports whether s fails a condition of command.
func (s *State) hasConflict(command *Command) bool {
	if command.HasCondition && command.ExpectedVersion != s.getComparedVersion(command) ||
		command.RequiredRevision != nil && *command.RequiredRevision != s.Revision ||
		command.RequiredState == StateListedSecrets && slices.ContainsFunc(command.Versions, s.lacksSecret) ||
		command.RequiredState == StateReadable && !s.IsReadable() {
		return true
	}
	switch {
	case command.Kind == CommandUndelete:
		return len(command.Versions) == 0 && s.IsErased()
	case command.Kind == CommandConfigure:
		return s.Settings.hasConflict(command)
	case command.Kind != CommandPut:
		return false
	case command.ImportedVersion != 0:
		return command.ImportedVersion <= s.Version
	default:
		return !command.isConditional() && (command.Policy.RequiresCAS || s.Settings.RequiresCAS)
	}
}
