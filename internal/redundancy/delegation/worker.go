package delegation

import (
	"context"

	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/protocol"
	"github.com/wayward-custody/sharevault/internal/core/register"
	"github.com/wayward-custody/sharevault/internal/redundancy/repair"
)

// These are in microseconds.
const (
	// minFenceAge is the age below which one node's word fences no write.
	minFenceAge register.Timestamp = 10_000_000
	// maxCommandAge bounds the time for which a relay can hold back a command, such as a delete
	// whose client has given up. A client with a slower clock is its own delegate.
	maxCommandAge register.Timestamp = 30_000_000
)

// Worker performs the tasks of nodes. It has no I/O of its own.
type Worker struct {
	Map           *placement.LiveMap
	Authenticator register.Authenticator
	GetWallTime   func() register.Timestamp
	// Decide queues a command at the delegate of this process, and waits for its outcome.
	Decide func(path string, command register.Command, floor register.Timestamp) *register.SubmitReply
	// Submit runs a [register.NewCommandWriter], which defers to the path's delegate if there is one.
	Submit func(ctx context.Context, path string, command register.Command, floor register.Timestamp) register.WriterResult
	// ReportAbandonedBirth, if set, receives the birth up to which a node asks for a fence. A handoff group casts no
	// vote, so only these requests make its members witnesses.
	ReportAbandonedBirth func(node placement.NodeID, path string, birth register.Timestamp)
	// CheckReturns reports for each of handoffs whether the nodes hold the items that let it end.
	CheckReturns func(ctx context.Context, handoffs []repair.Handoff) []bool
	// RunAll calls task concurrently for each index below count, and waits.
	RunAll      func(count int, task func(index int))
	IsReachable func(placement.NodeID) bool
	// Notify sends a message that has no reply.
	Notify func(placement.NodeID, protocol.Request)
}

// RunTask performs task, and sends the result to node. Every field of task may be a lie.
func (w *Worker) RunTask(ctx context.Context, node placement.NodeID, task *Task) {
	if isReturn(&task.Request) {
		w.runReturns(ctx, []returnTask{{Task: task, node: node, onDone: func() {}}})
		return
	}
	notice, request := &ResultNotice{Ticket: task.Ticket}, &task.Request
	floor := register.LimitFloor(task.Floor, w.GetWallTime())
	if task.isMaintenance() {
		if request.Command.Kind == register.CommandFence && w.ReportAbandonedBirth != nil {
			w.ReportAbandonedBirth(node, request.Path, request.Command.Birth)
		}
		if command, isPermitted := w.checkMaintenance(node.Group, request.Path, &request.Command); isPermitted {
			notice.Reply = w.runMaintenance(ctx, node.Group, request.Path, command, floor)
		}
	} else if w.isRecent(request) && request.VerifySignature(w.Authenticator) == nil {
		floor = max(floor, register.LimitFloor(request.Floor, w.GetWallTime()))
		notice.Reply = *w.Decide(request.Path, request.Command, floor)
		notice.Reply.Sign(w.Authenticator, request)
	}
	w.Notify(node, notice)
}

// isRecent is always true for the empty fence of a reader, which may not be its own delegate.
func (w *Worker) isRecent(request *register.SubmitRequest) bool {
	return request.Command.IsEmptyFence() || request.Nonce.Time+maxCommandAge >= w.GetWallTime()
}

// returnTask is the request of node to end a handoff. onDone follows its result.
type returnTask struct {
	*Task
	node   placement.NodeID
	onDone func()
}

// runReturns performs tasks together, so that they share their requests, packets and syncs. Each has its own
// check and its own ballot, and the failure of one affects no other.
func (w *Worker) runReturns(ctx context.Context, tasks []returnTask) {
	var handoffs []repair.Handoff
	var checkedTasks []returnTask
	for _, task := range tasks {
		requested := &task.Request.Command
		if value := getRequestedValue(requested); w.isHandoff(value, requested.Stripe) {
			handoff := repair.Handoff{Key: w.Map.HashPath(task.Request.Path), Value: value, Stripe: requested.Stripe}
			handoffs, checkedTasks = append(handoffs, handoff), append(checkedTasks, task)
		} else {
			w.finishReturn(task, register.SubmitReply{})
		}
	}
	mayEnd := w.CheckReturns(ctx, handoffs)
	w.RunAll(len(checkedTasks), func(index int) {
		task, handoff, reply := checkedTasks[index], &handoffs[index], register.SubmitReply{}
		if mayEnd[index] {
			floor := register.LimitFloor(task.Floor, w.GetWallTime())
			reply = w.runMaintenance(ctx, task.node.Group, task.Request.Path, handoff.Value.NewHandoffEnd(handoff.Stripe), floor)
		}
		w.finishReturn(task, reply)
	})
}

func (w *Worker) finishReturn(task returnTask, reply register.SubmitReply) {
	w.Notify(task.node, &ResultNotice{Ticket: task.Ticket, Reply: reply})
	task.onDone()
}

// runMaintenance runs the ballot of a command that has passed its check.
func (w *Worker) runMaintenance(
	ctx context.Context, group placement.GroupID, path string, command register.Command, floor register.Timestamp,
) register.SubmitReply {
	var decision *register.SubmitReply
	if w.Authenticator.GetRights().MaySubmit(path, &command) {
		decision = w.Submit(ctx, path, command, floor).Decision
	} else if command.Kind == register.CommandFence {
		decision = w.Decide(path, command, floor) // Every relay would refuse the command.
	}
	if decision == nil || decision.Proposal == nil {
		return register.SubmitReply{}
	}
	AnnounceToGroup(w.Map.Get(), group, path, decision.Proposal, w.Notify)
	return *decision
}

// AnnounceToGroup sends the chosen proposal of path to all members of group, unless that is a primary
// group and so has it. Members take no commit from a single peer, so each would ask for another ballot.
func AnnounceToGroup(
	clusterMap *placement.Map, group placement.GroupID, path string, proposal *register.Proposal,
	notify func(placement.NodeID, protocol.Request),
) {
	if _, isPrimary := clusterMap.FindStripe(clusterMap.HashPath(path), group); isPrimary {
		return
	}
	notice := register.NewCommitNotice(path, proposal)
	for member := range placement.AllMembers.All() {
		notify(placement.NodeID{Group: group, Member: member}, notice)
	}
}

// checkMaintenance returns a command that serves the purpose of requested, and is harmless
// whatever the node intended. A command that depends on the node's view of the value applies
// only if that view is true. group is that of the node.
func (w *Worker) checkMaintenance(group placement.GroupID, path string, requested *register.Command) (register.Command, bool) {
	key, now := w.Map.HashPath(path), w.GetWallTime()
	value := getRequestedValue(requested)
	switch requested.Kind {
	case register.CommandFence:
		return register.Command{Kind: register.CommandFence, Birth: requested.Birth, IssuedAt: now - minFenceAge}, true
	case register.CommandExpire:
		value.Version, value.RetainedUntil = requested.ExpectedVersion, requested.RetainedUntil
		return value.NewExpiry(now), true
	case register.CommandMove:
		if !value.Locations.HasDistinctSites(w.Map.Get()) {
			return register.Command{}, false
		}
		// Only the senders know which homes take no item from them. A false choice uses up spares until
		// a renewal, but gives none a second slot.
		if requested.IsChoiceOfSpares() && value.Locations[requested.Stripe].HandoffGroup == group {
			return register.Command{
				Kind: register.CommandMove, WriteID: value.WriteID, Locations: value.Locations, Stripe: requested.Stripe, Target: requested.Target,
			}, true
		}
		return register.AddSpares(key, value, register.Command{}, w.IsReachable)
	default:
		return register.Command{}, false
	}
}

// getRequestedValue returns the node's view of the value.
func getRequestedValue(requested *register.Command) *register.Value {
	return &register.Value{Version: 1, WriteID: requested.WriteID, Locations: requested.Locations}
}

func (w *Worker) isHandoff(value *register.Value, stripe uint8) bool {
	location := &value.Locations[stripe]
	return location.IsHandedOff && w.Map.HasGroup(location.PrimaryGroup) && w.Map.HasGroup(location.HandoffGroup)
}
