package transport

import (
	"context"
	"crypto/x509"
	"fmt"
	"iter"
	"sync"
	"sync/atomic"
	"time"

	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/network/partition"
	"github.com/wayward-custody/sharevault/internal/security/identity"
)

const (
	closeTimeout      = time.Second
	closePollInterval = time.Millisecond
)

// PoolOptions holds the optional settings of a [Pool].
type PoolOptions struct {
	// OnDisconnect runs when the established connection for PriorityControl and
	// PriorityClient breaks or times out. It must not block.
	OnDisconnect func(placement.NodeID)
	// CheckReplacement, if set, can refuse a dialed node whose incarnation is above 1. It may block the dial.
	CheckReplacement func(context.Context, identity.Peer, *x509.Certificate) error
	// OnReplacement receives the certificate of each dialed node whose incarnation
	// is above 1. The dial completes when it returns.
	OnReplacement func(*x509.Certificate)
	// OnReloadError runs at each check while the credentials' files are unusable.
	OnReloadError func(error)
	// SourceAddress is the local IP address to dial from. If it is empty, the
	// kernel selects one.
	SourceAddress string
	// PartitionFile lists emulated partitions. It is empty outside local clusters.
	PartitionFile string
	// Observer, if set, sees every message. Its peers have only Role and Node.
	Observer Observer
	// CountsTraffic enables [Pool.ListTraffic].
	CountsTraffic bool
	// FirstMessage, if set, precedes all other messages on each connection.
	FirstMessage *Notification
}

// Notification is a message without a reply.
type Notification struct {
	Type uint8
	Body []byte
}

// PeerState is a Pool's knowledge of one node.
type PeerState struct {
	// IsReachable is false from a failure until a redial succeeds, and while a
	// ping or the first dial is overdue. It is true for a node never dialed.
	IsReachable bool
	// IsSuspected is true if only an overdue ping or dial makes the node unreachable. Sends still queue.
	IsSuspected bool
	// RoundTripTime is the recent minimum on the latest connection, or 0 if unknown.
	RoundTripTime time.Duration
}

// Pool sends messages to nodes, and dials each on first use. It is safe for
// concurrent use.
type Pool struct {
	credentials *identity.Credentials
	getAddress  func(placement.NodeID) string
	options     PoolOptions
	partitions  *partition.Filter // nil without PartitionFile
	timeouts    timeouts
	flusher     *flusher
	monitor     monitor
	overload    overloadEstimator
	congestion  congestionEstimator
	revocationTracker
	// ctx ends when the Pool closes.
	ctx        context.Context
	cancel     context.CancelFunc
	goroutines sync.WaitGroup

	// mutex serializes changes of groups, activations of links and the end of ctx.
	mutex sync.Mutex
	// groups is indexed by GroupID and copied on write. Unused groups are nil.
	groups atomic.Pointer[[]*groupPeers]
}

type groupPeers [placement.GroupSize]peer

// NewPool returns a Pool that calls getAddress for the host:port of each dial.
// It reloads the files of credentials when they change.
func NewPool(credentials *identity.Credentials, getAddress func(placement.NodeID) string, options PoolOptions) *Pool {
	return newPoolWithTimeouts(credentials, getAddress, options, defaultTimeouts)
}

func newPoolWithTimeouts(credentials *identity.Credentials, getAddress func(placement.NodeID) string, options PoolOptions, timeouts timeouts) *Pool {
	p := &Pool{credentials: credentials, getAddress: getAddress, options: options, timeouts: timeouts, flusher: newFlusher()}
	p.congestion.median.Options = congestionOptions
	p.partitions = newPartitionFilter(options)
	p.ctx, p.cancel = context.WithCancel(context.Background())
	p.groups.Store(new([]*groupPeers))
	p.monitor.wakeups = make(chan struct{}, 1)
	p.goroutines.Go(func() { p.monitor.runChecks(p.ctx, p.checkSessions) })
	p.StartPeriodicTask(certificateCheckInterval, p.checkCertificates)
	return p
}

// Send starts a call. It never blocks, and it copies body before it returns.
// onReply runs exactly once, possibly before Send returns. It must not block,
// and it owns its body.
//
// Send fails at once from a connection's failure until a redial succeeds. While
// a ping is only overdue, Send still queues the request.
func (p *Pool) Send(node placement.NodeID, messageType uint8, priority Priority, body []byte, onReply func(body []byte, err error)) {
	if err := p.sendMessage(node, frame{kind: kindRequest, messageType: messageType, priority: priority, body: body}, 0, onReply); err != nil {
		onReply(nil, err)
	}
}

// Notify sends a message that has no reply. It discards the message where
// [Pool.Send] would fail.
func (p *Pool) Notify(node placement.NodeID, messageType uint8, priority Priority, body []byte) {
	_ = p.sendMessage(node, frame{kind: kindNotification, messageType: messageType, priority: priority, body: body}, 0, nil)
}

// SendWithin is like [Pool.Send] with PriorityClient, but the call may take longer by slack.
func (p *Pool) SendWithin(
	slack Slack, node placement.NodeID, messageType uint8, body []byte, onReply func(body []byte, err error),
) {
	request := frame{kind: kindRequest, messageType: messageType, priority: PriorityClient, body: body}
	request.replySlackMilliseconds = uint8(min(max(slack.Reply, 0), MaxCallDelay) / time.Millisecond)
	if err := p.sendMessage(node, request, min(slack.Send, MaxCallDelay), onReply); err != nil {
		onReply(nil, err)
	}
}

// NotifyWithin is like [Pool.Notify] with PriorityClient, but the message waits
// up to maxDelay to share a packet with a later message.
func (p *Pool) NotifyWithin(maxDelay time.Duration, node placement.NodeID, messageType uint8, body []byte) {
	_ = p.sendMessage(node, frame{kind: kindNotification, messageType: messageType, priority: PriorityClient, body: body}, maxDelay, nil)
}

// GetCongestion returns the median time that recent pings spent in queues, in
// this process, the network and the nodes. It is 0 unless the Pool is busy.
func (p *Pool) GetCongestion() time.Duration { return p.congestion.getMedian(readClock()) }

// Call is like [Pool.Send], but waits for the reply or the end of ctx.
func (p *Pool) Call(ctx context.Context, node placement.NodeID, messageType uint8, priority Priority, body []byte) ([]byte, error) {
	return p.awaitReply(ctx, node, frame{kind: kindRequest, messageType: messageType, priority: priority, body: body})
}

// Poll is like [Pool.Call] with PriorityClient, for a request that the node may hold for seconds.
// The wait causes no pings.
func (p *Pool) Poll(ctx context.Context, node placement.NodeID, messageType uint8, body []byte) ([]byte, error) {
	return p.awaitReply(ctx, node, frame{kind: kindRequest, messageType: messageType, priority: PriorityClient, body: body, isPoll: true})
}

func (p *Pool) awaitReply(ctx context.Context, node placement.NodeID, request frame) ([]byte, error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	type result struct {
		body []byte
		err  error
	}
	results := make(chan result, 1)
	if err := p.sendMessage(node, request, 0, func(body []byte, err error) { results <- result{body, err} }); err != nil {
		return nil, err
	}
	select {
	case reply := <-results:
		return reply.body, reply.err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// Connect starts dialing node, unless that has already happened.
func (p *Pool) Connect(node placement.NodeID) {
	if node.Member < placement.GroupSize {
		_, _ = p.ensurePeer(node).foreground.getSession() // GetPeerState reports the result.
	}
}

// GetPeerState takes no lock and does not dial.
func (p *Pool) GetPeerState(node placement.NodeID) PeerState {
	peer := p.findPeer(node)
	if peer == nil {
		return PeerState{IsReachable: node.Member < placement.GroupSize}
	}
	// Bulk transfers can delay pings, so the background link counts only if it is the only one.
	link := &peer.foreground
	if link.session.Load() == nil && peer.background.session.Load() != nil {
		link = &peer.background
	}
	isUsable, isSuspected := link.getFailure() == nil, link.isSuspected.Load()
	return PeerState{
		IsReachable: isUsable && !isSuspected, IsSuspected: isUsable && isSuspected,
		RoundTripTime: time.Duration(link.roundTripTime.Load()),
	}
}

// ListTraffic returns the nonzero byte counters, ordered by node and type.
func (p *Pool) ListTraffic() []Traffic {
	var list []Traffic
	for peer := range p.iteratePeers() {
		if peer.traffic != nil {
			list = peer.traffic.appendTraffic(list, identity.Peer{Role: identity.RoleNode, Node: peer.node})
		}
	}
	return list
}

// Close transmits queued messages to reachable nodes for at most 1 s, then
// fails the outstanding calls with [ErrClosed] and waits for their callbacks.
// It waits for a dial only to transmit a notification. A callback must not call it.
func (p *Pool) Close() {
	for deadline := readClock() + closeTimeout; !p.requestFinalFlush() && readClock() < deadline; {
		time.Sleep(closePollInterval)
	}
	p.mutex.Lock()
	p.cancel()
	p.mutex.Unlock()
	p.goroutines.Wait()
	for peer := range p.iteratePeers() {
		peer.foreground.resetLink()
		peer.background.resetLink()
	}
	p.flusher.stopWorkers()
}

func (p *Pool) requestFinalFlush() (isComplete bool) {
	isComplete = true
	for session := range p.iterateSessions() {
		isComplete = session.requestFinalFlush() && isComplete
	}
	return isComplete
}

func (p *Pool) checkSessions() (isWaiting bool) {
	now := readClock()
	for session := range p.iterateSessions() {
		isWaiting = session.checkSession(now) || isWaiting
	}
	return isWaiting
}

func (p *Pool) sendMessage(node placement.NodeID, f frame, maxDelay time.Duration, onReply replyCallback) error {
	if node.Member >= placement.GroupSize || f.priority > PriorityBackground {
		return fmt.Errorf("member index %d or priority %d is out of range", node.Member, f.priority)
	}
	if len(f.body) > MaxClientBodySize {
		role := p.credentials.GetPeer().Role
		if limit := GetMaxRequestSize(role); len(f.body) > limit {
			return fmt.Errorf("%w: request of type %d has %d bytes, and the role %v may send %d",
				ErrBodyTooLarge, f.messageType, len(f.body), role, limit)
		}
	}
	peer := p.ensurePeer(node)
	if f.priority != PriorityBackground {
		return peer.foreground.sendMessage(f, maxDelay, onReply)
	}
	if err := peer.foreground.getFailure(); err != nil {
		return err
	}
	return peer.background.sendMessage(f, maxDelay, onReply)
}

// findPeer returns nil if no node of the group has been used.
func (p *Pool) findPeer(node placement.NodeID) *peer {
	groups := *p.groups.Load()
	if int(node.Group) >= len(groups) || groups[node.Group] == nil || node.Member >= placement.GroupSize {
		return nil
	}
	return &groups[node.Group][node.Member]
}

func (p *Pool) ensurePeer(node placement.NodeID) *peer {
	if peer := p.findPeer(node); peer != nil {
		return peer
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if peer := p.findPeer(node); peer != nil {
		return peer
	}
	group := new(groupPeers)
	for member := range placement.AllMembers.All() {
		peer := &group[member]
		peer.node = placement.NodeID{Group: node.Group, Member: member}
		peer.observe = p.options.Observer.bindPeer(identity.Peer{Role: identity.RoleNode, Node: peer.node})
		if p.options.CountsTraffic {
			peer.traffic = new(trafficCounters)
		}
		peer.foreground = link{pool: p, peer: peer}
		peer.background = link{pool: p, peer: peer, isBackground: true}
	}
	previous := *p.groups.Load()
	groups := make([]*groupPeers, max(len(previous), int(node.Group)+1))
	copy(groups, previous)
	groups[node.Group] = group
	p.groups.Store(&groups)
	return &group[node.Member]
}

func (p *Pool) iteratePeers() iter.Seq[*peer] {
	return func(yield func(*peer) bool) {
		for _, group := range *p.groups.Load() {
			for member := 0; group != nil && member < len(group); member++ {
				if !yield(&group[member]) {
					return
				}
			}
		}
	}
}

func (p *Pool) iterateSessions() iter.Seq[*outboundSession] {
	return func(yield func(*outboundSession) bool) {
		for peer := range p.iteratePeers() {
			for _, link := range [...]*link{&peer.foreground, &peer.background} {
				if session := link.session.Load(); session != nil && !yield(session) {
					return
				}
			}
		}
	}
}

// GetOccasionalPriority returns the priority of a call to group that no client awaits and that rarely repeats. A
// node makes it in the background unless group is its own, because only those connections close when idle.
func (p *Pool) GetOccasionalPriority(group placement.GroupID) Priority {
	if self := p.credentials.GetPeer(); self.Role == identity.RoleNode && self.Node.Group != group {
		return PriorityBackground
	}
	return PriorityClient
}
