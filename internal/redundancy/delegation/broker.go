package delegation

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/wayward-custody/sharevault/internal/core/access"
	"github.com/wayward-custody/sharevault/internal/core/register"
)

const (
	// pollTimeout is the longest time for which a node holds a poll.
	pollTimeout = 10 * time.Second
	// workerTimeout is the time within which a live worker polls again.
	workerTimeout = 2 * time.Second
	// minProbeInterval bounds the polls that starting workers cause each other.
	minProbeInterval = 100 * time.Millisecond
	// taskTimeout ends a task whose worker sends no result.
	taskTimeout = 10 * time.Second
	// roundTripStep is the difference below which two workers are equally near.
	roundTripStep = 4 * time.Millisecond
	// assignmentTimeout is the time after its last relayed task for which a path stays with its worker.
	assignmentTimeout = 2 * time.Second
	// The returns of one returnWorkerPeriod, and so usually those of a step, go to one worker.
	returnWorkerPeriod = time.Second

	maxWorkerCount = 1024
	maxTaskCount   = 8192
)

var errTooManyWorkers = errors.New("node has reached its limit of workers")

// Decider is the identity of a worker.
type Decider interface {
	// MayDecide reports whether the worker may run the ballot of any command for path.
	MayDecide(path string) bool
	// MayPropose reports whether the worker may run ballots of its own for path.
	MayPropose(path string) bool
}

// Broker passes the commands that reach one node to workers. It performs no I/O, and is safe
// for concurrent use. Its callbacks run without its lock.
type Broker struct {
	getTime func() time.Duration
	// firstTicket is random, and so makes nodes select different workers for their returns.
	firstTicket Ticket

	mutex sync.Mutex
	// workers is in the order of their first polls.
	workers    []*worker
	tasks      map[Ticket]*pendingTask
	nextTicket Ticket
	// paths keeps the tasks of a path with one worker, whose ballots then apply them together.
	paths map[string]*pathAssignment
	// callbacks run when the mutex is released.
	callbacks []func()
}

type worker struct {
	id        WorkerID
	decider   Decider
	roundTrip time.Duration
	// reply is set while a poll is pending. changedAt is when it was last set or used.
	reply     func(*PollReply)
	changedAt time.Duration
	queue     []Task
	isGone    bool
	// isProbed is true from [Broker.probeWorker] until the next poll.
	isProbed bool
	// isSuspected is true from [Broker.detectFailedWorkers] until the next poll.
	isSuspected bool
}

type pendingTask struct {
	Task
	assignment *pathAssignment
	startedAt  time.Duration
	reply      func(*register.SubmitReply)
}

type pathAssignment struct {
	worker    *worker
	taskCount int
	// expiresAt is the time from which the assignment ends with its last task.
	expiresAt time.Duration
	// isRestricted is true if worker may only propose for the path, and so runs only the node's fences.
	isRestricted bool
}

// acceptsAnyTask is false if a is nil.
func (a *pathAssignment) acceptsAnyTask() bool {
	return a != nil && !a.worker.isGone && !a.isRestricted
}

// NewBroker returns the broker of one run of a node. firstTicket must be random, and getTime monotonic.
func NewBroker(firstTicket Ticket, getTime func() time.Duration) *Broker {
	return &Broker{
		getTime: getTime, firstTicket: firstTicket, nextTicket: firstTicket,
		tasks: map[Ticket]*pendingTask{}, paths: map[string]*pathAssignment{},
	}
}

func (b *Broker) unlockAndRunCallbacks() {
	callbacks := b.callbacks
	b.callbacks = nil
	b.mutex.Unlock()
	for _, callback := range callbacks {
		callback()
	}
}

// SubmitTask passes request to a worker, and calls reply once. floor is the node's highest ballot
// time for the path.
func (b *Broker) SubmitTask(request *register.SubmitRequest, floor register.Timestamp, reply func(*register.SubmitReply)) {
	b.mutex.Lock()
	defer b.unlockAndRunCallbacks()
	assignment := b.paths[request.Path]
	if !assignment.acceptsAnyTask() || assignment.hasEnded(b.getTime()) {
		assignment = b.assignWorker(request, assignment)
	}
	if assignment.worker == nil || len(b.tasks) >= maxTaskCount {
		b.callbacks = append(b.callbacks, func() { reply(&register.SubmitReply{HasNoDelegate: assignment.worker == nil}) })
		return
	}
	b.nextTicket++
	task := &pendingTask{Task: Task{Ticket: b.nextTicket, Floor: floor, Request: *request}, startedAt: b.getTime(), reply: reply}
	b.tasks[task.Ticket] = task
	b.queueTask(task, assignment)
	b.detectFailedWorkers()
}

func (b *Broker) queueTask(task *pendingTask, assignment *pathAssignment) {
	task.assignment, b.paths[task.Request.Path] = assignment, assignment
	assignment.taskCount++
	assignment.worker.queue = append(assignment.worker.queue, task.Task)
	b.answerPoll(assignment.worker)
}

// assignWorker prefers a worker that may decide. A fence changes no value, so one that may only write or
// only delete can run it. previous may be nil, and the worker of the result is nil if none is eligible.
func (b *Broker) assignWorker(request *register.SubmitRequest, previous *pathAssignment) *pathAssignment {
	selected := b.selectWorker(request, Decider.MayDecide)
	switch isOwnFence := len(request.Certificate) == 0 && request.Command.Kind == register.CommandFence; {
	case selected != nil || !isOwnFence:
		return &pathAssignment{worker: selected}
	case previous != nil && !previous.worker.isGone:
		return previous
	default:
		return &pathAssignment{worker: b.selectWorker(request, Decider.MayPropose), isRestricted: true}
	}
}

// getRank orders workers by distance unless ignoresDistance, then those that have not answered a probe, then the
// suspected ones.
func (w *worker) getRank(ignoresDistance bool) time.Duration {
	switch {
	case w.isSuspected:
		return math.MaxInt64
	case w.isProbed:
		return math.MaxInt64 - 1
	case ignoresDistance:
		return 0
	default:
		return w.roundTrip / roundTripStep
	}
}

// selectWorker returns a worker of the lowest rank that has a right to the path of request, or nil.
//
// Returns rotate through the workers at any distance: a few sites hold most handoffs, and each worker has a rate.
func (b *Broker) selectWorker(request *register.SubmitRequest, hasRight func(Decider, string) bool) *worker {
	affinityKey, rotates := request.Path, isReturn(request)
	if rotates {
		affinityKey = fmt.Sprintf("%d/%d", b.firstTicket, b.getTime()/returnWorkerPeriod)
	}
	var nearest []*worker
	for _, w := range b.workers {
		order := -1
		if len(nearest) > 0 {
			order = cmp.Compare(w.getRank(rotates), nearest[0].getRank(rotates))
		}
		if order > 0 || !hasRight(w.decider, request.Path) {
			continue
		}
		if order < 0 {
			nearest = nearest[:0]
		}
		nearest = append(nearest, w)
	}
	if len(nearest) == 0 {
		return nil
	}
	return slices.MaxFunc(nearest, func(first, second *worker) int {
		return cmp.Compare(getAffinity(first.id, affinityKey), getAffinity(second.id, affinityKey))
	})
}

// getAffinity is a rendezvous hash. Clients that disagree on the relay of a path then still reach
// one delegate, if those relays have the same nearest workers.
func getAffinity(id WorkerID, key string) uint64 {
	digest := sha256.Sum256(binary.BigEndian.AppendUint64([]byte(key), uint64(id)))
	return binary.BigEndian.Uint64(digest[:])
}

// answerPoll answers the pending poll of w, if there is one.
func (b *Broker) answerPoll(w *worker) {
	if w.reply == nil {
		return
	}
	count := min(len(w.queue), maxPollTaskCount)
	reply, answer := w.reply, &PollReply{Tasks: w.queue[:count:count]}
	w.reply, w.changedAt, w.queue = nil, b.getTime(), w.queue[count:]
	b.callbacks = append(b.callbacks, func() { reply(answer) })
}

// HandlePoll calls reply once, unless it returns an error.
func (b *Broker) HandlePoll(decider Decider, request *PollRequest, reply func(*PollReply)) error {
	b.mutex.Lock()
	defer b.unlockAndRunCallbacks()
	index := slices.IndexFunc(b.workers, func(w *worker) bool { return w.id == request.Worker })
	if index < 0 && len(b.workers) >= maxWorkerCount {
		return errTooManyWorkers
	}
	if index < 0 {
		b.probeWorkers()
		index, b.workers = len(b.workers), append(b.workers, &worker{id: request.Worker})
	}
	w := b.workers[index]
	b.answerPoll(w) // A worker that has given up a poll receives no result for it.
	w.decider, w.roundTrip = decider, time.Duration(request.RoundTripMicroseconds)*time.Microsecond
	w.reply, w.changedAt, w.isProbed, w.isSuspected = reply, b.getTime(), false, false
	if request.IsLeaving {
		b.removeWorker(w)
	}
	if request.IsLeaving || len(w.queue) > 0 {
		b.answerPoll(w)
	}
	b.reassignTasks()
	return nil
}

// probeWorkers ends the polls that have been held for minProbeInterval, so that the live workers poll
// again. A new worker often succeeds a dead one, whose poll would take a task and lose it.
func (b *Broker) probeWorkers() {
	for _, w := range b.workers {
		b.probeWorker(w)
	}
}

func (b *Broker) probeWorker(w *worker) {
	if w.reply != nil && b.getTime()-w.changedAt >= minProbeInterval {
		w.isProbed = true
		b.answerPoll(w)
	}
}

// removeWorker also fails the tasks that w has not received.
func (b *Broker) removeWorker(w *worker) {
	b.workers = slices.DeleteFunc(b.workers, func(other *worker) bool { return other == w })
	for _, task := range w.queue {
		b.endTask(task.Ticket, new(register.SubmitReply))
	}
	w.isGone, w.queue = true, nil
}

// HandleResult ends the task of notice, unless decider may not run it. The reply of a worker that may
// only propose is discarded, because its proposal could hold a change to which that worker has no
// right. The result is then the path of the task, and otherwise empty.
func (b *Broker) HandleResult(decider Decider, notice *ResultNotice) (unverifiedPath string) {
	b.mutex.Lock()
	defer b.unlockAndRunCallbacks()
	switch task := b.tasks[notice.Ticket]; {
	case task == nil:
	case decider.MayDecide(task.Request.Path):
		b.endTask(notice.Ticket, &notice.Reply)
	case task.assignment.isRestricted && decider.MayPropose(task.Request.Path):
		b.endTask(notice.Ticket, new(register.SubmitReply))
		return task.Request.Path
	}
	return ""
}

func (b *Broker) endTask(ticket Ticket, reply *register.SubmitReply) {
	task := b.tasks[ticket]
	if task == nil {
		return
	}
	delete(b.tasks, ticket)
	b.releaseAssignment(task)
	b.callbacks = append(b.callbacks, func() { task.reply(reply) })
}

func (b *Broker) releaseAssignment(task *pendingTask) {
	task.assignment.taskCount--
	if !task.isMaintenance() && len(b.paths) < maxTaskCount {
		task.assignment.expiresAt = b.getTime() + assignmentTimeout
	}
	if b.paths[task.Request.Path] == task.assignment && task.assignment.hasEnded(b.getTime()) {
		delete(b.paths, task.Request.Path)
	}
}

func (a *pathAssignment) hasEnded(now time.Duration) bool {
	return a.taskCount == 0 && (now >= a.expiresAt || a.worker.isGone || a.worker.isSuspected)
}

// ApplyTimeouts must be called about twice a second.
func (b *Broker) ApplyTimeouts() {
	b.mutex.Lock()
	defer b.unlockAndRunCallbacks()
	b.detectFailedWorkers()
	now := b.getTime()
	for _, w := range slices.Clone(b.workers) {
		if age := now - w.changedAt; w.reply == nil && age > workerTimeout {
			b.removeWorker(w)
		} else if age > pollTimeout {
			b.answerPoll(w)
		}
	}
	maps.DeleteFunc(b.paths, func(_ string, assignment *pathAssignment) bool { return assignment.hasEnded(now) })
	// Map order is random; a seeded simulation needs a fixed one.
	for _, ticket := range slices.Sorted(maps.Keys(b.tasks)) {
		if task := b.tasks[ticket]; now-task.startedAt > taskTimeout || task.assignment.worker.isGone {
			b.endTask(ticket, &register.SubmitReply{Outcome: register.Outcome{Status: register.StatusIndeterminate}})
		} else if w := task.assignment.worker; !task.isMaintenance() && now-task.startedAt > w.getSuspicionTimeout() {
			b.probeWorker(w) // It may have died after its last poll.
		}
	}
}

// CountWorkers returns the number of polling workers that may decide for every path.
func (b *Broker) CountWorkers() (workerCount int) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for _, w := range b.workers {
		// Only all rights on all paths include the ballots of the reserved paths.
		if w.decider.MayDecide(access.ReservedPrefix) {
			workerCount++
		}
	}
	return workerCount
}

// IsPolled reports whether any worker polls the node, whatever its rights.
func (b *Broker) IsPolled() bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return len(b.workers) > 0
}
