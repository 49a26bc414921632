package delegation

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/wayward-custody/sharevault/internal/base/timing"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/register"
	"github.com/wayward-custody/sharevault/internal/redundancy/repair"
)

// A packet and a sync cost far more than one more message in them, so a worker ends handoffs in batches, and prefers
// keys with equal voters. See journal/handoff-returns.md.
const (
	// returnGatherDelay lets the other tasks of an owner's step arrive.
	returnGatherDelay = 10 * time.Millisecond
	// returnNoticeDelay lets the results and commit notices of a batch share their packets.
	returnNoticeDelay = 20 * time.Millisecond
	// maxReturnWaitTime leaves half of maintenanceTimeout to the ballot. Behind a long queue, each would otherwise
	// start just before its timeout.
	maxReturnWaitTime = maintenanceTimeout / 2
	// admissionTimeout is the period at which a worker without capacity refuses the tasks that have waited too long.
	admissionTimeout = time.Second
)

func getVoterGroups(command *register.Command) repair.VoterGroups {
	var primaries [placement.StripeCount]placement.GroupID
	for stripe := range primaries {
		primaries[stripe] = command.Locations[stripe].PrimaryGroup
	}
	return repair.NewVoterGroups(primaries)
}

type queuedReturn struct {
	returnTask
	voters  repair.VoterGroups
	addedAt time.Time
}

// returnQueue starts the returns of one worker in batches. It is safe for concurrent use.
//
// Invariant: while waiting has an element, one task runs [returnQueue.startBatches], and only that task removes any.
type returnQueue struct {
	worker    *Worker
	admission returnAdmission
	runtime   timing.Runtime
	tasks     *timing.TaskGroup

	mutex sync.Mutex
	// waiting is in the order of arrival.
	waiting   []queuedReturn
	isRunning bool
}

// addTask does not block. task is refused if it has not started when ctx ends, or after maxReturnWaitTime.
func (q *returnQueue) addTask(ctx context.Context, task returnTask) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.waiting = append(q.waiting, queuedReturn{task, getVoterGroups(&task.Request.Command), q.runtime.GetTime()})
	if !q.isRunning {
		q.isRunning = true
		q.tasks.StartTask(func() { q.startBatches(ctx) })
	}
}

// startBatches returns once no task is waiting.
func (q *returnQueue) startBatches(ctx context.Context) {
	for {
		waitingCount, oldestAge := q.getBacklog()
		switch {
		case waitingCount == 0:
			return
		case ctx.Err() != nil || oldestAge >= maxReturnWaitTime:
			q.worker.finishReturn(q.takeTasks(1)[0].returnTask, register.SubmitReply{})
		case oldestAge < returnGatherDelay:
			_ = q.runtime.SleepFor(ctx, returnGatherDelay-oldestAge) // The next iteration checks ctx.
		default:
			waitContext, cancel := q.runtime.WithTimeout(ctx, admissionTimeout)
			admittedCount := q.admission.admitReturns(waitContext, waitingCount)
			cancel()
			q.startBatch(q.takeTasks(admittedCount))
		}
	}
}

// getBacklog ends the run of [returnQueue.startBatches] if waitingCount is 0.
func (q *returnQueue) getBacklog() (waitingCount int, oldestAge time.Duration) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.isRunning = len(q.waiting) > 0; !q.isRunning {
		return 0, 0
	}
	return len(q.waiting), q.runtime.GetTimeSince(q.waiting[0].addedAt)
}

// takeTasks removes count tasks: the oldest, those with the same voters, and so on.
func (q *returnQueue) takeTasks(count int) (tasks []queuedReturn) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for len(tasks) < count {
		voters := q.waiting[0].voters
		q.waiting = slices.DeleteFunc(q.waiting, func(queued queuedReturn) bool {
			isTaken := queued.voters == voters && len(tasks) < count
			if isTaken {
				tasks = append(tasks, queued)
			}
			return isTaken
		})
	}
	return tasks
}

// startBatch runs admitted, whose first element is the oldest, until the timeout of that one.
func (q *returnQueue) startBatch(admitted []queuedReturn) {
	if len(admitted) == 0 {
		return
	}
	tasks := make([]returnTask, len(admitted))
	for index, queued := range admitted {
		tasks[index] = returnTask{Task: queued.Task, node: queued.node, onDone: func() {
			q.admission.ReleaseSlot()
			queued.onDone()
		}}
	}
	q.tasks.StartTask(func() {
		ctx, cancel := q.runtime.WithTimeout(context.Background(), maintenanceTimeout-q.runtime.GetTimeSince(admitted[0].addedAt))
		defer cancel()
		q.worker.runReturns(ctx, tasks)
	})
}
