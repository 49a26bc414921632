package register

import (
	"math"
	"slices"
	"time"

	"github.com/wayward-custody/sharevault/internal/core/sharing"
)

const (
	// A ballot ends after minBallotTimeout plus ballotDelayFactor queueing delays.
	// A fixed timeout would fail every ballot of an overloaded cluster.
	minBallotTimeout  = 3 * time.Second
	ballotDelayFactor = 20
	// A command is refused after queueTimeoutFactor ballot timeouts, if other delegates still precede its own.
	queueTimeoutFactor = 2
	// minRetryDelay, a round trip and the queueing delay bound the random wait before a rejected
	// prepare is repeated. A longer wait lets later tickets start ballots that this one then preempts.
	minRetryDelay = 20 * time.Millisecond
	// maxImmediateRetryCount bounds the consecutive retries without a wait. The first can still be
	// below a prepare that was in flight.
	maxImmediateRetryCount = 2
	// backoffAcceptCount is the number of preempted accepts from which a delegate stops relying on its [Reservation].
	// An earlier ticket preempts one accept, so repeated preemptions show that the reservations expire too soon.
	backoffAcceptCount = 3
)

// QueuedCommand is a command that waits at a delegate. Reply receives its outcome once.
type QueuedCommand struct {
	Command Command
	// Floor is the time of the highest ballot that the submitter has seen.
	Floor Timestamp
	Reply func(*SubmitReply)
	// IsAbandoned, unless nil, reports whether the submitter no longer waits for the reply.
	IsAbandoned   func() bool
	takenAt       time.Duration
	failedBallots failedBallots
}

// CommandSource returns the commands of a ballot that has its promises. While isReady is false, the ballot
// keeps its promises, and calls it again at each later event.
type CommandSource func() (commands []Command, isReady bool)

// DelegateEnvironment performs the effects of a [Delegate].
type DelegateEnvironment interface {
	// TakeCommands empties the queue of the path, and returns its commands in the order of arrival.
	TakeCommands() []QueuedCommand
	// GetUptime returns a monotonic time.
	GetUptime() time.Duration
	// GetQueueingDelay returns the estimated delay of a write's messages under the current load.
	GetQueueingDelay() time.Duration
	// RunBallot runs a [NewDelegateProposer] until it ends or timeout has passed.
	RunBallot(ticket Ticket, floor Timestamp, timeout time.Duration, source CommandSource) *ProposerResult
	// WaitForRetry sleeps for a random time up to maxDelay, and reports whether the delegate still runs.
	WaitForRetry(maxDelay time.Duration) bool
}

// Delegate applies the commands of one path in the order of their arrival. One ballot applies all
// that arrived before its prepare phase ended.
//
// A successful check-and-set supersedes the commands that are on their way to the delegate, so a series of
// them would starve a distant writer. A superseded command therefore keeps its position: later
// check-and-sets wait for its resubmission, and the next ballot keeps the ticket.
type Delegate struct {
	environment DelegateEnvironment
	ticket      Ticket
	// floor is the ballot time that the next ballot must exceed, and chosenTime that of the last chosen one.
	floor, chosenTime Timestamp
	// batch holds the commands of the next ballot, and deferred the check-and-sets behind superseded.
	batch, deferred []QueuedCommand
	// superseded holds the commands whose resubmission is awaited until deferredUntil.
	superseded    []sharing.WriteID
	deferredUntil time.Duration
	// checkedVersion is the last chosen [Value.CheckedVersion]. A command at or below it is no resubmission.
	checkedVersion uint64
	keepsTicket    bool
}

// NewDelegate returns the delegate of one path. id must be random.
func NewDelegate(environment DelegateEnvironment, id uint64) *Delegate {
	return &Delegate{environment: environment, ticket: Ticket{Delegate: id}}
}

// DecideCommands answers the queued commands. It returns after a batch that leaves none waiting.
func (d *Delegate) DecideCommands() {
	immediateCount, failedAcceptCount := 0, 0
	for d.takeCommands(); len(d.batch)+len(d.superseded) > 0; d.takeCommands() {
		queueingDelay := d.environment.GetQueueingDelay()
		timeout := minBallotTimeout + ballotDelayFactor*queueingDelay
		d.updateTicket()
		result := d.environment.RunBallot(d.ticket, d.floor, timeout, d.listCommands)
		if result.IsChosen {
			if d.answerBatch(result); len(d.superseded) == 0 {
				return
			}
			immediateCount, failedAcceptCount = 0, 0
			continue
		}
		for index := range d.batch {
			d.batch[index].failedBallots.addResult(result, index)
		}
		d.floor = max(d.floor, result.Floor)
		isRetried, hasSentAccept := result.IsPreempted, result.Proposal.Ballot != Ballot{}
		if hasSentAccept {
			failedAcceptCount++
		}
		switch {
		case !isRetried:
		case hasSentAccept && failedAcceptCount >= backoffAcceptCount:
			// The competitor needs the time of a whole ballot without a further prepare.
			maxDelay := getBallotTime(result.RoundTrip, queueingDelay) << min(failedAcceptCount-backoffAcceptCount, 1)
			isRetried = d.environment.WaitForRetry(min(maxDelay, timeout))
		case result.IsBelowFloor && immediateCount < maxImmediateRetryCount:
			immediateCount++ // The rejected prepare may have taken the reservation.
		default:
			immediateCount = 0
			isRetried = d.environment.WaitForRetry(minRetryDelay + result.RoundTrip + queueingDelay)
		}
		if !isRetried {
			d.refuseCommands()
			return
		}
		d.removeExpiredCommands(queueTimeoutFactor * timeout)
	}
}

// takeCommands moves the commands that may apply now to d.batch.
func (d *Delegate) takeCommands() {
	now := d.environment.GetUptime()
	for _, queued := range d.environment.TakeCommands() {
		queued.takenAt, d.floor = now, max(d.floor, queued.Floor)
		switch index := slices.Index(d.superseded, queued.Command.WriteID); {
		case index >= 0 && queued.Command.VersionLimit > d.checkedVersion:
			d.superseded, d.batch = slices.Delete(d.superseded, index, index+1), append(d.batch, queued)
		case queued.Command.isCheckAndSet() && len(d.superseded)+len(d.deferred) > 0:
			d.deferred = append(d.deferred, queued)
		default:
			d.batch = append(d.batch, queued)
		}
	}
	if len(d.superseded) == 0 || now >= d.deferredUntil {
		d.batch, d.deferred, d.superseded = append(d.batch, d.deferred...), nil, nil
	}
}

func (m *Command) isCheckAndSet() bool { return m.Kind == CommandPut && m.isConditional() }

// updateTicket takes the lowest floor of the batch, which one lying relay cannot raise.
func (d *Delegate) updateTicket() {
	if d.keepsTicket || len(d.batch) == 0 {
		return
	}
	floor := Timestamp(math.MaxUint64)
	for index := range d.batch {
		floor = min(floor, d.batch[index].Floor)
	}
	d.ticket.Floor = max(floor, d.chosenTime)
}

// listCommands is a [CommandSource].
func (d *Delegate) listCommands() (commands []Command, isReady bool) {
	d.takeCommands()
	commands = make([]Command, len(d.batch))
	for index := range d.batch {
		commands[index] = d.batch[index].Command
	}
	return commands, len(d.batch) > 0 || len(d.superseded) == 0
}

func (d *Delegate) answerBatch(result *ProposerResult) {
	wasDeferring := len(d.superseded) > 0
	for index, queued := range d.batch {
		if result.Outcomes[index].Status == StatusSuperseded && !slices.Contains(d.superseded, queued.Command.WriteID) {
			d.superseded = append(d.superseded, queued.Command.WriteID)
		}
		queued.Reply(queued.failedBallots.resolveReply(result.GetReply(index, queued.Command.Kind)))
	}
	if !wasDeferring {
		d.deferredUntil = d.environment.GetUptime() + getBallotTime(result.RoundTrip, d.environment.GetQueueingDelay())
		// A ticket serves one deferral, so that a series of them does not starve other delegates.
		d.keepsTicket = len(d.superseded) > 0 && !d.keepsTicket
	}
	d.batch, d.chosenTime = nil, result.Proposal.Ballot.Time
	d.floor, d.checkedVersion = max(d.floor, d.chosenTime), result.Proposal.State.CheckedVersion
}

// removeExpiredCommands answers the commands whose submitters have left, or that have waited for timeout.
func (d *Delegate) removeExpiredCommands(timeout time.Duration) {
	now := d.environment.GetUptime()
	d.batch = slices.DeleteFunc(d.batch, func(queued QueuedCommand) bool {
		isExpired := now-queued.takenAt > timeout || queued.IsAbandoned != nil && queued.IsAbandoned()
		if isExpired {
			queued.Reply(queued.failedBallots.resolveReply(nil))
		}
		return isExpired
	})
}

func (d *Delegate) refuseCommands() {
	for _, queued := range slices.Concat(d.batch, d.deferred, d.environment.TakeCommands()) {
		queued.Reply(queued.failedBallots.resolveReply(nil))
	}
	d.batch, d.deferred, d.superseded, d.keepsTicket = nil, nil, nil, false
}
