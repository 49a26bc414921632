package register

import (
	"slices"

	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/sharing"
)

// One group can have the commit of a write that was never acknowledged, and a group recovery copies it to the
// others. A commit therefore proves no item.
//
// Invariant: a state names what a finished write has replaced until that write is proven, or the replaced one has
// fewer than 8 shares. The replaced write returns only if the finished one has fewer than 8 shares, however its
// silent holders would answer. A finished put may be acknowledged, so it is never omitted or marked as lost.
// model/lost_write.pml checks these rules.

// NamedVersionSet has one bit for each index of [State.AllNamedVersions].
type NamedVersionSet uint32

const _ = NamedVersionSet(1 << (maxNamedVersionCount - 1))

// selectUnprovenWrites returns the versions of s whose put or refresh is unproven, and satisfies isSelected.
func (s *State) selectUnprovenWrites(isSelected func(sharing.WriteID) bool) (versions NamedVersionSet) {
	predecessors, bit := &s.Predecessors, NamedVersionSet(1)
	for value := range s.AllNamedVersions() {
		isUnproven := predecessors.isUnproven(value.Version) || predecessors.findSource(value.Version) != nil ||
			findSourceIn(predecessors.FinishedSources, value.Version) != nil
		if isUnproven && value.HasSecret() && isSelected(value.WriteID) {
			versions |= bit
		}
		bit <<= 1
	}
	return versions
}

// holdsWrite reports whether the sender of the promise v claims an item of writeID.
func (v *Vote) holdsWrite(writeID sharing.WriteID) bool {
	bits := v.HeldWrites
	for value := range v.Latest.State.AllNamedVersions() {
		if value.WriteID == writeID {
			return bits&1 != 0
		}
		bits >>= 1
	}
	return false
}

// MayRestoreWrite reports whether a ballot can retain writeID again, which s names but does not retain.
func (s *State) MayRestoreWrite(writeID sharing.WriteID) bool {
	isSource := func(source RefreshSource) bool { return source.WriteID == writeID }
	return !s.HasWrite(writeID) &&
		(slices.ContainsFunc(s.Predecessors.Evicted, func(v RetainedVersion) bool { return v.WriteID == writeID }) ||
			slices.ContainsFunc(s.Predecessors.Sources, isSource) || slices.ContainsFunc(s.Predecessors.FinishedSources, isSource))
}

// isVerifiedByPromises is [itemCheck.isVerified] for the items that the homes among the voters have reported.
func (p *Proposer) isVerifiedByPromises(value *Value) bool {
	shareCount := 0
	for stripe := 0; stripe < placement.StripeCount && shareCount < placement.ShareThreshold; stripe++ {
		voterStripe, isPrimary := p.layout.FindStripe(value.Locations[stripe].GetHolder())
		if !isPrimary {
			continue
		}
		var reports stripeReports
		for slot, member := range p.layout.Positions[voterStripe][:placement.SlotsPerStripe] {
			if vote := p.grantedPromises[voterStripe][member]; vote != nil && vote.holdsWrite(value.WriteID) {
				reports[member].Slots = reports[member].Slots.Add(sharing.Slot(slot))
			}
		}
		shareCount += reports.countVerifiedShares(stripe)
	}
	return shareCount >= placement.ShareThreshold
}

// isProven reports whether the finished write of value is as safe as an acknowledged one: it has 8 shares, and
// witnesses of its commit in as many groups as a quorum has.
func (p *Proposer) isProven(value *Value) bool {
	isFinished := func(committed *Proposal) bool { return committed.State.hasFinishedWrite(value.WriteID) }
	var groups placement.VoterSet
	for stripe := range groups {
		if p.isCommitWitnessedIn(stripe, isFinished) {
			groups[stripe] = placement.AllMembers
		}
	}
	return p.layout.IsPromiseQuorum(groups) &&
		(p.isVerifiedByPromises(value) || !p.hasNewPut() && p.requireItemCheck(value.WriteID, &value.Locations).isVerified())
}

// removeProvenNames removes the names of the writes that proven ones have replaced.
func (p *Proposer) removeProvenNames(state *State) {
	predecessors := &state.Predecessors
	for value := range new(*state).AllNamedVersions() {
		// Only an item check ends the pin of a lost commit.
		isPut := !predecessors.IsCommitLost && predecessors.isUnproven(value.Version) && !predecessors.isUnfinished(value.Version)
		source := findSourceIn(predecessors.FinishedSources, value.Version)
		if !isPut && source == nil || !value.HasSecret() || !p.isProven(value) {
			continue
		}
		if isPut {
			predecessors.provePuts(value.Version, value.Version == state.Version)
		}
		if source != nil {
			predecessors.removeSource(*source)
		}
	}
	state.removeEndedPredecessors()
}

// needsItemCheck reports whether the ballot must ask the holders of value, a finished write. A new put does not wait
// for them, and its state keeps the names.
func (p *Proposer) needsItemCheck(value *Value) bool {
	return !p.isVerifiedByPromises(value) && !p.hasNewPut()
}

func (p *Proposer) hasNewPut() bool {
	return slices.ContainsFunc(p.commands, func(command Command) bool {
		_, isDecided := p.reported.adopted.State.findDecision(command.WriteID)
		return command.Kind == CommandPut && !isDecided
	})
}

// verifyFinishedRefreshes reverts each finished refresh that is lost, if the holders of its source report 8 shares.
func (p *Proposer) verifyFinishedRefreshes(state *State) {
	for _, source := range state.Predecessors.FinishedSources {
		value := state.findNamedWrite(source.Version)
		if value == nil || state.IsUnfinishedRefresh(value) || !p.needsItemCheck(value) {
			continue
		}
		if !p.requireItemCheck(value.WriteID, &value.Locations).isUnrecoverable() {
			continue
		}
		switch sourceCheck := p.requireItemCheck(source.WriteID, &source.Locations); {
		case sourceCheck.isRecoverable():
			state.revertRefresh(value.WriteID, source)
		case sourceCheck.isUnrecoverable():
			state.Predecessors.removeSource(source)
		}
	}
}

// verifyFinishedPut updates [Predecessors.IsCommitLost]. It reports false if the holders' reports decide nothing.
func (p *Proposer) verifyFinishedPut(state *State) (isDecided bool) {
	predecessors, version := &state.Predecessors, state.Version
	isLatest := !predecessors.isUnfinished(version)
	if !isLatest {
		version = predecessors.FirstUnfinishedVersion - 1
	}
	value, replaced := state.findNamedWrite(version), state.listNamedVersionsBelow(version)
	if value == nil && len(replaced) > 0 && !predecessors.IsCommitLost {
		predecessors.provePuts(version, isLatest) // A client has ended that version.
	}
	if value == nil || len(replaced) == 0 && !predecessors.IsCommitLost ||
		isLatest && !predecessors.IsCommitLost && !p.needsItemCheck(value) {
		return true
	}
	switch check := p.requireItemCheck(value.WriteID, &value.Locations); {
	case predecessors.IsCommitLost && check.isVerified():
		state.unpinPredecessors()
		state.markDecision(value.GetPayloadWriteID(), false)
		predecessors.IsCommitLost = false
	case predecessors.IsCommitLost, check.isVerified():
	case !check.isUnrecoverable() || state.mayRevertWrite(value):
		return false
	default:
		state.markDecision(value.GetPayloadWriteID(), true)
		p.restoreVersions(state, replaced)
		if !predecessors.IsCommitLost {
			predecessors.provePuts(version, isLatest) // No version is left that the names could restore.
		}
	}
	return true
}

// restoreVersions makes predecessors of those of replaced that may have 8 shares, and removes the names of the others.
func (p *Proposer) restoreVersions(state *State, replaced []*Value) {
	predecessors := &state.Predecessors
	for _, value := range replaced {
		if p.requireItemCheck(value.WriteID, &value.Locations).isUnrecoverable() && !state.mayRevertWrite(value) {
			predecessors.Evicted = deleteFromCopy(predecessors.Evicted, func(v RetainedVersion) bool { return v.Version == value.Version })
		} else {
			predecessors.IsCommitLost = true
		}
	}
	state.removeEndedPredecessors()
}

// mayRevertWrite reports whether s names a source of the write of value.
func (s *State) mayRevertWrite(value *Value) bool {
	return s.IsUnfinishedRefresh(value) || findSourceIn(s.Predecessors.FinishedSources, value.Version) != nil
}

// listNamedVersionsBelow returns the versions with a secret that the unproven puts up to version have replaced.
func (s *State) listNamedVersionsBelow(version uint64) (replaced []*Value) {
	for value := range s.AllNamedVersions() {
		if value.Version < version && value.HasSecret() && s.Predecessors.isUnproven(value.Version+1) {
			replaced = append(replaced, value)
		}
	}
	return replaced
}
