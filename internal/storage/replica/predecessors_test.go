package replica_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/core/register"
	"github.com/wayward-custody/sharevault/internal/storage/replica"
)

// confirmDepartures stands for the confirmations of the holders, and runs the erasures that follow.
func (f *summaryFixture) confirmDepartures() {
	f.now += time.Minute
	for _, departure := range f.TakeDepartures() {
		f.FinishDeparture(departure, true)
	}
	f.now += time.Minute
	f.Sweep(0)
}

func TestPreviousVersionStaysUntilItsSuccessorIsVerified(t *testing.T) {
	f := newSummaryFixture(t)
	isKept := func(version uint64) bool {
		f.now += time.Hour
		f.Sweep(0)
		return f.HasItem(getTestWriteID("a", version))
	}
	f.commitVersion("a", 1)
	f.addItem("a", 1, 1)
	f.commitVersion("a", 2)
	require.True(t, isKept(1), "without an item of the successor")

	var err error
	f.Replica, err = replica.Open(f.Options)
	require.NoError(t, err)
	_, err = f.ScanItems(t.Context())
	require.NoError(t, err)
	require.True(t, isKept(1), "after a restart")
	f.confirmDepartures()
	require.False(t, isKept(1), "after the confirmation")

	f.addItem("a", 2, 2)
	f.addItem("a", 3, 2)
	f.commitVersion("a", 3)
	require.False(t, isKept(2), "with an item of the successor")
}

// A ballot has missed the commit of version 2, found it lost, and retained version 1 again.
func TestRestoredPredecessorIsNotErased(t *testing.T) {
	for _, hasSuccessorItem := range []bool{false, true} {
		f := newSummaryFixture(t)
		key := f.Map.HashPath("a")
		getCommitted := func() register.Proposal {
			record, err := f.GetRecord(key)
			require.NoError(t, err)
			return record.Committed
		}
		f.commitVersion("a", 1)
		f.addItem("a", 1, 1)
		first := getCommitted().State.Value
		if hasSuccessorItem {
			f.addItem("a", 2, 1)
		}
		f.commitVersion("a", 2)
		restored := getCommitted()
		restored.Ballot.Time++
		restored.State.IsLost, restored.State.Retained = true, []register.RetainedVersion{{Value: first}}
		require.NoError(t, f.MergeRecord(&register.Record{Path: "a", Committed: restored}))

		f.now += time.Minute
		canceledCount := 0
		for _, departure := range f.TakeDepartures() {
			require.True(t, f.CancelRestoredDeparture(departure))
			canceledCount++
		}
		require.Equal(t, hasSuccessorItem, canceledCount == 0)
		f.confirmDepartures()
		require.True(t, f.HasItem(first.WriteID), "hasSuccessorItem is %t", hasSuccessorItem)
		require.False(t, f.HasItem(restored.State.WriteID), "hasSuccessorItem is %t", hasSuccessorItem)
	}
}

func TestDestroyInterruptsTheBackoffOfADeparture(t *testing.T) {
	f := newSummaryFixture(t)
	countAttempts := func(intervalCount int) (attemptCount int) {
		for range intervalCount {
			f.now += 1001 * time.Millisecond
			for _, departure := range f.TakeDepartures() {
				f.FinishDeparture(departure, false)
				attemptCount++
			}
		}
		return attemptCount
	}
	f.commitVersion("a", 1)
	f.addItem("a", 1, 1)
	f.commitVersion("a", 2)
	require.Equal(t, 6, countAttempts(32))
	require.Zero(t, countAttempts(2))

	record, err := f.GetRecord(f.Map.HashPath("a"))
	require.NoError(t, err)
	record.Committed.Ballot.Time++
	record.Committed.State.DestroyedVersion = 1
	require.NoError(t, f.MergeRecord(&record))
	require.Equal(t, 1, countAttempts(1), "attempts right after the destroy")
	countAttempts(3)
	require.Zero(t, countAttempts(20), "attempts once the backoff applies again")
}
