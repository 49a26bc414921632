package sim

import (
	"time"

	"sharevault/internal/register"
)

// submitCommand is coordinator.Delegate.Submit with a task in place of a goroutine, and without its limits.
func (n *node) submitCommand(path string, command register.Command, reply func(*register.SubmitReply)) {
	queue, isActive := n.commands[path]
	n.commands[path] = append(queue, register.QueuedCommand{Command: command, Reply: reply})
	if isActive {
		return
	}
	n.scheduleEvent(0, func() {
		n.startTask(func() {
			for len(n.commands[path]) > 0 {
				record, err := n.replica.GetRecord(n.world.clusterMap.HashPath(path))
				requireNoError(err)
				register.DecideBatch(pathDelegate{node: n, path: path}, record.GetFloor().Time)
			}
			delete(n.commands, path)
		})
	})
}

// pathDelegate implements [register.DelegateEnvironment].
type pathDelegate struct {
	*node
	path string
}

func (d pathDelegate) TakeCommands() []register.QueuedCommand {
	queue := d.commands[d.path]
	d.commands[d.path] = nil
	return queue
}

func (d pathDelegate) GetQueueingDelay() time.Duration { return d.world.queueingDelay }

func (d pathDelegate) RunBallot(floor register.Timestamp, timeout time.Duration, getCommands func() []register.Command) *register.ProposerResult {
	execution := d.newExecution()
	proposer := register.NewProposer(execution, d.liveMap.Get(), d.path, floor, getCommands)
	d.awaitCallback(func(callback func()) { execution.runOperation(proposer, timeout, callback) })
	return proposer.GetResult()
}

func (d pathDelegate) LearnProposal(proposal *register.Proposal) {
	d.world.counters[counterDelegatedBallots]++
	_ = d.replica.HandleCommit(&register.CommitNotice{Path: d.path, Ballot: proposal.Ballot, State: &proposal.State})
}

func (d pathDelegate) WaitForRetry(maxDelay time.Duration) bool {
	if maxDelay > 0 {
		d.sleepFor(d.world.drawDuration(maxDelay))
	}
	return true
}
