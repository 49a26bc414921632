package store_test

import (
	"math/rand/v2"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/storage/store/storetest"
)

// Writes arrive before, during and after the syncs of others, and across the ends of segments.
func TestWriteWithSlackSurvivesAPowerLossAtItsCallback(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const writeCount, valueSize = 150, 2000
		disk, random := storetest.NewFS(), rand.New(rand.NewPCG(1, 2))
		s := openStore(t, makeOptions(disk))
		disk.SetHook(func(operation storetest.Operation, _ string) error {
			if operation == storetest.OperationSync {
				time.Sleep(3 * time.Millisecond)
			}
			return nil
		})
		var callbacks sync.WaitGroup
		snapshots := make([]*storetest.FS, writeCount)
		for index := range writeCount {
			require.NoError(t, s.Put(0, makeID(index), makeValue(index, valueSize)))
			callbacks.Add(1)
			s.OnDurableWithin(time.Duration(random.IntN(12))*time.Millisecond, func() {
				defer callbacks.Done()
				snapshots[index] = disk.CopyDurableState()
			})
			time.Sleep(time.Duration(random.IntN(5000)) * time.Microsecond)
		}
		callbacks.Wait()
		for index, snapshot := range snapshots {
			restarted := openStore(t, makeOptions(snapshot))
			value, err := restarted.Get(0, makeID(index))
			assert.NoError(t, err, "write %d", index)
			require.Equal(t, makeValue(index, valueSize), value)
			require.NoError(t, restarted.Close())
		}
	})
}
