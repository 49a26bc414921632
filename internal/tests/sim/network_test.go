package sim

import (
	"hash/crc64"
	"slices"
	"time"

	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/protocol"
)

// hostIndex numbers the nodes, by group and member, and then the clients.
type hostIndex uint8

const maxHostCount = 64

// hostSet has one bit per host.
type hostSet uint64

func (s hostSet) containsHost(host hostIndex) bool { return s&(1<<host) != 0 }

func getHost(node placement.NodeID) hostIndex {
	return hostIndex(int(node.Group)*placement.GroupSize + int(node.Member))
}

func getHosts(group placement.GroupID, members placement.MemberSet) hostSet {
	return hostSet(members) << (group * placement.GroupSize)
}

// linkFault drops the messages from senders to receivers, or delays them if delay is nonzero.
type linkFault struct {
	senders, receivers hostSet
	delay              time.Duration
	// isMeasured is true if the round trips of the transport include delay.
	isMeasured bool
}

// connectivity holds, for each host, the hosts that it cannot send to.
type connectivity [maxHostCount]hostSet

func (c *connectivity) isConnected(a, b hostIndex) bool {
	return !c[a].containsHost(b) && !c[b].containsHost(a)
}

type network struct {
	sites     [maxHostCount]int
	latencies [maxSiteCount][maxSiteCount]time.Duration
	faults    []*linkFault
	blocked   connectivity
	// suspected is what the failure detectors believe. It lags behind the faults.
	suspected connectivity
	// The rates are probabilities per message.
	lossRate, delayRate, duplicateRate float64
	// noticeLossRate applies to commit notices, in addition to lossRate.
	noticeLossRate float64
	// envelopes holds, by group, delivered repair requests for later replay.
	envelopes [maxSiteCount][]*exchange
}

// exchange is a request and, unless it is a notice, the caller's wait for its reply.
type exchange struct {
	caller      *endpoint
	target      placement.NodeID
	messageType protocol.Type
	body        []byte
	// batchDelay is the time for which the request waits in its sender's transport.
	batchDelay time.Duration
	// onReply is nil for a notice or duplicate, and once the exchange has ended.
	onReply func(body []byte, err error)
}

func (w *world) drawLatency(sender, receiver hostIndex) time.Duration {
	latency := w.latencies[w.sites[sender]][w.sites[receiver]]
	latency += w.drawDuration(latency/4 + 300*time.Microsecond)
	if w.drawEvent(w.delayRate) {
		latency += w.drawLogDuration(time.Millisecond, 4*time.Second)
	}
	for _, fault := range w.faults {
		if fault.senders.containsHost(sender) && fault.receivers.containsHost(receiver) {
			latency += fault.delay
		}
	}
	return latency
}

// getRoundTrip returns what the transport of sender measures.
func (w *world) getRoundTrip(sender, receiver hostIndex) time.Duration {
	roundTrip := 2 * w.latencies[w.sites[sender]][w.sites[receiver]]
	for _, fault := range w.faults {
		if fault.isMeasured && fault.senders.containsHost(sender) && fault.receivers.containsHost(receiver) {
			roundTrip += 2 * fault.delay
		}
	}
	return roundTrip
}

func (w *world) isLost(sender, receiver hostIndex) bool {
	return sender != receiver && (w.blocked[sender].containsHost(receiver) || w.drawEvent(w.lossRate))
}

func (w *world) sendRequest(x *exchange) {
	sender, receiver := x.caller.host, getHost(x.target)
	switch {
	case !w.suspected.isConnected(sender, receiver):
		w.endExchange(x, 0, nil, errCallFailed)
		return
	case w.isLost(sender, receiver) || w.isDroppedNotice(x):
		w.failExchange(x)
		return
	case w.drawEvent(w.lossRate):
		// The connection breaks, but the request is already on its way.
		w.failExchange(x)
	}
	latency := x.batchDelay + w.drawLatency(sender, receiver)
	if s := &x.caller.stragglers; s.messageType == x.getPhase() && s.hosts.containsHost(receiver) {
		latency += s.delay
	}
	w.scheduleEvent(latency, func() { w.deliverRequest(x) })
	// The transport delivers at most once. Only a poll depends on that: a duplicate would discard tasks.
	if x.messageType != protocol.TypePollTasks && w.drawEvent(w.duplicateRate) {
		w.replayRequest(x, w.drawLogDuration(time.Millisecond, 4*time.Second))
	}
}

func (w *world) replayRequest(x *exchange, delay time.Duration) {
	duplicate := *x
	duplicate.onReply = nil
	w.scheduleEvent(delay, func() { w.deliverRequest(&duplicate) })
}

// replayEnvelopes delivers some earlier repair requests of group again.
func (w *world) replayEnvelopes(group placement.GroupID) {
	for count := min(len(w.envelopes[group]), 3); count > 0 && w.duplicateRate > 0; count-- {
		w.counters[counterReplays]++
		w.replayRequest(drawElement(w, w.envelopes[group]), w.drawDuration(20*time.Millisecond))
	}
}

func (w *world) deliverRequest(x *exchange) {
	n := w.getMachine(x.target).life
	switch {
	case n == nil:
		w.failExchange(x)
		return
	case n.pausedUntil > w.now:
		w.addEvent(n.pausedUntil, nil, func() { w.deliverRequest(x) })
		return
	}
	w.recordMessage(x.caller.host, n.host, x.messageType, x.body)
	if x.onReply != nil {
		if len(n.exchanges) == cap(n.exchanges) {
			n.exchanges = slices.DeleteFunc(n.exchanges, func(x *exchange) bool { return x.onReply == nil })
		}
		n.exchanges = append(n.exchanges, x)
		if x.messageType.IsRepair() && x.messageType != protocol.TypeInventory && x.messageType != protocol.TypeSurvey {
			w.envelopes[x.target.Group] = append(w.envelopes[x.target.Group], x)
		}
	}
	n.handleRequest(x)
}

// sendReply answers x with body, or with err if that is not nil.
func (w *world) sendReply(x *exchange, body []byte, err error) {
	sender, receiver := getHost(x.target), x.caller.host
	switch {
	case x.onReply == nil:
	case w.isLost(sender, receiver):
		w.failExchange(x)
	case err != nil:
		w.endExchange(x, w.drawLatency(sender, receiver), nil, errCallFailed)
	default:
		w.recordMessage(sender, receiver, x.messageType, body)
		w.endExchange(x, w.drawLatency(sender, receiver), body, nil)
	}
}

// failExchange reports a loss to the caller after a reset or a timeout.
func (w *world) failExchange(x *exchange) {
	w.endExchange(x, w.drawLogDuration(time.Millisecond, time.Second), nil, errCallFailed)
}

func (w *world) endExchange(x *exchange, delay time.Duration, body []byte, err error) {
	if onReply := x.onReply; onReply != nil {
		x.onReply = nil
		x.caller.scheduleEvent(delay, func() { onReply(body, err) })
	}
}

var traceTable = crc64.MakeTable(crc64.ISO)

// recordMessage adds a message to the trace digest. A sealed message contributes
// its length only, because its nonce or key is drawn outside the simulation.
func (w *world) recordMessage(sender, receiver hostIndex, messageType protocol.Type, body []byte) {
	const multiplier = 0x9e3779b97f4a7c15
	for _, field := range [...]uint64{uint64(w.now), uint64(sender), uint64(receiver), uint64(messageType), uint64(len(body))} {
		w.traceDigest = w.traceDigest*multiplier + field
	}
	isSealed := messageType.IsRepair() || messageType == protocol.TypeReturn
	if w.hashesPayloads && !isSealed {
		w.traceDigest = crc64.Update(w.traceDigest, traceTable, body)
	}
}

// handleTopologyChange follows every start, crash, pause and link fault.
func (w *world) handleTopologyChange() {
	w.blocked = connectivity{}
	for _, fault := range w.faults {
		for host := range hostIndex(maxHostCount) {
			if fault.delay == 0 && fault.senders.containsHost(host) {
				w.blocked[host] |= fault.receivers &^ (1 << host)
			}
		}
	}
	if w.isDetectionScheduled {
		return
	}
	w.isDetectionScheduled = true
	w.scheduleEvent(w.drawLogDuration(time.Millisecond, 700*time.Millisecond), func() {
		w.isDetectionScheduled, w.suspected = false, w.blocked
		for _, m := range w.machines {
			if !m.isRunning() {
				w.suspected[m.host] = ^hostSet(0)
			}
		}
	})
}
