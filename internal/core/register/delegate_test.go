package register

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const testBallotTime = 100 * time.Millisecond

type commandArrival struct {
	at     time.Duration
	queued QueuedCommand
}

// delegateWorld is a [DelegateEnvironment] with one acceptor, in which each ballot takes testBallotTime.
type delegateWorld struct {
	now         time.Duration
	arrivals    []commandArrival
	record      Record
	reservation Reservation
	ballotCount int
	// beforeBallot, if set, runs before each ballot of the delegate.
	beforeBallot func()
	// isAcceptPreempted, if set, decides each ballot that has its promises.
	isAcceptPreempted func() bool
}

func (w *delegateWorld) GetUptime() time.Duration      { return w.now }
func (*delegateWorld) GetQueueingDelay() time.Duration { return 0 }

func (w *delegateWorld) WaitForRetry(maxDelay time.Duration) bool {
	w.now += maxDelay
	return true
}

func (w *delegateWorld) queueCommand(delay time.Duration, command Command, reply func(*SubmitReply)) {
	queued := QueuedCommand{Command: command, Floor: w.record.GetFloor().Time, Reply: reply}
	w.arrivals = append(w.arrivals, commandArrival{w.now + delay, queued})
}

func (w *delegateWorld) TakeCommands() (commands []QueuedCommand) {
	w.arrivals = slices.DeleteFunc(w.arrivals, func(arrival commandArrival) bool {
		if arrival.at <= w.now {
			commands = append(commands, arrival.queued)
		}
		return arrival.at <= w.now
	})
	return commands
}

// runPrepare uses a ballot just above floor, as a proposer does whose clock is far behind the ballots.
func (w *delegateWorld) runPrepare(ticket Ticket, floor Timestamp) (ballot Ballot, isGranted bool) {
	request := &PrepareRequest{Ballot: Ballot{Time: floor + 1, Proposer: ticket.Delegate}, Ticket: ticket}
	return request.Ballot, w.reservation.AdmitPrepare(&w.record, request, w.now) && w.record.Prepare(request.Ballot)
}

func (w *delegateWorld) RunBallot(ticket Ticket, floor Timestamp, _ time.Duration, source CommandSource) *ProposerResult {
	if w.ballotCount++; w.beforeBallot != nil {
		w.beforeBallot()
	}
	ballot, isGranted := w.runPrepare(ticket, floor)
	if floor = w.record.GetFloor().Time; !isGranted {
		return &ProposerResult{IsPreempted: true, IsBelowFloor: floor > ballot.Time, Floor: floor}
	}
	result := &ProposerResult{IsChosen: true, Proposal: Proposal{Ballot: ballot, State: w.record.Committed.State}}
	commands, isReady := source()
	for ; !isReady; commands, isReady = source() {
		w.now += tickInterval
	}
	for _, command := range commands {
		result.Outcomes = append(result.Outcomes, result.Proposal.State.Apply(&command))
	}
	if w.isAcceptPreempted != nil && w.isAcceptPreempted() {
		result.IsChosen, result.IsPreempted, result.IsBelowFloor, result.Floor = false, true, true, floor+1
	} else {
		w.record.Learn(&result.Proposal)
	}
	w.now += testBallotTime
	return result
}

// Another delegate, which always knows the floor, tries two ballots before each one of the delegate.
func TestDelegateSucceedsAmongBallotsThatAreAheadOfItsClock(t *testing.T) {
	w := &delegateWorld{record: Record{Committed: Proposal{Ballot: Ballot{Time: 60_000_000}}}}
	w.beforeBallot = func() {
		for range 2 {
			floor := w.record.GetFloor().Time
			if ballot, isGranted := w.runPrepare(Ticket{Floor: floor, Delegate: 1}, floor); isGranted {
				w.record.Learn(&Proposal{Ballot: ballot})
			}
		}
	}
	var status Status
	w.queueCommand(0, makePut(1, 10), func(reply *SubmitReply) { status = reply.Status })
	NewDelegate(w, 2).DecideCommands()
	require.Equal(t, StatusApplied, status)
	require.Equal(t, 2, w.ballotCount)
	require.Zero(t, w.now-testBallotTime, "the delegate waited")
}

func TestDelegateWaitsForAnEarlierTicketUntilItsReservationExpires(t *testing.T) {
	for _, isAbandoned := range []bool{false, true} {
		w := new(delegateWorld)
		w.runPrepare(Ticket{Delegate: 1}, 0)
		var statuses []Status
		w.queueCommand(0, makePut(1, 10), func(reply *SubmitReply) { statuses = append(statuses, reply.Status) })
		w.arrivals[0].queued.IsAbandoned = func() bool { return isAbandoned }
		NewDelegate(w, 2).DecideCommands()
		if isAbandoned {
			require.Equal(t, []Status{StatusUnavailable}, statuses)
			require.Equal(t, 1, w.ballotCount)
		} else {
			require.Equal(t, []Status{StatusApplied}, statuses)
			require.InDelta(t, minReservationTime+testBallotTime, w.now, float64(minRetryDelay))
		}
	}
}

// A competitor whose reservation has expired preempts each accept, until no prepare has interrupted one of its ballots.
func TestDelegateLeavesTimeForABallotAfterRepeatedPreemptions(t *testing.T) {
	w := new(delegateWorld)
	var preparedAt time.Duration
	w.isAcceptPreempted = func() bool {
		interval := w.now - preparedAt
		preparedAt = w.now
		return interval < 2*testBallotTime
	}
	var status Status
	w.queueCommand(0, makePut(1, 10), func(reply *SubmitReply) { status = reply.Status })
	NewDelegate(w, 2).DecideCommands()
	require.Equal(t, StatusApplied, status)
	require.Equal(t, backoffAcceptCount+1, w.ballotCount)
}

func TestDelegateRefusesACommandThatNeverGetsTheReservation(t *testing.T) {
	w := new(delegateWorld)
	w.beforeBallot = func() { w.runPrepare(Ticket{Delegate: 1}, w.record.GetFloor().Time) }
	w.beforeBallot()
	status := StatusApplied
	w.queueCommand(0, makePut(1, 10), func(reply *SubmitReply) { status = reply.Status })
	NewDelegate(w, 2).DecideCommands()
	require.Equal(t, StatusUnavailable, status)
	require.InDelta(t, queueTimeoutFactor*minBallotTimeout, w.now, float64(minRetryDelay))
}

func TestCheckAndSetsWaitBrieflyForASupersededPut(t *testing.T) {
	const duration, roundTrip = 3 * time.Second, 250 * time.Millisecond
	// With 1 attempt, the writer leaves while the delegate waits for it.
	for maxAttemptCount, expected := range map[int]Status{1: StatusSuperseded, 2: StatusApplied} {
		w := new(delegateWorld)
		var sendCheckAndSet, sendPut func(*SubmitReply)
		sendCheckAndSet = func(reply *SubmitReply) {
			w.queueCommand(0, makeCheckAndSet(uint64(w.ballotCount)+2, reply.Value.Version), sendCheckAndSet)
		}
		var status Status
		attemptCount := 0
		sendPut = func(reply *SubmitReply) {
			if status = reply.Status; status != StatusApplied && attemptCount < maxAttemptCount {
				put := makePut(1, 10)
				put.VersionLimit, attemptCount = reply.Value.Version+1, attemptCount+1
				w.queueCommand(roundTrip, put, sendPut)
			}
		}
		sendCheckAndSet(new(SubmitReply))
		sendPut(new(SubmitReply))
		for delegate := NewDelegate(w, 1); w.now < duration; {
			delegate.DecideCommands()
		}
		require.Equal(t, expected, status)
		require.GreaterOrEqual(t, w.record.Committed.State.Version, uint64((duration-minVoteTimeout)/testBallotTime))
	}
}
