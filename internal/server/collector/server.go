// Package collector receives the message logs of a cluster, audits them continuously and prunes them.
// It also serves joins and renewals. No read or write of a secret depends on it.
package collector

import (
	"context"
	cryptorand "crypto/rand"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/time/rate"

	"github.com/wayward-custody/sharevault/internal/audit"
	"github.com/wayward-custody/sharevault/internal/cluster/config"
	"github.com/wayward-custody/sharevault/internal/cluster/coordinator"
	"github.com/wayward-custody/sharevault/internal/cluster/enrollment"
	"github.com/wayward-custody/sharevault/internal/cluster/logship"
	"github.com/wayward-custody/sharevault/internal/cluster/revocation"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/writerange"
	"github.com/wayward-custody/sharevault/internal/network/tcp"
	"github.com/wayward-custody/sharevault/internal/network/transport"
	"github.com/wayward-custody/sharevault/internal/security/identity"
	"github.com/wayward-custody/sharevault/internal/storage/msglog"
)

const (
	// minConnectionCount is the number of nodes that a collector stays connected to.
	minConnectionCount = 3
	headerTimeout      = 10 * time.Second
	// maxHeaderSize bounds the memory for a joining machine, which has no certificate.
	maxHeaderSize = 8 << 10
	// connectionTimeout bounds one request, and the time between two.
	connectionTimeout = 2 * time.Minute
	auditStopTimeout  = 30 * time.Second
)

type server struct {
	credentials *identity.Credentials
	denylist    *revocation.Denylist
	storage     *storage
	reads       *readKeeper
	enrollment  *enrollment.Service
	logger      *slog.Logger
	directoryID string
	// authorityFile and its retired authorities certify the writers of the logs.
	authorityFile string
	// collectorCount is [logship.AppendReply.CollectorCount].
	collectorCount int
	// auditedMap is the map of the running round of the audit, which reads logs as they arrive.
	auditedMap atomic.Pointer[placement.Map]
	status     atomic.Pointer[logship.Status]
	// partition is that of the configuration. peers is empty if it has all writes.
	partition writerange.Partition
	peers     []logship.Peer
	processID string
	// ownReport is that of the last round, or nil.
	ownReport atomic.Pointer[audit.PartitionReport]

	discardWarnings, reclaimWarnings rate.Sometimes
}

// Run serves as the collector that settings describes until ctx ends.
func Run(ctx context.Context, settings *config.Collector, logger *slog.Logger) error {
	logDirectory := filepath.Join(settings.DataDirectory, msglog.CollectedDirectoryName)
	lock, err := lockDirectory(logDirectory)
	if err != nil {
		return err
	}
	defer lock.Close()
	// The pool keeps the map and the certificates current.
	clusterMap, pool, err := coordinator.OpenPool(&settings.Client)
	if err != nil {
		return err
	}
	defer pool.Close()
	s := &server{
		credentials: pool.GetCredentials(), logger: logger, collectorCount: len(settings.Client.CollectorAddresses),
		storage: &storage{
			directory: logDirectory, senders: map[string]*senderLog{}, pacer: new(backlogPacer), cache: newCopyCache(),
			ballastFile: filepath.Join(settings.DataDirectory, ballastFileName),
		},
		discardWarnings: rate.Sometimes{Interval: time.Minute}, reclaimWarnings: rate.Sometimes{Interval: time.Minute},
		reads: newReadKeeper(settings, logger), authorityFile: settings.Client.TLS.AuthorityFile,
	}
	if peer := s.credentials.GetPeer(); peer.Role != identity.RoleCollector {
		return fmt.Errorf("the certificate names %v, expected the role %v", peer, identity.RoleCollector)
	}
	denylistFile := filepath.Join(settings.DataDirectory, revocation.DenylistFileName)
	s.denylist, err = revocation.OpenDenylist(s.credentials, denylistFile)
	if err != nil {
		return err
	}
	s.enrollment = &enrollment.Service{
		Map: clusterMap, Pool: pool, Denylist: s.denylist, NodeTemplate: settings.NodeTemplate, Logger: logger,
		HTTPSSuccessorsFile: filepath.Join(
			filepath.Dir(settings.Client.TLS.CertificateFile), identity.HTTPSSuccessorsFileName),
	}
	pool.StartPeriodicTask(revocation.PullInterval, func(ctx context.Context) { s.pullRevokedKeys(ctx, pool) })
	s.auditedMap.Store(clusterMap.Get())
	s.status.Store(&logship.Status{Partition: settings.Partition})
	s.processID = cryptorand.Text()
	if s.partition = settings.Partition; s.partition != (writerange.Partition{}) {
		s.peers = logship.NewNetwork(&settings.Client, s.credentials, peerRevocations{s.denylist}).OpenPeers()
	}
	for _, peer := range s.peers {
		defer peer.Close()
	}
	s.reads.removeOldestFiles()
	reclaimErr := s.storage.adjustBallast()
	if err := s.storage.space.checkAuditSpace(logDirectory); err != nil {
		return errors.Join(err, reclaimErr)
	}
	if s.directoryID, err = loadDirectoryID(settings.DataDirectory, s.credentials.GetPeer().Name); err != nil {
		return err
	}
	state, err := audit.OpenContinuous(filepath.Join(settings.DataDirectory, msglog.AuditStateDirectoryName))
	if err != nil {
		return err
	}
	// A sender with a full disk would delete segments that no collector of their partition has.
	if err := state.CheckPartition(settings.Partition); err != nil {
		return errors.Join(err, state.Close())
	}
	state.IsUploading, state.BeforePrune = s.storage.uploads.isUploading, s.reads.addSegments
	state.AfterSave, state.AfterPrune = s.storage.cache.recordReadSizes, s.releaseConsumedBlocks
	listener, err := tcp.Listen(settings.ListenAddress)
	if err != nil {
		return errors.Join(err, state.Close())
	}
	logger.Info("collector started", "address", listener.Addr().String())
	stopAudits := startAudits(ctx, func(ctx context.Context) error {
		s.runAudits(ctx, state, clusterMap)
		return state.Close()
	})
	err = s.serveRequests(ctx, listener)
	return errors.Join(err, stopAudits())
}

// startAudits calls run in the background. stop cancels it, and abandons it after auditStopTimeout:
// a round can block in its database, whose state survives an exit at any point.
func startAudits(ctx context.Context, run func(context.Context) error) (stop func() error) {
	ctx, cancel := context.WithCancel(ctx)
	result := make(chan error, 1)
	go func() { result <- run(ctx) }()
	return func() error {
		cancel()
		select {
		case err := <-result:
			return err
		case <-time.After(auditStopTimeout):
			return fmt.Errorf("the audit did not stop within %v; its disk may be full or stalled", auditStopTimeout)
		}
	}
}

// lockDirectory creates directory, and keeps a second collector out of it.
func lockDirectory(directory string) (*os.File, error) {
	if err := msglog.CreateDirectory(directory); err != nil {
		return nil, err
	}
	lock, err := os.Open(directory)
	if err != nil {
		return nil, err
	}
	if err := syscall.Flock(int(lock.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		err = fmt.Errorf("lock %s, which another collector may be using: %w", directory, err)
		return nil, errors.Join(err, lock.Close())
	}
	return lock, nil
}

func (s *server) serveRequests(ctx context.Context, listener net.Listener) error {
	httpServer := &http.Server{
		Handler: s.enrollment.WrapHandler(s.newHandler()), MaxHeaderBytes: maxHeaderSize,
		ReadHeaderTimeout: headerTimeout, ReadTimeout: connectionTimeout,
		WriteTimeout: connectionTimeout, ErrorLog: slog.NewLogLogger(s.logger.Handler(), slog.LevelDebug),
	}
	result := make(chan error, 1)
	go func() {
		result <- httpServer.Serve(tls.NewListener(listener, enrollment.NewTLSConfig(s.credentials)))
	}()
	select {
	case err := <-result:
		return errors.Join(err, httpServer.Close())
	case <-ctx.Done():
		err := httpServer.Close()
		<-result //nolint:errcheck // Serve closes the listener, also if it starts after Close.
		return err
	}
}

// pullRevokedKeys also keeps the connections over which the pool fetches the cluster map.
func (s *server) pullRevokedKeys(ctx context.Context, pool *transport.Pool) {
	ctx, cancel := context.WithTimeout(ctx, revocation.PullInterval)
	defer cancel()
	nodes := pool.ListConnectedNodes()
	if len(nodes) < minConnectionCount {
		nodes = slices.Collect(s.auditedMap.Load().AllNodes())
	}
	// The next pull asks another node.
	_ = s.denylist.ExchangeWithNode(ctx, pool, nodes[rand.N(len(nodes))], transport.PriorityClient, nil)
}
