// Package rebalance changes the cluster map and moves data to match it.
//
// A [Session] publishes versions of the map. [Run] moves key ranges in batches: it
// publishes their new primary groups, waits until those have inherited the votes, and
// starts the move of each secret. All its state is in the map and the registers, so
// another run resumes an interrupted one. docs/reference/map-changes.md describes the protocol.
package rebalance

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/wayward-custody/sharevault/internal/base/atomicfile"
	"github.com/wayward-custody/sharevault/internal/cluster/config"
	"github.com/wayward-custody/sharevault/internal/cluster/coordinator"
	"github.com/wayward-custody/sharevault/internal/cluster/mapservice"
	"github.com/wayward-custody/sharevault/internal/cluster/mapsync"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/security/identity"
)

const (
	// serviceTimeout bounds a call to the map service, which may be electing a leader.
	serviceTimeout = 30 * time.Second
	// maxConcurrentNodeCount bounds the nodes that a session calls at once.
	maxConcurrentNodeCount = 1024
)

// ErrConcurrentChange reports that another operator published a map.
var ErrConcurrentChange = errors.New("another command has changed the cluster map; run this one again")

// MapService orders the versions of the map. [mapservice.Client] implements it.
type MapService interface {
	Get(ctx context.Context) (version uint64, document []byte, err error)
	CompareAndSet(ctx context.Context, expectedVersion uint64, document []byte) error
}

// Session is an operator's connection to a cluster and its map service.
type Session struct {
	// LockedDirectory, if set, is a directory whose lock the caller holds throughout the session.
	LockedDirectory string
	// PublishesWithoutNodes permits a version that no node receives, which the loss of the service then omits.
	PublishesWithoutNodes bool

	settings    *config.Client
	service     MapService
	coordinator *coordinator.Coordinator
	maps        *mapsync.Exchanger
	// serviceVersion counts the service's documents. It is below the map's version
	// after the service was formed anew.
	serviceVersion uint64
	// current is the base of the next version.
	current *placement.Map
	// isUndelivered is true while only the service may have current. No file may keep such a map:
	// after the loss of the service, the nodes would never receive it.
	isUndelivered bool
	// isSignerUnchecked is true if too few nodes have answered to exclude a revocation of the signer of current.
	isSignerUnchecked bool
	// appliedRoundTrips is the proposal of the map file that a run has used.
	appliedRoundTrips placement.RoundTrips
}

// OpenSession finds the latest map, in the map service or on the nodes. settings must name
// an operator certificate. A nil service selects the servers of settings.
func OpenSession(ctx context.Context, settings *config.Client, service MapService) (*Session, error) {
	return openSession(ctx, settings, service, false)
}

// OpenSessionWithoutNodes is [OpenSession] with [Session.PublishesWithoutNodes], which it also applies to an empty service.
func OpenSessionWithoutNodes(ctx context.Context, settings *config.Client, service MapService) (*Session, error) {
	return openSession(ctx, settings, service, true)
}

func openSession(ctx context.Context, settings *config.Client, service MapService, publishesWithoutNodes bool) (*Session, error) {
	s, err := createSession(settings, service)
	if err != nil {
		return nil, err
	}
	s.PublishesWithoutNodes = publishesWithoutNodes
	if err := s.loadLatestMap(ctx); err != nil {
		return nil, errors.Join(err, s.Close())
	}
	return s, nil
}

func createSession(settings *config.Client, service MapService) (*Session, error) {
	opened, err := coordinator.Open(settings)
	if err != nil {
		return nil, err
	}
	s := &Session{settings: settings, service: service, coordinator: opened, maps: opened.GetExchanger()}
	if peer := s.maps.Credentials.GetPeer(); peer.Role != identity.RoleOperator {
		err = fmt.Errorf("certificate %s names %v, expected the role %v",
			settings.TLS.CertificateFile, peer, identity.RoleOperator)
		return nil, errors.Join(err, s.Close())
	}
	if service == nil {
		s.service = s.createServiceClient()
	}
	return s, nil
}

func (s *Session) createServiceClient() *mapservice.Client {
	return mapservice.NewClient(s.maps.Credentials, s.settings.MapServiceAddresses)
}

// Close closes all connections.
func (s *Session) Close() error { return s.coordinator.Close() }

// GetMap returns the latest map that the session has loaded or published.
func (s *Session) GetMap() *placement.Map { return s.current }

// loadLatestMap sets s.current to a map whose successor an operator may sign.
func (s *Session) loadLatestMap(ctx context.Context) error {
	// The nodes precede the service, so that a concurrent publication does not look unordered.
	installed := s.coordinator.FetchLatestMap(ctx)
	document, err := s.fetchDocument(ctx)
	if err != nil {
		return err
	}
	if document == nil {
		// An earlier release formed empty services in a changed cluster, so ask every node.
		err := s.maps.AdoptLatestMap(ctx)
		if isWaived := s.PublishesWithoutNodes && errors.Is(err, mapsync.ErrTooFewAnswers); err != nil && !isWaived {
			return fmt.Errorf("the map service is empty, and the latest cluster map of the nodes is unknown: %w", err)
		}
		installed = s.maps.Map.Get()
	}
	stored, err := s.adoptDocument(ctx, installed, document)
	if err != nil {
		return err
	}
	// An exchange may have installed a map meanwhile. Its successor belongs in no service that has not ordered it.
	s.current = s.maps.Map.Get()
	if s.current != installed && (stored == nil || mapsync.CheckOrdered(stored, s.current) != nil) {
		return s.loadLatestMap(ctx)
	}
	if stored != nil && stored.Version > installed.Version {
		s.isUndelivered = true
		return nil
	}
	// The nodes may need new addresses before they can answer.
	err = s.maps.CheckInstalledSigner(ctx, s.current, nil)
	if s.isSignerUnchecked = errors.Is(err, mapsync.ErrUnknownRevocations); s.isSignerUnchecked {
		return nil
	}
	return err
}

// fetchDocument sets s.serviceVersion, and returns nil if the service is empty.
func (s *Session) fetchDocument(ctx context.Context) (document []byte, err error) {
	ctx, cancel := context.WithTimeout(ctx, serviceTimeout)
	defer cancel()
	if s.serviceVersion, document, err = s.service.Get(ctx); err != nil {
		return nil, fmt.Errorf("read the cluster map: %w", err)
	}
	if s.serviceVersion == 0 {
		return nil, nil
	}
	return append([]byte{}, document...), nil
}

// adoptDocument installs the map in document, from [Session.fetchDocument], if it is later than installed.
// It fails unless the service has ordered installed. It returns the service's map if that is decodable.
func (s *Session) adoptDocument(
	ctx context.Context, installed *placement.Map, document []byte,
) (*placement.Map, error) {
	if document == nil {
		return nil, mapsync.CheckEmptyService(installed)
	}
	stored, err := config.DecodeMap(document)
	if err == nil && stored.Version <= installed.Version {
		return stored, mapsync.CheckOrdered(stored, installed)
	}
	if err == nil {
		err = s.maps.InstallStoredMap(ctx, document, s.createServiceClient().PullRevocations)
	}
	if err != nil {
		err = fmt.Errorf("the map service has an unusable cluster map: %w; `sharevault map recover` discards it", err)
	}
	return stored, err
}

func (s *Session) callNodes(nodes []placement.NodeID, call func(placement.NodeID)) {
	var calls errgroup.Group
	calls.SetLimit(maxConcurrentNodeCount)
	for _, node := range nodes {
		calls.Go(func() error {
			call(node)
			return nil
		})
	}
	_ = calls.Wait() // No call returns an error.
}

// CreateSuccessor returns a modifiable next version of the map. It has the groups that
// `sharevault init` has added to the map file, which only a rebalancing publishes.
func (s *Session) CreateSuccessor() (*placement.Map, error) {
	next := s.current.CreateSuccessor()
	local, err := config.LoadMapWithAdditions(s.settings.MapFile)
	if err != nil {
		return nil, err
	}
	if err := errors.Join(next.AppendAdditions(local), next.CheckAddedSites(s.current)); err != nil {
		return nil, fmt.Errorf("%s: %w", s.settings.MapFile, err)
	}
	return next, nil
}

// Publish signs next, a successor of [Session.GetMap], and stores it in the map
// service. Only then does it send it to the nodes, and once a quorum has it, write it to the map file and the map cache.
func (s *Session) Publish(ctx context.Context, next *placement.Map) error {
	if placement.GetGeneration(next.Version) != placement.GetGeneration(s.current.Version) {
		return fmt.Errorf("cluster map version %d is the last of its generation; run `sharevault map recover`",
			s.current.Version)
	}
	if !s.PublishesWithoutNodes {
		switch err := s.maps.WaitForReachableQuorum(ctx, next.Version); {
		case errors.Is(err, mapsync.ErrSuperseded):
			return fmt.Errorf("the cluster map is unchanged: %w", err)
		case err != nil:
			return fmt.Errorf("the cluster map is unchanged: %w\nstart the nodes; if their addresses have changed, run `sharevault map set-address --without-nodes`", err)
		}
	}
	if s.isSignerUnchecked {
		if err := s.maps.CheckInstalledSigner(ctx, s.current, s.createServiceClient().PullRevocations); err != nil {
			return err
		}
	}
	if s.maps.Map.Get() != s.current {
		return ErrConcurrentChange
	}
	return s.storeMap(ctx, next)
}

// storeMap is [Session.Publish] without its checks of next and of the nodes.
func (s *Session) storeMap(ctx context.Context, next *placement.Map) error {
	mapsync.SignMap(s.maps.Credentials, next)
	document := mapsync.EncodeMap(next)
	if _, err := config.DecodeMap(document); err != nil {
		return err
	}
	// A map file that contradicts the cluster fails here, before any effect.
	if err := s.prepareMapFile(); err != nil {
		return err
	}
	serviceContext, cancel := context.WithTimeout(ctx, serviceTimeout)
	defer cancel()
	switch err := s.service.CompareAndSet(serviceContext, s.serviceVersion, document); {
	case errors.Is(err, mapservice.ErrConflict):
		return ErrConcurrentChange
	case err != nil:
		return fmt.Errorf("store cluster map version %d: %w", next.Version, err)
	}
	s.serviceVersion++
	if err := s.maps.InstallDocument(document); err != nil {
		return err
	}
	previous := s.current
	if s.current, s.isUndelivered = s.maps.Map.Get(), true; s.current.Version != next.Version {
		return ErrConcurrentChange
	}
	return s.completePublication(ctx, previous)
}

// prepareMapFile checks the map file against the installed map, and saves that unless it is undelivered.
func (s *Session) prepareMapFile() error {
	if s.isUndelivered {
		return config.CheckMapFile(s.settings.MapFile, s.current)
	}
	return SaveMapFile(s.settings.MapFile, s.LockedDirectory, s.current, nil)
}

// completePublication gives the installed map, which the service has stored, to the nodes and then to the map file.
func (s *Session) completePublication(ctx context.Context, previous *placement.Map) error {
	if err := s.distributeMap(ctx, previous); err != nil {
		return err
	}
	if !s.PublishesWithoutNodes {
		if err := s.maps.DeliverMapToQuorum(ctx); err != nil {
			return fmt.Errorf("the map service has stored version %d, but too few nodes have it: %w\n"+
				"start the nodes, and run `sharevault rebalance`", s.current.Version, err)
		}
	}
	// A later map counts as a delivery, but one of a later generation need not derive from current.
	if placement.GetGeneration(s.maps.Map.Get().Version) != placement.GetGeneration(s.current.Version) {
		return ErrConcurrentChange
	}
	if s.isUndelivered {
		s.isUndelivered = false
		s.maps.NotifyInstall(s.current)
	}
	return s.saveMap()
}

// saveLoadedMap saves the installed map, and first delivers it if only the service may have it.
func (s *Session) saveLoadedMap(ctx context.Context) error {
	if s.isUndelivered {
		return s.completePublication(ctx, s.current)
	}
	return s.saveMap()
}

func (s *Session) saveMap() error {
	return SaveMapFile(s.settings.MapFile, s.LockedDirectory, s.current, s.appliedRoundTrips)
}

// SaveMapFile calls [config.UpdateMapFile]. It locks the directory of file, unless that is
// lockedDirectory, which may be empty.
func SaveMapFile(file, lockedDirectory string, latest *placement.Map, appliedRoundTrips placement.RoundTrips) error {
	updateFile := func() error { return config.UpdateMapFile(file, latest, appliedRoundTrips) }
	directory, err := os.Stat(filepath.Dir(file))
	if err != nil {
		return err
	}
	if locked, err := os.Stat(lockedDirectory); err == nil && os.SameFile(directory, locked) {
		return updateFile()
	}
	return atomicfile.RunLocked(filepath.Dir(file), updateFile)
}

// distributeMap sends the map to its nodes and those of previous. The others get it from their peers.
func (s *Session) distributeMap(ctx context.Context, previous *placement.Map) error {
	nodes := slices.DeleteFunc(slices.Collect(s.current.AllNodesWithRemoved()), func(node placement.NodeID) bool {
		return previous.HasGroup(node.Group) && previous.IsRemoved(node.Group) || !s.maps.Pool.GetPeerState(node).IsReachable
	})
	var refusals mapsync.RefusalCounter
	s.callNodes(nodes, func(node placement.NodeID) {
		if _, err := s.maps.SendOffer(ctx, node, 0); errors.Is(err, mapsync.ErrSuperseded) {
			slog.Warn("a node keeps its cluster map", "reason", err)
			refusals.AddNode(node)
		}
	})
	return refusals.GetError()
}
