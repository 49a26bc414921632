package coordinator

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"sharevault/internal/register"
	"sharevault/internal/timing"
)

const (
	// maxQueuedCommandCount bounds the commands that wait for one path.
	maxQueuedCommandCount = 512
	// maxActivePathCount bounds the paths with a ballot in progress.
	maxActivePathCount = 4096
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
	queues map[string][]register.QueuedCommand
}

// NewDelegate returns a delegate that proposes through c.
func (c *Coordinator) NewDelegate(getFloor func(path string) register.Timestamp, onChosen func(string, *register.Proposal)) *Delegate {
	return &Delegate{coordinator: c, getFloor: getFloor, onChosen: onChosen, queues: map[string][]register.QueuedCommand{}}
}

// Submit queues command without blocking, and calls reply once with its outcome.
// ctx must be the same for all calls.
func (d *Delegate) Submit(ctx context.Context, path string, command register.Command, reply func(*register.SubmitReply)) {
	d.mutex.Lock()
	queue, isActive := d.queues[path]
	isFull := len(queue) >= maxQueuedCommandCount || !isActive && len(d.queues) >= maxActivePathCount
	if !isFull {
		d.queues[path] = append(queue, register.QueuedCommand{Command: command, Reply: reply})
	}
	d.mutex.Unlock()
	if isFull {
		reply(new(register.SubmitReply))
	} else if !isActive {
		go func() {
			environment := &pathDelegate{Delegate: d, ctx: ctx, path: path}
			for !d.removeEmptyQueue(path) {
				register.DecideBatch(environment, d.getFloor(path))
			}
		}()
	}
}

// removeEmptyQueue removes the entry of path if it has no command, and reports whether it did.
func (d *Delegate) removeEmptyQueue(path string) bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	isEmpty := len(d.queues[path]) == 0
	if isEmpty {
		delete(d.queues, path)
	}
	return isEmpty
}

// pathDelegate implements [register.DelegateEnvironment].
type pathDelegate struct {
	*Delegate
	ctx  context.Context
	path string
}

func (d *pathDelegate) TakeCommands() []register.QueuedCommand {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	queue := d.queues[d.path]
	d.queues[d.path] = nil
	return queue
}

func (d *pathDelegate) GetQueueingDelay() time.Duration {
	return d.coordinator.writeDelay.GetEstimate()
}

func (d *pathDelegate) RunBallot(floor register.Timestamp, timeout time.Duration, getCommands func() []register.Command) *register.ProposerResult {
	ctx, cancel := context.WithTimeout(d.ctx, timeout)
	defer cancel()
	return d.coordinator.Propose(ctx, d.path, floor, getCommands)
}

func (d *pathDelegate) LearnProposal(proposal *register.Proposal) { d.onChosen(d.path, proposal) }

func (d *pathDelegate) WaitForRetry(maxDelay time.Duration) bool {
	return timing.SleepFor(d.ctx, rand.N(maxDelay+1)) == nil
}
