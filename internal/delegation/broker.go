package delegation

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"sharevault/internal/register"
)

const (
	// pollTimeout is the longest time for which a node holds a poll.
	pollTimeout = 10 * time.Second
	// workerTimeout is the time within which a live worker polls again.
	workerTimeout = 2 * time.Second
	// A worker that has not polled again after maxPollDelay and two round trips is late, and others
	// take its paths. That precedes the clients' change of relay, which would add a competing delegate.
	maxPollDelay = 2 * pollRetryDelay
	// minProbeInterval bounds the polls that starting workers cause each other.
	minProbeInterval = 100 * time.Millisecond
	// taskTimeout ends a task whose worker sends no result.
	taskTimeout = 10 * time.Second
	// roundTripStep is the difference below which two workers are equally near.
	roundTripStep = 4 * time.Millisecond

	maxWorkerCount = 1024
	maxTaskCount   = 8192
)

var errTooManyWorkers = errors.New("node has reached its limit of workers")

// Decider is the identity of a worker.
type Decider interface {
	// MayDecide reports whether the worker may run the ballot of any command for path.
	MayDecide(path string) bool
}

// Broker passes the commands that reach one node to workers. It performs no I/O, and is safe
// for concurrent use. Its callbacks run without its lock.
type Broker struct {
	getTime func() time.Duration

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
	// queue may hold tickets whose tasks have ended or have passed to another worker.
	queue  []Ticket
	isGone bool
}

type pendingTask struct {
	Task
	assignment *pathAssignment
	startedAt  time.Duration
	reply      func(*register.SubmitReply)
}

type pathAssignment struct {
	worker  *worker
	tickets map[Ticket]struct{}
}

// NewBroker returns the broker of one run of a node. firstTicket must be random, and getTime monotonic.
func NewBroker(firstTicket Ticket, getTime func() time.Duration) *Broker {
	return &Broker{getTime: getTime, nextTicket: firstTicket, tasks: map[Ticket]*pendingTask{}, paths: map[string]*pathAssignment{}}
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
	if assignment == nil || assignment.worker.isGone {
		assignment = &pathAssignment{worker: b.selectWorker(request.Path), tickets: map[Ticket]struct{}{}}
	}
	if assignment.worker == nil || len(b.tasks) >= maxTaskCount {
		b.callbacks = append(b.callbacks, func() { reply(&register.SubmitReply{HasNoDelegate: assignment.worker == nil}) })
		return
	}
	b.replaceLateWorker(request.Path, assignment)
	b.nextTicket++
	assignment.tickets[b.nextTicket] = struct{}{}
	b.paths[request.Path] = assignment
	b.tasks[b.nextTicket] = &pendingTask{
		Task:       Task{Ticket: b.nextTicket, Floor: floor, Request: *request},
		assignment: assignment, startedAt: b.getTime(), reply: reply,
	}
	assignment.worker.queue = append(assignment.worker.queue, b.nextTicket)
	b.answerPoll(assignment.worker)
}

func (b *Broker) isLate(w *worker) bool {
	return w.reply == nil && b.getTime()-w.changedAt > maxPollDelay+2*w.roundTrip
}

// replaceLateWorker gives all tasks of path to another worker. The late one may still perform
// them, which is safe because a command applies once.
func (b *Broker) replaceLateWorker(path string, assignment *pathAssignment) {
	if !b.isLate(assignment.worker) {
		return
	}
	successor := b.selectWorker(path)
	if successor == nil || b.isLate(successor) {
		return
	}
	assignment.worker = successor
	successor.queue = append(successor.queue, slices.Sorted(maps.Keys(assignment.tickets))...)
	b.answerPoll(successor)
}

// selectWorker returns one of the nearest workers that may decide for path, or nil. It prefers
// any that is not late.
func (b *Broker) selectWorker(path string) *worker {
	var nearest []*worker
	leastRank := time.Duration(math.MaxInt64)
	for _, w := range b.workers {
		rank := min(w.roundTrip, workerTimeout) / roundTripStep
		if b.isLate(w) {
			rank += workerTimeout
		}
		if rank > leastRank || !w.decider.MayDecide(path) {
			continue
		}
		if rank < leastRank {
			nearest, leastRank = nearest[:0], rank
		}
		nearest = append(nearest, w)
	}
	if len(nearest) == 0 {
		return nil
	}
	return slices.MaxFunc(nearest, func(first, second *worker) int {
		return cmp.Compare(getAffinity(first.id, path), getAffinity(second.id, path))
	})
}

// getAffinity is a rendezvous hash. Clients that disagree on the relay of path then still reach
// one delegate, if those relays have the same nearest workers.
func getAffinity(id WorkerID, path string) uint64 {
	digest := sha256.Sum256(binary.BigEndian.AppendUint64([]byte(path), uint64(id)))
	return binary.BigEndian.Uint64(digest[:])
}

// takeTasks removes up to maxCount tasks from the queue of w.
func (b *Broker) takeTasks(w *worker, maxCount int) (tasks []Task) {
	for ; len(w.queue) > 0 && len(tasks) < maxCount; w.queue = w.queue[1:] {
		if task := b.tasks[w.queue[0]]; task != nil && task.assignment.worker == w {
			tasks = append(tasks, task.Task)
		}
	}
	return tasks
}

// answerPoll answers the pending poll of w, if there is one.
func (b *Broker) answerPoll(w *worker) {
	if w.reply != nil {
		b.sendTasks(w, b.takeTasks(w, maxPollTaskCount))
	}
}

// sendTasks answers the pending poll of w.
func (b *Broker) sendTasks(w *worker, tasks []Task) {
	reply := w.reply
	w.reply, w.changedAt = nil, b.getTime()
	b.callbacks = append(b.callbacks, func() { reply(&PollReply{Tasks: tasks}) })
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
	w.reply, w.changedAt = reply, b.getTime()
	if request.IsLeaving {
		b.removeWorker(w)
	}
	if tasks := b.takeTasks(w, maxPollTaskCount); request.IsLeaving || len(tasks) > 0 {
		b.sendTasks(w, tasks)
	}
	return nil
}

// probeWorkers ends the polls that have been held for minProbeInterval, so that the live workers poll
// again. A new worker often succeeds a dead one, whose poll would take a task and lose it.
func (b *Broker) probeWorkers() {
	for _, w := range b.workers {
		if w.reply != nil && b.getTime()-w.changedAt >= minProbeInterval {
			b.sendTasks(w, nil)
		}
	}
}

// removeWorker also fails the tasks that w has not received.
func (b *Broker) removeWorker(w *worker) {
	b.workers = slices.DeleteFunc(b.workers, func(other *worker) bool { return other == w })
	for _, task := range b.takeTasks(w, len(w.queue)) {
		b.endTask(task.Ticket, new(register.SubmitReply))
	}
	w.isGone = true
}

// HandleResult ends the task of notice, unless decider may not decide for its path.
func (b *Broker) HandleResult(decider Decider, notice *ResultNotice) {
	b.mutex.Lock()
	defer b.unlockAndRunCallbacks()
	if task := b.tasks[notice.Ticket]; task != nil && decider.MayDecide(task.Request.Path) {
		b.endTask(notice.Ticket, &notice.Reply)
	}
}

func (b *Broker) endTask(ticket Ticket, reply *register.SubmitReply) {
	task := b.tasks[ticket]
	if task == nil {
		return
	}
	delete(b.tasks, ticket)
	delete(task.assignment.tickets, ticket)
	if len(task.assignment.tickets) == 0 && b.paths[task.Request.Path] == task.assignment {
		delete(b.paths, task.Request.Path)
	}
	b.callbacks = append(b.callbacks, func() { task.reply(reply) })
}

// ApplyTimeouts must be called about twice a second.
func (b *Broker) ApplyTimeouts() {
	b.mutex.Lock()
	defer b.unlockAndRunCallbacks()
	now := b.getTime()
	for _, w := range slices.Clone(b.workers) {
		if age := now - w.changedAt; w.reply == nil && age > workerTimeout {
			b.removeWorker(w)
		} else if age > pollTimeout {
			b.answerPoll(w)
		}
	}
	// Map order is random; a seeded simulation needs a fixed one.
	for _, ticket := range slices.Sorted(maps.Keys(b.tasks)) {
		if task := b.tasks[ticket]; now-task.startedAt > taskTimeout || task.assignment.worker.isGone {
			b.endTask(ticket, &register.SubmitReply{Outcome: register.Outcome{Status: register.StatusIndeterminate}})
		} else {
			b.replaceLateWorker(task.Request.Path, task.assignment)
		}
	}
}

// CountWorkers returns the number of workers that poll the node.
func (b *Broker) CountWorkers() int {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return len(b.workers)
}
