package sim

import (
	"bytes"
	"context"
	"errors"
	"time"

	"github.com/wayward-custody/sharevault/internal/base/timing"
	"github.com/wayward-custody/sharevault/internal/cluster/coordinator"
	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/protocol"
	"github.com/wayward-custody/sharevault/internal/core/register"
	"github.com/wayward-custody/sharevault/internal/network/rpc"
	"github.com/wayward-custody/sharevault/internal/network/transport"
)

// startOfTime is the true wall clock at virtual time 0.
const startOfTime = 1_800_000_000 * time.Second

var errCallFailed = errors.New("call failed")

// endpoint is a process on the network: one life of a node or client. It implements
// [timing.Runtime] and [transport.Caller].
type endpoint struct {
	process
	world *world
	host  hostIndex
	// identity and incarnation are zero for a client.
	identity    placement.NodeID
	incarnation placement.Incarnation
	// coordinator is nil in a node.
	coordinator *coordinator.Coordinator
	// misjudged holds the nodes that the latest operation wrongly believes unavailable.
	misjudged hostSet
	// measured holds the hosts with a known round trip, and dialed those with a connection or a handshake.
	measured, dialed hostSet
	stragglers       stragglers
	// liveMap starts at version 0 in a client.
	liveMap      *placement.LiveMap
	isExchanging bool
	// beforeSend, if set, may kill the process before each message.
	beforeSend func()
	// beforeRequest, unless nil, follows beforeSend. It can also end the process.
	beforeRequest func(*exchange)
}

func (w *world) newEndpoint(host hostIndex) *endpoint {
	e := &endpoint{
		process: process{scheduler: &w.scheduler}, world: w, host: host, liveMap: placement.NewLiveMap(w.maps[0]),
		measured: ^hostSet(0), dialed: ^hostSet(0),
	}
	w.endpoints = append(w.endpoints, e)
	return e
}

func (e *endpoint) getWallClock() time.Duration {
	return startOfTime + e.world.now + e.world.clockOffsets[e.host]
}

// newClientEndpoint returns a process with a production coordinator. Some have yet to connect.
func (w *world) newClientEndpoint(host hostIndex) *endpoint {
	e := w.newEndpoint(host)
	if w.drawEvent(0.3) {
		e.measured, e.dialed = 0, 0
	}
	e.coordinator = coordinator.NewWithOptions(coordinator.Options{
		Random: w.entropy,
		Map:    e.liveMap, Pool: e, Runtime: e, Authenticator: hashAuthenticator{}, ExchangeMap: e.exchangeMapSometimes,
	})
	return e
}

func (e *endpoint) GetWallTime() time.Time {
	now := time.Unix(0, int64(e.getWallClock()))
	if e.coordinator != nil {
		e.world.recordTimestamp(register.Timestamp(now.UnixMicro()))
	}
	return now
}

func (e *endpoint) Uint64() uint64 { return e.world.random.Uint64() }

func (w *world) recordTimestamp(timestamp register.Timestamp) register.Timestamp {
	w.highestTimestamp = max(w.highestTimestamp, timestamp)
	return timestamp
}

func (e *endpoint) newTimestamp(floor register.Timestamp) register.Timestamp {
	return e.world.recordTimestamp(e.coordinator.NewTimestamp(floor))
}

func (e *endpoint) isReachable(node placement.NodeID) bool {
	return e.world.suspected.isConnected(e.host, getHost(node))
}

func (e *endpoint) GetPeerState(node placement.NodeID) transport.PeerState {
	w, host := e.world, getHost(node)
	state := transport.PeerState{IsReachable: e.isReachable(node) && (w.misjudgmentRate == 0 || !e.misjudged.containsHost(host))}
	state.IsSuspected = !state.IsReachable && e.isReachable(node)
	if e.measured.containsHost(host) {
		state.RoundTripTime = w.getRoundTrip(e.host, host)
	}
	return state
}

func (e *endpoint) Connect(node placement.NodeID) {
	if host := getHost(node); !e.dialed.containsHost(host) {
		e.dialed |= 1 << host
		e.scheduleEvent(e.world.getRoundTrip(e.host, host), func() { e.measured |= 1 << host })
	}
}

// GetCongestion also draws the faults of the next operation, at whose start the coordinator calls it.
func (e *endpoint) GetCongestion() time.Duration {
	w := e.world
	w.counters[counterExecutions]++
	if e.misjudged = 0; w.drawEvent(w.misjudgmentRate) {
		e.misjudged = getHosts(w.drawGroup(), w.drawMembers(1+w.random.IntN(placement.GroupSize)))
	}
	if e.stragglers = (stragglers{}); w.drawEvent(w.stragglerRate) {
		e.stragglers = w.drawStragglers()
	}
	return w.congestion
}

// SendWithin sends a notice if onReply is nil.
func (e *endpoint) SendWithin(slack transport.Slack, node placement.NodeID, messageType uint8, body []byte, onReply func([]byte, error)) {
	if e.beforeSend != nil {
		e.beforeSend()
	}
	if e.isDead {
		return
	}
	x := &exchange{caller: e, target: node, messageType: protocol.Type(messageType), body: bytes.Clone(body), onReply: onReply}
	if slack.Send > 0 {
		x.batchDelay = e.world.drawDuration(slack.Send)
	}
	if e.beforeRequest != nil {
		if e.beforeRequest(x); e.isDead {
			return
		}
	}
	e.Connect(node)
	e.world.checker.checkRequest(x)
	e.world.sendRequest(x)
}

func (e *endpoint) Send(node placement.NodeID, messageType uint8, _ transport.Priority, body []byte, onReply func([]byte, error)) {
	e.SendWithin(transport.Slack{}, node, messageType, body, onReply)
}

func (e *endpoint) Notify(node placement.NodeID, messageType uint8, _ transport.Priority, body []byte) {
	e.SendWithin(transport.Slack{}, node, messageType, body, nil)
}

func (e *endpoint) NotifyWithin(maxDelay time.Duration, node placement.NodeID, messageType uint8, body []byte) {
	if protocol.Type(messageType) == protocol.TypeCommit {
		e.world.interruptCommit(e)
	}
	e.SendWithin(transport.Slack{Send: maxDelay}, node, messageType, body, nil)
}

func (e *endpoint) Call(ctx context.Context, node placement.NodeID, messageType uint8, _ transport.Priority, body []byte) ([]byte, error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	var replyBody []byte
	var replyErr error
	isAnswered := e.waitForWakeup(ctx, timing.NoTimeout, func(waiting *waiter) {
		e.SendWithin(transport.Slack{}, node, messageType, body, func(body []byte, err error) {
			replyBody, replyErr = body, err
			waiting.resumeTask(true)
		})
	})
	if !isAnswered {
		return nil, ctx.Err()
	}
	if served := e.scheduler.currentTask.request; served != nil && replyErr == nil && protocol.Type(messageType) == protocol.TypeContribute {
		served.contributedAt = e.world.now
	}
	return replyBody, replyErr
}

func (e *endpoint) Poll(ctx context.Context, node placement.NodeID, messageType uint8, body []byte) ([]byte, error) {
	return e.Call(ctx, node, messageType, transport.PriorityClient, body)
}

func (e *endpoint) callNode(ctx context.Context, peer placement.NodeID, request protocol.Request, reply codec.Message) error {
	return rpc.CallNode(ctx, e, peer, transport.PriorityClient, request, reply)
}

// getPhase returns the message type, but classifies an accept that carries the commit as a commit.
func (x *exchange) getPhase() protocol.Type {
	if x.messageType == protocol.TypeAccept && decodeRequest[register.AcceptRequest](x).IsChosen {
		return protocol.TypeCommit
	}
	return x.messageType
}

// stragglers receive one type of request of an operation much later than the other
// hosts, which keeps its ballot incomplete while other operations and faults occur.
type stragglers struct {
	messageType protocol.Type
	hosts       hostSet
	delay       time.Duration
	// hasCommitted is true once the operation has sent a commit notice.
	hasCommitted bool
}

func (w *world) drawStragglers() stragglers {
	s := stragglers{
		messageType: drawElement(w, []protocol.Type{protocol.TypeAccept, protocol.TypeAccept, protocol.TypeAccept, protocol.TypeStore, protocol.TypeCommit}),
		delay:       w.drawLogDuration(100*time.Millisecond, 3*time.Second),
	}
	for group := range w.clusterMap.Groups {
		s.hosts |= getHosts(placement.GroupID(group), w.drawMembers(drawElement(w, []int{0, 4, 6, 8, 10, 10})))
	}
	return s
}

// decodeMessage panics on an error, because the simulation never corrupts an encoding.
func decodeMessage(body []byte, message codec.Message) {
	requireNoError(codec.Decode(body, message))
}

func requireNoError(err error) {
	if err != nil {
		panic(err)
	}
}
