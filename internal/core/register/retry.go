package register

// failedBallots records what the ballots that were not seen to be chosen did with
// one command. Another proposer may still complete any of them.
type failedBallots struct {
	mayHaveApplied bool
	// lowestVersion is the lowest version at which one of them applied the command.
	lowestVersion uint64
}

// addResult records the ballot of result, in which the command had index.
func (f *failedBallots) addResult(result *ProposerResult, index int) {
	if result.IsChosen || index >= len(result.Outcomes) {
		return
	}
	if outcome := result.Outcomes[index]; outcome.Status == StatusApplied || outcome.Status == StatusUnverified {
		f.addAttempt(outcome.Version)
	}
}

// addAttempt records an attempt that may apply the command at version or above.
func (f *failedBallots) addAttempt(version uint64) {
	if !f.mayHaveApplied || version < f.lowestVersion {
		f.mayHaveApplied, f.lowestVersion = true, version
	}
}

// isExcludedBy reports whether reply, which fences the command, shows that no ballot has applied it. The
// chosen state has no decision of the command, so that holds unless it may have evicted one.
func (f *failedBallots) isExcludedBy(reply *SubmitReply) bool {
	return !f.mayHaveApplied || reply.EvictedVersion < f.lowestVersion
}

// resolveReply returns reply, which a chosen ballot gave the command, or a
// refusal if reply is nil. It changes a status that denies any effect to
// StatusIndeterminate if a failed ballot may have had one.
func (f *failedBallots) resolveReply(reply *SubmitReply) *SubmitReply {
	if reply == nil {
		reply = new(SubmitReply)
	}
	if reply.Status == StatusUnavailable && f.mayHaveApplied || reply.Status == StatusFenced && !f.isExcludedBy(reply) {
		reply.Status = StatusIndeterminate
	}
	return reply
}
