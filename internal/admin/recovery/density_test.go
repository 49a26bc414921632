package recovery

import (
	"encoding/binary"
	"fmt"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/register"
	"github.com/wayward-custody/sharevault/internal/core/sharing"
	"github.com/wayward-custody/sharevault/internal/security/identity"
	"github.com/wayward-custody/sharevault/internal/security/writerkey"
	"github.com/wayward-custody/sharevault/internal/storage/replica"
	"github.com/wayward-custody/sharevault/internal/storage/replica/replicatest"
	"github.com/wayward-custody/sharevault/internal/storage/store"
	"github.com/wayward-custody/sharevault/internal/tests/seedtest"
)

// createDenseDisks returns 8 disks whose records and items fill one bucket. Each secret equals its path.
func createDenseDisks(t *testing.T) *DiskSet {
	directories, stores := make([]string, 2*placement.SharesPerStripe), make([]*store.Store, 2*placement.SharesPerStripe)
	var nodeKeys identity.NodeKeys
	for index := range stores {
		var err error
		directories[index] = t.TempDir()
		stores[index], err = store.Open(store.Options{Directory: directories[index], NodeKey: nodeKeys.Current})
		require.NoError(t, err)
	}
	writerKeys := writerkey.NewRing()
	for index := range replicatest.BucketKeyCount {
		var key placement.KeyID
		binary.BigEndian.PutUint64(key[2:], uint64(index+1))
		path := fmt.Sprint("accounts/", index)
		record := replicatest.CreateRecord(path, key, [placement.StripeCount]placement.GroupID{0, 1, 2, 3})
		writeID := record.Committed.State.WriteID
		split, err := sharing.SplitSecret(seedtest.GetStream(t), path, writeID, writerKeys.SealValue(path, writeID, []byte(path)))
		require.NoError(t, err)
		for diskIndex, storage := range stores {
			stripe, slot := diskIndex/placement.SharesPerStripe, diskIndex%placement.SharesPerStripe
			header := register.ItemHeader{Key: key, WriteID: writeID, Stripe: uint8(stripe), Slot: sharing.Slot(slot)}
			item := &register.Item{ItemHeader: header, Digests: split.Digests[stripe], Data: split.Items[stripe][slot]}
			require.NoError(t, storage.Put(replica.TableRecords, store.ID(key), codec.Encode(record)))
			require.NoError(t, storage.Put(replica.TableItems, store.ID(writeID), codec.Encode(item)))
		}
	}
	for _, storage := range stores {
		require.NoError(t, storage.Sync(t.Context()))
		require.NoError(t, storage.Close())
	}
	disks, err := OpenDisks(directories, []Key{{NodeKeys: nodeKeys}}, nil)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, disks.Close()) })
	disks.WriterKeys = writerKeys
	return disks
}

func TestRecoveryAtTheDensityOf400MillionSecrets(t *testing.T) {
	disks := createDenseDisks(t)
	var mutex sync.Mutex
	visitCounts := map[string]int{}
	require.NoError(t, disks.RecoverAll(t.Context(), func(result *Result) error {
		if result.Err != nil || string(result.Secret) != result.Path || result.Warnings != nil {
			return fmt.Errorf("result is %+v, expected its path as the secret", result)
		}
		mutex.Lock()
		defer mutex.Unlock()
		if visitCounts[result.Path]++; visitCounts[result.Path] > 1 {
			return fmt.Errorf("path %s was visited twice", result.Path)
		}
		return nil
	}))
	require.Equal(t, replicatest.BucketKeyCount, len(visitCounts))

	// Without a map, the search for the last key reads the whole bucket.
	lastPath := fmt.Sprint("accounts/", replicatest.BucketKeyCount-1)
	require.Equal(t, lastPath, string(disks.RecoverSecret(t.Context(), lastPath, sharing.WriteID{}).Secret))
}
