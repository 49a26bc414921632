package sim

import (
	"time"

	"sharevault/internal/register"
)

// The constants and the logic of this file follow coordinator.Delegate.
const (
	maxBallotCount       = 6
	ballotDelayFactor    = 20
	minBallotTimeout     = 3 * time.Second
	minPreemptionBackoff = 20 * time.Millisecond
)

type queuedCommand struct {
	failedBallots register.FailedBallots
	command       register.Command
	reply         func(*register.SubmitReply)
}

func (n *node) submitCommand(path string, command register.Command, reply func(*register.SubmitReply)) {
	queue, isActive := n.commands[path]
	n.commands[path] = append(queue, queuedCommand{command: command, reply: reply})
	if isActive {
		return
	}
	n.scheduleEvent(0, func() {
		n.startTask(func() {
			for len(n.commands[path]) > 0 {
				n.decideBatch(path)
			}
			delete(n.commands, path)
		})
	})
}

func (n *node) takeCommands(path string) []queuedCommand {
	queue := n.commands[path]
	n.commands[path] = nil
	return queue
}

func (n *node) decideBatch(path string) {
	var batch []queuedCommand
	getCommands := func() (commands []register.Command) {
		batch = append(batch, n.takeCommands(path)...)
		for _, queued := range batch {
			commands = append(commands, queued.command)
		}
		return commands
	}
	record, err := n.replica.GetRecord(n.world.clusterMap.HashPath(path))
	requireNoError(err)
	floor := record.GetFloor().Time
	for attempt := range maxBallotCount {
		execution := n.newExecution()
		proposer := register.NewProposer(execution, n.liveMap.Get(), path, floor, getCommands)
		n.awaitCallback(func(callback func()) {
			execution.runOperation(proposer, minBallotTimeout+ballotDelayFactor*execution.GetQueueingDelay(), callback)
		})
		result := proposer.GetResult()
		if result.IsChosen {
			n.world.counters[counterDelegatedBallots]++
			_ = n.replica.HandleCommit(&register.CommitNotice{Path: path, Ballot: result.Proposal.Ballot, State: &result.Proposal.State})
			for index, queued := range batch {
				queued.reply(queued.failedBallots.ResolveReply(result.GetReply(index)))
			}
			return
		}
		for index := range batch {
			batch[index].failedBallots.AddResult(result, index)
		}
		if !result.IsPreempted {
			break
		}
		if floor = result.HighestFloor.Time; attempt > 0 {
			n.sleepFor(n.world.drawDuration(minPreemptionBackoff<<attempt + time.Duration(2*attempt)*execution.GetQueueingDelay()))
		}
	}
	for _, queued := range append(batch, n.takeCommands(path)...) {
		queued.reply(queued.failedBallots.ResolveReply(nil))
	}
}
