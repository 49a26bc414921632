package register

import (
	"slices"

	"github.com/wayward-custody/sharevault/internal/core/sharing"
)

// A ballot can create writes other than its latest: the earlier puts of a batch, and the refresh of a retained
// version, whose commit erases the previous items. Each needs the evidence that a latest write needs. A
// retained write of the adopted state needs none, so its loss blocks no ballot.

// startRetainedChecks makes p.retainedChecks those of the retained writes that the commands add to state. It
// reports whether one is new.
func (p *Proposer) startRetainedChecks(state *State) (hasStarted bool) {
	previous := p.retainedChecks
	p.retainedChecks = nil
	for value := range state.AllWrites() {
		if value == &state.Value || p.reported.adopted.State.HasWrite(value.WriteID) {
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
		if !check.isRecoverable() || check.hasLostStripe() {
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
