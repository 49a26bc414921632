package replica

import (
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/register"
	"github.com/wayward-custody/sharevault/internal/core/sharing"
)

// MustVerifySuccessor reports whether the node keeps an obsolete item of key until the holders of successor,
// a result of [register.State.AllSuccessors], have confirmed their stripe. A node with an item of successor
// needs no confirmation. Nor does one that is neither voter nor holder, because nobody updates its record.
func (r *Replica) MustVerifySuccessor(key placement.KeyID, successor *register.Value) bool {
	_, isPrimary := r.Map.FindStripe(key, r.Self.Group)
	return !r.HasItem(successor.WriteID) && (isPrimary || successor.Locations.NamesGroup(r.Self.Group))
}

// retirePredecessor ends a write that the committed state of the locked key lacks. version is 0 if unknown.
func (r *Replica) retirePredecessor(state *keyState, writeID sharing.WriteID, version uint64, isOverwritten bool) {
	for successor := range state.record.Committed.State.AllSuccessors(writeID, version) {
		if r.MustVerifySuccessor(state.key, successor) {
			r.addDeparture(state.key, writeID, version)
			return
		}
	}
	r.retireWrite(state.key, writeID, isOverwritten)
}
