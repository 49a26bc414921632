package register

import "slices"

// proposeState sends the accept once the item checks of the resulting state have ended. A quorum
// must have promised. getCommands can hold the proposer.
func (p *Proposer) proposeState() {
	if p.getCommands != nil {
		commands, isReady := p.getCommands()
		if !isReady {
			return
		}
		p.commands, p.getCommands = commands, nil
	}
	for !p.isHeld && !p.fenceWait.awaitsWitnesses(p.promises, p.commands, &p.progress.abandonedBirth) &&
		!p.verification.isPending() {
		base := p.reported.adopted.State
		if p.verification = (verification{}); !p.recordLegacyPredecessors(&base) {
			p.Abort()
			return
		}
		p.verifyUnfinishedWrites(&base)
		state, outcomes := p.applyCommands(&base)
		lostWrites, isVerified := p.verifyNewWrites(&state, &base)
		p.verifyRepeatedPuts(&state, &base, outcomes)
		switch {
		case p.verification.isPending():
		case p.omitUnverifiedPut(&state, &base):
			p.advanceBallot(true)
			return
		case len(lostWrites) > 0:
			p.lostWrites = append(p.lostWrites, lostWrites...)
		case !isVerified || slices.ContainsFunc(p.verification.undecidedRefreshes, state.HasWrite):
			p.Abort() // Too few holders have answered.
			return
		default:
			p.sendAccept(&state, outcomes, p.verification.getEpochs(p.layout))
			return
		}
	}
}

// omitUnverifiedPut reports whether the ballot continues without the latest put of base. The commit of that put
// makes plain reads refuse, so unless state replaces or deletes it, the ballot waits for the voters that may lack it.
func (p *Proposer) omitUnverifiedPut(state, base *State) (isOmitted bool) {
	check := p.verification.unverifiedPut
	if check == nil || slices.Contains(p.omittedWrites, check.request.WriteID) {
		return false
	}
	if len(p.omittedWrites) == 0 {
		p.awaitsAbsentVoters = state.Version == base.Version && state.IsReadable()
	}
	return p.omitPut(check.request.WriteID)
}

// applyCommands returns base after the commands. It fences a command whose write is lost or omitted, and the refresh
// of an unfinished refresh, whose source must not be replaced.
func (p *Proposer) applyCommands(base *State) (State, []Outcome) {
	state, outcomes := *base, make([]Outcome, len(p.commands))
	clocks := p.listVoterClocks()
	// The first new decision copies those of base, and the later ones of the batch extend that copy.
	state.Decisions = slices.Clip(state.Decisions)
	for index, command := range p.commands {
		command.firstBatchVersion, command.ownsDecisions = base.Version+1, true
		clocks.setCommandTimes(&command)
		clocks.limitExpiry(&command)
		command.limitFence(p.progress.abandonedBirth.getWitnessed())
		if slices.Contains(p.lostWrites, command.WriteID) || slices.Contains(p.omittedWrites, command.WriteID) ||
			state.repeatsUnfinishedRefresh(&command) {
			state.Apply(&Command{Kind: CommandFence, Birth: command.Birth})
		}
		outcomes[index] = state.Apply(&command)
	}
	return state, outcomes
}

func (s *State) repeatsUnfinishedRefresh(command *Command) bool {
	if command.Kind != CommandRefresh {
		return false
	}
	value := s.FindWrite(command.PreviousWriteID)
	return value != nil && s.IsUnfinishedRefresh(value)
}
