package register

import "slices"

// Retraction is the volatile state by which an acceptor lets reads omit its accepted proposal.
//
// A read returns only a value that a write quorum has accepted, so every read quorum has a member
// that reports it. An accepted proposal therefore blocks older values, unless nobody can have
// returned it: its proposer has declared that it sends no commit, and nobody else has counted this
// acceptor's vote. Losing this state can only make a read wait.
type Retraction struct {
	// retractable is the ballot of the accepted proposal, if only its proposer has counted the vote and
	// reads could omit the proposal that it replaced.
	retractable Ballot
	// retracted is the highest ballot whose proposer has ended without a commit.
	retracted Ballot
}

// AcceptProposal applies [Record.Accept] to record, and stores the origin in request. The sender of a write-back counts the vote.
func (r *Retraction) AcceptProposal(record *Record, request *AcceptRequest) (isGranted bool) {
	previous, couldOmit := record.Accepted, r.canOmitAccepted(record)
	isGranted = record.Accept(&request.Proposal)
	isNew, isWriteBack := record.Accepted != previous, len(request.Certificate) > 0
	if isNew && request.Origin != nil {
		record.Origin = &request.Origin.Proposal
	}
	switch {
	case isNew && couldOmit && !isWriteBack:
		r.retractable = request.Proposal.Ballot
	case isNew || isGranted && isWriteBack && r.retractable == request.Proposal.Ballot:
		r.retractable = Ballot{}
	}
	return isGranted
}

// RetractBallot records that the proposer of ballot never commits it. That may precede the accept.
func (r *Retraction) RetractBallot(ballot Ballot) { r.retracted = getMaxBallot(r.retracted, ballot) }

// TakeVote makes the vote for record.Accepted irrevocable, unless it is retracted. A reader or a
// [Learner] may count the vote only if the result is true.
func (r *Retraction) TakeVote(record *Record) (isIrrevocable bool) {
	if r.isRetractable(record) && r.retracted != r.retractable {
		r.retractable = Ballot{}
	}
	return r.hasIrrevocableVote(record)
}

func (r *Retraction) hasIrrevocableVote(record *Record) bool {
	return record.Accepted != nil && !record.IsInherited && record.Accepted.Ballot != r.retractable
}

func (r *Retraction) isRetractable(record *Record) bool {
	return record.Accepted != nil && !record.IsInherited && record.Accepted.Ballot == r.retractable
}

// canOmitAccepted reports whether the acceptor's votes above record.Committed leave that value the latest for reads.
func (r *Retraction) canOmitAccepted(record *Record) bool {
	return record.Accepted == nil || r.isRetractable(record) && r.retracted == r.retractable ||
		record.Accepted.State.preservesValue(&record.Committed.State)
}

// preservesValue reports whether s, its ancestor base and every state between them give a read the
// same result. A fence, a refresh or a change of locations does. A delete and an undelete also end
// with the value of base, but apply two commands.
func (s *State) preservesValue(base *State) bool {
	if !s.IsLogicallyEqual(&base.Value) || !s.isLogicallyEqual(&base.History) {
		return false
	}
	appliedCount := 0
	for _, decision := range slices.Backward(s.Decisions) {
		if len(base.Decisions) > 0 && decision == base.Decisions[len(base.Decisions)-1] {
			return appliedCount <= 1
		}
		if !decision.IsConflict {
			appliedCount++
		}
	}
	// Otherwise s may have evicted decisions that are newer than base.
	return len(s.Decisions) == 0 && len(base.Decisions) == 0
}

// IsLogicallyEqual reports whether v and other differ at most by refreshes and changes of locations.
func (v *Value) IsLogicallyEqual(other *Value) bool {
	return v.getLogicalValue() == other.getLogicalValue()
}

// getLogicalValue returns v without the fields that a refresh or a change of locations sets.
func (v *Value) getLogicalValue() Value {
	logical := *v
	logical.WriteID, logical.OriginalWriteID = v.GetPayloadWriteID(), v.GetPayloadWriteID()
	logical.RefreshedAt, logical.Locations = 0, Locations{}
	return logical
}
