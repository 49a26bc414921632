package replica_test

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/core/register"
	"github.com/wayward-custody/sharevault/internal/storage/replica"
	"github.com/wayward-custody/sharevault/internal/storage/store"
)

func TestScanClassifiesEachItemThatIsNotCurrentAndReadsFewRecords(t *testing.T) {
	const secretCount = 2000
	f := newReadFixture(t)
	for number := range secretCount {
		f.commitVersion(fmt.Sprint("p", number), 1)
		f.addItem(fmt.Sprint("p", number), 1, 1)
	}
	f.addItem("undecided", 1, 2)
	f.commitVersion("p0", 2) // The process ends before it erases version 1.
	f.addItem("p0", 2, 1)
	// A writer makes the record of its own path name the undecided write of another.
	f.addItem("victim", 1, 2)
	thief := register.Value{Version: 1, WriteID: getTestWriteID("victim", 1)}
	thief.Locations = register.GetHomeLocations(f.Map.GetPrimaries(f.Map.HashPath("thief")))
	proposal := register.Proposal{Ballot: register.Ballot{Time: 1}, State: register.State{Value: thief}}
	require.NoError(t, f.MergeRecord(&register.Record{Path: "thief", Committed: proposal}))

	var readCount atomic.Int64
	options := f.Options
	options.Storage = observedStorage{f.Storage, func(store.Table) { readCount.Add(1) }}
	restarted, err := replica.Open(options)
	require.NoError(t, err)
	_, err = restarted.ScanItems(t.Context())
	require.NoError(t, err)
	require.Less(t, readCount.Load(), int64(secretCount/10))
	require.True(t, restarted.HasUndecidedItem(f.Map.HashPath("undecided"), 0))
	require.True(t, restarted.HasUndecidedItem(f.Map.HashPath("victim"), 0))
	f.now += time.Minute
	restarted.Sweep(0)
	require.False(t, restarted.HasItem(getTestWriteID("p0", 1)))
	require.Equal(t, secretCount+2, f.Storage.Count(replica.TableItems))
}

func TestResumedErasuresNeedACompleteDiskAndKeepUndecodableItems(t *testing.T) {
	for _, isComplete := range []bool{false, true} {
		f := newReadFixture(t)
		f.commitVersion("ended", 1)
		f.addItem("ended", 1, 1)
		f.commitVersion("ended", 2) // The process ends before it erases version 1.
		f.addItem("ended", 2, 1)
		f.addItem("undecided", 1, 2)
		require.NoError(t, f.Storage.Put(replica.TableItems, store.ID{1}, []byte("undecodable")))
		require.NoError(t, f.SetComplete(isComplete))

		restarted, err := replica.Open(f.Options)
		require.NoError(t, err)
		require.NoError(t, restarted.ResumeErasures(t.Context()))
		f.now += time.Minute
		restarted.Sweep(0)
		require.Equal(t, !isComplete, restarted.HasItem(getTestWriteID("ended", 1)))
		require.True(t, restarted.HasItem(getTestWriteID("ended", 2)))

		removedCount, err := restarted.ScanItems(t.Context())
		require.NoError(t, err)
		require.Equal(t, 1, removedCount)
		require.Equal(t, 1, restarted.CountEarlierItems(1), "two scans track the undecided item once")
	}
}
