// Package delegation runs, in clients, the ballots that nodes need but may not propose.
//
// A [Worker] is a gateway or another long-running client. It polls every node. A node's [Broker]
// gives a worker, usually the nearest, two kinds of task: the signed command of a contending client, and its
// own request for maintenance, which the worker checks because the node may be lying.
package delegation

import (
	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/core/protocol"
	"github.com/wayward-custody/sharevault/internal/core/register"
)

// maxPollTaskCount bounds the tasks in one reply.
const maxPollTaskCount = 128

// WorkerID is the random identifier of one run of a worker.
type WorkerID uint64

// Ticket identifies a task.
type Ticket uint64

// PollRequest asks a node for tasks. The node answers when it has one, or after pollTimeout.
type PollRequest struct {
	Worker WorkerID
	// RoundTripMicroseconds is the worker's estimate for this node.
	RoundTripMicroseconds uint64
	// IsLeaving ends the worker's pending poll, and asks for nothing.
	IsLeaving bool
}

// GetType implements [protocol.Request].
func (*PollRequest) GetType() protocol.Type { return protocol.TypePollTasks }

// Code implements [codec.Message].
func (m *PollRequest) Code(c *codec.Codec) {
	codec.Uint(c, &m.Worker)
	codec.Uint(c, &m.RoundTripMicroseconds)
	c.Bool(&m.IsLeaving)
}

// Task is a command for a worker.
type Task struct {
	Ticket Ticket
	// Floor is the node's highest ballot time for the path.
	Floor register.Timestamp
	// Request has no certificate if it is the node's own.
	Request register.SubmitRequest
}

func (t *Task) isMaintenance() bool { return len(t.Request.Certificate) == 0 }

// isReturn reports whether request is a node's own, and ends a handoff.
func isReturn(request *register.SubmitRequest) bool {
	return len(request.Certificate) == 0 && request.Command.Kind == register.CommandEndHandoff
}

// Code implements [codec.Message].
func (t *Task) Code(c *codec.Codec) {
	codec.Uint(c, &t.Ticket)
	codec.Uint(c, &t.Floor)
	t.Request.Code(c)
}

// PollReply holds the tasks for a worker.
type PollReply struct{ Tasks []Task }

// Code implements [codec.Message].
func (m *PollReply) Code(c *codec.Codec) {
	codec.List(c, &m.Tasks, (*Task).Code)
	c.Require(len(m.Tasks) <= maxPollTaskCount)
}

// ResultNotice ends a task.
type ResultNotice struct {
	Ticket Ticket
	Reply  register.SubmitReply
}

// GetType implements [protocol.Request].
func (*ResultNotice) GetType() protocol.Type { return protocol.TypeTaskResult }

// Code implements [codec.Message].
func (m *ResultNotice) Code(c *codec.Codec) {
	codec.Uint(c, &m.Ticket)
	m.Reply.Code(c)
}
