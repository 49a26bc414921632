package coordinator

import (
	"context"
	"sync"
	"time"

	"github.com/wayward-custody/sharevault/internal/base/timing"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/register"
)

const (
	// maxQueuedCommandCount bounds the commands that wait for one path.
	maxQueuedCommandCount = 2048
	// maxActivePathCount bounds the paths with a ballot in progress.
	maxActivePathCount = 4096
)

// delegate orders the commands that contend for a path. One ballot applies all
// the commands that arrived before its prepare phase ended.
type delegate struct {
	coordinator *Coordinator
	// ctx ends when the coordinator closes.
	ctx    context.Context
	cancel context.CancelFunc
	tasks  *timing.TaskGroup

	mutex sync.Mutex
	// id is drawn for the first ticket.
	id uint64
	// queues has an entry for each path that has a goroutine.
	queues map[string][]register.QueuedCommand
}

func newDelegate(c *Coordinator) *delegate {
	d := &delegate{coordinator: c, tasks: timing.NewTaskGroup(c.runtime), queues: map[string][]register.QueuedCommand{}}
	d.ctx, d.cancel = c.runtime.WithCancel(context.Background())
	return d
}

// DecideCommand has the delegate of this process apply command in a ballot above floor.
func (c *Coordinator) DecideCommand(path string, command register.Command, floor register.Timestamp) *register.SubmitReply {
	var decision *register.SubmitReply
	decided := timing.NewSignal()
	c.delegate.queueCommand(path, register.QueuedCommand{
		Command: command, Floor: floor, Reply: func(reply *register.SubmitReply) {
			decision = reply
			c.runtime.SendSignal(decided)
		},
	})
	c.runtime.WaitForSignal(context.Background(), decided, timing.NoTimeout)
	return decision
}

// SubmitCommand runs a [register.NewCommandWriter] until it finishes or ctx ends.
func (c *Coordinator) SubmitCommand(ctx context.Context, path string, command register.Command, floor register.Timestamp) register.WriterResult {
	c.raiseFenceLimit(path, &command)
	return c.Write(ctx, path, func(environment register.Environment, clusterMap *placement.Map) *register.Writer {
		return register.NewCommandWriter(environment, clusterMap, path, command, floor)
	})
}

// queueCommand does not block.
func (d *delegate) queueCommand(path string, queued register.QueuedCommand) {
	d.coordinator.raiseFenceLimit(path, &queued.Command)
	d.mutex.Lock()
	queue, isActive := d.queues[path]
	isRefused := len(queue) >= maxQueuedCommandCount || !isActive && len(d.queues) >= maxActivePathCount || d.ctx.Err() != nil
	if !isRefused {
		d.queues[path] = append(queue, queued)
	}
	if !isRefused && !isActive {
		if d.id == 0 {
			d.id = d.coordinator.runtime.Uint64() | 1
		}
		d.tasks.StartTask(func() {
			decider := register.NewDelegate(&pathDelegate{delegate: d, path: path}, d.id)
			for !d.removeEmptyQueue(path) {
				decider.DecideCommands()
			}
		})
	}
	d.mutex.Unlock()
	if isRefused {
		queued.Reply(new(register.SubmitReply))
	}
}

// stopBallots ends the ballots in progress, which withdraw their promises.
func (d *delegate) stopBallots() {
	d.mutex.Lock()
	d.cancel()
	d.mutex.Unlock()
	d.tasks.WaitForTasks()
}

// removeEmptyQueue removes the entry of path if it has no command, and reports whether it did.
func (d *delegate) removeEmptyQueue(path string) bool {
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
	*delegate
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

func (d *pathDelegate) GetUptime() time.Duration { return time.Duration(d.coordinator.getUptime()) }

func (d *pathDelegate) RunBallot(
	ticket register.Ticket, floor register.Timestamp, timeout time.Duration, source register.CommandSource,
) *register.ProposerResult {
	d.coordinator.follower.AwaitFirstPull(d.ctx)
	ctx, cancel := d.coordinator.runtime.WithTimeout(d.ctx, timeout)
	defer cancel()
	d.coordinator.prepareBallot(ctx, d.path)
	execution := d.coordinator.newExecution(false)
	proposer := register.NewDelegateProposer(execution, execution.useMap(d.path), d.path, ticket, floor, source)
	execution.runOperation(ctx, proposer)
	return proposer.GetResult()
}

func (d *pathDelegate) WaitForRetry(maxDelay time.Duration) bool {
	return d.coordinator.runtime.SleepFor(d.ctx, timing.DrawDuration(d.coordinator.runtime, maxDelay+1)) == nil
}
