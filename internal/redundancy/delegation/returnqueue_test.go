package delegation

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/base/timing"
	"github.com/wayward-custody/sharevault/internal/cluster/bulk"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/protocol"
	"github.com/wayward-custody/sharevault/internal/core/register"
	"github.com/wayward-custody/sharevault/internal/redundancy/repair"
)

const testBallotTime = 200 * time.Millisecond

type constantLoad struct{ isIdle, isOverloaded bool }

func (l constantLoad) IsIdle() bool       { return l.isIdle }
func (l constantLoad) IsOverloaded() bool { return l.isOverloaded }

// testReturnQueue permits the end of each handoff whose write ID is not zero.
type testReturnQueue struct {
	*returnQueue

	resultMutex sync.Mutex
	batches     [][]repair.Handoff
	statuses    map[Ticket]register.Status
	doneCount   int
}

func newTestReturnQueue(t *testing.T, admission returnAdmission) *testReturnQueue {
	w := newTestWorker(t)
	q := &testReturnQueue{statuses: map[Ticket]register.Status{}, returnQueue: &returnQueue{
		worker: &w.Worker, admission: admission, runtime: timing.System, tasks: timing.NewTaskGroup(timing.System),
	}}
	w.CheckReturns = func(_ context.Context, handoffs []repair.Handoff) (mayEnd []bool) {
		q.resultMutex.Lock()
		defer q.resultMutex.Unlock()
		q.batches = append(q.batches, handoffs)
		for _, handoff := range handoffs {
			mayEnd = append(mayEnd, handoff.Value.WriteID[0] != 0)
		}
		return mayEnd
	}
	w.Submit = func(context.Context, string, register.Command, register.Timestamp) register.WriterResult {
		time.Sleep(testBallotTime)
		return register.WriterResult{Decision: &register.SubmitReply{
			Outcome: register.Outcome{Status: register.StatusApplied}, Proposal: new(register.Proposal),
		}}
	}
	w.Notify = func(_ placement.NodeID, notice protocol.Request) {
		q.resultMutex.Lock()
		defer q.resultMutex.Unlock()
		if result, isResult := notice.(*ResultNotice); isResult {
			q.statuses[result.Ticket] = result.Reply.Status
		}
	}
	return q
}

// newReturnRequest returns a request that passes the check. Its voters depend on voterIndex, which is 0 or 1.
func newReturnRequest(index, voterIndex int) register.SubmitRequest {
	value := &register.Value{Locations: register.GetHomeLocations([...]placement.GroupID{placement.GroupID(voterIndex), 2, 3, 4})}
	value.WriteID[0], value.Locations[0].IsHandedOff = 1, true
	return register.SubmitRequest{Path: fmt.Sprint("app/", index), Command: value.NewHandoffEnd(0)}
}

func (q *testReturnQueue) addRequest(ctx context.Context, ticket int, request register.SubmitRequest) {
	q.addTask(ctx, returnTask{Task: &Task{Ticket: Ticket(ticket), Request: request}, onDone: func() {
		q.resultMutex.Lock()
		defer q.resultMutex.Unlock()
		q.doneCount++
	}})
}

// waitForResults requires one result for each of taskCount tasks, and counts the applied ones.
func (q *testReturnQueue) waitForResults(t *testing.T, taskCount int) (appliedCount int) {
	q.tasks.WaitForTasks()
	require.Len(t, q.statuses, taskCount)
	require.Equal(t, taskCount, q.doneCount)
	for _, status := range q.statuses {
		if status == register.StatusApplied {
			appliedCount++
		}
	}
	return appliedCount
}

func TestReturnsWithEqualVotersShareABatch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const taskCount = 4 * bulk.MaxBatchSize
		q := newTestReturnQueue(t, unlimitedAdmission{})
		for index := range taskCount {
			q.addRequest(t.Context(), index, newReturnRequest(index, index%2))
		}
		require.Equal(t, taskCount, q.waitForResults(t, taskCount))
		require.Len(t, q.batches, taskCount/bulk.MaxBatchSize)
		for _, batch := range q.batches {
			for _, handoff := range batch {
				require.Equal(t, batch[0].Value.Locations, handoff.Value.Locations)
			}
		}
	})
}

func TestFalseRequestFailsNoOtherReturnOfItsBatch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := newTestReturnQueue(t, unlimitedAdmission{})
		unknownGroup, withoutCopy := newReturnRequest(0, 0), newReturnRequest(1, 0)
		unknownGroup.Command.Locations[0].HandoffGroup, withoutCopy.Command.WriteID[0] = 99, 0
		for index, request := range []register.SubmitRequest{unknownGroup, withoutCopy, newReturnRequest(2, 0)} {
			q.addRequest(t.Context(), index, request)
		}
		require.Equal(t, 1, q.waitForResults(t, 3))
		require.Equal(t, register.StatusApplied, q.statuses[2])
		require.Len(t, q.batches, 1)
	})
}

func TestRateOfReturnsFollowsTheClientLoad(t *testing.T) {
	const taskCount = 2000
	for load, expectedRate := range map[constantLoad]float64{
		{isIdle: true}: idleReturnsPerSecond, {}: busyReturnsPerSecond, {isOverloaded: true}: overloadedReturnsPerSecond,
	} {
		synctest.Test(t, func(t *testing.T) {
			q := newTestReturnQueue(t, &yieldingAdmission{Throttle: bulk.NewThrottle(newReturnLimits()), load: load})
			for index := range taskCount {
				q.addRequest(t.Context(), index, newReturnRequest(index, 0))
			}
			startedAt, appliedCount := time.Now(), q.waitForResults(t, taskCount)
			// The throttle starts with one burst.
			require.InDelta(t, expectedRate*maxReturnWaitTime.Seconds(), appliedCount, 2*bulk.MaxBatchSize, "load %+v", load)
			require.Less(t, time.Since(startedAt), maintenanceTimeout, "load %+v", load)
		})
	}
}

func TestStoppingWorkerRefusesTheWaitingReturns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := newTestReturnQueue(t, unlimitedAdmission{})
		ctx, cancel := context.WithCancel(t.Context())
		q.addRequest(ctx, 0, newReturnRequest(0, 0))
		time.Sleep(testBallotTime / 2)
		q.addRequest(ctx, 1, newReturnRequest(1, 0))
		cancel()
		require.Equal(t, 1, q.waitForResults(t, 2))
	})
}

func TestStepsOfReturnsRotateThroughWorkersAtAnyDistance(t *testing.T) {
	const workerCount = 4
	b, selected := newTestBroker(t), map[WorkerID]bool{}
	for id := range WorkerID(workerCount) {
		b.startLiveWorker(id, "", time.Duration(id)*20*time.Millisecond)
	}
	for range 32 {
		id := b.selectWorker(new(newReturnRequest(0, 0)), Decider.MayDecide).id
		require.Equal(t, id, b.selectWorker(new(newReturnRequest(1, 1)), Decider.MayDecide).id)
		selected[id], b.now = true, b.now+returnWorkerPeriod
	}
	require.Len(t, selected, workerCount)
}
