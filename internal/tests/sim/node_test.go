package sim

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/x509"
	"log/slog"
	"time"

	"github.com/wayward-custody/sharevault/internal/cluster/config"
	"github.com/wayward-custody/sharevault/internal/cluster/epochs"
	"github.com/wayward-custody/sharevault/internal/core/access"
	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/protocol"
	"github.com/wayward-custody/sharevault/internal/core/register"
	"github.com/wayward-custody/sharevault/internal/core/suspension"
	"github.com/wayward-custody/sharevault/internal/network/transport"
	"github.com/wayward-custody/sharevault/internal/redundancy/catchup"
	"github.com/wayward-custody/sharevault/internal/redundancy/delegation"
	"github.com/wayward-custody/sharevault/internal/redundancy/repair"
	"github.com/wayward-custody/sharevault/internal/security/identity"
	production "github.com/wayward-custody/sharevault/internal/server/node"
	"github.com/wayward-custody/sharevault/internal/storage/replica"
)

// machine is one member index of one group: a disk, and a process unless life is nil.
type machine struct {
	world       *world
	id          placement.NodeID
	host        hostIndex
	incarnation placement.Incarnation
	disk        disk
	life        *node
	// hasLostData is true from a rollback or wipe until the node has caught up.
	hasLostData bool
}

func (m *machine) isRunning() bool { return m.life != nil && m.life.pausedUntil <= m.world.now }

// node is one life of a machine. It runs a production member, for which it implements [production.Epochs].
type node struct {
	*endpoint
	machine *machine
	lifeID  uint64
	// view is nil between epochs, and promised is the latest epoch promised.
	view     *epochs.View
	promised placement.Epoch
	member   *memberDriver

	server  *production.Member
	replica *replica.Replica
	catchUp *catchup.Service
	agent   *repair.Agent
	broker  *delegation.Broker

	// exchanges includes every call that this life has yet to answer.
	exchanges []*exchange
}

// SealPiece leaves pieces readable, so that the checker can compare them.
func (*node) SealPiece(_, plaintext []byte) ([]byte, error)  { return plaintext, nil }
func (*node) OpenPiece(_, ciphertext []byte) ([]byte, error) { return ciphertext, nil }

func (n *node) GetView() *epochs.View    { return n.view }
func (n *node) GetLifeID() epochs.LifeID { return epochs.LifeID(n.lifeID) }

// IsSuperseded lets the late messages of a replaced node arrive.
func (*node) IsSuperseded(identity.Peer) bool { return false }

// Deliver and ReportDisconnect are unused, because memberDriver has its own transport.
func (*node) Deliver(identity.Peer, ed25519.PublicKey, []byte) {}
func (*node) ReportDisconnect(placement.MemberIndex)           {}

// startNode starts a life of m, unless it has one.
func (m *machine) startNode(isNewCluster bool) {
	if m.life != nil || m.isDestroyed() {
		return
	}
	w := m.world
	n := &node{endpoint: w.newEndpoint(m.host), machine: m, lifeID: w.random.Uint64()}
	m.life, n.identity, n.incarnation = n, m.id, m.incarnation
	w.logEvent("start %v", m.id)
	w.epochs.handleStart(n)
	n.createServices()
	n.startTask(func() {
		for (isNewCluster || w.bug == bugSkipCatchUp) && n.server.SkipCatchUp() != nil {
			n.sleepFor(time.Second) // The disk is full.
		}
		n.server.RunLoops()
	})
	w.handleTopologyChange()
}

// crashNode ends the life of m, and drops a random suffix of its unsynced writes.
func (m *machine) crashNode() {
	w, n := m.world, m.life
	if n == nil {
		return
	}
	w.logEvent("crash %v", m.id)
	m.life = nil
	n.killProcess()
	for _, x := range n.exchanges {
		w.failExchange(x)
	}
	keptCount := m.disk.durableCount
	if w.drawEvent(0.3) {
		keptCount += w.random.IntN(len(m.disk.log) - keptCount + 1)
	}
	m.disk.truncateLog(keptCount)
	w.epochs.handleCrash(n)
	w.handleTopologyChange()
}

func (n *node) createServices() {
	w, startedAt := n.world, n.world.now
	var err error
	n.liveMap = placement.NewLiveMap(n.machine.loadMap())
	n.server, err = production.NewMember(production.Dependencies{
		Map: n.liveMap, Self: n.getPeer(), Settings: &config.Node{RepairDelay: w.repairDelay}, Logger: n.newLogger(),
		Runtime: n.endpoint, Random: w.entropy, Caller: n.endpoint, Storage: w.bug.wrapStorage(&n.machine.disk),
		Epochs: n, Maps: n, Verifier: hashAuthenticator{}, OnFatal: requireNoError,
		Hooks: production.Hooks{OnCatchUp: n.handleReadiness, OnInheritance: n.handleInheritance, OnFalseEvidence: w.reportFalseEvidence},
	})
	requireNoError(err)
	n.replica, n.catchUp, n.agent, n.broker = n.server.Replica, n.server.CatchUp, n.server.Agent, n.server.Broker
	n.replica.GetTime = func() time.Duration { return time.Duration(int64(w.now-startedAt) * w.clockRate) }
	n.catchUp.ExchangeMap = n.exchangeMap // Only the periodic exchanges fail at random.
	n.agent.GetView = w.bug.wrapGetView(n.agent.GetView)
	n.agent.OnLearnedCommit = w.handleLearnedCommit
	callMember := n.agent.Call
	n.agent.Call = func(ctx context.Context, peer placement.NodeID, request protocol.Request, reply codec.Message) error {
		// A node serves its own orders in the calling task.
		if t := w.currentTask; peer == n.identity && request.GetType() == protocol.TypeRebuild {
			defer func(outer *repairRequest) { t.request = outer }(t.request)
			t.request = n.beginRebuild(request.(*repair.Envelope))
		}
		return callMember(ctx, peer, request, reply)
	}
}

// newLogger returns a logger that writes to the event log.
func (e *endpoint) newLogger() *slog.Logger {
	if e.world.eventLog == nil {
		return slog.New(slog.DiscardHandler)
	}
	useVirtualTime := func(_ []string, attribute slog.Attr) slog.Attr {
		if attribute.Key == slog.TimeKey {
			return slog.Duration(slog.TimeKey, e.world.now)
		}
		return attribute
	}
	options := &slog.HandlerOptions{Level: slog.LevelDebug, ReplaceAttr: useVirtualTime}
	return slog.New(slog.NewTextHandler(e.world.eventLog, options)).With("self", e.identity, "host", e.host)
}

func (n *node) handleReadiness() {
	n.world.counters[counterCatchUps]++
	if n.machine.hasLostData {
		n.machine.hasLostData = false
		n.world.checkAllQuorums()
	}
}

func (n *node) handleInheritance() {
	n.world.counters[counterInheritances]++
	n.world.checkAllQuorums()
}

func (w *world) checkAllQuorums() {
	for _, path := range w.paths {
		w.checker.checkQuorums(path)
	}
}

func (n *node) getRepairView() *repair.View { return n.agent.GetView() }

// promiseEpoch withdraws the view before the promise of epoch.
func (n *node) promiseEpoch(epoch placement.Epoch) {
	n.view, n.promised = nil, epoch
	n.world.checker.recordPromise(n.identity, epoch)
}

func (n *node) installView(view *epochs.View) {
	n.view = view
	n.world.logEvent("install %v: epoch %v, members %010b", n.identity, view.Epoch, view.Members)
	n.world.checker.recordInstallation(n.identity.Group, &repair.View{Epoch: view.Epoch, Members: view.Members, Incarnations: view.Incarnations})
	n.server.HandleViewChange()
}

// peerCertificate is the certificate of every client, as hashAuthenticator knows it.
var peerCertificate = &x509.Certificate{Raw: []byte(clientCertificate), Signature: []byte{1}, NotAfter: time.Unix(1<<40, 0)}

var fullRights = access.GetFullRights()

func (a hashAuthenticator) ParseSigner(certificate []byte) (*identity.Peer, *x509.Certificate, error) {
	_, err := a.VerifyCertificate(certificate)
	return &identity.Peer{Role: identity.RoleClient, Rights: fullRights}, peerCertificate, err
}

func (e *endpoint) getPeer() identity.Peer {
	if e.incarnation == 0 {
		return identity.Peer{Role: identity.RoleClient, Rights: fullRights}
	}
	return identity.Peer{Role: identity.RoleNode, Node: e.identity, Incarnation: e.incarnation}
}

func (n *node) handleRequest(x *exchange) {
	w := n.world
	switch x.messageType {
	case protocol.TypeRebuild:
		w.deliveredRequest = n.beginRebuild(decodeRequest[repair.Envelope](x))
	case protocol.TypeSubmit:
		w.replaySubmission(n, decodeRequest[register.SubmitRequest](x))
	case protocol.TypeAccept:
		w.recordProposal(decodeRequest[register.AcceptRequest](x))
	case protocol.TypeRead:
		n.countSubstituteRequest(decodeRequest[register.ReadRequest](x))
	case protocol.TypeRecoverGroup:
		w.counters[counterGroupRecoveries]++
	case protocol.TypeQueryCommits:
		w.counters[counterCommitQueries]++
	case protocol.TypeTaskResult:
		w.counters[counterDelegatedTasks]++
	default:
	}
	request := transport.NewLocalRequest(func(body []byte, isSuccess bool) { n.handleResult(x, body, isSuccess) })
	// The handler may overwrite the body, and a replay needs the original.
	request.Peer, request.Certificate, request.Type, request.Body = x.caller.getPeer(), peerCertificate, uint8(x.messageType), bytes.Clone(x.body)
	n.server.HandleRequest(request)
	w.deliveredRequest = nil
}

func (n *node) beginRebuild(envelope *repair.Envelope) *repairRequest {
	n.world.interruptRepair(n.machine)
	return &repairRequest{epoch: envelope.Epoch}
}

// newReply returns the reply to a request of messageType, or nil if no fault inspects it.
func newReply(messageType protocol.Type) codec.Message {
	switch messageType {
	case protocol.TypeStore, protocol.TypePrepare, protocol.TypeAccept:
		return new(register.Vote)
	case protocol.TypeRead:
		return new(register.ReadReply)
	case protocol.TypeSubmit:
		return new(register.SubmitReply)
	case protocol.TypeSuspension:
		return new(suspension.Status)
	case protocol.TypeConfirmTerm:
		return new(suspension.Report)
	case protocol.TypeCompareRanges:
		return new(catchup.CompareReply)
	case protocol.TypeFetchRecords:
		return new(catchup.FetchReply)
	case protocol.TypeConfirmRecords:
		return new(catchup.ConfirmReply)
	case protocol.TypeQueryCommits:
		return new(register.VoteQueryReply)
	case protocol.TypeCompareHandoffs:
		return new(repair.HandoffComparisonReply)
	default:
		return nil
	}
}

// handleResult sends the answer to x, after the faults of n have changed it.
func (n *node) handleResult(x *exchange, body []byte, isSuccess bool) {
	w := n.world
	if !isSuccess {
		w.logEvent("%v refuses message type %d of host %d: %s", n.identity, x.messageType, x.caller.host, body)
		w.sendReply(x, nil, errCallFailed)
		return
	}
	body = bytes.Clone(body)
	reply := newReply(x.messageType)
	_, isVote := reply.(*register.Vote)
	w.countDegradedShares(x, body)
	if isFaulty := w.corruptingMachine == n.machine || (w.liars | w.deniers).containsHost(n.host); reply != nil && (isFaulty || isVote) {
		decodeMessage(body, reply)
		if read, isRead := reply.(*register.ReadReply); isRead && w.corruptingMachine == n.machine {
			for _, share := range read.Shares {
				share.Data[w.random.IntN(len(share.Data))]++
			}
			for _, sum := range read.Sums {
				sum.Data[w.random.IntN(len(sum.Data))]++
			}
		}
		if isFaulty && x.onReply != nil {
			body = codec.Encode(w.falsifyReply(x, reply))
		}
	}
	if w.sendReply(x, body, nil); isVote && reply.(*register.Vote).IsGranted {
		w.interruptVoter(n.machine, x)
	}
}

// isAuthentic reports whether request comes from its proposer, or is a write-back with a valid signature.
func isAuthentic(request *register.AcceptRequest) bool {
	return len(request.Certificate) == 0 || request.Proposal.VerifySignature(hashAuthenticator{}, request.Path, request.Certificate) == nil
}

type messagePointer[T any] interface {
	*T
	codec.Message
}

func decodeRequest[T any, P messagePointer[T]](x *exchange) P {
	message := P(new(T))
	decodeMessage(x.body, message)
	return message
}
