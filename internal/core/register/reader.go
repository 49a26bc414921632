package register

import (
	"errors"
	"time"

	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/sharing"
	"github.com/wayward-custody/sharevault/internal/core/suspension"
)

const (
	// minEscalationDelay is the least wait beyond the tolerance before a read asks more nodes without budget.
	minEscalationDelay = 8 * time.Millisecond
	// pollInterval is the least time between polls of every node.
	pollInterval = 50 * time.Millisecond
	// maxPollInterval bounds the backoff of those polls.
	maxPollInterval = 500 * time.Millisecond
	// maxQuickPollCount is the number of times that the nearest share holders are
	// asked again, without delay, whether a proposal in progress is chosen.
	maxQuickPollCount = 2
	// firstPollCount is the escalation that first polls every node.
	firstPollCount = 2
	// resolvePollCount is the poll from which a read has a delegate resolve ballots.
	resolvePollCount = 3
	// strictQuorumTimeout is the time after the first poll of every node from which a read accepts a
	// quorum that is not strict.
	strictQuorumTimeout = time.Second
)

// Reader performs one linearizable read. Without faults or concurrent writes it
// takes one round trip to the 8 nearest share holders.
type Reader struct {
	// IncludesSoftDeleted, if set before Start, also obtains the secret of a soft-deleted value.
	IncludesSoftDeleted bool

	environment ReadEnvironment
	path        string
	layout      placement.Layout
	evidence    evidence
	sources     shareSources
	shares      []Share
	// senders holds the node that sent each of shares.
	senders []placement.NodeID
	// failedShareCount is the number of shares at the last failed combination.
	failedShareCount int

	recheck       recheck
	confirmations []confirmationCall
	// escalateAt is the elapsed time of the next escalation, quorumDueAt the time at which
	// the replies of a write quorum are expected, and timerAt that of the timer, or 0.
	escalateAt, quorumDueAt, timerAt time.Duration
	// polledAt is the elapsed time of the first poll of every node.
	polledAt time.Duration

	isHedgeRefused                  bool
	hasAskedWriteQuorum             bool
	quickPollCount, escalationCount int
	// substituteRoundCount exceeds escalationCount once the substitutes have been asked since the last escalation.
	substituteRoundCount        int
	resolution                  *submission
	result                      ReaderResult
	isDone, expectsContendedKey bool
}

// ReaderResult is the result of a finished [Reader].
type ReaderResult struct {
	// IsAnswered is false if the read was refused.
	IsAnswered bool
	// Value is the selected version, or zero if the path lacks it.
	Value Value
	// State is nil unless the [ReadSelection] includes the history. It has only the latest value and the history.
	State *State
	// Secret is set if Value is readable, and with [Reader.IncludesSoftDeleted] if it is soft-deleted.
	Secret []byte
	// UnreadableVersion is nonzero if a refused read established the selected version, but lacked its shares
	// although a promise quorum answered. That includes an unfinished write whose shares are lost.
	UnreadableVersion uint64
	// IsLost is true if the read was refused at once, because UnreadableVersion is marked as lost.
	IsLost bool
	// UnreadableValue is the value of UnreadableVersion, if that is nonzero.
	UnreadableValue *Value
	// UnreadableState is the State of UnreadableValue.
	UnreadableState *State
	// Revision is that of the path in the state of Value, or of UnreadableValue.
	Revision Revision
	// IsContended is true if a write was in progress on the key.
	IsContended bool
}

// NewReader returns a reader of path. isContended is a hint that a write is in
// progress, which makes it ask a write quorum at once.
func NewReader(environment ReadEnvironment, clusterMap *placement.Map, path string, isContended bool) *Reader {
	r := &Reader{environment: environment, path: path, expectsContendedKey: isContended}
	r.layout = clusterMap.GetLayout(clusterMap.HashPath(path))
	r.evidence.clusterMap, r.evidence.layout, r.sources.path = clusterMap, &r.layout, path
	r.evidence.move = newMoveEvidence(clusterMap, &r.layout)
	r.sources.initializeSources(environment, clusterMap, &r.layout)
	r.shares, r.senders = make(
		[]Share,
		0,
		placement.ShareThreshold,
	), make(
		[]placement.NodeID,
		0,
		placement.ShareThreshold,
	)
	return r
}

// SetSelection makes r read more than, or something other than, the latest secret. Call it before Start.
func (r *Reader) SetSelection(selection ReadSelection) {
	r.evidence.selection, r.sources.selection = selection, selection
}

// GetResult returns the result once IsDone is true.
func (r *Reader) GetResult() *ReaderResult { return &r.result }

// IsDone implements [Operation].
func (r *Reader) IsDone() bool { return r.isDone }

// Abort implements [Operation]. It also zeroes the received shares.
func (r *Reader) Abort() {
	r.isDone = true
	for _, share := range r.shares {
		clear(share.Data)
	}
}

// Start implements [Operation].
func (r *Reader) Start() {
	r.environment.GetReadBudget().addRead()
	r.sources.askShareHolders(nil, nil)
	r.sources.askUnmeasuredGroups()
	if r.expectsContendedKey {
		r.askWriteQuorum()
	}
	r.askThirdSite()
	r.resetTimer()
}

// resetTimer schedules the next escalation for when all replies are overdue.
func (r *Reader) resetTimer() {
	dueAt := max(r.environment.GetElapsedTime()+r.sources.takeLongestReplyTime(), r.sources.finishAt)
	delay := minEscalationDelay + max(r.environment.GetQueueingDelay(), r.sources.tolerance)
	if r.escalationCount > 0 {
		delay += min(pollInterval<<min(r.escalationCount-1, 8), maxPollInterval)
	}
	r.escalateAt = dueAt + delay
	r.setTimer()
}

// setTimer selects the next deadline of a group or step of the recheck. The latter precedes any escalation.
func (r *Reader) setTimer() {
	expiry := r.escalateAt
	if len(r.recheck.steps) > 0 {
		expiry = r.recheck.steps[0].sendAt
	}
	if r.mayHedge() {
		expiry = r.sources.limitToDeadlines(expiry)
	}
	if expiry = max(expiry, 1); expiry != r.timerAt {
		r.timerAt = expiry
		r.environment.SetTimer(max(expiry-r.environment.GetElapsedTime(), 0))
	}
}

func (r *Reader) mayHedge() bool { return r.escalationCount == 0 && !r.isHedgeRefused }

func (r *Reader) askWriteQuorum() {
	r.hasAskedWriteQuorum = true
	r.sources.askWriteQuorum(r.evidence.answered)
	r.quorumDueAt = max(r.quorumDueAt, r.environment.GetElapsedTime()+r.sources.longestReplyTime)
}

// handleUnfinishedProposal reacts to an accepted proposal without a commit. A further group may
// have the commit or lack the proposal, and the first groups may have the commit by then.
func (r *Reader) handleUnfinishedProposal() {
	if !r.hasAskedWriteQuorum {
		r.askWriteQuorum()
	}
	if !r.recheck.isScheduled && r.escalationCount == 0 {
		r.recheck.scheduleSteps(&r.sources, r.quorumDueAt)
	}
}

// HandleReply implements [Operation].
func (r *Reader) HandleReply(node placement.NodeID, call Call, reply codec.Message) {
	hasFailed := false
	switch request := call.(type) {
	case *ReadRequest:
		r.sources.endCall(node)
		answer, _ := reply.(*ReadReply)
		if request.combination != nil {
			r.addShares(node, request.OpenSums(answer))
			hasFailed = request.combination.hasFailed
		}
		if answer == nil || !answer.IsReady {
			hasFailed = true
			r.sources.handleFailure(node)
			break
		}
		hasFailed = hasFailed || answer.LacksItem
		r.sources.handleReply(node, request, answer)
		r.evidence.addReply(node, request, answer)
		r.addShares(node, answer.Shares)
		if _, isPrimary := r.layout.FindStripe(node.Group); isPrimary && !answer.Role.IsVoterOf(&r.layout) {
			hasFailed = true
			r.sources.handleAbstention(node)
		}
		r.result.IsContended = r.result.IsContended || answer.Floor != answer.CommittedBallot
		if floor := answer.GetReadFloor(); floor != answer.CommittedBallot && !r.evidence.hasReplicatedFrom(floor) {
			r.handleUnfinishedProposal()
		}
	case *AcceptRequest:
		vote, _ := reply.(*Vote)
		r.handleWriteBackVote(node, request, vote)
	case *suspension.ConfirmRequest:
		r.handleConfirmation(node, reply)
	case *ItemCheckRequest:
		r.handleItemReport(node, request, reply)
	default:
		r.resolution.handleReply(node, call, reply)
		if decision := r.resolution.decision; decision != nil && decision.Proposal != nil {
			// The delegate may have prepared before the read began, but a write quorum
			// accepted after that, so no higher ballot was chosen before it.
			resolved := r.evidence.addCandidate(decision.Ballot, &decision.Value, &decision.Proposal.State.History)
			resolved.isReplicated, resolved.isFresh = true, true
		}
	}
	r.advanceRead(hasFailed)
}

// addShares keeps one share of a write from each node. A node that could supply 8 could forge a
// whole payload, with a matching HMAC. The sum of a degraded read is the share of its combiner:
// another helper can only add an offset to a value that it does not know.
func (r *Reader) addShares(node placement.NodeID, shares []Share) {
	for _, share := range shares {
		isRepeated := false
		for index, sender := range r.senders {
			isRepeated = isRepeated || sender == node && r.shares[index].WriteID == share.WriteID
		}
		if isRepeated {
			clear(share.Data)
		} else {
			r.shares, r.senders = append(r.shares, share), append(r.senders, node)
		}
	}
}

// advanceRead finishes the read if it can, and otherwise asks for what is missing.
func (r *Reader) advanceRead(hasFailed bool) {
	target := r.finishOrFindTarget()
	switch {
	case r.isDone:
		return
	case target != nil:
		r.sources.askShareHolders(target.selected, r.shares)
	case hasFailed && r.hasAskedWriteQuorum:
		r.askWriteQuorum()
	case hasFailed:
		r.sources.askShareHolders(nil, r.shares)
	}
	if target == nil {
		r.askThirdSite()
		r.askSubstitutes()
	}
	if target == nil && !r.sources.awaitsVote() && !r.awaitsConfirmation() && len(r.recheck.steps) == 0 {
		if !r.hasAskedWriteQuorum {
			r.askWriteQuorum()
		}
		if r.quickPollCount < maxQuickPollCount {
			r.quickPollCount++
			r.sources.askShareHoldersAgain()
		}
	}
	if r.sources.hasNewCall() {
		r.resetTimer()
	} else {
		r.setTimer()
	}
}

// finishOrFindTarget finishes the read if some returnable value has no secret or
// has enough shares. Otherwise it returns the highest returnable value, if any.
func (r *Reader) finishOrFindTarget() (target *candidate) {
	for _, c := range r.evidence.candidates {
		if !r.evidence.isReturnable(c) {
			continue
		}
		needsShares := c.selected.IsReadable() || r.IncludesSoftDeleted && c.selected.IsSoftDeleted()
		needsShares = needsShares && !r.evidence.selection.OmitsSecret
		if needsShares && c.selected.IsLost {
			r.setUnreadable(c)
			r.result.IsLost = true
			r.Abort()
			return nil
		}
		if !needsShares || r.combineShares(c.selected) {
			r.result.IsAnswered, r.result.Value, r.result.UnreadableVersion = true, *c.selected, 0
			r.result.Revision, r.result.State = c.value.Revision, c.getState()
			r.Abort()
			return nil
		}
		if target == nil {
			target = c
		}
	}
	unreadable := target
	if unreadable == nil && r.escalationCount >= firstPollCount {
		unreadable = r.evidence.findUnrecoverableCandidate()
	}
	if unreadable != nil && r.layout.IsPromiseQuorum(r.evidence.answered) {
		r.setUnreadable(unreadable)
	}
	return target
}

func (r *Reader) setUnreadable(c *candidate) {
	r.result.UnreadableVersion, r.result.UnreadableValue = c.selected.Version, c.selected
	r.result.Revision, r.result.UnreadableState = c.value.Revision, c.getState()
}

func (r *Reader) combineShares(value *Value) bool {
	if len(r.shares) < placement.ShareThreshold || len(r.shares) == r.failedShareCount {
		return false
	}
	shares := make([]sharing.Share, 0, len(r.shares))
	for _, share := range r.shares {
		if share.WriteID == value.WriteID {
			shares = append(shares, sharing.Share{Stripe: int(share.Stripe), Slot: share.Slot, Data: share.Data})
		}
	}
	if len(shares) < placement.ShareThreshold {
		return false
	}
	secret, err := sharing.CombineShares(r.path, value.GetPayloadWriteID(), shares)
	if err != nil && !errors.Is(err, sharing.ErrTooFewShares) {
		r.failedShareCount = len(r.shares)
		r.sources.addStripe()
	}
	r.result.Secret = secret
	return err == nil
}

// HandleTimer implements [Operation]. A group's deadline causes a hedge. The first escalation asks
// one more group. Later ones poll every node and help an unfinished ballot.
func (r *Reader) HandleTimer() {
	now := max(r.timerAt, r.environment.GetElapsedTime())
	r.timerAt = 0
	switch {
	case len(r.recheck.steps) > 0 && r.recheck.steps[0].sendAt <= now:
		r.recheck.sendNextStep(&r.sources)
		r.resetTimer()
	case r.mayHedge() && r.sources.limitToDeadlines(now+1) <= now:
		if r.hedgeOverdueCalls(now); !r.isDone {
			r.setTimer()
		}
	default:
		r.escalateRead(now)
	}
}

func (r *Reader) escalateRead(now time.Duration) {
	r.escalationCount++
	if r.escalationCount == firstPollCount {
		r.polledAt = now
	}
	r.evidence.hasStrictQuorumTimedOut = r.escalationCount > firstPollCount && now-r.polledAt >= strictQuorumTimeout
	r.failedShareCount = 0
	target := r.finishOrFindTarget()
	if r.isDone {
		return
	}
	var value *Value
	if target != nil {
		value = target.selected
	}
	if r.escalationCount == 1 {
		r.sources.markOverdueMembers(now)
		r.sources.addStripe()
		r.sources.askShareHolders(value, r.shares)
		if target == nil && r.hasAskedWriteQuorum {
			r.sources.askRemainingVoters(r.evidence.answered)
		}
		if r.markConfirmationsOverdue(); target == nil {
			r.askThirdSite()
		}
	} else {
		// A vote ends the proposer's option to retract, so only a read that can reach a write quorum takes votes.
		needsVotes := target == nil && r.layout.IsWriteQuorum(r.evidence.answered)
		if value != nil {
			r.resetDegradedReads(value)
		}
		if r.sources.askAllNodes(value, needsVotes); target == nil {
			r.askAllConfirmers()
		}
		if needsVotes {
			r.resolveBallots()
		} else if target != nil && r.layout.IsWriteQuorum(r.evidence.answered) {
			r.requestBallot() // An unproven write may have lost its items.
		}
	}
	if target == nil {
		r.askSubstitutes()
	}
	r.resetTimer()
}

// resolveBallots writes back the proposals above the highest replicated one. Nodes refuse a
// forged one. If a higher promise prevents it, a delegate must run a new ballot.
func (r *Reader) resolveBallots() {
	for _, c := range r.evidence.candidates {
		if c.isReplicated {
			break
		}
		r.startWriteBacks(c)
	}
	r.requestBallot()
}

// requestBallot has a delegate run a ballot, once the earlier polls have failed.
func (r *Reader) requestBallot() {
	if r.escalationCount <= resolvePollCount {
		return
	}
	if r.resolution == nil {
		r.resolution = newSubmission(r.environment, r.sources.clusterMap, &r.layout, r.path, &Command{Kind: CommandFence}, 0)
	}
	r.resolution.handleTick()
}
