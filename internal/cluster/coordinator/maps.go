package coordinator

import (
	"context"
	"os"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/wayward-custody/sharevault/internal/base/atomicfile"
	"github.com/wayward-custody/sharevault/internal/cluster/config"
	"github.com/wayward-custody/sharevault/internal/cluster/mapsync"
	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/register"
	"github.com/wayward-custody/sharevault/internal/network/transport"
	"github.com/wayward-custody/sharevault/internal/security/identity"
)

const (
	// fetchTimeout bounds the search for a later map at the start of a command.
	fetchTimeout = time.Second
	// mapRetryDelay separates the attempts of a write while a new map spreads.
	mapRetryDelay = 20 * time.Millisecond
	// An operation that lasts mapSearchDelay starts a search for a later map, and a failed
	// write waits for one for up to mapSearchTimeout.
	mapSearchDelay   = 250 * time.Millisecond
	mapSearchTimeout = 5 * time.Second
)

// startExchanger installs the cached map of a client, and keeps clusterMap current.
func startExchanger(settings *config.Client, clusterMap *placement.LiveMap, credentials *identity.Credentials, pool *transport.Pool) *mapsync.Exchanger {
	exchanger := &mapsync.Exchanger{Map: clusterMap, Credentials: credentials, Pool: pool, SourceAddress: settings.SourceAddress, PartitionFile: settings.PartitionFile}
	// Without a usable cache, nodes supply the map again.
	if document, err := os.ReadFile(settings.GetMapCacheFile()); err == nil {
		_ = exchanger.InstallDocument(document)
	}
	exchanger.OnInstall = func(installed *placement.Map) {
		_ = atomicfile.Write(settings.GetMapCacheFile(), mapsync.EncodeMap(installed))
	}
	pool.StartPeriodicTask(mapsync.Interval, func(ctx context.Context) {
		_ = exchanger.ExchangeWithRandomNode(ctx) // The next exchange asks another node.
	})
	return exchanger
}

// GetExchanger returns the exchanger of a coordinator from [Open].
func (c *Coordinator) GetExchanger() *mapsync.Exchanger { return c.exchanger }

// FetchLatestMap asks some nodes for a later map, and returns the latest.
func (c *Coordinator) FetchLatestMap(ctx context.Context) *placement.Map {
	return fetchLatestMap(ctx, c.exchanger)
}

func fetchLatestMap(ctx context.Context, exchanger *mapsync.Exchanger) *placement.Map {
	ctx, cancel := context.WithTimeout(ctx, fetchTimeout)
	defer cancel()
	exchanger.FetchLatest(ctx)
	return exchanger.Map.Get()
}

// startMapSearch asks all nodes of the map in turn, for an operation without a reply: the groups that an
// outdated map gives to a path may have left the cluster. The result signals the end.
func (c *Coordinator) startMapSearch() <-chan singleflight.Result {
	return c.mapSearches.DoChan("", func() (any, error) {
		if time.Since(c.mapSearchedAt) >= mapsync.Interval {
			c.exchanger.FetchLatest(context.Background())
			c.mapSearchedAt = time.Now()
		}
		return nil, nil
	})
}

// mapUse is what an execution knows about the map of its operation.
type mapUse struct {
	clusterMap   *placement.Map
	path         string
	rangeVersion uint64
	pair         placement.Pair
	// hasOtherPair is true once a voter has answered with another one.
	hasOtherPair atomic.Bool
	// otherVersionNode is a node that answered with another range version or a later map, or nil.
	otherVersionNode atomic.Pointer[placement.NodeID]
	hasReply         atomic.Bool
}

func (u *mapUse) getRangeVersion(clusterMap *placement.Map) uint64 {
	return clusterMap.GetRangeVersion(clusterMap.HashPath(u.path).GetRange())
}

// hasRangeMoved reports whether latest gives the path other primary groups than the operation's map.
func (u *mapUse) hasRangeMoved(latest *placement.Map) bool {
	return latest != u.clusterMap && u.getRangeVersion(latest) != u.rangeVersion
}

func getRole(reply codec.Message) (role register.Role, hasRole bool) {
	switch reply := reply.(type) {
	case *register.Vote:
		return reply.Role, reply.IsReady
	case *register.ReadReply:
		return reply.Role, reply.IsReady
	default:
		return register.Role{}, false
	}
}

// observeRole exchanges maps with a node whose reply has another range version than the
// operation. It ends a read whose map is superseded, so that its caller starts again. A
// reply alone ends nothing, because the node may be lying.
func (e *execution) observeRole(node placement.NodeID, reply codec.Message) {
	e.hasReply.Store(true)
	role, hasRole := getRole(reply)
	if hasRole {
		e.observeReport(&role.Suspension)
	}
	if !hasRole || e.coordinator.exchangeMap == nil ||
		role.RangeVersion == e.rangeVersion && role.MapVersion <= e.clusterMap.Version {
		return
	}
	e.otherVersionNode.Store(new(node))
	if role.RangeVersion == e.rangeVersion {
		return
	}
	e.coordinator.runtime.StartTask(func() {
		if !e.hasRangeMoved(e.coordinator.clusterMap.Get()) {
			_ = e.coordinator.exchangeMap(context.Background(), node) // The next reply retries it.
		}
		if e.isRead && e.hasRangeMoved(e.coordinator.clusterMap.Get()) {
			e.stepOperation(e.operation.Abort)
		}
	})
}

// checkSlowOperation looks for a later map, and ends a read whose map is superseded. It needs no reply.
func (e *execution) checkSlowOperation() {
	c := e.coordinator
	if e.isRead && e.hasOtherPair.Load() && e.hasPairChanged() {
		e.stepOperation(e.operation.Abort)
	}
	if c.exchanger == nil || e.clusterMap == nil || c.runtime.GetTimeSince(e.startedAt) < mapSearchDelay {
		return
	}
	if !e.hasReply.Load() {
		c.startMapSearch()
	}
	if e.isRead && e.hasRangeMoved(c.clusterMap.Get()) {
		e.stepOperation(e.operation.Abort)
	}
}

// useMap selects the latest map for the operation on path.
func (e *execution) useMap(path string) *placement.Map {
	clusterMap := e.coordinator.getMapWithPairs()
	if e.clusterMap, e.path = clusterMap, path; clusterMap.JoinVersions != nil {
		e.rangeVersion = e.getRangeVersion(clusterMap)
	}
	if clusterMap != e.coordinator.clusterMap.Get() {
		e.pair = e.getPair(clusterMap)
	}
	return clusterMap
}

// awaitMapChange reports whether a map change may explain the failure of a finished write,
// and then waits briefly for the new map to spread.
func (e *execution) awaitMapChange(ctx context.Context) bool {
	node := e.otherVersionNode.Load()
	if node == nil {
		if e.coordinator.exchanger != nil && !e.hasReply.Load() {
			select {
			case <-e.coordinator.startMapSearch():
			case <-time.After(mapSearchTimeout):
			case <-ctx.Done():
			}
		}
		return e.hasRangeMoved(e.coordinator.clusterMap.Get())
	}
	_ = e.coordinator.exchangeMap(ctx, *node) // The next attempt meets other nodes.
	if !e.hasRangeMoved(e.coordinator.clusterMap.Get()) {
		_ = e.coordinator.runtime.SleepFor(ctx, mapRetryDelay)
	}
	return true
}
