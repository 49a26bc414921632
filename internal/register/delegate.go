package register

import "time"

const (
	maxBallotCount = 6
	// A ballot ends after minBallotTimeout plus ballotDelayFactor queueing delays.
	// A fixed timeout would fail every ballot of an overloaded cluster.
	minBallotTimeout  = 3 * time.Second
	ballotDelayFactor = 20
	// A preempted delegate waits backoffBallotCount times as long as its recent ballots took, or as
	// minBallotTime, so that a delegate farther from the voters can finish. Every second failure
	// doubles the wait, because more delegates may compete. See journal/hot-keys.md.
	backoffBallotCount = 2
	minBallotTime      = 20 * time.Millisecond
	// maxBackoff, plus queueing delays, ends that wait before the clients of its commands give up the
	// relay. A ballot that began in a partition would otherwise idle its delegate long after the heal.
	maxBackoff = minSubmitTimeout / 2
)

// QueuedCommand is a command that waits at a delegate. Reply receives its outcome once.
type QueuedCommand struct {
	Command Command
	// Floor is a ballot time that the command's ballot should exceed.
	Floor         Timestamp
	Reply         func(*SubmitReply)
	failedBallots failedBallots
}

// DelegateEnvironment performs the effects of [Delegate.DecideBatch] for one path.
type DelegateEnvironment interface {
	// TakeCommands empties the queue of the path, and returns its commands.
	TakeCommands() []QueuedCommand
	// GetQueueingDelay returns the estimated delay of a write's messages under the current load.
	GetQueueingDelay() time.Duration
	// RunBallot runs a [Proposer] until it ends or timeout has passed.
	RunBallot(floor Timestamp, timeout time.Duration, getCommands func() []Command) *ProposerResult
	// GetUptime returns a monotonic time.
	GetUptime() time.Duration
	// WaitForRetry sleeps for 1 to 1.5 times minDelay, and reports whether the delegate still runs.
	WaitForRetry(minDelay time.Duration) bool
}

// Delegate holds what the consecutive batches of one path share. The zero value precedes the first.
type Delegate struct {
	// floor is the ballot time that the next ballot must exceed.
	floor Timestamp
	// chosenBallotTime is the duration of the last chosen ballot, or 0.
	chosenBallotTime time.Duration
}

// DecideBatch runs ballots until one is chosen or maxBallotCount have failed, and answers the
// queued commands. A ballot applies all that arrived before its prepare phase ended.
func (d *Delegate) DecideBatch(environment DelegateEnvironment) {
	batch := environment.TakeCommands()
	for index := range batch {
		d.floor = max(d.floor, batch[index].Floor)
	}
	getCommands := func() []Command {
		batch = append(batch, environment.TakeCommands()...)
		commands := make([]Command, len(batch))
		for index := range batch {
			commands[index] = batch[index].Command
		}
		return commands
	}
	ballotTime := max(d.chosenBallotTime, minBallotTime)
	for attempt := range maxBallotCount {
		startedAt, timeout := environment.GetUptime(), minBallotTimeout+ballotDelayFactor*environment.GetQueueingDelay()
		result := environment.RunBallot(d.floor, timeout, getCommands)
		endedAt := environment.GetUptime()
		if result.IsChosen {
			for index, queued := range batch {
				queued.Reply(queued.failedBallots.resolveReply(result.GetReply(index, queued.Command.Kind)))
			}
			d.floor, d.chosenBallotTime = result.Proposal.Ballot.Time, endedAt-startedAt
			return
		}
		for index := range batch {
			batch[index].failedBallots.addResult(result, index)
		}
		d.floor, ballotTime = max(d.floor, result.Floor), max(ballotTime, endedAt-startedAt)
		if result.IsPreempted && attempt == 0 && d.chosenBallotTime == 0 && len(result.Outcomes) == 0 {
			continue // The floor was outdated; no other delegate need be at work.
		}
		backoff := min(backoffBallotCount*ballotTime<<(attempt/2), maxBackoff+4*environment.GetQueueingDelay())
		if !result.IsPreempted || !environment.WaitForRetry(backoff) {
			break
		}
		// The next ballot also exceeds those that the other delegate starts before it arrives.
		d.floor += Timestamp((environment.GetUptime() - endedAt + ballotTime).Microseconds())
	}
	for _, queued := range append(batch, environment.TakeCommands()...) {
		queued.Reply(queued.failedBallots.resolveReply(nil))
	}
}
