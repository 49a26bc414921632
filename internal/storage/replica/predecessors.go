package replica

import (
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/register"
	"github.com/wayward-custody/sharevault/internal/core/sharing"
)

// MustVerifySuccessor reports whether the node keeps its obsolete items of key until the holders of
// the committed value have confirmed their stripe. A node with an item of that value needs no
// confirmation. Nor does one that is neither voter nor holder, because nobody updates its record.
func (r *Replica) MustVerifySuccessor(key placement.KeyID, committed *register.Value) bool {
	_, isPrimary := r.Map.FindStripe(key, r.Self.Group)
	return committed.HasSecret() && !r.HasItem(committed.WriteID) && (isPrimary || committed.Locations.NamesGroup(r.Self.Group))
}

// retirePredecessor ends a write that the committed value of the locked state has replaced.
func (r *Replica) retirePredecessor(state *keyState, writeID sharing.WriteID, isOverwritten bool) {
	if r.MustVerifySuccessor(state.key, &state.record.Committed.State.Value) {
		r.addDeparture(state.key, writeID)
	} else {
		r.retireWrite(state.key, writeID, isOverwritten)
	}
}
