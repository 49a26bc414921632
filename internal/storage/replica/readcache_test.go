package replica_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/register"
	"github.com/wayward-custody/sharevault/internal/core/sharing"
	"github.com/wayward-custody/sharevault/internal/storage/replica"
	"github.com/wayward-custody/sharevault/internal/storage/store"
)

// observedStorage calls onRead after each read.
type observedStorage struct {
	replica.Storage
	onRead func(table store.Table)
}

func (s observedStorage) Read(table store.Table, id store.ID, options store.ReadOptions) ([]byte, error) {
	defer s.onRead(table)
	return s.Storage.Read(table, id, options)
}

func newReadFixture(t *testing.T) *summaryFixture {
	f := newSummaryFixture(t)
	f.OnCommit = func(placement.KeyID, replica.Stripe, bool) {}
	f.GetEpoch = func() (placement.Epoch, bool) { return placement.Epoch{Number: 1}, true }
	f.MarkReady()
	return f
}

// findSharePath returns a path of which the fixture's node is the home of a share.
func (f *summaryFixture) findSharePath() string {
	for number := 0; ; number++ {
		path := fmt.Sprint(number)
		if placement.GetPositions(f.Map.HashPath(path), 0).FindPosition(0) < placement.SharesPerStripe {
			return path
		}
	}
}

// requireStoredAnswer compares a plain read with one that bypasses the read cache.
func (f *summaryFixture) requireStoredAnswer(path string) {
	f.t.Helper()
	key := f.Map.HashPath(path)
	expected := f.HandleRead(&register.ReadRequest{Key: key, Degraded: new(register.DegradedOrder)})
	require.True(f.t, f.ServeCachedRead(&register.ReadRequest{Key: key}, func(actual *register.ReadReply) {
		require.Equal(f.t, expected.Shares, actual.Shares)
		require.Equal(f.t, codec.Encode(expected), codec.Encode(actual))
	}))
}

func TestReadCacheAgreesWithTheStore(t *testing.T) {
	f, random := newReadFixture(t), rand.New(rand.NewPCG(1, 1))
	versions := map[string]uint64{}
	for range 5000 {
		path := fmt.Sprint(random.IntN(12))
		key, version := f.Map.HashPath(path), versions[path]
		next := register.Ballot{Time: register.Timestamp(version + 1)}
		switch random.IntN(8) {
		case 0:
			versions[path]++
			f.commitVersion(path, version+1)
		case 1, 2:
			f.addItem(path, version+uint64(random.IntN(2)), 2)
		case 3:
			require.NoError(t, f.RemoveItem(key, getTestWriteID(path, version)))
		case 4:
			f.HandlePrepare(&register.PrepareRequest{Path: path, Ballot: next}, func(*register.Vote) {})
		case 5:
			require.NoError(t, f.HandleWithdraw(&register.WithdrawNotice{Path: path, Ballot: next}))
		case 6:
			name := sharing.WriteName{Key: key, WriteID: getTestWriteID(path, version)}
			f.FinishDeparture(replica.Departure{WriteName: name}, true)
		default:
			f.now += time.Second
			f.Sweep(0)
		}
		f.requireStoredAnswer(path)
		f.requireStoredAnswer(fmt.Sprint(random.IntN(12)))
	}
}

func TestRepeatedReadUsesNoStore(t *testing.T) {
	f := newReadFixture(t)
	path := f.findSharePath()
	f.commitVersion(path, 1)
	f.addItem(path, 1, 1)
	f.requireStoredAnswer(path)
	f.Storage = observedStorage{f.Storage, func(table store.Table) { t.Errorf("table %d is read", table) }}
	require.Len(t, f.HandleRead(&register.ReadRequest{Key: f.Map.HashPath(path)}).Shares, 1)
}

func TestReadThatACommitOvertakesIsNotCached(t *testing.T) {
	f := newReadFixture(t)
	path, storage := f.findSharePath(), f.Storage
	f.commitVersion(path, 1)
	f.addItem(path, 1, 1)
	f.Storage = observedStorage{storage, func(table store.Table) {
		if table == replica.TableItems {
			f.Storage = storage
			f.commitVersion(path, 2)
		}
	}}
	request := &register.ReadRequest{Key: f.Map.HashPath(path)}
	require.EqualValues(t, 1, f.HandleRead(request).Committed.Version)
	require.EqualValues(t, 2, f.HandleRead(request).Committed.Version)
}
