package register

import (
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/suspension"
)

// moveEvidence holds the replies of the [placement.Substitutes] of a key range whose target has not inherited.
type moveEvidence struct {
	suspension.Substitution
	// previous is the layout before the move.
	previous placement.Layout
	// sourceFloors holds the [ReadReply.GetReadFloor] of each of Sources. Targets have cast no vote.
	sourceFloors [placement.GroupSize]Ballot
}

// newMoveEvidence returns nil unless the key range of layout is moving from a group that is not removed.
func newMoveEvidence(clusterMap *placement.Map, layout *placement.Layout) *moveEvidence {
	move, isMoving := clusterMap.FindMove(layout.Key.GetRange())
	if !isMoving || clusterMap.IsRemoved(move.From) {
		return nil
	}
	m := &moveEvidence{Substitution: suspension.Substitution{Stripe: int(move.Stripe)}, previous: *layout}
	m.previous.Primaries[move.Stripe] = move.From
	m.previous.Positions[move.Stripe] = placement.GetPositions(layout.Key, move.From)
	return m
}

func (m *moveEvidence) getSource() placement.GroupID { return m.previous.Primaries[m.Stripe] }

// addSubstituteReply ignores a reply that is not from a substitute of the key's move.
func (e *evidence) addSubstituteReply(node placement.NodeID, reply *ReadReply) {
	m := e.move
	if m == nil || !reply.Role.IsSubstituteOf(e.layout) {
		return
	}
	switch node.Group {
	case m.getSource():
		committed := e.addCandidate(reply.CommittedBallot, &reply.Committed, reply.History)
		committed.sourceCommitters = committed.sourceCommitters.Add(node.Member)
		committed.isReplicated = committed.isReplicated || committed.sourceCommitters.Count() >= WitnessCount
		m.Sources, m.sourceFloors[node.Member] = m.Sources.Add(node.Member), reply.GetReadFloor()
	case e.layout.Primaries[m.Stripe]:
		if e.answered[m.Stripe].Contains(node.Member) {
			return // This reply was overtaken by one after the inheritance, whose report must stay.
		}
		m.Targets = m.Targets.Add(node.Member)
	default:
		return
	}
	e.terms.SetReport(e.clusterMap, node, reply.Role.Suspension)
}

// hasReport reports whether e.terms has a report of node that belongs to a record which the read counts.
func (e *evidence) hasReport(node placement.NodeID) bool {
	stripe, isPrimary := e.layout.FindStripe(node.Group)
	switch m := e.move; {
	case isPrimary && e.answered[stripe].Contains(node.Member):
		return true
	case m == nil:
		return false
	case isPrimary:
		return stripe == m.Stripe && m.Targets.Contains(node.Member)
	default:
		return node.Group == m.getSource() && m.Sources.Contains(node.Member)
	}
}

// getSubstitutionAtOrBelow omits the substitutes that have reported a ballot above limit.
func (e *evidence) getSubstitutionAtOrBelow(limit Ballot) suspension.Substitution {
	substitution := e.move.Substitution
	substitution.Targets &^= e.answered[substitution.Stripe]
	for member := range substitution.Sources.All() {
		if e.move.sourceFloors[member].IsAbove(limit) {
			substitution.Sources = substitution.Sources.Remove(member)
		}
	}
	return substitution
}

// hasSubstitutedQuorum reports whether voters and the substitutes at or below limit are a read quorum both before and
// after the move. Only the first result is a strict one.
func (e *evidence) hasSubstitutedQuorum(voters placement.VoterSet, limit Ballot) (isStrict, hasSharePositions bool) {
	if e.move == nil || e.move.Sources == 0 {
		return false, false
	}
	substitution := e.getSubstitutionAtOrBelow(limit)
	present, previous := substitution.GetVoters(voters)
	return e.terms.PermitsSubstitutedRead(e.layout.Primaries, voters, substitution),
		e.isUnarmedReadQuorum(e.layout, present) && e.isUnarmedReadQuorum(&e.move.previous, previous)
}

// askSubstitutes asks the source and the target of the key's move, if the target has answered as a substitute. Until
// the first escalation it does so once, and only if the other groups are no read quorum.
func (r *Reader) askSubstitutes() {
	m := r.evidence.move
	if m == nil || m.Targets == 0 || r.substituteRoundCount > r.escalationCount {
		return
	}
	var usable placement.VoterSet
	for stripe := range r.sources.primaries {
		if stripe != m.Stripe {
			usable[stripe] = r.sources.primaries[stripe].getUsableVoters()
		}
	}
	if r.escalationCount == 0 && usable.IsStrictReadQuorum() {
		return
	}
	r.substituteRoundCount = r.escalationCount + 1
	request := r.sources.newRequest(nil)
	for _, source := range []*sourceGroup{r.sources.addGroup(m.getSource(), m.Stripe), &r.sources.primaries[m.Stripe]} {
		r.sources.measureGroup(source)
		r.sources.askMembers(source, source.available&^source.pending, request)
	}
	r.askAllConfirmers()
}
