package register

import (
	"cmp"
	"slices"

	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/sharing"
)

// A proposer proposes a write that can still be omitted, or that replaces a committed secret, only on
// evidence of its items: the replies to its own stores, or else an [itemCheck].

// proposeState sends the accept once the items of the resulting state are verified. A quorum
// must have promised. getCommands can hold the proposer.
func (p *Proposer) proposeState() {
	if p.getCommands != nil {
		commands, isReady := p.getCommands()
		if !isReady {
			return
		}
		p.commands, p.getCommands = commands, nil
	}
	for !p.isHeld && !p.fenceWait.awaitsWitnesses(p.promises, p.commands, &p.progress.abandonedBirth) && !p.awaitsItemCheck() {
		state, outcomes := p.applyCommands()
		isAdopted := p.reported.adopted.State.IsCurrent(state.WriteID)
		mustKeep := isAdopted && !p.canOmitWrite(state.WriteID)
		needsCheck := state.HasSecret() && (!mustKeep || p.replacesCommittedSecret(state.WriteID))
		switch hasStartedCheck := p.startRetainedChecks(&state); {
		case needsCheck && (p.check == nil || p.check.request.WriteID != state.WriteID):
			p.check = p.startItemCheck(&state.Value)
		case hasStartedCheck, p.rejectUnverifiedRetainedWrites():
		case p.findUnverifiedRefresh() != nil:
			p.handleUnverifiedRefresh(p.findUnverifiedRefresh())
			return
		case !needsCheck:
			p.sendAccept(&state, outcomes, ItemEpochs{})
			return
		case p.check.isRecoverable() && (isAdopted || !p.check.hasLostStripe()):
			p.sendAccept(&state, outcomes, p.check.getEpochs(p.layout))
			return
		case mustKeep && state.RefreshedAt != 0:
			p.handleUnverifiedRefresh(p.check)
			return
		case mustKeep:
			p.Abort() // A read may have returned the write, and its commit would end the previous version.
			return
		case isAdopted:
			p.omitAdoptedWrite(p.check)
			return
		case p.check.hasLostStripe():
			p.lostWrites, p.check = append(p.lostWrites, state.WriteID), nil
		default:
			p.Abort() // Too few holders have answered.
			return
		}
	}
}

// omitAdoptedWrite continues the ballot with the promises that lack the write of the failed check.
func (p *Proposer) omitAdoptedWrite(check *itemCheck) {
	if check.isUnrecoverable() {
		p.unrecoverableWrites = append(p.unrecoverableWrites, check.request.WriteID)
	}
	if p.lostWrites = append(p.lostWrites, check.request.WriteID); check == p.check {
		p.check = nil
	}
	p.recountPromises()
	p.advanceBallot(true)
}

func (p *Proposer) awaitsItemCheck() bool {
	return p.check.isPending() || slices.ContainsFunc(p.retainedChecks, (*itemCheck).isPending) ||
		p.awaitsCommitQuery()
}

// applyCommands returns the adopted state after the commands. It fences a command whose write is lost.
func (p *Proposer) applyCommands() (State, []Outcome) {
	state, outcomes := p.reported.adopted.State, make([]Outcome, len(p.commands))
	clocks := p.listVoterClocks()
	for index, command := range p.commands {
		clocks.setCommandTimes(&command)
		clocks.limitExpiry(&command)
		command.limitFence(p.progress.abandonedBirth.getWitnessed())
		if slices.Contains(p.lostWrites, command.WriteID) {
			state.Apply(&Command{Kind: CommandFence, Birth: command.Birth})
		}
		outcomes[index] = state.Apply(&command)
	}
	return state, outcomes
}

// canOmitWrite reports whether the voters that have reported at most a copy of writeID can form a
// promise quorum. If they do, no proposal of the write is chosen. Otherwise it may have been
// acknowledged or read, so no earlier version may become current again.
func (p *Proposer) canOmitWrite(writeID sharing.WriteID) bool {
	var others placement.VoterSet
	for stripe := range others {
		for member := range placement.AllMembers.All() {
			vote := p.grantedPromises[stripe][member]
			if vote == nil || !vote.getPossibleVote().State.hasReplacingWrite(writeID) {
				others[stripe] = others[stripe].Add(member)
			}
		}
	}
	return p.layout.IsPromiseQuorum(others)
}

// isOmitted reports whether a replacing write of state is one of p.lostWrites, and can be omitted.
func (p *Proposer) isOmitted(state *State) bool {
	return slices.ContainsFunc(p.lostWrites, func(writeID sharing.WriteID) bool {
		return state.hasReplacingWrite(writeID) && p.canOmitWrite(writeID)
	})
}

// isSkipped reports whether state has an unrecoverable write that can be omitted, and gives each read the result of
// lower. Two groups can lose their votes together, so a read may have returned any other state.
func (p *Proposer) isSkipped(state, lower *State) bool {
	return slices.ContainsFunc(p.unrecoverableWrites, func(writeID sharing.WriteID) bool {
		return state.hasReplacingWrite(writeID) && state.preservesValue(lower) && p.canOmitWrite(writeID)
	})
}

// getPossibleVote returns the highest proposal of the promise v that is not merely a copy.
func (v *Vote) getPossibleVote() *Proposal {
	if v.IsFallbackCopy {
		return v.Committed
	}
	return cmp.Or(v.Fallback, v.Latest)
}

// mayHaveAccepted reports whether the sender of the promise v may have voted for ballot.
func (v *Vote) mayHaveAccepted(ballot Ballot) bool {
	highest := v.getPossibleVote().Ballot
	return highest == ballot || highest.IsAbove(ballot) && (v.Committed == nil || !ballot.IsAbove(v.Committed.Ballot))
}

// isNeverChosen reports whether a quorum has promised without a vote for ballot.
func (p *Proposer) isNeverChosen(ballot Ballot) bool {
	var nonVoters tally
	for stripe := range p.grantedPromises {
		for member := range placement.AllMembers.All() {
			if vote := p.grantedPromises[stripe][member]; vote != nil && !vote.mayHaveAccepted(ballot) {
				nonVoters.addVote(stripe, member, &vote.Voter)
			}
		}
	}
	return p.layout.IsPromiseQuorum(nonVoters.getVoters())
}

// skipUnrecoverableWrites returns the promise that counts for vote. It skips a proposal only if that
// is a copy or is never chosen, and the next lower one hides no vote.
//
// A copy may replace a vote that a rollback lost, so it is skipped only if the write is
// unrecoverable: three groups have then lost their stripes.
func (p *Proposer) skipUnrecoverableWrites(vote *Vote) *Vote {
	counted := vote
	if vote.Fallback != nil && p.isSkipped(&vote.Latest.State, &vote.Fallback.State) {
		counted = &Vote{Voter: vote.Voter, Latest: vote.Fallback, Certificate: vote.FallbackCertificate}
	}
	if vote.Committed != nil && p.isSkipped(&counted.Latest.State, &vote.Committed.State) &&
		(vote.IsFallbackCopy || p.isNeverChosen(counted.Latest.Ballot)) {
		counted = &Vote{Voter: vote.Voter, Latest: vote.Committed}
	}
	return counted
}

// recountPromises counts only the promises whose proposal has no lost write that can be omitted.
// Any promise quorum is a Paxos quorum, so the choice among them affects no chosen state.
func (p *Proposer) recountPromises() {
	p.reported = reportedProposals{}
	var omitted placement.VoterSet
	for stripe, group := range p.layout.Primaries {
		for member := range placement.AllMembers.All() {
			vote := p.grantedPromises[stripe][member]
			if vote == nil {
				continue
			}
			if vote = p.skipUnrecoverableWrites(vote); p.isOmitted(&vote.Latest.State) {
				omitted[stripe] = omitted[stripe].Add(member)
			} else {
				p.reported.addPromise(stripe, placement.NodeID{Group: group, Member: member}, vote)
				p.promises.tally.addVote(stripe, member, &vote.Voter)
			}
		}
	}
	p.promises.excludeVoters(omitted)
}
