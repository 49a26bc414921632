package coordinator

import (
	"sync"
	"time"

	"sharevault/internal/codec"
	"sharevault/internal/placement"
	"sharevault/internal/protocol"
	"sharevault/internal/register"
	"sharevault/internal/replytime"
	"sharevault/internal/transport"
)

// A pendingCall is a call whose reply is outstanding. Calls and their decoded replies are reused,
// because a write has 56 of each, and new memory is not in the processor's cache.
type pendingCall struct {
	execution *execution
	node      placement.NodeID
	call      register.Call
	// times is nil for a call that may wait for other nodes.
	times      *replytime.Tracker
	expectedAt time.Duration
	// onReply is handleReply, bound once.
	onReply func(body []byte, err error)
}

// replyStorage holds one decoded reply during [register.Operation.HandleReply].
type replyStorage struct {
	vote   register.Vote
	read   register.ReadReply
	shares [1]register.Share
}

var (
	callPool  sync.Pool
	replyPool = sync.Pool{New: func() any { return new(replyStorage) }}
)

// sendMessage sends a call at the uptime now.
func (e *execution) sendMessage(message *outgoingMessage, now time.Duration) {
	c, isReused := callPool.Get().(*pendingCall)
	if !isReused {
		c = new(pendingCall)
		c.onReply = c.handleReply
	}
	pool, node := e.coordinator.pool, message.node
	delay := message.slack + e.getBatchDelay(e.coordinator.startedAt.Add(now))
	c.call, _ = message.request.(register.Call)
	c.execution, c.node, c.times = e, node, e.selectTracker(c.call)
	c.expectedAt = now + delay + e.coordinator.routes[node.Group].limitRoundTrip(pool.GetPeerState(node).RoundTripTime, now)
	if c.times != nil {
		c.times.ExpectReply(node, c.expectedAt)
	}
	pool.SendWithin(delay, node, uint8(c.call.GetType()), message.body, c.onReply)
}

func (c *pendingCall) handleReply(body []byte, err error) {
	e, messageType := c.execution, c.call.GetType()
	storage, _ := replyPool.Get().(*replyStorage)
	reply := storage.selectReply(c.call)
	if err != nil || codec.Decode(body, reply) != nil {
		reply = nil
	} else if messageType != protocol.TypeSubmit {
		e.coordinator.recordRefusal(c.node, reply)
		e.observeRole(c.node, reply)
	}
	if c.times != nil {
		e.recordReplyTime(c.times, c.node, c.expectedAt, err)
	}
	isHandled := false
	e.stepOperation(func() {
		if isHandled = true; messageType == protocol.TypeRead {
			e.readBodies = append(e.readBodies, body)
		}
		e.operation.HandleReply(c.node, c.call, reply)
	})
	// Only a certificate makes a vote alias its body.
	if !isHandled || reply == &storage.vote && len(storage.vote.Certificate) == 0 {
		transport.ReleaseBody(body)
	}
	*storage, c.execution, c.call = replyStorage{}, nil, nil
	replyPool.Put(storage)
	callPool.Put(c)
}

// selectReply returns the empty reply of call.
func (s *replyStorage) selectReply(call register.Call) codec.Message {
	switch call.(type) {
	case *register.ReadRequest:
		s.read.Shares = s.shares[:0]
		return &s.read
	case *register.StoreRequest, *register.PrepareRequest, *register.AcceptRequest:
		return &s.vote
	default:
		return call.NewReply()
	}
}

// selectTracker returns nil for a call that may wait for other nodes.
func (e *execution) selectTracker(call register.Call) *replytime.Tracker {
	switch call := call.(type) {
	case *register.SubmitRequest:
		return nil
	case *register.ReadRequest:
		if call.DependsOnOtherNodes() {
			return nil
		}
		return e.coordinator.readTimes
	default:
		return e.coordinator.voteTimes
	}
}
