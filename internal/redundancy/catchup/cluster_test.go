package catchup

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/protocol"
	"github.com/wayward-custody/sharevault/internal/core/register"
	"github.com/wayward-custody/sharevault/internal/storage/replica"
	"github.com/wayward-custody/sharevault/internal/storage/store"
	"github.com/wayward-custody/sharevault/internal/storage/store/storetest"
)

// roundCount exceeds the attempts that any recovery of a testCluster needs.
const roundCount = 40

var errUnreachable = errors.New("node is unreachable")

type testDisk struct {
	*store.Store
	isFull bool
}

func (d *testDisk) Put(table store.Table, id store.ID, value []byte) error {
	if d.isFull {
		return store.ErrFull
	}
	return d.Store.Put(table, id, value)
}

// testCluster runs the services of 4 groups with one key range on the test's goroutine.
type testCluster struct {
	t        *testing.T
	liveMap  *placement.LiveMap
	random   *rand.Rand
	disks    map[placement.NodeID]*testDisk
	services map[placement.NodeID]*Service
	// lacksUplink holds the nodes that cannot call another group.
	lacksUplink map[placement.NodeID]bool
	path        string
}

func runSequentially(count int, task func(index int)) {
	for index := range count {
		task(index)
	}
}

func listNodes(members placement.MemberSet, groups ...placement.GroupID) (nodes []placement.NodeID) {
	for _, group := range groups {
		for member := range members.All() {
			nodes = append(nodes, placement.NodeID{Group: group, Member: member})
		}
	}
	return nodes
}

func listGroupNodes(groups ...placement.GroupID) []placement.NodeID {
	return listNodes(placement.AllMembers, groups...)
}

// newTestCluster returns a cluster whose nodes are all ready.
func newTestCluster(t *testing.T) *testCluster {
	clusterMap, err := placement.NewMap(make([]byte, placement.SaltSize), make([]placement.Site, 4), []placement.Group{{Site: 0}, {Site: 1}, {Site: 2}, {Site: 3}})
	require.NoError(t, err)
	return newTestClusterWithMap(t, clusterMap)
}

// newTestClusterWithMap keeps only the first key range of clusterMap, which may have further groups.
func newTestClusterWithMap(t *testing.T, clusterMap *placement.Map) *testCluster {
	clusterMap.Ranges = clusterMap.Ranges[:1]
	c := &testCluster{
		t: t, liveMap: placement.NewLiveMap(clusterMap), random: rand.New(rand.NewPCG(1, 2)), path: "a",
		disks: map[placement.NodeID]*testDisk{}, services: map[placement.NodeID]*Service{}, lacksUplink: map[placement.NodeID]bool{},
	}
	for number := 0; clusterMap.HashPath(c.path).GetRange() != 0; number++ {
		c.path = fmt.Sprint(number)
	}
	c.startNodes(slices.Collect(clusterMap.AllNodes()))
	for _, service := range c.services {
		require.NoError(t, service.CompleteCatchUp(t.Context()))
	}
	return c
}

func (c *testCluster) stopNodes(nodes []placement.NodeID) {
	for _, node := range nodes {
		delete(c.services, node)
	}
}

// replaceNodes restarts nodes with empty disks.
func (c *testCluster) replaceNodes(nodes []placement.NodeID) {
	for _, node := range nodes {
		delete(c.disks, node)
	}
	c.startNodes(nodes)
}

// rollBackNodes restarts nodes with complete disks from before the first write.
func (c *testCluster) rollBackNodes(nodes []placement.NodeID) {
	c.replaceNodes(nodes)
	for _, node := range nodes {
		require.NoError(c.t, c.services[node].Replica.SetComplete(true))
	}
}

// startNodes begins a new life of each of nodes. The clocks of a group's members differ.
func (c *testCluster) startNodes(nodes []placement.NodeID) {
	for _, self := range nodes {
		if c.disks[self] == nil {
			storage, err := store.Open(store.Options{Directory: c.t.TempDir(), FS: storetest.NewFS()})
			require.NoError(c.t, err)
			c.t.Cleanup(func() { _ = storage.Close() })
			c.disks[self] = &testDisk{Store: storage}
		}
		records, err := replica.Open(replica.Options{Map: c.liveMap, Self: self, Storage: c.disks[self], GetTime: func() time.Duration { return 0 }})
		require.NoError(c.t, err)
		c.services[self] = New(Options{
			Map: c.liveMap, Self: self, Replica: records, Life: c.random.Uint64(), Logger: slog.New(slog.DiscardHandler), Verifier: distrustingVerifier{},
			GetView:           func() *View { return c.getView(self.Group) },
			Sync:              func(context.Context) error { return nil },
			GetGenerationHint: func() uint64 { return 1000 * uint64(self.Member) },
			RunAll:            runSequentially,
			ExchangeMap:       func(context.Context, placement.NodeID) {},
			Call: func(ctx context.Context, node placement.NodeID, request protocol.Request, reply codec.Message) error {
				if c.services[node] == nil || c.lacksUplink[self] && node.Group != self.Group {
					return errUnreachable
				}
				return serveRequest(ctx, c.services[node], self, request, reply)
			},
		})
	}
}

func (c *testCluster) getView(group placement.GroupID) *View {
	view := new(View)
	for _, node := range listGroupNodes(group) {
		if service := c.services[node]; service != nil {
			view.Members, view.Lives[node.Member] = view.Members.Add(node.Member), service.Life
		}
	}
	return view
}

func serveRequest(ctx context.Context, donor *Service, requester placement.NodeID, request protocol.Request, reply codec.Message) (err error) {
	var answer codec.Message
	switch request := request.(type) {
	case *CompareRequest:
		answer, err = donor.HandleCompare(ctx, requester, request)
	case *ConfirmRequest:
		answer, err = donor.HandleConfirm(request)
	case *FetchRequest:
		answer, err = donor.HandleFetch(request)
	case *CounterAnnouncement:
		return donor.HandleCounterAnnouncement(requester, request)
	case *RollbackQuery:
		answer = donor.HandleRollbackQuery(requester.Group)
	case *RecoverRequest:
		return donor.HandleRecover()
	}
	if err != nil {
		return err
	}
	return codec.Decode(codec.Encode(answer), reply)
}

// runAttempts runs the catch-up and recovery loops of every node for roundCount iterations.
func (c *testCluster) runAttempts() {
	for range roundCount {
		for _, node := range listGroupNodes(0, 1, 2, 3) {
			if service := c.services[node]; service != nil {
				// A failed attempt shows as a node that is not ready.
				if !service.Replica.IsReady() {
					_ = service.AttemptCatchUp(c.t.Context())
				}
				_ = service.AttemptGroupRecovery(c.t.Context())
			}
		}
	}
}

func (c *testCluster) listReadyNodes(nodes []placement.NodeID) []placement.NodeID {
	return slices.DeleteFunc(slices.Clone(nodes), func(node placement.NodeID) bool { return !c.services[node].Replica.IsReady() })
}

var writeBallot = register.Ballot{Time: 1}

// commitWrite stores the committed record of c.path on nodes.
func (c *testCluster) commitWrite(nodes []placement.NodeID) {
	for _, node := range nodes {
		require.NoError(c.t, c.services[node].Replica.MergeRecord(&register.Record{Path: c.path, Committed: register.Proposal{Ballot: writeBallot}}))
	}
}

func (c *testCluster) getRecord(node placement.NodeID) *register.Record {
	record, err := c.services[node].Replica.GetRecord(c.liveMap.HashPath(c.path))
	require.NoError(c.t, err)
	return &record
}

// verifyRecovery requires that nodes become ready, with the write of commitWrite.
func (c *testCluster) verifyRecovery(nodes []placement.NodeID) {
	c.t.Helper()
	c.runAttempts()
	require.Equal(c.t, nodes, c.listReadyNodes(nodes))
	for _, node := range nodes {
		require.Equal(c.t, writeBallot, c.getRecord(node).GetLatest().Ballot, "ballot on node %v", node)
	}
}

// verifyGap requires that none of nodes becomes ready, and that each reports expected.
func (c *testCluster) verifyGap(nodes []placement.NodeID, expected EvidenceGap) {
	c.t.Helper()
	c.runAttempts()
	require.Empty(c.t, c.listReadyNodes(nodes))
	for _, node := range nodes {
		require.Equal(c.t, expected, c.services[node].GetEvidenceGap(), "gap of node %v", node)
	}
}

func (c *testCluster) forceRecovery(accepted EvidenceGap) {
	for _, service := range c.services {
		service.HandleForce(&ForceRequest{Accepted: accepted})
	}
}
