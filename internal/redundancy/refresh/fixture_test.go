package refresh

import (
	"context"
	"crypto/rand"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/cluster/bulk"
	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/protocol"
	"github.com/wayward-custody/sharevault/internal/core/register"
	"github.com/wayward-custody/sharevault/internal/core/sharing"
	"github.com/wayward-custody/sharevault/internal/network/rpc"
	"github.com/wayward-custody/sharevault/internal/redundancy/repair"
	"github.com/wayward-custody/sharevault/internal/storage/replica"
	"github.com/wayward-custody/sharevault/internal/storage/replica/replicatest"
	"github.com/wayward-custody/sharevault/internal/storage/store"
	"github.com/wayward-custody/sharevault/internal/storage/store/storetest"
	"github.com/wayward-custody/sharevault/internal/tests/seedtest"
)

const testPath = "account"

type plaintextCipher struct{}

func (plaintextCipher) SealPiece(_, plaintext []byte) ([]byte, error) {
	return slices.Clone(plaintext), nil
}

func (plaintextCipher) OpenPiece(_, ciphertext []byte) ([]byte, error) { return ciphertext, nil }

// fixedKeys gives each pair of members another key.
type fixedKeys struct {
	repair.EpochKeys
	self placement.MemberIndex
}

func (k fixedKeys) GetPairwiseKey(member placement.MemberIndex) [32]byte {
	return [32]byte{byte(min(k.self, member)), byte(max(k.self, member))}
}

// memoryCluster connects a dealer to 40 holders of testPath by function calls.
type memoryCluster struct {
	t       *testing.T
	dealer  *Dealer
	layout  placement.Layout
	holders map[placement.NodeID]*Holder
	// chosen is the proposal to which a submitted command applies.
	chosen     register.Proposal
	spareSlots map[placement.GroupID]register.SpareSlots
	// format and secret are those of each write.
	format sharing.Format
	secret []byte
}

func newMemoryCluster(t *testing.T) *memoryCluster {
	return newClusterWithMap(t, replicatest.NewMap(t, placement.StripeCount))
}

func newClusterWithMap(t *testing.T, clusterMap *placement.Map) *memoryCluster {
	c := &memoryCluster{t: t, layout: clusterMap.GetLayout(clusterMap.HashPath(testPath)), holders: map[placement.NodeID]*Holder{}}
	c.secret = []byte("secret")
	c.dealer = &Dealer{
		Map: clusterMap, Call: c.callHolder, RunAll: rpc.RunAll, Submit: c.submitCommand, Random: seedtest.GetStream(t),
		GetWallTime:  func() register.Timestamp { return convertTime(time.Now()) },
		NewTimestamp: func(floor register.Timestamp) register.Timestamp { return max(floor+1, convertTime(time.Now())) },
	}
	for node := range clusterMap.AllNodes() {
		storage, err := store.Open(store.Options{Directory: t.TempDir(), FS: storetest.NewFS()})
		require.NoError(t, err)
		t.Cleanup(func() { require.NoError(t, storage.Close()) })
		records, err := replica.Open(replica.Options{
			Map: placement.NewLiveMap(clusterMap), Self: node, Storage: storage, Pieces: plaintextCipher{},
			GetEpoch: func() (placement.Epoch, bool) { return placement.Epoch{Number: 1}, true },
			GetTime:  func() time.Duration { return 0 }, OnCommit: func(placement.KeyID, replica.Stripe, bool) {},
		})
		require.NoError(t, err)
		_, err = records.ScanItems(t.Context())
		require.NoError(t, err)
		records.MarkReady()
		c.holders[node] = &Holder{
			Replica: records, DiskCreatedAt: 1, Random: rand.Reader,
			GetView: func() *repair.View {
				return &repair.View{Members: placement.AllMembers, Keys: fixedKeys{self: node.Member}}
			},
			GetSpareSlots: func(sharing.WriteName) register.SpareSlots { return c.spareSlots[node.Group] },
		}
	}
	return c
}

func (c *memoryCluster) callHolder(_ context.Context, node placement.NodeID, request protocol.Request, reply codec.Message) (err error) {
	holder := c.holders[node]
	if holder == nil {
		return errUnreachable
	}
	var answer codec.Message
	switch request := request.(type) {
	case *ListRequest:
		answer, err = holder.HandleList(request, func(string) bool { return true })
	case *LocateRequest:
		answer = holder.HandleLocate(request)
	case *DealRequest:
		answers := make(chan *DealReply, 1)
		holder.HandleDeal(request, func(dealt *DealReply) { answers <- dealt })
		answer = <-answers
	case *FetchRequest:
		answer, err = holder.HandleFetch(request)
	case *StripeTermsRequest:
		answer, _, err = holder.HandleStripeTerms(request)
	default:
		err = fmt.Errorf("request has the unexpected type %T", request)
	}
	if err != nil {
		return err
	}
	return codec.Decode(codec.Encode(answer), reply)
}

func (c *memoryCluster) submitCommand(_ context.Context, _ string, command register.Command) register.Status {
	c.chosen.Ballot.Time += 2 // This exceeds a proposal that was only accepted.
	status := c.chosen.State.Apply(&command).Status
	c.mergeRecord(register.Record{Committed: c.chosen}, isAnyNode)
	return status
}

func isAnyNode(placement.NodeID) bool { return true }

func (c *memoryCluster) mergeRecord(record register.Record, isReceiver func(placement.NodeID) bool) {
	record.Path = testPath
	for node, holder := range c.holders {
		if isReceiver(node) {
			assert.NoError(c.t, holder.Replica.MergeRecord(&record))
		}
	}
}

// storeWrite gives the homes the items of a successor of c.chosen, and returns its proposal. The fence
// stands for the decision of the put, by which a later state makes these items obsolete.
func (c *memoryCluster) storeWrite(age time.Duration) *register.Proposal {
	value := register.Value{
		Version: c.chosen.State.Version + 1, CreatedAt: convertTime(time.Now().Add(-age)),
		Locations: register.GetHomeLocations(c.layout.Primaries),
	}
	value.WriteID[0] = byte(value.Version)
	split, err := c.format.SplitSecret(seedtest.GetStream(c.t), testPath, value.WriteID, c.secret)
	require.NoError(c.t, err)
	for stripe := range placement.StripeCount {
		for slot := range sharing.AllSlots.All() {
			header := register.ItemHeader{Key: c.layout.Key, WriteID: value.WriteID, Birth: value.CreatedAt, Stripe: uint8(stripe), Slot: slot}
			item := &register.Item{ItemHeader: header, Digests: split.Digests[stripe], Data: split.Items[stripe][slot]}
			require.NoError(c.t, c.getReplica(stripe, int(slot)).AddRebuiltItem(item))
		}
	}
	return &register.Proposal{Ballot: register.Ballot{Time: c.chosen.Ballot.Time + 1}, State: register.State{Value: value, Fence: value.CreatedAt}}
}

// commitWrite returns the ID of a new chosen write, of which the nodes that isReceiver accepts learn.
func (c *memoryCluster) commitWrite(age time.Duration, isReceiver func(placement.NodeID) bool) sharing.WriteID {
	c.chosen = *c.storeWrite(age)
	c.mergeRecord(register.Record{Committed: c.chosen}, isReceiver)
	return c.chosen.State.WriteID
}

func (c *memoryCluster) getReplica(stripe, position int) *replica.Replica {
	return c.holders[c.layout.GetNode(stripe, position)].Replica
}

// stopMembers makes the last memberCount members of the group of stripe unreachable.
func (c *memoryCluster) stopMembers(stripe, memberCount int) {
	for index := range memberCount {
		delete(c.holders, c.layout.GetNode(stripe, placement.GroupSize-1-index))
	}
}

// runPass refreshes the exposed writes, and those that are older than one hour.
func (c *memoryCluster) runPass() *Report {
	p := c.newPass()
	p.runPass(c.t.Context())
	return &p.report
}

func (c *memoryCluster) newPass() *pass {
	return &pass{
		Options: &Options{SecretsPerSecond: 1, MaxAge: time.Hour}, getDealer: func() *Dealer { return c.dealer },
		throttle: bulk.NewThrottle(bulk.Limits{Concurrency: 1}), startTime: time.Now(), retryTimeout: time.Millisecond,
	}
}
