package node

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/wayward-custody/sharevault/internal/cluster/config"
	"github.com/wayward-custody/sharevault/internal/cluster/mapsync"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/network/transport"
	"github.com/wayward-custody/sharevault/internal/security/identity"
	"github.com/wayward-custody/sharevault/internal/storage/store"
)

const (
	// tableMap holds the latest cluster map that the node has installed.
	tableMap store.Table = 6
	// inheritanceStagger is how long each member of an epoch leaves the other groups to
	// the one before it. Usually one merges them, and the rest merge it inside the site.
	inheritanceStagger = 10 * time.Second
)

// promiseID is the row of tableMap that holds the promise of [mapsync.Offer.MinVersion], as a big-endian uint64.
var promiseID = store.ID{1}

// loadSavedMap installs the store's map if it is later than that of the map file. Its
// signature was verified when it was saved, possibly under an earlier authority.
func (n *node) loadSavedMap() error {
	document, err := n.store.Get(tableMap, store.ID{})
	if errors.Is(err, store.ErrNotFound) || errors.Is(err, store.ErrCorrupt) {
		return nil // Catch-up restores it, as after a rollback.
	}
	var saved *placement.Map
	if err == nil {
		saved, err = config.DecodeMap(document)
	}
	if err == nil && saved.Version > n.clusterMap.Get().Version {
		if err = n.clusterMap.Get().CheckSuccessor(saved); err == nil {
			n.clusterMap.Install(saved)
		}
	}
	if err != nil {
		return fmt.Errorf("load the cluster map of the data directory: %w", err)
	}
	return nil
}

func (n *node) createExchanger(credentials *identity.Credentials, settings *config.Node) error {
	saveRow := func(id store.ID, value []byte) error {
		if err := n.store.Put(tableMap, id, value); err != nil {
			return err
		}
		return n.store.Sync(n.ctx)
	}
	exchanger := &mapsync.Exchanger{
		Map: n.clusterMap, Credentials: credentials, Pool: n.pool, IsRevoked: n.denylist.IsCertificateRevoked,
		SourceAddress: settings.SourceAddress, PartitionFile: settings.PartitionFile,
		PullRevocations: func(ctx context.Context, peer placement.NodeID) error {
			return n.denylist.ExchangeWithNode(ctx, n.pool, peer, transport.PriorityClient, nil)
		},
		Save: func(document []byte) error { return saveRow(store.ID{}, document) },
		SavePromise: func(minVersion uint64) error {
			return saveRow(promiseID, binary.BigEndian.AppendUint64(nil, minVersion))
		},
		OnInstall: func(installed *placement.Map) {
			n.logger.Info("installed a cluster map", "version", installed.Version, "moves", len(installed.Moves))
			n.logRemoval()
			n.runtime.SendSignal(n.mapChanged)
		},
	}
	n.maps = exchanger
	switch promise, err := n.store.Get(tableMap, promiseID); {
	case errors.Is(err, store.ErrNotFound), errors.Is(err, store.ErrCorrupt):
	case err != nil:
		return fmt.Errorf("load the promised version of the cluster map: %w", err)
	case len(promise) != binary.Size(uint64(0)):
		return fmt.Errorf("the promised version of the cluster map has %d bytes, expected 8", len(promise))
	default:
		exchanger.RestorePromise(binary.BigEndian.Uint64(promise))
	}
	return nil
}

func (n *node) exchangeMap(ctx context.Context, peer placement.NodeID) {
	n.logFailure("exchange cluster maps", n.maps.ExchangeMap(ctx, peer))
}

// runMapExchanges alternates between connected nodes and a member of any group, so that a
// map also reaches a group that shares no key range.
func (n *node) runMapExchanges() {
	for n.waitForWakeup(mapsync.Interval/2, nil) {
		n.logFailure("exchange cluster maps", n.maps.ExchangeWithRandomNode(n.ctx))
		if n.waitForWakeup(mapsync.Interval/2, nil) {
			n.exchangeMap(n.ctx, chooseCounterpart(n.clusterMap.Get(), n.self.Node, rand.New(n.runtime)))
		}
	}
}

// listCounterparts returns the member with the index of self in each other group that is not removed.
func listCounterparts(clusterMap *placement.Map, self placement.NodeID) []placement.NodeID {
	return slices.DeleteFunc(slices.Collect(clusterMap.AllNodes()), func(node placement.NodeID) bool {
		return node.Member != self.Member || node == self
	})
}

// chooseCounterpart returns a random element of [listCounterparts].
func chooseCounterpart(clusterMap *placement.Map, self placement.NodeID, random *rand.Rand) placement.NodeID {
	counterparts := listCounterparts(clusterMap, self)
	if len(counterparts) == 0 {
		return self
	}
	return counterparts[random.IntN(len(counterparts))]
}

// runInheritance makes the node a voter of each key range that its group joins.
func (n *node) runInheritance() {
	for n.waitForWakeup(mapsync.Interval, n.mapChanged) {
		if !n.catchUp.NeedsInheritance() {
			continue
		}
		startedAt := n.runtime.GetTime()
		n.repeatAttempts("inherit key ranges", nil, func() (bool, error) {
			rank := 0
			if view := n.getCatchUpView(); view != nil {
				rank = view.GetSourceRank(n.self.Node.Member)
			}
			err := n.catchUp.AttemptInheritance(n.ctx, n.runtime.GetTimeSince(startedAt) >= time.Duration(rank)*inheritanceStagger)
			return !n.catchUp.NeedsInheritance(), err
		})
		if n.hooks.OnInheritance != nil {
			n.hooks.OnInheritance()
		}
	}
}
