// Package node wires storage, epochs, catch-up, repair and the transport into
// one running member of a repair group.
package node

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"runtime"
	"sync"
	"time"

	"sharevault/internal/background"
	"sharevault/internal/catchup"
	"sharevault/internal/config"
	"sharevault/internal/coordinator"
	"sharevault/internal/epochs"
	"sharevault/internal/identity"
	"sharevault/internal/mapsync"
	"sharevault/internal/msglog"
	"sharevault/internal/placement"
	"sharevault/internal/protocol"
	"sharevault/internal/rebuild"
	"sharevault/internal/refresh"
	"sharevault/internal/register"
	"sharevault/internal/repair"
	"sharevault/internal/replica"
	"sharevault/internal/revocation"
	"sharevault/internal/store"
	"sharevault/internal/transport"
)

// errRecordLoss ends a life whose votes may be lost. The next life catches up.
var errRecordLoss = errors.New("a register record is unreadable")

// node is one life of a member: from a start to the next stop or restart.
type node struct {
	clusterMap *placement.LiveMap
	self       identity.Peer
	logger     *slog.Logger
	// ctx ends with the life, and stop ends it with a cause.
	ctx  context.Context
	stop context.CancelCauseFunc
	// started is closed once the fields below are set.
	started chan struct{}

	store       *store.Store
	pool        *transport.Pool
	server      *transport.Server
	epochs      *epochs.Service
	replica     *replica.Replica
	catchUp     *catchup.Service
	agent       *repair.Agent
	scheduler   *repair.Scheduler
	rebuild     *rebuild.Service
	listing     *listingServer
	holder      *refresh.Holder
	delegate    *coordinator.Delegate
	revocations *revocation.List
	denylist    *revocation.Denylist
	maps        *mapsync.Exchanger

	messageLog *msglog.Writer
	receipts   *msglog.Receipts

	parked    parkedRequests
	drain     drainState
	progress  maintenanceProgress
	resources resourceReader
	// gate runs repair and catch-up below the priority of requests.
	gate         *background.Gate
	rebuildSlots chan struct{}
	// taskSlots bounds the goroutines that serve repair and catch-up requests.
	taskSlots chan struct{}
	// viewChanged wakes the catch-up loop.
	viewChanged chan struct{}
	// mapChanged wakes the inheritance loop.
	mapChanged chan struct{}
	// onRepairView may be nil.
	onRepairView func(*epochs.View)
}

// Options connect a node to the program that embeds it. The zero value is valid.
type Options struct {
	FS store.FS
	// ShouldDrain makes the node finish its operations in progress when the context ends.
	ShouldDrain bool
	// OnRepairView, if set, receives each view before repair uses it, and may be
	// called concurrently. It can then open the repair messages of that epoch.
	OnRepairView func(*epochs.View)
}

// Run serves as the node that settings describes until ctx ends or the disk fails.
func Run(ctx context.Context, settings *config.Node, options Options, logger *slog.Logger) error {
	for {
		err := runLife(ctx, settings, options, logger)
		if ctx.Err() != nil {
			return nil
		}
		if !errors.Is(err, errRecordLoss) {
			return err
		}
		logger.Error("restarting to catch up", "cause", err)
	}
}

func runLife(ctx context.Context, settings *config.Node, options Options, logger *slog.Logger) error {
	clusterMap, err := config.LoadMapWithAdditions(settings.MapFile)
	if err != nil {
		return err
	}
	credentials, err := settings.TLS.LoadCredentials()
	if err != nil {
		return err
	}
	self := credentials.GetPeer()
	if self.Role != identity.RoleNode || !clusterMap.HasGroup(self.Node.Group) {
		return fmt.Errorf("certificate %s names %v, which is not a node of the cluster map", settings.TLS.CertificateFile, self)
	}
	if published := clusterMap.GetPublished(); published.HasGroup(self.Node.Group) {
		clusterMap = published
	}
	nodeKeys, err := identity.LoadNodeKeys(settings.NodeKeyFile)
	if err != nil {
		return err
	}
	n := &node{
		clusterMap: placement.NewLiveMap(clusterMap), self: self, logger: logger, started: make(chan struct{}),
		taskSlots: make(chan struct{}, maxTaskCount), viewChanged: make(chan struct{}, 1), onRepairView: options.OnRepairView,
	}
	n.resources = resourceReader{startedAt: time.Now(), dataDirectory: settings.DataDirectory}
	n.createLifeContext(ctx, options.ShouldDrain)
	defer n.stop(nil)
	if n.gate, err = background.NewGate(runtime.GOMAXPROCS(0)); err != nil {
		return err
	}
	defer n.gate.Close()
	n.rebuildSlots = newRebuildSlots()

	n.store, err = store.Open(store.Options{
		Directory: settings.DataDirectory, NodeKey: nodeKeys.Current, PreviousNodeKeys: nodeKeys.Previous, FS: options.FS, OnFatal: n.stop, Logger: logger,
		Gate: n.gate,
	})
	if err != nil {
		return err
	}
	defer func() {
		if err := n.store.Close(); err != nil {
			logger.Error("closing the store failed", "error", err)
		}
	}()
	if err := n.loadSavedMap(); err != nil {
		return err
	}
	if err := n.openMessageLog(settings, credentials); err != nil {
		return err
	}
	defer n.closeMessageLog()
	observer := n.messageLog.ObserveAll(getMessageEpoch)
	if err := n.openReplica(); err != nil {
		return err
	}
	n.createListingServer(settings.DataDirectory)
	if err := n.openRevocationLists(credentials, settings.DataDirectory); err != nil {
		return err
	}
	n.pool = transport.NewPool(credentials, n.clusterMap.GetAddress, transport.PoolOptions{
		OnDisconnect: n.handleDisconnect, Observer: observer, SourceAddress: settings.SourceAddress, PartitionFile: settings.PartitionFile,
		OnReplacement: n.recordReplacement, OnReloadError: n.newReloadErrorLogger(),
	})
	defer n.pool.Close()
	n.createExchanger(credentials)
	if err := n.startCredentialTasks(); err != nil {
		return err
	}
	serverOptions := transport.ServerOptions{Observer: observer, MaxClientBodySize: maxClientBodySize, IsRevoked: n.denylist.IsCertificateRevoked}
	if n.server, err = transport.ListenWithOptions(settings.ListenAddress, credentials, n.handleRequest, serverOptions); err != nil {
		return err
	}
	defer n.server.Close()
	n.epochs, err = epochs.Start(epochs.Options{
		Credentials: credentials, DataDirectory: settings.DataDirectory, NodeKey: nodeKeys.Current, PreviousNodeKeys: nodeKeys.Previous,
		Send: n.sendMembership, OnChange: n.handleViewChange, OnFatal: n.stop, MessageLog: n.messageLog, Logger: logger,
	})
	if err != nil {
		n.stop(err) // Releases the handlers that wait for started.
		return err
	}
	defer n.epochs.Close()
	n.replica.Pieces = n.epochs
	n.createServices(settings)
	n.createRebuildService(credentials)
	n.holder = &refresh.Holder{Replica: n.replica, DiskCreatedAt: refresh.LoadDiskCreationTime(n.store, time.Now())}
	if err := consumeNewClusterMarker(settings.DataDirectory, func() error { return n.catchUp.CompleteCatchUp(n.ctx) }); err != nil {
		n.stop(err)
		return err
	}
	close(n.started)
	logger.Info("node started", "node", self, "address", n.server.GetAddress())

	var loops sync.WaitGroup
	n.startLoops(&loops)
	loops.Wait()
	n.delayExitIfReplaced()
	return context.Cause(n.ctx)
}

func (n *node) openReplica() error {
	startedAt := time.Now()
	var err error
	n.replica, err = replica.Open(replica.Options{
		Map: n.clusterMap, Self: n.self.Node, Storage: n.store,
		GetTime: func() time.Duration { return time.Since(startedAt) },
		GetEpoch: func() (placement.Epoch, bool) {
			if view := n.epochs.GetView(); view != nil {
				return view.Epoch, view.IsActive
			}
			return placement.Epoch{}, false
		},
		OnCommit: func(key placement.KeyID, stripe replica.Stripe, isNotice bool) {
			if n.agent.NeedsInspection(key, stripe, isNotice) {
				n.scheduler.AddKey(key)
			}
		},
		OnItemLoss:   func(key placement.KeyID) { n.scheduler.AddKey(key) },
		OnRecordLoss: func(cause error) { n.stop(fmt.Errorf("%w: %w", errRecordLoss, cause)) },
	})
	if err == nil && n.store.GetStatistics().DamagedRecordCount > 0 {
		err = n.replica.SetComplete(false)
	}
	return err
}

func (n *node) createServices(settings *config.Node) {
	proposers := coordinator.New(n.clusterMap, n.pool)
	proposers.SetExchanger(n.maps)
	n.delegate = proposers.NewDelegate(n.getBallotFloor, n.learnProposal)
	n.catchUp = catchup.New(catchup.Options{
		Map: n.clusterMap, Self: n.self.Node, Replica: n.replica, Life: uint64(n.epochs.GetLifeID()), GetView: n.getCatchUpView,
		Call: n.callNode, Sync: n.store.Sync, RunAll: runAll, Gate: n.gate, ExchangeMap: n.exchangeMap, Logger: n.logger,
		GetGenerationHint: func() uint64 { return uint64(time.Now().Unix()) },
	})
	n.agent = repair.NewAgent(repair.Options{
		Map: n.clusterMap, Self: n.self.Node, Replica: n.replica, GetView: n.getRepairView,
		Call: n.callMember, Sync: n.store.Sync, RunAll: runAll, Submit: n.submitCommand, Random: rand.Reader, MessageLog: n.messageLog,
		SynchronizeMembers: n.catchUp.SynchronizeMembers, Gate: n.gate,
		IsReachable: func(peer placement.NodeID) bool { return peer == n.self.Node || n.pool.GetPeerState(peer).IsReachable },
	})
	groupBytesPerSecond := float64(repair.DefaultBytesPerSecondPerGroup)
	if settings.RepairBytesPerSecond > 0 {
		groupCount := max(n.clusterMap.Get().CountActiveGroups(n.clusterMap.GetSite(n.self.Node.Group)), 1)
		groupBytesPerSecond = float64(settings.RepairBytesPerSecond) / float64(groupCount)
	}
	delay := settings.RepairDelay
	if delay == 0 {
		delay = repair.DefaultDelay
	}
	n.scheduler = repair.NewScheduler(n.agent, groupBytesPerSecond, delay)
}

func (n *node) hasStarted() bool {
	select {
	case <-n.started:
		return true
	default:
		return false
	}
}

func (n *node) sendMembership(member placement.MemberIndex, payload []byte) {
	n.pool.Notify(placement.NodeID{Group: n.self.Node.Group, Member: member}, uint8(protocol.TypeMembership), transport.PriorityControl, payload)
}

func (n *node) handleDisconnect(peer placement.NodeID) {
	if n.hasStarted() && peer.Group == n.self.Node.Group {
		n.epochs.ReportDisconnect(peer.Member)
	}
}

func (n *node) handleViewChange() {
	select {
	case n.viewChanged <- struct{}{}:
	default:
	}
	if n.hasStarted() && n.epochs.GetView() != nil {
		go n.parked.releaseRequests()
	}
}

func (n *node) getCatchUpView() *catchup.View {
	installed := n.epochs.GetView()
	if installed == nil {
		return nil
	}
	view := &catchup.View{Members: installed.Members}
	for member, life := range installed.Lives {
		view.Lives[member] = uint64(life)
	}
	return view
}

func (n *node) getRepairView() *repair.View {
	installed := n.epochs.GetView()
	if installed == nil || !installed.IsActive {
		return nil
	}
	if n.onRepairView != nil {
		n.onRepairView(installed)
	}
	return &repair.View{Epoch: installed.Epoch, Members: installed.Members, Incarnations: installed.Incarnations, Keys: installed}
}

func (n *node) getBallotFloor(path string) register.Timestamp {
	record, _ := n.replica.GetRecord(n.clusterMap.HashPath(path)) // The floor is a hint.
	return record.GetFloor().Time
}

// learnProposal records what this node's delegate chose. The commit notice does
// not reach a node that holds only an abandoned handoff item.
func (n *node) learnProposal(path string, proposal *register.Proposal) {
	n.logFailure("learn a proposal", n.replica.HandleCommit(&register.CommitNotice{Path: path, Ballot: proposal.Ballot, State: &proposal.State}))
}

func (n *node) submitCommand(ctx context.Context, path string, command register.Command) bool {
	isApplied := make(chan bool, 1)
	n.delegate.Submit(n.ctx, path, command, func(reply *register.SubmitReply) { isApplied <- reply.Status == register.StatusApplied })
	select {
	case result := <-isApplied:
		return result
	case <-ctx.Done():
		return false
	}
}

// logFailure records a failure that a later retry or synchronization repairs.
func (n *node) logFailure(action string, err error) {
	if err != nil && n.ctx.Err() == nil {
		n.logger.Debug("action failed", "action", action, "error", err)
	}
}
