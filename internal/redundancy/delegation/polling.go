package delegation

import (
	"context"
	"time"

	"github.com/wayward-custody/sharevault/internal/base/timing"
	"github.com/wayward-custody/sharevault/internal/cluster/bulk"
	"github.com/wayward-custody/sharevault/internal/cluster/coordinator"
	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/protocol"
	"github.com/wayward-custody/sharevault/internal/network/rpc"
	"github.com/wayward-custody/sharevault/internal/network/transport"
	"github.com/wayward-custody/sharevault/internal/redundancy/repair"
)

const (
	// pollRetryDelay is the wait after a failed poll, and between checks of the cluster map.
	pollRetryDelay = 200 * time.Millisecond
	// maintenanceTimeout is below taskTimeout, so that the node receives the result.
	maintenanceTimeout = 8 * time.Second
	// These bound the tasks of one node that are in progress. A lying node gets no more.
	maxRelayedCount     = 1024
	maxMaintenanceCount = 128
)

// poller connects a [Worker] to the nodes.
type poller struct {
	Worker
	id      WorkerID
	pool    transport.Caller
	runtime timing.Runtime
	tasks   *timing.TaskGroup
	returns *returnQueue
}

// StartWorker serves the nodes of the cluster until stop is called, which waits for the tasks in
// progress. Nodes use the worker for the paths that its certificate may write and delete. Without
// such a worker, they use it for the fences of the paths to which it has one of these rights.
func StartWorker(opened *coordinator.Coordinator) (stop func()) {
	return startWorker(opened, unlimitedAdmission{})
}

// StartYieldingWorker is [StartWorker], but ends handoffs only with the capacity that clients leave.
func StartYieldingWorker(opened *coordinator.Coordinator, load ClientLoad) (stop func()) {
	throttle, stopThrottle := bulk.StartThrottle(opened, newReturnLimits())
	stopWorker := startWorker(opened, &yieldingAdmission{Throttle: throttle, load: load})
	return func() {
		stopWorker()
		stopThrottle()
	}
}

func startWorker(opened *coordinator.Coordinator, admission returnAdmission) (stop func()) {
	runtime := opened.GetRuntime()
	p := &poller{id: WorkerID(runtime.Uint64()), pool: opened.GetCaller(), runtime: runtime, tasks: timing.NewTaskGroup(runtime)}
	p.Worker = Worker{
		Map: opened.GetMap(), Authenticator: opened.GetAuthenticator(), Decide: opened.DecideCommand, Submit: opened.SubmitCommand,
		GetWallTime: opened.GetWallTime, ReportAbandonedBirth: opened.ReportAbandonedBirth, RunAll: runtime.RunAll,
		CheckReturns: func(ctx context.Context, handoffs []repair.Handoff) []bool {
			return repair.CheckReturns(ctx, p.callNode, p.runtime.RunAll, handoffs)
		},
		Notify:      opened.NotifyNode,
		IsReachable: func(node placement.NodeID) bool { return p.pool.GetPeerState(node).IsReachable },
	}
	returnWorker := p.Worker
	returnWorker.Notify = func(node placement.NodeID, notice protocol.Request) {
		p.pool.NotifyWithin(returnNoticeDelay, node, uint8(notice.GetType()), codec.Encode(notice))
	}
	p.returns = &returnQueue{worker: &returnWorker, admission: admission, runtime: runtime, tasks: p.tasks}
	ctx, cancel := p.runtime.WithCancel(context.Background())
	p.tasks.StartTask(func() { p.followMap(ctx) })
	return func() {
		cancel()
		p.tasks.WaitForTasks()
	}
}

func (p *poller) callNode(ctx context.Context, node placement.NodeID, request protocol.Request, reply codec.Message) error {
	ctx, cancel := p.runtime.WithTimeout(ctx, workerTimeout)
	defer cancel()
	return rpc.CallNode(ctx, p.pool, node, transport.PriorityClient, request, reply)
}

// followMap starts the polls of each group that the map has or gains.
func (p *poller) followMap(ctx context.Context) {
	for group := placement.GroupID(0); ; {
		for ; p.Map.HasGroup(group); group++ {
			for member := range placement.AllMembers.All() {
				node := placement.NodeID{Group: group, Member: member}
				p.tasks.StartTask(func() { p.pollNode(ctx, node) })
			}
		}
		if p.runtime.SleepFor(ctx, pollRetryDelay) != nil {
			return
		}
	}
}

func (p *poller) pollNode(ctx context.Context, node placement.NodeID) {
	relayedSlots, maintenanceSlots := timing.NewSemaphore(maxRelayedCount), timing.NewSemaphore(maxMaintenanceCount)
	for ctx.Err() == nil && !p.Map.Get().IsRemoved(node.Group) {
		startedAt := p.runtime.GetTime()
		tasks, err := p.fetchTasks(ctx, node)
		if err != nil || len(tasks) == 0 && p.runtime.GetTimeSince(startedAt) < minProbeInterval {
			_ = p.runtime.SleepFor(ctx, pollRetryDelay) // The loop ends with ctx.
		}
		for index := range tasks {
			if tasks[index].isMaintenance() {
				p.startTask(ctx, node, &tasks[index], maintenanceSlots)
			} else {
				p.startTask(ctx, node, &tasks[index], relayedSlots)
			}
		}
	}
	if state := p.pool.GetPeerState(node); state.IsReachable && state.RoundTripTime > 0 {
		p.Notify(node, &PollRequest{Worker: p.id, IsLeaving: true})
	}
}

// fetchTasks polls node, unless its distance is yet to be measured.
func (p *poller) fetchTasks(ctx context.Context, node placement.NodeID) ([]Task, error) {
	p.pool.Connect(node)
	roundTrip := p.pool.GetPeerState(node).RoundTripTime
	if roundTrip == 0 {
		return nil, nil
	}
	ctx, cancel := p.runtime.WithTimeout(ctx, 2*pollTimeout)
	defer cancel()
	var reply PollReply
	request := &PollRequest{Worker: p.id, RoundTripMicroseconds: uint64(roundTrip.Microseconds())}
	body, err := p.pool.Poll(ctx, node, uint8(request.GetType()), codec.Encode(request))
	if err == nil {
		err = codec.Decode(body, &reply)
	}
	if err != nil {
		return nil, err
	}
	return reply.Tasks, nil
}

// startTask refuses task if no element of slots is free. A task that has started outlives ctx.
func (p *poller) startTask(ctx context.Context, node placement.NodeID, task *Task, slots timing.Signal) {
	releaseSlot := func() { p.runtime.SendSignal(slots) }
	switch {
	case !slots.TryReceive():
		p.Notify(node, &ResultNotice{Ticket: task.Ticket})
	case isReturn(&task.Request):
		p.returns.addTask(ctx, returnTask{Task: task, node: node, onDone: releaseSlot})
	default:
		p.tasks.StartTask(func() {
			defer releaseSlot()
			ctx, cancel := p.runtime.WithTimeout(context.Background(), maintenanceTimeout)
			defer cancel()
			p.RunTask(ctx, node, task)
		})
	}
}
