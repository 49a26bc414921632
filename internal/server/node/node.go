// Package node wires storage, epochs, catch-up, repair and the transport into
// one running member of a repair group.
package node

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"runtime"
	"sync/atomic"
	"time"

	"github.com/wayward-custody/sharevault/internal/base/background"
	"github.com/wayward-custody/sharevault/internal/base/timing"
	"github.com/wayward-custody/sharevault/internal/cluster/config"
	"github.com/wayward-custody/sharevault/internal/cluster/enrollment"
	"github.com/wayward-custody/sharevault/internal/cluster/epochs"
	"github.com/wayward-custody/sharevault/internal/cluster/failover"
	"github.com/wayward-custody/sharevault/internal/cluster/logship"
	"github.com/wayward-custody/sharevault/internal/cluster/revocation"
	"github.com/wayward-custody/sharevault/internal/cluster/signedset"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/network/transport"
	"github.com/wayward-custody/sharevault/internal/redundancy/catchup"
	"github.com/wayward-custody/sharevault/internal/redundancy/degraded"
	"github.com/wayward-custody/sharevault/internal/redundancy/delegation"
	"github.com/wayward-custody/sharevault/internal/redundancy/rebuild"
	"github.com/wayward-custody/sharevault/internal/redundancy/refresh"
	"github.com/wayward-custody/sharevault/internal/redundancy/repair"
	"github.com/wayward-custody/sharevault/internal/redundancy/retirement"
	"github.com/wayward-custody/sharevault/internal/security/identity"
	"github.com/wayward-custody/sharevault/internal/security/signing"
	"github.com/wayward-custody/sharevault/internal/storage/msglog"
	"github.com/wayward-custody/sharevault/internal/storage/replica"
	"github.com/wayward-custody/sharevault/internal/storage/store"
)

// errRecordLoss ends a life whose votes may be lost. The next life catches up.
var errRecordLoss = errors.New("a register record is unreadable")

// node is one life of a member: from a start to the next stop or restart.
type node struct {
	clusterMap *placement.LiveMap
	self       identity.Peer
	logger     *slog.Logger
	runtime    timing.Runtime
	random     io.Reader
	hooks      Hooks
	// ctx ends with the life, and stop ends it with a cause.
	ctx  context.Context
	stop context.CancelCauseFunc
	// started is closed once the fields below are set.
	started chan struct{}

	// Code that the simulation runs uses storage and caller in place of store and pool.
	storage     Storage
	caller      transport.Caller
	store       *store.Store
	pool        *transport.Pool
	server      *transport.Server
	epochs      Epochs
	replica     *replica.Replica
	catchUp     *catchup.Service
	suspensions *failover.Store
	agent       *repair.Agent
	scheduler   *repair.Scheduler
	degraded    *degraded.Service
	rebuild     *rebuild.Service
	listing     *listingServer
	holder      *refresh.Holder
	broker      *delegation.Broker
	verifier    Verifier
	revocations *revocation.List
	// denylist and listing are nil in a [Member].
	denylist *revocation.Denylist
	absences enrollment.AbsenceTracker
	// retirements and dueWrites are nil in a [Member].
	retirements *retirement.Observer
	dueWrites   *retirement.Tracker
	// signedSet is nil in a [Member].
	signedSet *signedset.Server
	// orderFollower keeps denylist current while the node ships its log.
	orderFollower *revocation.Follower
	maps          MapExchanger
	// groupOrderPulls guards, for each group, the pull of its revocation orders before a catch-up.
	groupOrderPulls [placement.MaxGroupCount]timing.Once

	messageLog      *msglog.Writer
	announcedEpochs announcedEpochs
	shippedLog      *logship.Log
	receipts        interface{ AddReceipt(*msglog.Material) error }

	parked    parkedRequests
	drain     drainState
	workers   workerRegistries
	evidence  evidenceLog
	progress  maintenanceProgress
	resources resourceReader
	syncProbe syncProbe
	// clientCertificates holds those of recent callers, for the status reply.
	clientCertificates certificateLog
	// gate runs repair and catch-up below the priority of requests.
	gate         *background.Gate
	rebuildSlots timing.Signal
	// taskLimiter bounds the goroutines that serve repair and catch-up requests.
	taskLimiter taskLimiter
	// diskReadSlots bounds the goroutines of reads that missed the page cache.
	diskReadSlots timing.Signal
	// viewChanged wakes the catch-up loop.
	viewChanged timing.Signal
	// mapChanged wakes the inheritance loop.
	mapChanged timing.Signal
	// repairView caches the result of getRepairView.
	repairView atomic.Pointer[repair.View]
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
	return repeatLives(ctx, logger, func() error { return runLife(ctx, settings, options, logger) })
}

func newNode(clusterMap *placement.LiveMap, self identity.Peer, logger *slog.Logger, tasks timing.Runtime, processorCount int) *node {
	return &node{
		clusterMap: clusterMap, self: self, logger: logger, runtime: tasks, started: make(chan struct{}),
		parked: parkedRequests{runtime: tasks}, viewChanged: timing.NewSignal(), mapChanged: timing.NewSignal(),
		diskReadSlots: timing.NewSemaphore(maxDiskReadCount),
		taskLimiter:   taskLimiter{group: self.Node.Group, usageByNode: map[placement.NodeID]taskUsage{}},
		rebuildSlots:  newRebuildSlots(processorCount),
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
	if self.Role != identity.RoleNode || !clusterMap.HasGroup(self.Node.Group) || self.IsForeignNode(clusterMap) {
		return fmt.Errorf("certificate %s names %v, which is not a node of the cluster map", settings.TLS.CertificateFile, self)
	}
	if published := clusterMap.GetPublished(); published.HasGroup(self.Node.Group) {
		clusterMap = published
	}
	nodeKeys, err := identity.LoadNodeKeys(settings.NodeKeyFile)
	if err != nil {
		return err
	}
	n := newNode(placement.NewLiveMap(clusterMap), self, logger, timing.System, runtime.GOMAXPROCS(0))
	n.random, n.onRepairView = rand.Reader, options.OnRepairView
	n.resources = resourceReader{startedAt: time.Now(), dataDirectory: settings.DataDirectory}
	n.createLifeContext(ctx, options.ShouldDrain)
	defer n.stop(nil)
	if n.gate, err = background.NewGate(runtime.GOMAXPROCS(0)); err != nil {
		return err
	}
	defer n.gate.Close()

	n.store, err = store.Open(store.Options{
		Directory: settings.DataDirectory, NodeKey: nodeKeys.Current, PreviousNodeKeys: nodeKeys.Previous, FS: options.FS, OnFatal: n.stop, Logger: logger,
		Gate: n.gate, BulkTables: []store.Table{replica.TableItems}, ErasedTables: []store.Table{replica.TableItems},
		// A request that is refused its receipt adds no register record either.
		GrowthTables: []store.Table{replica.TableItems, msglog.ReceiptTable},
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
	// A start that refuses the format of the records must not extend the message log.
	n.storage = n.store
	if err := n.openReplica(); err != nil {
		return err
	}
	n.logFailure("mark the record format", n.store.MarkRecordFormat(replica.FormatVersion))
	if err := n.openRevocationLists(credentials, settings.DataDirectory); err != nil {
		return err
	}
	if err := n.openMessageLog(settings, credentials); err != nil {
		return err
	}
	defer n.closeMessageLog()
	observer := n.messageLog.ObserveAll(getMessageEpoch)
	n.storage = erasureLoggingStore{n.store, n.messageLog}
	n.replica.Storage = n.storage
	n.createListingServer(settings.DataDirectory)
	n.pool = transport.NewPool(credentials, n.clusterMap.GetAddress, transport.PoolOptions{
		OnDisconnect: n.handleDisconnect, Observer: observer, SourceAddress: settings.SourceAddress, PartitionFile: settings.PartitionFile,
		OnReplacement: n.recordReplacement, OnReloadError: n.newReloadErrorLogger(), FirstMessage: n.prepareLifeAnnouncement(),
		CountsTraffic: true, CheckReplacement: n.revocations.CheckDialedJoin,
	})
	defer n.pool.Close()
	defer n.shippedLog.PrepareClose()
	verifier := signing.NewAuthenticator(n.pool.GetCredentials())
	verifier.MayBeRevoked = n.denylist.IsCertificateRevoked
	n.caller, n.verifier = n.pool, verifier
	if err := n.createExchanger(credentials, settings); err != nil {
		return err
	}
	if err := n.startCredentialTasks(); err != nil {
		return err
	}
	if err := n.openSignedSet(); err != nil {
		return err
	}
	serverOptions := transport.ServerOptions{Observer: observer, IsRevoked: n.isCallerRevoked}
	if n.server, err = transport.Listen(settings.ListenAddress, credentials, n.handleRequest, serverOptions); err != nil {
		return err
	}
	defer n.server.Close()
	service, err := epochs.Start(epochs.Options{
		Credentials: credentials, DataDirectory: settings.DataDirectory, NodeKey: nodeKeys.Current, PreviousNodeKeys: nodeKeys.Previous,
		Send: n.sendMembership, OnChange: n.handleViewChange, OnFatal: n.stop, MessageLog: n.messageLog, Logger: logger,
	})
	if err != nil {
		n.stop(err) // Releases the handlers that wait for started.
		return err
	}
	defer service.Close()
	n.epochs = service
	n.createServices(settings)
	n.createRebuildService(credentials)
	n.holder.DiskCreatedAt = refresh.LoadDiskCreationTime(n.store, time.Now())
	n.createRetirementServices()
	if err := consumeNewClusterMarker(settings.DataDirectory, func() error { return n.skipCatchUp(n.ctx) }); err != nil {
		n.stop(err)
		return err
	}
	n.startSyncProbe(settings.DataDirectory, options.FS == nil)
	close(n.started)
	n.orderFollower.SetPool(n.pool)
	n.pool.StartPeriodicTask(enrollment.ObservationInterval, func(context.Context) { n.observeAbsences() })
	logger.Info("node started", "node", self, "address", n.server.GetAddress())

	defer n.startRetirementLoops()()
	n.runLoops()
	n.delayExitIfReplaced()
	return context.Cause(n.ctx)
}

func (n *node) hasStarted() bool {
	select {
	case <-n.started:
		return true
	default:
		return false
	}
}

// logFailure records a failure that a later retry or synchronization repairs.
func (n *node) logFailure(action string, err error) {
	if err != nil && n.ctx.Err() == nil {
		n.logger.Debug("action failed", "action", action, "error", err)
	}
}
