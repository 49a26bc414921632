package replica

import (
	"slices"
	"time"

	"github.com/wayward-custody/sharevault/internal/core/register"
	"github.com/wayward-custody/sharevault/internal/core/sharing"
)

// A reader without the history right gets the items of the latest write, of an undecided one, and of one that
// was the latest within retirementDelay. Without the last rule, it could starve on a busy path.

// formerWrite is a write that stopped being the latest at the monotonic time replacedAt.
type formerWrite struct {
	writeID    sharing.WriteID
	replacedAt time.Duration
}

// addFormerWrite records that writeID stops being the latest at now, and drops the entries that have expired.
func (s *keyState) addFormerWrite(writeID sharing.WriteID, now time.Duration) {
	for len(s.formerWrites) > 0 && now-s.formerWrites[0].replacedAt > retirementDelay {
		s.formerWrites = s.formerWrites[1:]
	}
	s.formerWrites = append(s.formerWrites, formerWrite{writeID, now})
}

// getHistoryGuard returns nil if the sender of request may have any item that it names. Otherwise it returns
// the state for [Replica.isReplaced]. state is nil unless the key is active.
func (r *Replica) getHistoryGuard(
	request *register.ReadRequest, state *keyState, record *register.Record,
) *register.State {
	writeID, latest := request.WriteID, &record.GetLatest().State
	isRecent := func(former formerWrite) bool {
		return former.writeID == writeID && r.GetTime()-former.replacedAt <= retirementDelay
	}
	switch {
	case request.MayReadHistory, writeID == sharing.WriteID{},
		record.Committed.State.IsCurrent(writeID), latest.IsCurrent(writeID),
		state != nil && slices.ContainsFunc(state.formerWrites, isRecent):
		return nil
	case latest.HasWrite(writeID):
		return new(*latest) // The write may be an unfinished refresh of a retained version.
	default:
		return new(record.Committed.State)
	}
}

// isReplaced reports whether item, which is not of the latest write of state, is of a decided write.
func (r *Replica) isReplaced(state *register.State, item *register.ItemHeader) bool {
	return state.HasWrite(item.WriteID) ||
		state.ClassifyItem(item, r.Self.Group, r.Map.GetSite(r.Self.Group)) == register.ItemObsolete
}

// isDeletedForSender reports whether request names a soft-deleted write that its sender could not undelete.
// An undecided delete or undelete leaves the write readable, because a read may choose either state.
func isDeletedForSender(request *register.ReadRequest, record *register.Record) bool {
	isDeleted := func(state *register.State) bool {
		value := state.FindWrite(request.WriteID)
		return value != nil && value.IsSoftDeleted()
	}
	return !request.MayReadDeleted && request.WriteID != sharing.WriteID{} &&
		isDeleted(&record.Committed.State) && isDeleted(&record.GetLatest().State)
}
