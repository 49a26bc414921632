package coordinator

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"sharevault/internal/register"
)

const (
	// maxQueuedCommandCount bounds the commands that wait for one path.
	maxQueuedCommandCount = 512
	// maxActivePathCount bounds the paths with a ballot in progress.
	maxActivePathCount = 4096
	maxBallotCount     = 6
	// A ballot ends after minBallotTimeout plus ballotDelayFactor queueing delays.
	// A fixed timeout would fail every ballot of an overloaded cluster.
	minBallotTimeout  = 3 * time.Second
	ballotDelayFactor = 20
	// minPreemptionBackoff bounds the random wait after a repeated preemption, and
	// doubles with each. Queueing delays add to the bound, so that the other
	// delegate can finish on a slow cluster too.
	minPreemptionBackoff = 20 * time.Millisecond
)

// Delegate orders the commands that contend for a path. One ballot applies all
// the commands that arrived before its prepare phase ended.
type Delegate struct {
	coordinator *Coordinator
	// getFloor returns the time of the highest ballot known for path.
	getFloor func(path string) register.Timestamp
	// onChosen receives each chosen proposal before its commands are answered.
	onChosen func(path string, proposal *register.Proposal)

	mutex sync.Mutex
	// queues has an entry for each path that has a goroutine.
	queues map[string][]queuedCommand
}

type queuedCommand struct {
	command       register.Command
	reply         func(*register.SubmitReply)
	failedBallots register.FailedBallots
}

// NewDelegate returns a delegate that proposes through c.
func (c *Coordinator) NewDelegate(getFloor func(path string) register.Timestamp, onChosen func(string, *register.Proposal)) *Delegate {
	return &Delegate{coordinator: c, getFloor: getFloor, onChosen: onChosen, queues: map[string][]queuedCommand{}}
}

// Submit queues command without blocking, and calls reply once with its outcome.
// ctx must be the same for all calls.
func (d *Delegate) Submit(ctx context.Context, path string, command register.Command, reply func(*register.SubmitReply)) {
	d.mutex.Lock()
	queue, isActive := d.queues[path]
	isFull := len(queue) >= maxQueuedCommandCount || !isActive && len(d.queues) >= maxActivePathCount
	if !isFull {
		d.queues[path] = append(queue, queuedCommand{command: command, reply: reply})
	}
	d.mutex.Unlock()
	if isFull {
		reply(new(register.SubmitReply))
	} else if !isActive {
		go func() {
			for d.keepActive(path) {
				d.decideBatch(ctx, path)
			}
		}()
	}
}

// keepActive reports whether path has queued commands, and removes its entry if not.
func (d *Delegate) keepActive(path string) bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if len(d.queues[path]) == 0 {
		delete(d.queues, path)
		return false
	}
	return true
}

func (d *Delegate) takeCommands(path string) []queuedCommand {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	queue := d.queues[path]
	d.queues[path] = nil
	return queue
}

// decideBatch runs ballots until one is chosen or the batch is given up.
func (d *Delegate) decideBatch(ctx context.Context, path string) {
	var batch []queuedCommand
	getCommands := func() []register.Command {
		batch = append(batch, d.takeCommands(path)...)
		commands := make([]register.Command, len(batch))
		for index := range batch {
			commands[index] = batch[index].command
		}
		return commands
	}
	floor := d.getFloor(path)
	for attempt := range maxBallotCount {
		queueingDelay := d.coordinator.writeDelay.GetEstimate()
		ballotContext, cancel := context.WithTimeout(ctx, minBallotTimeout+ballotDelayFactor*queueingDelay)
		result := d.coordinator.Propose(ballotContext, path, floor, getCommands)
		cancel()
		if result.IsChosen {
			d.onChosen(path, &result.Proposal)
			for index := range batch {
				batch[index].reply(batch[index].failedBallots.ResolveReply(result.GetReply(index)))
			}
			return
		}
		for index := range batch {
			batch[index].failedBallots.AddResult(result, index)
		}
		if !result.IsPreempted || ctx.Err() != nil {
			break
		}
		if floor = result.HighestFloor.Time; attempt > 0 {
			time.Sleep(rand.N(minPreemptionBackoff<<attempt + time.Duration(2*attempt)*queueingDelay))
		}
	}
	for _, queued := range append(batch, d.takeCommands(path)...) {
		queued.reply(queued.failedBallots.ResolveReply(nil))
	}
}
