package sim

import (
	"time"

	"sharevault/internal/codec"
	"sharevault/internal/placement"
	"sharevault/internal/protocol"
	"sharevault/internal/register"
	"sharevault/internal/replytime"
)

const (
	// startOfTime is the true wall clock at virtual time 0.
	startOfTime    = 1_800_000_000 * time.Second
	refusalBackoff = 250 * time.Millisecond
)

// endpoint is a process on the network: one life of a node or client.
type endpoint struct {
	process
	world *world
	host  hostIndex
	// identity and incarnation are zero for a client.
	identity      placement.NodeID
	incarnation   placement.Incarnation
	lastTimestamp register.Timestamp
	// refusingUntil holds, by host, the end of the backoff after a refusal.
	refusingUntil [maxHostCount]time.Duration
	stragglers    stragglers
	// liveMap starts at version 0 in a client.
	liveMap      *placement.LiveMap
	isExchanging bool
	// commands holds the queue of the process's delegate.
	commands map[string][]register.QueuedCommand
	// beforeSend, if set, may kill the process before each message.
	beforeSend func()
}

func (w *world) newEndpoint(host hostIndex) *endpoint {
	e := &endpoint{
		process: process{scheduler: &w.scheduler}, world: w, host: host, liveMap: placement.NewLiveMap(w.maps[0]),
		commands: map[string][]register.QueuedCommand{},
	}
	w.endpoints = append(w.endpoints, e)
	return e
}

func (e *endpoint) getWallClock() time.Duration {
	return startOfTime + e.world.now + e.world.clockOffsets[e.host]
}

func (e *endpoint) newTimestamp(floor register.Timestamp) register.Timestamp {
	e.lastTimestamp = max(register.Timestamp(e.getWallClock().Microseconds()), floor+1, e.lastTimestamp+1)
	e.world.highestTimestamp = max(e.world.highestTimestamp, e.lastTimestamp)
	return e.lastTimestamp
}

func (e *endpoint) isReachable(node placement.NodeID) bool {
	return e.world.suspected.isConnected(e.host, getHost(node))
}

// sendMessage sends request. onReply is nil for a notice.
func (e *endpoint) sendMessage(node placement.NodeID, request protocol.Request, onReply func(body []byte, isSuccess bool)) {
	if e.beforeSend != nil {
		e.beforeSend()
	}
	if !e.isDead {
		e.world.checker.checkRequest(e, node, request)
		e.world.sendRequest(&exchange{caller: e, target: node, messageType: request.GetType(), body: codec.Encode(request), onReply: onReply})
	}
}

// execution is the [register.Environment] of one operation.
type execution struct {
	endpoint  *endpoint
	operation register.Operation
	onDone    func()
	startedAt time.Duration
	// misjudged holds the nodes that this operation wrongly believes unavailable.
	misjudged  hostSet
	timerCount int
}

func (e *endpoint) newExecution() *execution {
	w := e.world
	x := &execution{endpoint: e, startedAt: w.now}
	if w.drawEvent(w.misjudgmentRate) {
		x.misjudged = getHosts(w.drawGroup(), w.drawMembers(1+w.random.IntN(placement.GroupSize)))
	}
	e.stragglers = stragglers{}
	if w.drawEvent(w.stragglerRate) {
		e.stragglers = w.drawStragglers()
	}
	return x
}

// stragglers receive one type of request of an operation much later than the other
// hosts, which keeps its ballot incomplete while other operations and faults occur.
type stragglers struct {
	messageType protocol.Type
	hosts       hostSet
	delay       time.Duration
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

// runOperation starts operation, and calls onDone unless the process dies first.
func (x *execution) runOperation(operation register.Operation, timeout time.Duration, onDone func()) {
	x.operation, x.onDone = operation, onDone
	x.endpoint.scheduleEvent(timeout, func() { x.stepOperation(operation.Abort) })
	x.stepOperation(operation.Start)
}

func (x *execution) stepOperation(step func()) {
	if x.operation.IsDone() {
		return
	}
	if step(); x.operation.IsDone() && !x.endpoint.isDead {
		x.endpoint.world.interruptCommit(x.endpoint)
		x.onDone()
	}
}

// Each operation believes one of latenessPeriod hosts late.
const latenessPeriod = 61

func (x *execution) GetPeerState(node placement.NodeID) register.PeerState {
	e, w, host := x.endpoint, x.endpoint.world, getHost(node)
	// The start time stands in for a random draw, which would differ between calls.
	var delay time.Duration
	if (int64(x.startedAt/time.Microsecond)+int64(host))%latenessPeriod == 0 {
		delay = time.Second
	}
	return register.PeerState{
		IsAvailable:   e.isReachable(node) && e.refusingUntil[host] <= w.now && !x.misjudged.containsHost(host),
		Estimate:      replytime.Estimate{Typical: delay, Tail: delay},
		RoundTripTime: 2 * w.latencies[w.sites[e.host]][w.sites[host]],
	}
}

func (x *execution) GetQueueingDelay() time.Duration { return x.endpoint.world.queueingDelay }

func (x *execution) GetTolerance() time.Duration { return x.endpoint.world.queueingDelay }

func (x *execution) GetElapsedTime() time.Duration { return x.endpoint.world.now - x.startedAt }

func (x *execution) NewBallot(floor register.Timestamp) register.Ballot {
	return register.Ballot{Time: max(x.endpoint.newTimestamp(0), floor+1), Proposer: x.endpoint.world.random.Uint64()}
}

func (x *execution) Send(node placement.NodeID, call register.Call) {
	x.endpoint.sendMessage(node, call, func(body []byte, isSuccess bool) {
		var reply codec.Message
		if isSuccess {
			reply = call.NewReply()
			decodeMessage(body, reply)
			x.observeRole(node, reply)
			if isRefusal(reply) {
				x.endpoint.refusingUntil[getHost(node)] = x.endpoint.world.now + refusalBackoff
			}
		}
		x.stepOperation(func() { x.operation.HandleReply(node, call, reply) })
	})
}

func (x *execution) GetAuthenticator() register.Authenticator { return hashAuthenticator{} }

func (x *execution) SubmitLocally(call register.LocalSubmission) {
	x.endpoint.queueCommand(call.Path, register.QueuedCommand{Command: call.Command, Floor: call.Floor, Reply: func(reply *register.SubmitReply) {
		x.endpoint.scheduleEvent(0, func() { x.stepOperation(func() { x.operation.HandleReply(placement.NodeID{}, call, reply) }) })
	}})
}

func isRefusal(reply codec.Message) bool {
	switch reply := reply.(type) {
	case *register.Vote:
		return !reply.IsReady
	case *register.ReadReply:
		return !reply.IsReady
	default:
		return false
	}
}

func (x *execution) Notify(node placement.NodeID, notice protocol.Request) {
	x.endpoint.sendMessage(node, notice, nil)
}

func (x *execution) SetTimer(delay time.Duration) {
	x.timerCount++
	timerIndex := x.timerCount
	x.endpoint.scheduleEvent(delay, func() {
		if x.timerCount == timerIndex {
			x.stepOperation(x.operation.HandleTimer)
		}
	})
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
