package sim

import (
	"bytes"
	"context"
	"log/slog"
	"time"

	"sharevault/internal/catchup"
	"sharevault/internal/codec"
	"sharevault/internal/delegation"
	"sharevault/internal/placement"
	"sharevault/internal/protocol"
	"sharevault/internal/register"
	"sharevault/internal/repair"
	"sharevault/internal/replica"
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

// installedView is an epoch in the forms that its users need.
type installedView struct {
	repair  repair.View
	catchUp catchup.View
}

func (v *installedView) isActive() bool {
	return v.repair.Members.Count() >= placement.MinActiveMemberCount
}

// node is one life of a machine. It connects the production state machines as
// package node does.
type node struct {
	*endpoint
	machine *machine
	lifeID  uint64
	// view is nil between epochs, and promised is the latest epoch promised.
	view     *installedView
	promised placement.Epoch
	member   *memberDriver

	replica *replica.Replica
	catchUp *catchup.Service
	agent   *repair.Agent
	broker  *delegation.Broker

	// exchanges includes every call that this life has yet to answer.
	exchanges        []*exchange
	parked           []func()
	isParkingExpired bool
	maintenanceState
	repairState
}

// plaintextCipher leaves pieces readable, so that the checker can compare them.
type plaintextCipher struct{}

func (plaintextCipher) SealPiece(_, plaintext []byte) ([]byte, error)  { return plaintext, nil }
func (plaintextCipher) OpenPiece(_, ciphertext []byte) ([]byte, error) { return ciphertext, nil }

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
	n.startRepairMaintenance(isNewCluster)
	n.startMaintenance(isNewCluster || w.bug == bugSkipCatchUp)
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
	n.replica, err = replica.Open(replica.Options{
		Map: n.liveMap, Self: n.identity, Storage: w.bug.wrapStorage(&n.machine.disk), Pieces: plaintextCipher{},
		GetTime:     func() time.Duration { return time.Duration(int64(w.now-startedAt) * w.clockRate) },
		GetWallTime: func() register.Timestamp { return register.Timestamp(n.getWallClock().Microseconds()) },
		GetEpoch: func() (placement.Epoch, bool) {
			if n.view == nil {
				return placement.Epoch{}, false
			}
			return n.view.repair.Epoch, n.view.isActive()
		},
		OnCommit: func(key placement.KeyID, stripe replica.Stripe, isNotice bool) {
			if n.agent.ClassifyCommit(key, stripe, isNotice) != repair.CommitRegular {
				n.queueKey(&repair.Finding{Key: key})
			}
		},
		OnItemLoss:   func(key placement.KeyID) { n.queueKey(&repair.Finding{Key: key}) },
		OnRecordLoss: requireNoError,
	})
	requireNoError(err)
	n.broker = delegation.NewBroker(delegation.Ticket(n.lifeID), func() time.Duration { return w.now })
	n.catchUp = catchup.New(catchup.Options{
		Map: n.liveMap, Self: n.identity, Replica: n.replica, Life: n.lifeID, GetView: n.getCatchUpView,
		Call: n.callNode, Sync: n.syncDisk, RunAll: n.RunAll, ExchangeMap: n.exchangeMap, Logger: slog.New(slog.DiscardHandler),
		Verifier: hashAuthenticator{}, OnFalseEvidence: w.reportFalseEvidence,
		GetGenerationHint: func() uint64 { return uint64(n.getWallClock() / time.Second) },
	})
	n.agent = repair.NewAgent(repair.Options{
		Map: n.liveMap, Self: n.identity, Replica: n.replica, GetView: w.bug.wrapGetView(n.getRepairView),
		Call: n.callNode, Sync: n.syncDisk, RunAll: n.RunAll, IsReachable: n.isReachable, Random: w.entropy, GetUnixSeconds: n.catchUp.GetGenerationHint,
		Submit: func(_ context.Context, path string, command register.Command) (isApplied bool) {
			n.awaitCallback(func(callback func()) {
				n.broker.RequestMaintenance(n.replica, path, command, func(result bool) {
					isApplied = result
					n.scheduleEvent(0, callback)
				})
			})
			return isApplied
		},
	})
}

func (n *node) getCatchUpView() *catchup.View {
	if n.view == nil {
		return nil
	}
	return &n.view.catchUp
}

func (n *node) getRepairView() *repair.View {
	if n.view == nil || !n.view.isActive() {
		return nil
	}
	return &n.view.repair
}

func (n *node) syncDisk(context.Context) error {
	n.awaitCallback(n.machine.disk.OnDurable)
	return nil
}

// promiseEpoch withdraws the view before the promise of epoch.
func (n *node) promiseEpoch(epoch placement.Epoch) {
	n.view, n.promised = nil, epoch
	n.world.checker.recordPromise(n.identity, epoch)
}

func (n *node) installView(view *installedView) {
	n.view = view
	n.world.logEvent("install %v: epoch %v, members %010b", n.identity, view.repair.Epoch, view.repair.Members)
	n.world.checker.recordInstallation(n.identity.Group, &view.repair)
	n.scheduleEvent(0, func() { n.serveParked(false) })
	n.wakeCatchUp(0)
	n.wakeRepair()
}

func (n *node) handleRequest(x *exchange) {
	w := n.world
	if x.messageType != protocol.TypeExchangeMap && n.isRefused(x.caller) {
		w.sendReply(x, nil)
		return
	}
	switch x.messageType {
	case protocol.TypeRead:
		n.serveRead(x, decodeRequest[register.ReadRequest](x))
	case protocol.TypeStore:
		if x.caller.incarnation != 0 && !n.replica.AwaitsItem(&decodeRequest[register.StoreRequest](x).Item.ItemHeader, x.caller.identity.Group) {
			w.sendReply(x, nil)
			return
		}
		serveVote(n, x, n.replica.HandleStore)
	case protocol.TypePrepare:
		serveVote(n, x, n.replica.HandlePrepare)
	case protocol.TypeAccept:
		if !isAuthentic(decodeRequest[register.AcceptRequest](x)) {
			w.sendReply(x, nil)
			return
		}
		n.addSigner()
		serveVote(n, x, n.replica.HandleAccept)
	case protocol.TypeCommit:
		n.addSigner()
		_ = n.replica.HandleCommit(decodeRequest[register.CommitNotice](x))
	case protocol.TypeWithdraw:
		n.serveOrPark(func() { _ = n.replica.HandleWithdraw(decodeRequest[register.WithdrawNotice](x)) })
	case protocol.TypeSubmit, protocol.TypePollTasks, protocol.TypeTaskResult:
		n.serveDelegation(x)
	case protocol.TypeFalseEvidence:
		w.reportFalseEvidence(placement.NodeID{Group: n.identity.Group, Member: decodeRequest[register.FalseEvidenceNotice](x).Member})
	case protocol.TypeConfirmRecords:
		n.serveTask(x, func() (codec.Message, error) {
			return n.catchUp.HandleConfirm(decodeRequest[catchup.ConfirmRequest](x))
		})
	case protocol.TypeRefreshLocate, protocol.TypeRefreshDeal:
		n.serveRefresh(x)
	case protocol.TypeCompareRanges:
		n.serveTask(x, func() (codec.Message, error) {
			return n.catchUp.HandleCompare(context.Background(), x.caller.identity, decodeRequest[catchup.CompareRequest](x))
		})
	case protocol.TypeFetchRecords:
		n.serveTask(x, func() (codec.Message, error) { return n.catchUp.HandleFetch(decodeRequest[catchup.FetchRequest](x)) })
	case protocol.TypeDescribeItems:
		n.serveTask(x, func() (codec.Message, error) {
			return n.agent.HandleDescribe(context.Background(), decodeRequest[repair.DescribeRequest](x))
		})
	case protocol.TypeExchangeMap:
		n.serveMapExchange(x)
	case protocol.TypeRecoverGroup:
		n.catchUp.HandleRecover()
		n.wakeGroupRecovery()
		w.sendReply(x, new(protocol.Empty))
	default:
		n.serveTask(x, func() (codec.Message, error) {
			envelope := decodeRequest[repair.Envelope](x)
			envelope.Type, envelope.Sealed = x.messageType, bytes.Clone(envelope.Sealed) // A replay needs the original.
			if x.messageType == protocol.TypeRebuild {
				w.currentTask.request = &repairRequest{epoch: envelope.Epoch}
				w.interruptRepair(n.machine)
			}
			return n.agent.HandleEnvelope(context.Background(), x.caller.identity.Member, x.caller.incarnation, envelope)
		})
	}
}

// isAuthentic reports whether request comes from its proposer, or is a write-back with a valid signature.
func isAuthentic(request *register.AcceptRequest) bool {
	return len(request.Certificate) == 0 || request.Proposal.VerifySignature(hashAuthenticator{}, request.Path, request.Certificate) == nil
}

func (n *node) addSigner() {
	_ = n.replica.AddSigner(register.SignerID{1}, []byte(clientCertificate)) // A full disk also refuses the vote.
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

func serveVote[T any, P messagePointer[T]](n *node, x *exchange, handle func(P, func(*register.Vote))) {
	n.serveOrPark(func() {
		handle(decodeRequest[T, P](x), func(vote *register.Vote) {
			n.world.sendReply(x, vote)
			if vote.IsGranted {
				n.world.interruptVoter(n.machine, x)
			}
		})
	})
}

func (n *node) serveTask(x *exchange, handle func() (codec.Message, error)) {
	n.startTask(func() {
		reply, err := handle()
		if err != nil {
			reply = nil
		}
		n.world.sendReply(x, reply)
	})
}

func (n *node) serveRead(x *exchange, request *register.ReadRequest) {
	sendReply := func(reply *register.ReadReply) {
		for _, share := range reply.Shares {
			if n.world.corruptingMachine == n.machine {
				share.Data[n.world.random.IntN(len(share.Data))]++
			}
		}
		n.world.sendReply(x, reply)
	}
	reply := n.replica.HandleRead(request)
	if reply.IsReady && len(reply.Shares) == 0 {
		if demand, isFound := n.agent.FindDemand(request.Key, request.MissingSlots); isFound {
			n.repairNow(demand, func() { sendReply(n.replica.HandleRead(request)) })
			return
		}
	}
	sendReply(reply)
}

// maxParkingTime is how long a vote waits for the next epoch.
const maxParkingTime = 500 * time.Millisecond

func (n *node) serveOrPark(serve func()) {
	if len(n.parked) == 0 && (n.view != nil || !n.replica.IsReady()) || n.isParkingExpired {
		serve()
		return
	}
	if n.parked = append(n.parked, serve); len(n.parked) == 1 {
		n.scheduleEvent(maxParkingTime, func() { n.serveParked(n.view == nil) })
	}
}

func (n *node) serveParked(isExpired bool) {
	parked := n.parked
	n.parked, n.isParkingExpired = nil, isExpired && len(parked) > 0
	for _, serve := range parked {
		serve()
	}
}
