package sim

import "github.com/wayward-custody/sharevault/internal/core/register"

// checkRevision inspects the chosen state that follows path.chosen. A revision never returns, and only a refresh,
// a move or an expiry lies between two states that share one.
func (c *checker) checkRevision(path *pathRecord, state *register.State) {
	previous := &path.chosen.State
	isValid := state.Revision.Number > previous.Revision.Number &&
		(previous.Revision.Number == 0 || state.Revision.Incarnation == previous.Revision.Incarnation)
	if state.Revision == previous.Revision {
		isValid = state.GetPayloadWriteID() == previous.GetPayloadWriteID() && state.DeletedAt == previous.DeletedAt &&
			state.DestroyedAt == previous.DestroyedAt
		for _, version := range state.Retained {
			earlier := previous.FindVersion(version.Version)
			isValid = isValid && (earlier == nil || earlier.DeletedAt == version.DeletedAt)
		}
	}
	if !isValid {
		c.reportViolation(errDivergentState, "the revision of %s has not followed the change from %+v to %+v",
			path.name, previous.Value, state.Value)
	}
}
