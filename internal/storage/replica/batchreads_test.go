package replica_test

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/register"
	"github.com/wayward-custody/sharevault/internal/core/sharing"
	"github.com/wayward-custody/sharevault/internal/storage/replica"
	"github.com/wayward-custody/sharevault/internal/storage/store"
)

func TestBatchReadsEqualSingleReads(t *testing.T) {
	f := newSummaryFixture(t)
	var names []sharing.WriteName
	var keys []placement.KeyID
	for number := range 100 {
		path := fmt.Sprint("path-", number)
		if number%10 != 0 {
			f.commitVersion(path, 1, sharing.SlotSet(number%2))
			f.addItem(path, 1, 2)
		}
		keys = append(keys, f.Map.HashPath(path))
		names = append(names, sharing.WriteName{Key: keys[number], WriteID: getTestWriteID(path, 1)})
	}
	names[1].Key = keys[2] // The item belongs to another key.
	var lostKeys []placement.KeyID
	f.OnItemLoss = func(key placement.KeyID) { lostKeys = append(lostKeys, key) }
	require.NoError(t, f.Storage.Put(replica.TableItems, store.ID(names[3].WriteID), []byte("malformed")))
	require.NoError(t, f.Storage.(*store.Store).Sync(t.Context()))

	items, stripes := map[int]register.Item{}, map[int]replica.Stripe{}
	f.ReadItems(names, func(index int, item *register.Item) {
		items[index] = register.Item{ItemHeader: item.ItemHeader, Digests: item.Digests, Data: bytes.Clone(item.Data)}
	})
	f.ReadStripes(keys, func(index int, held []replica.Stripe) {
		for _, stripe := range held {
			stripes[index] = stripe
		}
	})
	require.Len(t, items, 88)
	require.Len(t, stripes, 90)
	require.Equal(t, keys[3:4], lostKeys)
	for index, name := range names {
		if item, isPresent := f.GetItem(name.Key, name.WriteID); isPresent {
			require.Equal(t, *item, items[index])
		}
		stripe, _ := f.GetStripe(keys[index])
		require.Equal(t, stripe, stripes[index])
	}
}
