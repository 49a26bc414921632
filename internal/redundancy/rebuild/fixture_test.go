package rebuild

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/protocol"
	"github.com/wayward-custody/sharevault/internal/core/register"
	"github.com/wayward-custody/sharevault/internal/core/sharing"
	"github.com/wayward-custody/sharevault/internal/security/identity"
	"github.com/wayward-custody/sharevault/internal/storage/replica"
	"github.com/wayward-custody/sharevault/internal/tests/seedtest"
)

const secretSize = 200

// memoryReplica is a [Replica] without a disk and without local repair.
type memoryReplica struct {
	mutex   sync.Mutex
	records map[placement.KeyID]register.Record
	// bucketKeys holds each key that records has ever had.
	bucketKeys map[replica.Bucket][]placement.KeyID
	items      map[sharing.WriteID]register.Item
	spareSlots register.SpareSlots
	// undecidedStoreTime, unless it is zero, is when an undecided item of every key was stored.
	undecidedStoreTime time.Time
}

func (*memoryReplica) IsReady() bool { return true }

func (r *memoryReplica) ListKeys(bucket replica.Bucket) (keys []placement.KeyID) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, key := range r.bucketKeys[bucket] {
		if _, isPresent := r.records[key]; isPresent {
			keys = append(keys, key)
		}
	}
	return keys
}

func (r *memoryReplica) GetRecord(key placement.KeyID) (register.Record, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.records[key], nil
}

func (r *memoryReplica) HasUndecidedItem(_ placement.KeyID, minAge time.Duration) bool {
	return !r.undecidedStoreTime.IsZero() && time.Since(r.undecidedStoreTime) >= minAge
}

func (r *memoryReplica) getSpareSlots(sharing.WriteName) register.SpareSlots { return r.spareSlots }

func (r *memoryReplica) HasItem(writeID sharing.WriteID) bool {
	_, isPresent := r.GetItem(placement.KeyID{}, writeID)
	return isPresent
}

func (r *memoryReplica) GetItem(_ placement.KeyID, writeID sharing.WriteID) (*register.Item, bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	item, isPresent := r.items[writeID]
	item.Data = bytes.Clone(item.Data)
	return &item, isPresent
}

// AddRebuiltItem checks nothing, so that tests see whatever a service stores.
func (r *memoryReplica) AddRebuiltItem(item *register.Item) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	stored := *item
	stored.Data = bytes.Clone(item.Data)
	r.items[item.WriteID] = stored
	return nil
}

// exchange is one call. reply is nil before the receiver has served it.
type exchange struct {
	sender   identity.Peer
	receiver placement.NodeID
	request  protocol.Request
	reply    codec.Message
}

// memoryCluster connects the services of its nodes by function calls.
type memoryCluster struct {
	t          testing.TB
	clusterMap *placement.Map
	authority  *identity.Authority
	operator   *identity.Credentials
	services   map[placement.NodeID]*Service
	replicas   map[placement.NodeID]*memoryReplica
	// intercept, if not nil, is called under mutex before and after each request is
	// served. It may change the reply, and its error fails the call.
	intercept func(exchange) error
	mutex     sync.Mutex
	writes    map[placement.KeyID]*write
	// otherItemCount is added to the items that each node reports.
	otherItemCount uint64
}

func newMemoryCluster(t testing.TB) *memoryCluster {
	return newMemoryClusterOfSize(t, placement.StripeCount+1, 1)
}

func newMemoryClusterOfSize(t testing.TB, siteCount, groupsPerSite int) *memoryCluster {
	c := &memoryCluster{t: t, services: map[placement.NodeID]*Service{}, replicas: map[placement.NodeID]*memoryReplica{}}
	c.writes = map[placement.KeyID]*write{}
	var sites []placement.Site
	var groups []placement.Group
	for site := range siteCount {
		sites = append(sites, placement.Site{Name: fmt.Sprint(site), Region: fmt.Sprint(site)})
		groups = append(groups, slices.Repeat([]placement.Group{{Site: site}}, groupsPerSite)...)
	}
	authority, err := identity.NewAuthority()
	require.NoError(t, err)
	c.authority = authority
	c.clusterMap, err = placement.NewMap(make([]byte, placement.SaltSize), sites, groups)
	require.NoError(t, err)
	c.operator, err = authority.Issue(identity.Peer{Role: identity.RoleOperator})
	require.NoError(t, err)
	for node := range c.clusterMap.AllNodes() {
		credentials, err := authority.Issue(identity.Peer{Role: identity.RoleNode, Node: node, Incarnation: 1})
		require.NoError(t, err)
		c.replicas[node] = &memoryReplica{
			records: map[placement.KeyID]register.Record{}, items: map[sharing.WriteID]register.Item{},
			bucketKeys: map[replica.Bucket][]placement.KeyID{},
		}
		c.services[node] = NewService(ServiceOptions{
			Map: placement.NewLiveMap(c.clusterMap), Credentials: credentials, Replica: c.replicas[node], Call: c.createCaller(credentials.GetPeer()),
			Sync: func(context.Context) error { return nil }, IsActive: func() bool { return true },
			Submit: c.submitCommand, GetSpareSlots: c.replicas[node].getSpareSlots,
			GetLosses: func(start placement.KeyID, keyLimit int) Losses { return c.findLosses(node, start, keyLimit) },
			OnStore:   func(placement.KeyID) {}, Logger: slog.New(slog.DiscardHandler),
		})
	}
	return c
}

func (c *memoryCluster) createCaller(sender identity.Peer) CallFunc {
	intercept := func(call exchange) error {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		if c.intercept == nil {
			return nil
		}
		return c.intercept(call)
	}
	return func(ctx context.Context, node placement.NodeID, request protocol.Request, reply codec.Message) error {
		if err := intercept(exchange{sender, node, request, nil}); err != nil {
			return err
		}
		answer, err := c.services[node].HandleRequest(ctx, sender, request.GetType(), codec.Encode(request))
		if err != nil {
			return err
		}
		return errors.Join(codec.Decode(codec.Encode(answer), reply), intercept(exchange{sender, node, request, reply}))
	}
}

// write is one committed version, with the writer's items.
type write struct {
	sharing.WriteName
	layout placement.Layout
	split  *sharing.Split
}

func (w *write) getItem(stripe, slot int) *register.Item {
	header := register.ItemHeader{Key: w.Key, WriteID: w.WriteID, Birth: 7, Stripe: uint8(stripe), Slot: sharing.Slot(slot)}
	return &register.Item{ItemHeader: header, Digests: w.split.Digests[stripe], Data: w.split.Items[stripe][slot]}
}

// writeSecret commits version of path, and leaves the items of earlier versions.
func (c *memoryCluster) writeSecret(path string, version uint64) *write {
	w := &write{WriteName: sharing.WriteName{Key: c.clusterMap.HashPath(path)}}
	seedtest.FillBytes(c.t, w.WriteID[:])
	var err error
	w.split, err = sharing.SplitSecret(seedtest.GetStream(c.t), path, w.WriteID, make([]byte, secretSize))
	require.NoError(c.t, err)
	w.layout, c.writes[w.Key] = c.clusterMap.GetLayout(w.Key), w
	for stripe := range placement.StripeCount {
		for slot := range placement.SlotsPerStripe {
			require.NoError(c.t, c.replicas[w.layout.GetNode(stripe, slot)].AddRebuiltItem(w.getItem(stripe, slot)))
		}
	}
	c.commitValue(w.Key, register.Value{Version: version, WriteID: w.WriteID, Locations: register.GetHomeLocations(w.layout.Primaries)})
	return w
}

func (c *memoryCluster) commitValue(key placement.KeyID, value register.Value) {
	c.commitState(key, register.State{Value: value})
}

func (c *memoryCluster) commitState(key placement.KeyID, state register.State) {
	bucket := replica.Bucket(binary.BigEndian.Uint16(key[:]))
	for _, r := range c.replicas {
		r.mutex.Lock()
		if !slices.Contains(r.bucketKeys[bucket], key) {
			r.bucketKeys[bucket] = append(r.bucketKeys[bucket], key)
		}
		ballot := register.Ballot{Time: r.records[key].Committed.Ballot.Time + 1}
		r.records[key] = register.Record{Committed: register.Proposal{Ballot: ballot, State: state}}
		r.mutex.Unlock()
	}
}

// submitCommand commits the effect of command on the key that has its write.
func (c *memoryCluster) submitCommand(_ context.Context, _ string, command register.Command) bool {
	for key, record := range c.replicas[placement.NodeID{}].records {
		if state := record.Committed.State; state.IsCurrent(command.WriteID) {
			state.Apply(&command)
			c.commitValue(key, state.Value)
			return true
		}
	}
	return false
}

func (c *memoryCluster) removeItems(w *write, stripe int, slots sharing.SlotSet) {
	for slot := range slots.All() {
		delete(c.replicas[w.layout.GetNode(stripe, int(slot))].items, w.WriteID)
	}
}

// getStoredSlots fails the test unless each item on a home is exactly the writer's.
func (c *memoryCluster) getStoredSlots(w *write, stripe int) (slots sharing.SlotSet) {
	c.t.Helper()
	for slot := range placement.SlotsPerStripe {
		if item, isPresent := c.replicas[w.layout.GetNode(stripe, slot)].GetItem(w.Key, w.WriteID); isPresent {
			if slots = slots.Add(item.Slot); !bytes.Equal(codec.Encode(item), codec.Encode(w.getItem(stripe, slot))) {
				c.t.Fatalf("slot %d of stripe %d differs from the writer's item", slot, stripe)
			}
		}
	}
	return slots
}

// findLosses stands in for local repair, whose owner of a key is its first spare.
func (c *memoryCluster) findLosses(owner placement.NodeID, start placement.KeyID, keyLimit int) Losses {
	r := c.replicas[owner]
	r.mutex.Lock()
	losses := Losses{IsScanComplete: true, ItemCount: uint64(len(r.items)) + c.otherItemCount}
	r.mutex.Unlock()
	for key, w := range c.writes {
		stripe, isPrimary := c.clusterMap.FindStripe(key, owner.Group)
		if !isPrimary {
			continue
		}
		isOwner := w.layout.GetNode(stripe, placement.SlotsPerStripe) == owner
		if isOwner && !sharing.IsDecodable(stripe, c.getStoredSlots(w, stripe)) {
			losses.StripeCount, losses.Keys = losses.StripeCount+1, append(losses.Keys, key)
		}
	}
	placement.SortKeysFrom(start, losses.Keys)
	losses.Keys = losses.Keys[:min(len(losses.Keys), keyLimit)]
	return losses
}

func (c *memoryCluster) newRunner(options Options) *runner {
	return newRunner(options, placement.NewLiveMap(c.clusterMap), c.operator, c.createCaller(c.operator.GetPeer()))
}

// runPass scans and rebuilds once.
func (c *memoryCluster) runPass(options Options) *Report {
	c.t.Helper()
	r := c.newRunner(options)
	r.runPass(c.t.Context())
	return &r.report
}

var defaultOptions = Options{BytesPerSecond: DefaultBytesPerSecond}
