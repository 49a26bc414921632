package register

// A proposal of a record format below 9 names no predecessor. A ballot that adopts one derives its
// [Predecessors] from the committed state.

// recordLegacyPredecessors reports false if the promises show no witnessed committed state.
func (p *Proposer) recordLegacyPredecessors(state *State) (isRecorded bool) {
	if state.Predecessors.IsRecorded || !state.HasWrites() {
		return true
	}
	committed := p.findWitnessedCommit()
	if committed == nil {
		return false
	}
	for previous := range committed.State.AllWrites() {
		value := state.FindVersion(previous.Version)
		if value != nil && value.HasSecret() && value.WriteID != previous.WriteID && value.RefreshedAt != 0 &&
			value.OriginalWriteID == previous.GetPayloadWriteID() {
			state.Predecessors.addSource(previous)
		}
	}
	if previous := &committed.State.Value; state.HasSecret() && state.Version > previous.Version {
		state.Predecessors.startPut(previous.Version)
		if state.FindVersion(previous.Version) == nil && state.DestroyedVersion < previous.Version {
			state.Predecessors.addEvicted(new(previous.newRetainedVersion(state.CreatedAt, state.CreatedAt+DefaultRetention)))
		}
	}
	return true
}

// findWitnessedCommit returns the highest proposal that two members of a group have committed, or nil.
func (p *Proposer) findWitnessedCommit() (highest *Proposal) {
	for stripe := range p.grantedPromises {
		for _, vote := range p.grantedPromises[stripe] {
			if vote == nil || highest != nil && !vote.getCommitted().Ballot.IsAbove(highest.Ballot) {
				continue
			}
			// A liar can pair a true earlier state with a false ballot, so the ballot needs its witness too.
			if claimed := vote.getCommitted(); p.isCommitWitnessed(func(committed *Proposal) bool {
				return committed.Ballot == claimed.Ballot && committed.State.Value == claimed.State.Value &&
					committed.State.isEqual(&claimed.State.History)
			}) {
				highest = claimed
			}
		}
	}
	return highest
}
