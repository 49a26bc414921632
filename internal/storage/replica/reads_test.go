package replica_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/register"
	"github.com/wayward-custody/sharevault/internal/core/sharing"
	"github.com/wayward-custody/sharevault/internal/storage/replica"
	"github.com/wayward-custody/sharevault/internal/storage/store"
)

// evictedStorage has no value of evictedTable in its page cache.
type evictedStorage struct {
	*store.Store
	evictedTable store.Table
}

func (s *evictedStorage) Read(table store.Table, id store.ID, options store.ReadOptions) ([]byte, error) {
	if options.IsCachedOnly && table == s.evictedTable {
		return nil, store.ErrNotCached
	}
	return s.Store.Read(table, id, options)
}

func TestPageCacheMissIsNeitherAnAnswerNorALoss(t *testing.T) {
	clusterMap, err := placement.NewMap(make([]byte, placement.SaltSize), make([]placement.Site, 4),
		[]placement.Group{{Site: 0}, {Site: 1}, {Site: 2}, {Site: 3}})
	require.NoError(t, err)
	disk, err := store.Open(store.Options{Directory: t.TempDir()})
	require.NoError(t, err)
	defer func() { require.NoError(t, disk.Close()) }()
	key, storage := clusterMap.HashPath("path"), &evictedStorage{Store: disk}
	opened, err := replica.Open(replica.Options{
		Map: placement.NewLiveMap(clusterMap), Self: placement.NodeID{Member: placement.GetPositions(key, 0)[0]}, Storage: storage,
		GetTime:      func() time.Duration { return 0 },
		OnItemLoss:   func(placement.KeyID) { t.Error("replica reported the loss of an item") },
		OnRecordLoss: func(err error) { t.Errorf("replica reported the loss of a record: %v", err) },
	})
	require.NoError(t, err)
	item := &register.Item{ItemHeader: register.ItemHeader{Key: key, WriteID: sharing.WriteID{1}}, Data: []byte("share")}
	item.Digests[0] = sharing.HashItem(item.WriteID, 0, 0, item.Data)
	value := register.Value{Version: 1, WriteID: item.WriteID}
	require.NoError(t, opened.MergeRecord(&register.Record{Path: "path", Committed: register.Proposal{Ballot: register.Ballot{Time: 1}, State: register.State{Value: value}}}))
	opened.MarkReady()
	request := &register.ReadRequest{Key: key}
	require.True(t, opened.HandleRead(request).LacksItem)
	require.NoError(t, opened.AddRebuiltItem(item))
	require.False(t, opened.HandleRead(request).LacksItem)

	for _, storage.evictedTable = range []store.Table{replica.TableRecords, replica.TableItems, replica.TableBindings} {
		request.WriteID = item.WriteID // The read cache would need no page.
		expected := opened.HandleRead(request)
		require.Len(t, expected.Shares, 1)
		require.Equal(t, item.Data, expected.Shares[0].Data)
		isCached := opened.ServeCachedRead(request, func(reply *register.ReadReply) { require.Equal(t, expected, reply) })
		require.Equal(t, storage.evictedTable == replica.TableBindings, isCached, "evicted table %d", storage.evictedTable)
	}
}
