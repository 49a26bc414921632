package register

import (
	"cmp"
	"slices"

	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/sharing"
)

// A read may have returned the state that a ballot adopts, so the ballot commits it whatever remains of its items.
//
// Invariant: a ballot ends the predecessor of a write only if witnesses have committed that write, or if its
// holders show 8 shares without the report of any one member of each group. The one exception is a source
// that has fewer than 8 shares itself. finished_writes.go can undo the former. model/lost_write.pml checks these rules.

// verification is the evidence on which one attempt of a [Proposer] to form its state relies.
type verification struct {
	// checks holds each check that the state depends on, and boundChecks those whose items the accept presumes.
	checks, boundChecks []*itemCheck
	// unverifiedPut is the check of the latest adopted put, if that has failed.
	unverifiedPut *itemCheck
	// undecidedRefreshes holds the adopted refreshes of which neither the write nor the source may be given up.
	undecidedRefreshes []sharing.WriteID
}

func (v *verification) isPending() bool { return slices.ContainsFunc(v.checks, (*itemCheck).isPending) }

// getEpochs returns, for each stripe, the oldest evidence of v.boundChecks.
func (v *verification) getEpochs(layout *placement.Layout) (epochs ItemEpochs) {
	for _, check := range v.boundChecks {
		for stripe, epoch := range check.getEpochs(layout) {
			if !epoch.IsZero() && (epochs[stripe].IsZero() || epoch.Number < epochs[stripe].Number) {
				epochs[stripe] = epoch
			}
		}
	}
	return epochs
}

// requireItemCheck adds the check of writeID at locations to p.verification, and starts it if it is new.
func (p *Proposer) requireItemCheck(writeID sharing.WriteID, locations *Locations) *itemCheck {
	index := slices.IndexFunc(p.checks, func(c *itemCheck) bool {
		return c.request.WriteID == writeID && c.locations == *locations
	})
	if index < 0 {
		check := newItemCheck(p.environment, p.clusterMap, sharing.WriteName{Key: p.layout.Key, WriteID: writeID}, locations)
		check.askHolders()
		index, p.checks = len(p.checks), append(p.checks, check)
	}
	p.verification.checks = append(p.verification.checks, p.checks[index])
	return p.checks[index]
}

// verifyWrite returns the check of value, and whether the ballot may rely on its items. A pending check counts as
// passed, so that the checks of the commands start beside it. No state is proposed until each has ended.
func (p *Proposer) verifyWrite(value *Value) (check *itemCheck, isVerified bool) {
	check = p.requireItemCheck(value.WriteID, &value.Locations)
	if isVerified = check.isPending() || check.isVerified(); isVerified {
		p.verification.boundChecks = append(p.verification.boundChecks, check)
	}
	return check, isVerified
}

// verifyUnfinishedWrites changes the adopted state so that its commit ends no write without evidence. A verified
// write stays unfinished, because this ballot too may end without a commit.
func (p *Proposer) verifyUnfinishedWrites(state *State) {
	p.finishCommittedWrites(state)
	p.removeProvenNames(state)
	p.verifyRefresh(state, state.Version)
	p.verifyFinishedRefreshes(state)
	switch {
	case !state.HasSecret():
	case state.Predecessors.isUnfinished(state.Version):
		p.verifyPuts(state)
	default:
		if p.verifyFinishedPut(state); state.Predecessors.IsCommitLost {
			state.pinPredecessors(p.getVoterTime())
		}
	}
	for _, source := range state.Predecessors.Sources {
		if source.Version != state.Version {
			p.verifyRefresh(state, source.Version)
		}
	}
}

// finishCommittedWrites ends the predecessors of the writes whose commit has witnesses. Nodes may have erased them.
func (p *Proposer) finishCommittedWrites(state *State) {
	predecessors := &state.Predecessors
	for value := range new(*state).AllNamedVersions() {
		source := predecessors.findSource(value.Version)
		isPutFinished := func(committed *Proposal) bool {
			return committed.State.hasFinishedWrite(value.WriteID) ||
				source != nil && committed.State.hasFinishedWrite(source.WriteID)
		}
		isRefreshFinished := func(committed *Proposal) bool { return committed.State.HasWrite(value.WriteID) }
		// Only evidence of items ends a pin, because the commit that it revokes may still arrive.
		if !predecessors.IsUnverified && predecessors.isUnfinished(value.Version) && value.HasSecret() &&
			p.isCommitWitnessed(isPutFinished) {
			predecessors.finishPuts(value.Version, value.Version == state.Version)
		}
		if source != nil && p.isCommitWitnessed(isRefreshFinished) {
			predecessors.finishRefresh(*source)
		}
	}
	state.removeEndedPredecessors()
}

// isCommitWitnessed reports whether the committed proposals of two members of a group satisfy isMatch.
func (p *Proposer) isCommitWitnessed(isMatch func(committed *Proposal) bool) bool {
	for stripe := range p.grantedPromises {
		if p.isCommitWitnessedIn(stripe, isMatch) {
			return true
		}
	}
	return false
}

// isCommitWitnessedIn is isCommitWitnessed for the primary group of stripe.
func (p *Proposer) isCommitWitnessedIn(stripe int, isMatch func(committed *Proposal) bool) bool {
	matchCount := 0
	for _, vote := range p.grantedPromises[stripe] {
		if vote == nil || !isMatch(vote.getCommitted()) {
			continue
		}
		if matchCount++; matchCount == WitnessCount {
			return true
		}
	}
	return false
}

// verifyRefresh reverts the unfinished refresh of version, if there is one and its source is the safer write.
func (p *Proposer) verifyRefresh(state *State, version uint64) {
	value, source := state.FindVersion(version), state.Predecessors.findSource(version)
	if value == nil || source == nil {
		return
	}
	check, isVerified := p.verifyWrite(value)
	if isVerified {
		return
	}
	if check.isUnrecoverable() {
		state.revertRefresh(value.WriteID, *source)
		return
	}
	// A commit of the refresh may be under way, and erases the source wherever the refresh has items.
	sourceCheck := p.requireItemCheck(source.WriteID, &source.Locations)
	switch sourceCheck.needsEveryReply = true; {
	case sourceCheck.isVerifiedApartFrom(check):
		p.verification.boundChecks = append(p.verification.boundChecks, sourceCheck)
		state.revertRefresh(value.WriteID, *source)
	case !sourceCheck.isUnrecoverable():
		p.verification.undecidedRefreshes = append(p.verification.undecidedRefreshes, value.WriteID)
	}
}

// verifyPuts pins the predecessors of the latest version unless that is verified, and marks each lost put.
func (p *Proposer) verifyPuts(state *State) {
	check, isVerified := p.verifyWrite(&state.Value)
	if state.markDecision(state.GetPayloadWriteID(), !isVerified); isVerified {
		state.unpinPredecessors()
		return
	}
	p.verification.unverifiedPut = check
	isDecided := p.verifyFinishedPut(state)
	if state.pinPredecessors(p.getVoterTime()); !isDecided {
		return // A mark would end the rechecks, and let the holders erase what the finished put has replaced.
	}
	for value := range new(*state).AllWrites() {
		// The source of an unfinished refresh may have the items that the refresh lacks.
		if !state.Predecessors.isUnfinished(value.Version) || state.IsUnfinishedRefresh(value) {
			continue
		}
		if p.requireItemCheck(value.WriteID, &value.Locations).isUnrecoverable() {
			state.updateWrite(value.WriteID, func(value *Value) { value.IsLost = true })
			state.markDecision(value.GetPayloadWriteID(), true)
		}
	}
}

// getVoterTime returns the time of the voters' clocks, or else that of the ballot.
func (p *Proposer) getVoterTime() Timestamp {
	var timed Command
	p.listVoterClocks().setCommandTimes(&timed)
	return cmp.Or(timed.voterTime, p.prepare.Ballot.Time)
}

// verifyNewWrites checks the writes that the commands have added to base. It returns those that have lost a stripe,
// and whether all others are verified.
func (p *Proposer) verifyNewWrites(state, base *State) (lostWrites []sharing.WriteID, isVerified bool) {
	isVerified = true
	for value := range state.AllWrites() {
		if base.HasWrite(value.WriteID) {
			continue
		}
		// A replaced write of the batch is rejected at once, so that the other commands proceed.
		switch check, hasShares := p.verifyWrite(value); {
		case check.hasLostStripe(), !hasShares && value != &state.Value:
			lostWrites = append(lostWrites, value.WriteID)
		case !hasShares:
			isVerified = false
		}
	}
	return lostWrites, isVerified
}

// verifyRepeatedPuts changes the outcome of each put that base already holds, unless its items are verified.
//
// Invariant: a ballot reports a put of its state as saved only on evidence of its items. A commit is no such
// evidence, because the items may be lost between the commit of one group and the repetition of the command.
// A put that its own batch has evicted is saved only with the put that evicted it.
func (p *Proposer) verifyRepeatedPuts(state, base *State, outcomes []Outcome) {
	for index := range p.commands {
		command, outcome := &p.commands[index], &outcomes[index]
		if command.Kind != CommandPut || outcome.Status != StatusApplied {
			continue
		}
		value := base.FindVersion(outcome.Version)
		if value == nil && outcome.Version < base.Version && base.Predecessors.isUnproven(outcome.Version) {
			value = &base.Value
		}
		if value != nil && (value.IsLost ||
			state.HasWrite(value.WriteID) && !p.requireItemCheck(value.WriteID, &value.Locations).isVerified()) {
			outcome.Status = StatusUnverified
		}
	}
}
