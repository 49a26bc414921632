package register

import (
	"slices"

	"github.com/wayward-custody/sharevault/internal/core/sharing"
)

// A ballot can create writes other than its latest: the earlier puts of a batch, and the refresh of a retained
// version, whose commit erases the previous items. Each needs the evidence that a latest write needs. So does
// an adopted refresh, until witnesses report its commit. Any other retained write of the adopted state needs
// none, so its loss blocks no ballot.

// startRetainedChecks makes p.retainedChecks those of the retained writes of state that need evidence. It
// reports whether one is new.
func (p *Proposer) startRetainedChecks(state *State) (hasStarted bool) {
	previous := p.retainedChecks
	p.retainedChecks = nil
	for value := range state.AllWrites() {
		if value == &state.Value || !p.needsRetainedCheck(value) {
			continue
		}
		// The check of a writer's own stores starts as p.check.
		known := append(slices.Clip(previous), p.check)
		index := slices.IndexFunc(known, func(c *itemCheck) bool { return c != nil && c.request.WriteID == value.WriteID })
		if index >= 0 {
			p.retainedChecks = append(p.retainedChecks, known[index])
		} else {
			p.retainedChecks, hasStarted = append(p.retainedChecks, p.startItemCheck(value)), true
		}
	}
	return hasStarted
}

func (p *Proposer) needsRetainedCheck(value *Value) bool {
	return !p.reported.adopted.State.HasWrite(value.WriteID) ||
		value.RefreshedAt != 0 && !p.isCommitWitnessed(value.WriteID)
}

// findUnverifiedRefresh returns the check of an adopted retained write that lacks 8 shares, or nil.
func (p *Proposer) findUnverifiedRefresh() *itemCheck {
	for _, check := range p.retainedChecks {
		if p.reported.adopted.State.HasWrite(check.request.WriteID) && !check.isRecoverable() {
			return check
		}
	}
	return nil
}

// handleUnverifiedRefresh omits the adopted refresh of the failed check, or ends the ballot. It first queries
// the voters, whose promises may have omitted its commit.
func (p *Proposer) handleUnverifiedRefresh(check *itemCheck) {
	switch writeID := check.request.WriteID; {
	case p.commitQuery == nil && p.environment.GetAuthenticator().GetRights().MayRead(p.prepare.Path):
		p.startCommitQuery()
	case p.canOmitWrite(writeID):
		p.omitAdoptedWrite(check)
	default:
		// A later commit may have replaced the refresh, and so erased its items.
		if p.commitQuery != nil && p.reported.adopted.Ballot.IsAbove(p.commitQuery.highestCommit) && check.isUnrecoverable() {
			p.result.BlockingVersion = p.reported.adopted.State.FindWrite(writeID).Version
		}
		p.Abort()
	}
}

func (p *Proposer) startItemCheck(value *Value) *itemCheck {
	name := sharing.WriteName{Key: p.layout.Key, WriteID: value.WriteID}
	check := newItemCheck(p.environment, p.clusterMap, name, &value.Locations)
	check.askHolders()
	return check
}

// rejectUnverifiedRetainedWrites has the commands of the failed p.retainedChecks fenced, and reports whether
// there are any. The other commands of the ballot proceed.
func (p *Proposer) rejectUnverifiedRetainedWrites() (hasRejected bool) {
	for _, check := range p.retainedChecks {
		isAdopted := p.reported.adopted.State.HasWrite(check.request.WriteID)
		if !isAdopted && (!check.isRecoverable() || check.hasLostStripe()) {
			p.lostWrites, hasRejected = append(p.lostWrites, check.request.WriteID), true
		}
	}
	return hasRejected
}

// addRetainedEpochs returns, for each stripe, the oldest of epochs and the evidence of p.retainedChecks.
func (p *Proposer) addRetainedEpochs(epochs ItemEpochs) ItemEpochs {
	for _, check := range p.retainedChecks {
		for stripe, epoch := range check.getEpochs(p.layout) {
			if !epoch.IsZero() && (epochs[stripe].IsZero() || epoch.Number < epochs[stripe].Number) {
				epochs[stripe] = epoch
			}
		}
	}
	return epochs
}
