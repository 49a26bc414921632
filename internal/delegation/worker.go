package delegation

import (
	"context"

	"sharevault/internal/placement"
	"sharevault/internal/register"
)

// minFenceAge, in microseconds, is the age below which one node's word fences no write.
const minFenceAge register.Timestamp = 10_000_000

// Worker performs the tasks of nodes. It has no I/O of its own.
type Worker struct {
	Map           *placement.LiveMap
	Authenticator register.Authenticator
	GetWallTime   func() register.Timestamp
	// Decide queues a command at the delegate of this process, and waits for its outcome.
	Decide func(path string, command register.Command, floor register.Timestamp) *register.SubmitReply
	// Submit runs a [register.NewCommandWriter], which defers to the path's delegate if there is one.
	Submit func(ctx context.Context, path string, command register.Command, floor register.Timestamp) register.WriterResult
	// CheckReturn reports whether the nodes hold the items that let the handoff of a stripe end.
	CheckReturn func(ctx context.Context, key placement.KeyID, value *register.Value, stripe uint8) bool
	IsReachable func(placement.NodeID) bool
}

// RunTask returns the result of task. Every field of task may be a lie.
func (w *Worker) RunTask(ctx context.Context, task *Task) *ResultNotice {
	notice, request := &ResultNotice{Ticket: task.Ticket}, &task.Request
	floor := register.LimitFloor(task.Floor, w.GetWallTime())
	if task.isMaintenance() {
		command, isPermitted := w.checkMaintenance(ctx, request.Path, &request.Command)
		if !isPermitted {
			return notice
		}
		if decision := w.Submit(ctx, request.Path, command, floor).Decision; decision != nil {
			notice.Reply = *decision
		}
	} else if request.VerifySignature(w.Authenticator) == nil {
		notice.Reply = *w.Decide(request.Path, request.Command, max(floor, register.LimitFloor(request.Floor, w.GetWallTime())))
		notice.Reply.Sign(w.Authenticator, request)
	}
	return notice
}

// checkMaintenance returns a command that serves the purpose of requested, and is harmless
// whatever the node intended. A command that depends on the node's view of the value applies
// only if that view is true.
func (w *Worker) checkMaintenance(ctx context.Context, path string, requested *register.Command) (register.Command, bool) {
	key, now := w.Map.HashPath(path), w.GetWallTime()
	value := &register.Value{Version: 1, WriteID: requested.WriteID, Locations: requested.Locations}
	switch requested.Kind {
	case register.CommandFence:
		return register.Command{Kind: register.CommandFence, Birth: requested.Birth, IssuedAt: now - minFenceAge}, true
	case register.CommandExpire:
		value.Version, value.RetainedUntil = requested.ExpectedVersion, requested.RetainedUntil
		return value.NewExpiry(now), true
	case register.CommandEndHandoff:
		return value.NewHandoffEnd(requested.Stripe), w.isHandoff(value, requested.Stripe) && w.CheckReturn(ctx, key, value, requested.Stripe)
	case register.CommandMove:
		if !value.Locations.HasDistinctSites(w.Map.Get()) {
			return register.Command{}, false
		}
		return register.AddSpares(key, value, register.Command{}, w.IsReachable)
	default:
		return register.Command{}, false
	}
}

func (w *Worker) isHandoff(value *register.Value, stripe uint8) bool {
	location := &value.Locations[stripe]
	return location.IsHandedOff && w.Map.HasGroup(location.PrimaryGroup) && w.Map.HasGroup(location.HandoffGroup)
}
