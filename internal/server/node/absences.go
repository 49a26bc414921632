package node

import (
	"time"

	"github.com/wayward-custody/sharevault/internal/cluster/enrollment"
	"github.com/wayward-custody/sharevault/internal/core/placement"
)

// observeAbsences records the members of the current epoch, and returns the reply to an [enrollment.AbsenceRequest].
func (n *node) observeAbsences() *enrollment.Absences {
	view := n.epochs.GetView()
	if view == nil || !view.IsActive {
		return new(enrollment.Absences)
	}
	var incarnations [placement.GroupSize]placement.Incarnation
	for member := range placement.AllMembers.All() {
		incarnations[member] = n.revocations.GetIncarnation(placement.NodeID{Group: n.self.Node.Group, Member: member})
	}
	absences := n.absences.RecordEpoch(view.Members, incarnations, time.Now())
	absences.IsWitness = n.replica.IsReady()
	return absences
}
