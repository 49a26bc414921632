package replica_test

import (
	"fmt"
	mathrand "math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/register"
	"github.com/wayward-custody/sharevault/internal/storage/replica"
)

const testRetention = time.Hour

func newHistoryFixture(t *testing.T) *summaryFixture {
	f := newSummaryFixture(t)
	f.GetWallTime = func() register.Timestamp { return register.Timestamp(f.now.Microseconds()) }
	f.OnCommit = func(placement.KeyID, replica.Stripe, bool) {}
	f.GetEpoch = func() (placement.Epoch, bool) { return placement.Epoch{Number: 1}, true }
	f.MarkReady()
	return f
}

func (f *summaryFixture) getCommittedState(path string) *register.State {
	record, err := f.GetRecord(f.Map.HashPath(path))
	require.NoError(f.t, err)
	return &record.Committed.State
}

// commitRetainingPut commits the next version of path under a limit of 3, after its item if hasItem is true.
func (f *summaryFixture) commitRetainingPut(path string, hasItem bool) {
	key := f.Map.HashPath(path)
	record, err := f.GetRecord(key)
	require.NoError(f.t, err)
	state, birth := &record.Committed.State, record.Committed.Ballot.Time+2
	if hasItem {
		f.addItem(path, state.Version+1, uint64(birth))
	}
	state.Apply(&register.Command{
		Kind: register.CommandPut, WriteID: getTestWriteID(path, state.Version+1), Birth: birth, IssuedAt: f.GetWallTime(),
		Locations: register.GetHomeLocations(f.Map.GetPrimaries(key)),
		Policy:    register.Policy{MaxVersions: 3, Retention: register.Timestamp(testRetention.Microseconds())},
	})
	record.Path, record.Committed.Ballot.Time = path, birth
	require.NoError(f.t, f.MergeRecord(&record))
}

// findPathOfShare returns a path of which the node is the home of a share.
func (f *summaryFixture) findPathOfShare() string {
	for index := 0; ; index++ {
		path := fmt.Sprint("path-", index)
		if placement.GetPositions(f.Map.HashPath(path), 0).FindPosition(0) < placement.SharesPerStripe {
			return path
		}
	}
}

func TestItemsAndSummaryFollowTheRetainedVersions(t *testing.T) {
	f, random := newHistoryFixture(t), mathrand.New(mathrand.NewPCG(3, 4)) //nolint:gosec // The sequence must be reproducible.
	for step := range 600 {
		path := fmt.Sprint("path-", random.IntN(8))
		key, state := f.Map.HashPath(path), f.getCommittedState(path)
		switch version := state.Version - uint64(random.IntN(3)); {
		case state.FindVersion(version) == nil || step%2 == 0:
			f.commitRetainingPut(path, random.IntN(2) == 0)
		case step%7 == 0:
			f.commitCommand(path, register.Command{
				Kind: register.CommandDelete, Deletion: register.DeletionDestroyed, Versions: []uint64{version},
			})
		case step%3 == 0:
			require.NoError(t, f.RemoveItem(key, getTestWriteID(path, version)))
		case state.FindVersion(version).HasSecret():
			f.addItem(path, version, 1)
		}
		state = f.getCommittedState(path)
		hadItem := map[uint64]bool{}
		for value := range state.AllWrites() {
			hadItem[value.Version] = f.HasItem(value.WriteID)
		}
		f.now += 3 * time.Second
		f.confirmDepartures()

		isHome, isIrregular := placement.GetPositions(key, 0).FindPosition(0) < placement.SlotsPerStripe, false
		for version := range state.Version + 1 {
			hasItem, isKept := hadItem[version]
			require.Equal(t, hasItem, f.HasItem(getTestWriteID(path, version)), "step %d, version %d", step, version)
			isIrregular = isIrregular || isKept && isHome != hasItem
		}
		require.Equal(t, isIrregular, getSummary(f.Replica, key).Irregular != 0, "step %d", step)
		require.Len(t, f.ListStripes(key), len(hadItem))
		if step%50 == 0 {
			reopened, err := replica.Open(f.Options)
			require.NoError(t, err)
			require.Equal(t, getSummary(f.Replica, key), getSummary(reopened, key), "step %d", step)
		}
	}
}

func TestReadWithoutHistoryRightGetsNoReplacedShare(t *testing.T) {
	f := newHistoryFixture(t)
	path := f.findPathOfShare()
	hasShare := func(version uint64, mayReadHistory bool) bool {
		return len(f.HandleRead(&register.ReadRequest{
			Key: f.Map.HashPath(path), WriteID: getTestWriteID(path, version), MayReadHistory: mayReadHistory,
		}).Shares) > 0
	}
	for range 3 {
		f.commitRetainingPut(path, true)
	}
	require.True(t, hasShare(2, false), "a reader that chose the version just before its replacement")
	f.now += 3 * time.Second
	require.False(t, hasShare(2, false))
	require.True(t, hasShare(2, true))
	require.True(t, hasShare(3, false))
	f.commitRetainingPut(path, true)
	require.True(t, f.HasItem(getTestWriteID(path, 1)))
	require.False(t, hasShare(1, false), "an evicted version that awaits its erasure")
	f.addItem(path, 5, 1000)
	require.True(t, hasShare(5, false), "a write whose commit the node lacks")
}

func TestSweepReportsEachExpiredVersionOnce(t *testing.T) {
	const pathCount = 300
	f := newHistoryFixture(t)
	for range 3 {
		f.now += time.Second
		for index := range pathCount {
			f.commitRetainingPut(fmt.Sprint("path-", index), true)
		}
	}
	reopened, err := replica.Open(f.Options)
	require.NoError(t, err)
	f.Replica = reopened
	f.MarkReady()
	f.now = testRetention
	resolutions, _ := f.Sweep(pathCount)
	require.Empty(t, resolutions)
	expiryCount := 0
	for range 10 {
		f.now += 30 * time.Second
		resolutions, _ = f.Sweep(pathCount / 2)
		for _, resolution := range resolutions {
			f.commitCommand(resolution.Path, resolution.Command)
			expiryCount++
		}
	}
	require.Equal(t, 2*pathCount, expiryCount)
	for index := range pathCount {
		for version := uint64(1); version <= 3; version++ {
			require.Equal(t, version == 3, f.HasItem(getTestWriteID(fmt.Sprint("path-", index), version)))
		}
	}
}
