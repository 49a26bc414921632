package suspension

import "github.com/wayward-custody/sharevault/internal/core/placement"

// Substitution holds the [placement.Substitutes] that count toward a read of a moving key range.
//
// Invariant: a write quorum from before the move has the source where a later one has the target. Together they
// count as one group: the source reports the earlier writes, and the target has recorded no later one.
type Substitution struct {
	Stripe int
	// Sources are members of the move's source, and Targets those of its target that have not inherited.
	Sources, Targets placement.MemberSet
}

// GetVoters returns voters, which belong to the present primary groups, for both sets of groups.
func (s Substitution) GetVoters(voters placement.VoterSet) (present, previous placement.VoterSet) {
	present, previous = voters, voters
	present[s.Stripe], previous[s.Stripe] = voters[s.Stripe]|s.Targets, s.Sources
	return present, previous
}

// PermitsSubstitutedRead is [Evidence.PermitsRead] for voters that lack the target of a move.
func (e *Evidence) PermitsSubstitutedRead(
	primaries [placement.StripeCount]placement.GroupID, voters placement.VoterSet, substitution Substitution,
) bool {
	present, _ := substitution.GetVoters(voters)
	// The reports of the target do not show whether the source is suspended, so the other group must not be.
	return substitution.Sources.Count() >= placement.AcceptMemberCount &&
		e.findHolders(primaries, present, 1<<substitution.Stripe).CountFewest() > 0
}
