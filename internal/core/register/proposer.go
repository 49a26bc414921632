package register

import (
	"slices"
	"time"

	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/protocol"
	"github.com/wayward-custody/sharevault/internal/core/sharing"
)

// Proposer runs one Paxos ballot that applies a list of commands in order.
type Proposer struct {
	environment Environment
	clusterMap  *placement.Map
	layout      *placement.Layout
	prepare     PrepareRequest
	// getCommands is nil once it has returned the commands.
	getCommands CommandSource
	commands    []Command
	// isHeld delays the accept until a writer's items are durable.
	isHeld bool
	// checks holds every item check of the ballot, and verification those of its present state.
	checks       []*itemCheck
	verification verification
	// lostWrites holds the writes of commands that have failed their check, and omittedWrites the adopted puts that have.
	lostWrites, omittedWrites []sharing.WriteID
	// awaitsAbsentVoters is true if the omission of a put may rely on voters that have not promised yet.
	awaitsAbsentVoters bool
	// grantedPromises holds the last promise of each voter, whether or not it counts.
	grantedPromises [placement.StripeCount][placement.GroupSize]*Vote
	// unprovedVoters have promised with a proposal that was neither authentic nor below an authentic one.
	unprovedVoters placement.VoterSet

	// Each round is nil until the previous one has its quorum.
	promises, accepts, confirmations *round
	fenceWait                        fenceWait
	// origin is that of the accept, which its confirmation repeats.
	origin   *Origin
	reported reportedProposals
	progress witnessedProgress
	result   ProposerResult
	isDone   bool
}

// ProposerResult is the result of a finished [Proposer].
type ProposerResult struct {
	// IsChosen is true if a write quorum accepted Proposal, and one has confirmed its commit.
	IsChosen bool
	// IsPreempted is true if another proposer caused the failure.
	IsPreempted bool
	// IsBelowFloor is true if that proposer has a higher ballot. Otherwise it holds the [Reservation].
	IsBelowFloor bool
	// Floor is the ballot time that the next attempt should exceed.
	Floor Timestamp
	// RoundTrip is that of a delegate to its nearest write quorum.
	RoundTrip time.Duration
	Proposal  Proposal
	// Outcomes holds the outcome of each command in Proposal, once an accept is sent.
	Outcomes []Outcome
}

// GetReply returns the reply for the command at index. r.IsChosen must be true.
func (r *ProposerResult) GetReply(index int, kind CommandKind) *SubmitReply {
	state := &r.Proposal.State
	reply := &SubmitReply{
		Outcome: r.Outcomes[index], Ballot: r.Proposal.Ballot, Value: state.Value,
		Fence: state.Fence, EvictedVersion: state.getEvictedVersion(),
	}
	if kind.IsMaintenance() {
		reply.Proposal = &r.Proposal
	}
	return reply
}

// NewProposer returns a proposer for path with a ballot above floor. It calls
// getCommands after the prepare phase, so that commands which arrive during
// that phase join the same ballot.
func NewProposer(environment Environment, clusterMap *placement.Map, path string, floor Timestamp, getCommands func() []Command) *Proposer {
	layout := clusterMap.GetLayout(clusterMap.HashPath(path))
	p := &Proposer{
		environment: environment, clusterMap: clusterMap, layout: &layout,
		getCommands: func() ([]Command, bool) { return getCommands(), true },
		prepare:     PrepareRequest{Path: path, Ballot: environment.NewBallot(floor)},
	}
	p.promises = newRound(environment, p.layout, &p.prepare)
	return p
}

// NewDelegateProposer is [NewProposer] for a [Delegate] with ticket. It sets the duration of the ticket.
func NewDelegateProposer(
	environment Environment, clusterMap *placement.Map, path string,
	ticket Ticket, floor Timestamp, source CommandSource,
) *Proposer {
	p := NewProposer(environment, clusterMap, path, floor, nil)
	p.getCommands = source
	p.result.RoundTrip, _ = measureRoundTrips(environment, p.layout)
	ballotTime := getBallotTime(p.result.RoundTrip, environment.GetQueueingDelay())
	ticket.Microseconds = uint32(min(ballotTime, maxReservationTime).Microseconds())
	p.prepare.Ticket = ticket
	return p
}

// GetResult returns the result once IsDone is true.
func (p *Proposer) GetResult() *ProposerResult { return &p.result }

// IsDone implements [Operation].
func (p *Proposer) IsDone() bool { return p.isDone }

// Start implements [Operation]. Without an available write quorum it sends
// nothing, because an unresolved promise would block reads.
func (p *Proposer) Start() {
	p.environment.SetTimer(tickInterval)
	p.advanceBallot(true)
}

// HandleReply implements [Operation].
func (p *Proposer) HandleReply(node placement.NodeID, call Call, reply codec.Message) {
	if request, isCheck := call.(*ItemCheckRequest); isCheck {
		handleReply := func(check *itemCheck) bool { return check.handleReply(node, request, reply) }
		if p.accepts == nil && slices.ContainsFunc(p.checks, handleReply) {
			p.advanceBallot(false)
		}
		return
	}
	vote := p.observeVote(node, reply)
	switch accept, isAccept := call.(*AcceptRequest); {
	case isAccept && accept.IsChosen:
		p.handleConfirmation(node, vote)
	case isAccept:
		p.accepts.handleVote(node, vote)
	case p.accepts != nil:
		return // The promise is late.
	default:
		vote = p.addPromise(node, vote)
		if p.promises.handleVote(node, vote); len(p.omittedWrites) > 0 {
			p.recountPromises()
		}
	}
	p.advanceBallot(vote == nil || !vote.IsGranted || len(p.omittedWrites) > 0)
}

// observeVote records the progress in reply, and returns the vote that it casts in the layout.
func (p *Proposer) observeVote(node placement.NodeID, reply codec.Message) *Vote {
	vote, _ := reply.(*Vote)
	stripe, isPrimary := p.layout.FindStripe(node.Group)
	switch {
	case vote == nil || !isPrimary:
		return nil
	case p.layout.Pair.Suspended.Contains(stripe):
		return nil
	case !vote.Role.CanVoteIn(p.layout):
		// Like a preemption, this passes: the map or the suspension state spreads, and a new group inherits.
		return &Vote{IsReady: true}
	}
	p.progress.addVote(stripe, node.Member, vote)
	return vote
}

// addPromise records the proposal of a granted vote. It returns nil if no honest voter casts vote.
func (p *Proposer) addPromise(node placement.NodeID, vote *Vote) *Vote {
	if vote == nil || !vote.IsGranted || vote.IsAbstention {
		return vote
	}
	if vote.Latest == nil || !p.prepare.Ballot.IsAbove(vote.Latest.Ballot) ||
		vote.Committed != nil && !vote.Latest.Ballot.IsAbove(vote.Committed.Ballot) {
		return nil
	}
	stripe, _ := p.layout.FindStripe(node.Group)
	p.grantedPromises[stripe][node.Member] = vote
	p.reported.addPromise(stripe, node, vote)
	return vote
}

// getFloor relies on a single voter only if no two voters are above the ballot.
func (p *Proposer) getFloor() Timestamp {
	witnessed := p.progress.floor.getWitnessed()
	if witnessed > p.prepare.Ballot.Time {
		return witnessed
	}
	return max(witnessed, LimitFloor(p.progress.floor.getHighest(), p.environment.NewBallot(0).Time))
}

// HandleTimer implements [Operation].
func (p *Proposer) HandleTimer() {
	p.environment.SetTimer(tickInterval)
	if !p.isHeld {
		p.getRound().handleTick()
	}
	p.advanceBallot(true)
}

// Abort implements [Operation].
func (p *Proposer) Abort() {
	p.isDone, p.result.IsPreempted, p.result.Floor = true, p.getRound().isRejected(), p.getFloor()
	p.result.IsBelowFloor = p.result.IsPreempted && p.result.Floor > p.prepare.Ballot.Time
	if p.confirmations == nil {
		notice := &WithdrawNotice{
			Path: p.prepare.Path, Ballot: p.prepare.Ballot,
			IsRetraction: p.accepts != nil, IsPreempted: p.result.IsPreempted,
		}
		p.notifyVoters(p.getRound().asked, notice)
	}
}

func (p *Proposer) getRound() *round {
	switch {
	case p.confirmations != nil:
		return p.confirmations
	case p.accepts != nil:
		return p.accepts
	default:
		return p.promises
	}
}

// advanceBallot takes the next step. mayHaveFailed is false if the last event cannot
// have made a quorum impossible.
func (p *Proposer) advanceBallot(mayHaveFailed bool) {
	current := p.getRound()
	hasQuorum := current.hasQuorum()
	if hasQuorum && current == p.promises && !p.isHeld {
		unproved := p.reported.verifyReports(p.environment, p.prepare.Path)
		if p.excludeUnprovedVoters(unproved) {
			hasQuorum, mayHaveFailed = current.hasQuorum(), true
		}
	}
	switch {
	case hasQuorum && current == p.confirmations:
		p.isDone, p.result.IsChosen = true, true
	case hasQuorum && current == p.accepts:
		p.startConfirmation()
		p.announceCommit()
	case !hasQuorum && mayHaveFailed && !current.canReachQuorum():
		if current == p.promises && p.countUnprovedAsAbstainers() {
			p.advanceBallot(true)
		} else {
			p.Abort()
		}
	case p.isHeld:
	case hasQuorum && !current.canPrecedeWriteQuorum():
		p.Abort()
	case hasQuorum && current.askUnverifiedVoters():
	case hasQuorum:
		p.proposeState()
	case current.awaitsNearestQuorum():
	default:
		current.askVoters(current.getQuorumMemberCount())
		if current.pending == (placement.VoterSet{}) {
			// Enough votes in 3 groups can lack share positions that only a retry reaches.
			current.askVoters(placement.GroupSize)
		}
	}
}

func (p *Proposer) sendAccept(state *State, outcomes []Outcome, epochs ItemEpochs) {
	proposal := Proposal{Ballot: p.prepare.Ballot, State: *state}
	proposal.Sign(p.environment.GetAuthenticator(), p.prepare.Path)
	p.result.Proposal, p.result.Outcomes = proposal, outcomes
	p.origin = p.findOrigin(&state.Value)
	request := &AcceptRequest{Path: p.prepare.Path, Proposal: proposal, Origin: p.origin, ItemEpochs: epochs}
	p.accepts = newRound(p.environment, p.layout, request)
	p.accepts.askNearestQuorum(p.needsAllGroups(), false)
}

// needsAllGroups is true for a delegate, whose path is busy: its readers should find all groups alike.
func (p *Proposer) needsAllGroups() bool { return !p.prepare.IsLowPriority }

// announceCommit informs the voters that get no confirmation, and the other groups that the previous or
// the new state names.
func (p *Proposer) announceCommit() {
	proposal := &p.result.Proposal
	withState := NewCommitNotice(p.prepare.Path, proposal)
	for stripe, asked := range p.confirmations.asked {
		p.notifyMembers(p.layout.Primaries[stripe], placement.AllMembers&^asked, withState)
	}
	var groups []placement.GroupID
	for _, state := range []*State{&p.reported.adopted.State, &proposal.State} {
		for value := range state.AllVersions() {
			groups = slices.AppendSeq(groups, value.AllOtherGroups(p.layout.Primaries))
		}
	}
	for index, group := range groups {
		if slices.Index(groups, group) == index && p.clusterMap.HasGroup(group) && !p.clusterMap.IsRemoved(group) {
			p.notifyMembers(group, placement.AllMembers, withState)
		}
	}
}

func (p *Proposer) notifyVoters(voters placement.VoterSet, notice protocol.Request) {
	for stripe, members := range voters {
		p.notifyMembers(p.layout.Primaries[stripe], members, notice)
	}
}

func (p *Proposer) notifyMembers(group placement.GroupID, members placement.MemberSet, notice protocol.Request) {
	for member := range members.All() {
		p.environment.Notify(placement.NodeID{Group: group, Member: member}, notice)
	}
}
