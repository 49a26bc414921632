package rebuild

import (
	"encoding/binary"
	"errors"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/register"
	"github.com/wayward-custody/sharevault/internal/core/sharing"
	"github.com/wayward-custody/sharevault/internal/redundancy/keyscan"
	"github.com/wayward-custody/sharevault/internal/storage/replica"
	"github.com/wayward-custody/sharevault/internal/tests/seedtest"
)

// denseReplica adds synthetic tombstones to a replica.
type denseReplica struct {
	*memoryReplica
	tombstones map[replica.Bucket][]placement.KeyID
}

func (r denseReplica) ListKeys(bucket replica.Bucket) []placement.KeyID {
	return append(r.memoryReplica.ListKeys(bucket), r.tombstones[bucket]...)
}

func (r denseReplica) GetRecord(key placement.KeyID) (register.Record, error) {
	record, err := r.memoryReplica.GetRecord(key)
	if record.Committed.State.Version == 0 {
		record.Committed.State.Value = register.Value{Version: 1, DeletedAt: 1}
	}
	return record, err
}

// addTombstones adds keyCount keys of key range 0 to the first memberCount members of group.
func (c *memoryCluster) addTombstones(group placement.GroupID, memberCount placement.MemberIndex, keyCount int) {
	tombstones := map[replica.Bucket][]placement.KeyID{}
	for range keyCount {
		var key placement.KeyID
		binary.BigEndian.PutUint64(key[:], seedtest.GetRandom(c.t).Uint64()/placement.RangeCount)
		bucket := replica.Bucket(binary.BigEndian.Uint16(key[:]))
		tombstones[bucket] = append(tombstones[bucket], key)
	}
	for member := range memberCount {
		node := placement.NodeID{Group: group, Member: member}
		c.services[node].Replica = denseReplica{c.replicas[node], tombstones}
	}
}

// writeLostStripes writes secretCount secrets in key range 0, and removes their stripe 0.
func (c *memoryCluster) writeLostStripes(secretCount int) (writes []*write) {
	for number := 0; len(writes) < secretCount; number++ {
		if path := fmt.Sprint(number); c.clusterMap.HashPath(path).GetRange() == 0 {
			w := c.writeSecret(path, 1)
			c.removeItems(w, 0, sharing.AllSlots)
			writes = append(writes, w)
		}
	}
	return writes
}

func TestRebuildAtTheDensityOf400MillionSecrets(t *testing.T) {
	c := newMemoryCluster(t)
	writes := c.writeLostStripes(100)
	c.addTombstones(writes[0].layout.Primaries[0], 4, 400_000_000/placement.RangeCount)
	largestSize := 0
	c.intercept = func(call exchange) error {
		if _, isList := call.request.(*ListRequest); isList && call.reply != nil {
			largestSize = max(largestSize, len(codec.Encode(call.reply)))
		}
		return nil
	}
	report := c.runPass(defaultOptions)
	require.Empty(t, report.UnavailableGroups)
	require.Empty(t, report.LastError)
	require.Equal(t, len(writes)*placement.StripeCount, report.StripeCount)
	require.Equal(t, len(writes), report.RebuiltStripeCount)
	require.Less(t, largestSize, keyscan.MaxPageSize+1024)
	for _, w := range writes {
		require.Equal(t, sharing.AllSlots, c.getStoredSlots(w, 0))
	}
}

func TestPassAsksAFailedNodeAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newMemoryCluster(t)
		group := c.writeLostStripes(20)[0].layout.Primaries[1]
		c.addTombstones(group, 4, 20*keyscan.MaxPageReadCount)
		// The members of one group restart in turn, each during another window of key range 0.
		windowIndexes := map[keyscan.Position]int{}
		r := c.newRunner(defaultOptions)
		c.intercept = func(call exchange) error {
			request, isList := call.request.(*ListRequest)
			if !isList || call.reply != nil || request.GetRangeFraction(0) == 0 || call.receiver.Group != group {
				return nil
			}
			if _, isKnown := windowIndexes[request.Start]; !isKnown {
				windowIndexes[request.Start] = len(windowIndexes)
			}
			if int(call.receiver.Member) == 4+windowIndexes[request.Start]/2 {
				return errors.New("node restarts")
			}
			return nil
		}
		r.runPass(t.Context())
		require.Greater(t, len(windowIndexes), 12)
		require.Empty(t, r.report.UnavailableGroups)
		require.Equal(t, 20, r.report.RebuiltStripeCount)
	})
}

func TestGroupThatMissedOneWindowIsScannedAgain(t *testing.T) {
	c := newMemoryCluster(t)
	c.intercept = func(call exchange) error {
		if request, isList := call.request.(*ListRequest); isList && request.Start == 0 && call.receiver.Group == 2 {
			return errors.New("node restarts")
		}
		return nil
	}
	r := c.newRunner(defaultOptions)
	r.runPass(t.Context())
	require.Equal(t, []placement.GroupID{2}, r.report.UnavailableGroups)
	require.Contains(t, r.startPass(), placement.RangeIndex(0))
}

func TestPassUsesTheLatestMap(t *testing.T) {
	c := newMemoryCluster(t)
	for number := range 20 {
		c.writeSecret(fmt.Sprint(number), 1)
	}
	earlier, err := placement.NewMap(make([]byte, placement.SaltSize), c.clusterMap.Sites[:4], c.clusterMap.Groups[:4])
	require.NoError(t, err)
	liveMap := placement.NewLiveMap(earlier)
	r := newRunner(defaultOptions, liveMap, c.operator, c.createCaller(c.operator.GetPeer()))
	r.runPass(t.Context())
	require.Positive(t, r.report.GetIncompleteCount())
	liveMap.Install(c.clusterMap.CreateSuccessor())
	r.runPass(t.Context())
	require.Empty(t, r.report.IncompleteStripeCounts)
	require.Equal(t, 20*placement.StripeCount, r.report.StripeCount)
}

// In a large cluster, each scan of all keys meets some stripe that local repair is restoring.
func TestLaterPassesScanOnlyIncompleteRanges(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newMemoryCluster(t)
		var writes []*write
		for number := range 10 {
			writes = append(writes, c.writeSecret(fmt.Sprint(number), 1))
		}
		passCount := 0
		options := Options{BytesPerSecond: DefaultBytesPerSecond, StallTimeout: time.Second}
		options.OnProgress = func(report *Report) {
			if report.PassCount > passCount {
				repaired := writes[passCount]
				require.NoError(t, c.replicas[repaired.layout.GetNode(0, 0)].AddRebuiltItem(repaired.getItem(0, 0)))
				passCount = report.PassCount
				c.removeItems(writes[passCount], 0, 1)
			}
		}
		report, err := c.newRunner(options).runPasses(t.Context())
		require.NoError(t, err)
		require.True(t, report.IsWhole)
		require.Equal(t, 2, report.PassCount)
		require.Equal(t, len(writes)*placement.StripeCount, report.StripeCount)
	})
}

func TestRebuildAwaitsAnEarlierWriteThatHasLostAStripe(t *testing.T) {
	c := newMemoryCluster(t)
	w := c.writeSecret("account", 1)
	setUndecided := func(storeTime time.Time, memberCount int) {
		for position := range memberCount {
			c.replicas[w.layout.GetNode(1, position)].undecidedStoreTime = storeTime
		}
	}
	setUndecided(time.Now().Add(time.Hour), placement.SlotsPerStripe)
	require.Zero(t, c.runPass(defaultOptions).GetIncompleteCount(), "a write that began after the run")
	setUndecided(time.Now().Add(-time.Second), 1)
	require.Zero(t, c.runPass(defaultOptions).GetIncompleteCount(), "the claim of one node")

	setUndecided(time.Now().Add(-time.Second), placement.SlotsPerStripe)
	r := c.newRunner(defaultOptions)
	r.runPass(t.Context())
	require.Equal(t, map[Reason]int{ReasonUndecided: placement.StripeCount}, r.report.IncompleteStripeCounts)

	w = c.writeSecret("account", 2)
	c.removeItems(w, 0, sharing.AllSlots)
	setUndecided(time.Time{}, placement.SlotsPerStripe)
	r.runPass(t.Context())
	require.Equal(t, sharing.AllSlots, c.getStoredSlots(w, 0))
}
