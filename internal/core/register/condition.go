package register

// RequiredState is the part of a condition that the version cannot express, because delete,
// undelete, destroy and purge all keep the version.
type RequiredState uint8

const (
	// StateAny accepts every state.
	StateAny RequiredState = iota
	// StateReadable requires a version that is not deleted.
	StateReadable
	// StateUnreadable requires an unwritten path, or a version with any kind of [Deletion].
	StateUnreadable
	// StatePurgedAsUnwritten accepts every state, but a purged path has version 0 in the
	// condition and in the outcome of a conflict.
	StatePurgedAsUnwritten
	requiredStateCount
)

// getComparedVersion returns the version that the condition of command sees.
func (v *Value) getComparedVersion(command *Command) uint64 {
	if command.RequiredState == StatePurgedAsUnwritten && v.Deletion == DeletionPurged {
		return 0
	}
	return v.Version
}

// hasConflict reports whether s fails a condition of command.
func (s *State) hasConflict(command *Command) bool {
	if command.HasCondition && command.ExpectedVersion != s.getComparedVersion(command) ||
		command.RequiredState == StateReadable && !s.IsReadable() ||
		command.RequiredState == StateUnreadable && s.IsReadable() {
		return true
	}
	switch {
	case command.Kind == CommandUndelete:
		return len(command.Versions) == 0 && !s.HasSecret()
	case command.Kind == CommandConfigure:
		return s.Settings.hasConflict(command)
	case command.Kind != CommandPut:
		return false
	case command.ImportedVersion != 0:
		return command.ImportedVersion <= s.Version
	default:
		return !command.HasCondition && (command.Policy.RequiresCAS || s.Settings.RequiresCAS)
	}
}
