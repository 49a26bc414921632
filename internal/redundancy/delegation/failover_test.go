package delegation

import (
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/core/register"
)

// timeoutInterval is the period at which a node calls [Broker.ApplyTimeouts].
const timeoutInterval = 500 * time.Millisecond

func (b *testBroker) relayCommand(path string) {
	request := &register.SubmitRequest{Path: path, Attestation: register.Attestation{Certificate: []byte{1}}}
	b.SubmitTask(request, 0, func(reply *register.SubmitReply) { b.replies = append(b.replies, *reply) })
}

// startLiveWorker starts a worker that polls again as soon as a poll ends.
func (b *testBroker) startLiveWorker(id WorkerID, prefix string, roundTrip time.Duration) {
	request := &PollRequest{Worker: id, RoundTripMicroseconds: uint64(roundTrip.Microseconds())}
	require.NoError(b.t, b.HandlePoll(prefixDecider(prefix), request, func(reply *PollReply) {
		b.tasks[id] = append(b.tasks[id], reply.Tasks...)
		b.startLiveWorker(id, prefix, roundTrip)
	}))
}

func TestRelayedTasksOfDeadWorkersMoveToALiveWorker(t *testing.T) {
	const liveWorker = 3
	b := newTestBroker(t)
	for id := range WorkerID(liveWorker) {
		b.startPoll(id, "", 0)
	}
	b.startLiveWorker(liveWorker, "", 10*roundTripStep)
	b.relayCommand("app") // Ends the poll of a dead worker.
	b.relayCommand("app") // Stays in its queue.
	require.Empty(t, b.tasks[liveWorker])

	b.advanceTime(timeoutInterval)
	require.Len(t, b.tasks[liveWorker], 2)
	b.relayCommand("app")
	b.relayCommand("other")
	require.Len(t, b.tasks[liveWorker], 4)

	b.advanceTime(workerTimeout + 1)
	require.Equal(t, 1, b.CountWorkers())
	require.Empty(t, b.replies, "results after the removal of the dead workers")
	applied := register.SubmitReply{Outcome: register.Outcome{Status: register.StatusApplied}}
	for _, task := range b.tasks[liveWorker] {
		b.HandleResult(prefixDecider(""), &ResultNotice{Ticket: task.Ticket, Reply: applied})
	}
	require.Equal(t, []register.SubmitReply{applied, applied, applied, applied}, b.replies)
	b.advanceTime(assignmentTimeout)
	require.Empty(t, b.paths)
}

func TestRelayedTaskMovesIfItsWorkerDiesWithAPendingPoll(t *testing.T) {
	b := newTestBroker(t)
	b.startPoll(1, "", 0)
	b.startLiveWorker(2, "", 10*roundTripStep)
	b.relayCommand("app")
	b.startPoll(1, "", 0)
	b.advanceTime(timeoutInterval)
	b.advanceTime(timeoutInterval)
	require.Len(t, b.tasks[2], 1)
}

func TestRelayedTaskStaysWithAWorkerThatPolls(t *testing.T) {
	b := newTestBroker(t)
	b.startLiveWorker(1, "", 0)
	b.startLiveWorker(2, "", 10*roundTripStep)
	b.relayCommand("app")
	for range taskTimeout / timeoutInterval {
		b.advanceTime(timeoutInterval)
	}
	require.Len(t, b.tasks[1], 1)
	require.Empty(t, b.tasks[2])
}

func TestSuspectedWorkerKeepsTasksThatNoOtherMayDecide(t *testing.T) {
	b := newTestBroker(t)
	b.startPoll(1, "", 0)
	b.startLiveWorker(2, "other", 0)
	b.relayCommand("app")
	b.relayCommand("app")
	b.advanceTime(timeoutInterval)
	b.startPoll(1, "", 0)
	require.Len(t, b.tasks[1], 2)
	require.Empty(t, b.tasks[2])
	require.Empty(t, b.replies)
}

func TestPathStaysWithItsWorkerBetweenTasks(t *testing.T) {
	const farWorker, nearWorker = 1, 2
	b := newTestBroker(t)
	b.startLiveWorker(farWorker, "", 10*roundTripStep)
	finishCommand := func(id WorkerID, expectedCount int) {
		b.relayCommand("app")
		require.Len(t, b.tasks[id], expectedCount)
		b.HandleResult(prefixDecider(""), &ResultNotice{Ticket: b.tasks[id][expectedCount-1].Ticket})
	}
	finishCommand(farWorker, 1)
	b.startLiveWorker(nearWorker, "", 0)
	b.advanceTime(assignmentTimeout / 2)
	finishCommand(farWorker, 2)
	b.advanceTime(assignmentTimeout)
	finishCommand(nearWorker, 1)
}

func TestRelaysWithTheSameWorkersSelectTheSameOne(t *testing.T) {
	first, second := newTestBroker(t), newTestBroker(t)
	const workerCount = 4
	for id := range WorkerID(workerCount) {
		first.startLiveWorker(id, "", 0)
		second.startLiveWorker(workerCount-1-id, "", 0)
	}
	selected := map[WorkerID]bool{}
	for path := range 32 {
		id := first.selectWorker(&register.SubmitRequest{Path: strconv.Itoa(path)}, Decider.MayDecide).id
		require.Equal(t, id, second.selectWorker(&register.SubmitRequest{Path: strconv.Itoa(path)}, Decider.MayDecide).id)
		selected[id] = true
	}
	require.Len(t, selected, workerCount)
}
