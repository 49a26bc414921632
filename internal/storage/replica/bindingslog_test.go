package replica_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/sharing"
	"github.com/wayward-custody/sharevault/internal/storage/replica"
	"github.com/wayward-custody/sharevault/internal/storage/store"
)

// bindingsFixture compares the bindings of a replica with a map.
type bindingsFixture struct {
	*summaryFixture
	expected map[sharing.WriteID]replica.Bindings
	versions map[string]uint64
}

func newBindingsFixture(t *testing.T) *bindingsFixture {
	return &bindingsFixture{newSummaryFixture(t), map[sharing.WriteID]replica.Bindings{}, map[string]uint64{}}
}

func (f *bindingsFixture) overwriteSecret(path string) {
	delete(f.expected, getTestWriteID(path, f.versions[path]))
	f.versions[path]++
	f.commitVersion(path, f.versions[path])
}

func (f *bindingsFixture) eraseRetiredWrites() {
	f.now += time.Minute
	f.Sweep(0)
}

func (f *bindingsFixture) addBinding(path string, spare int, incarnation placement.Incarnation) {
	name := sharing.WriteName{Key: f.Map.HashPath(path), WriteID: getTestWriteID(path, f.versions[path])}
	var bindings replica.Bindings
	bindings[spare] = replica.Binding{Incarnation: incarnation, Slots: 1 << (incarnation % placement.SlotsPerStripe)}
	_, err := f.MergeBindings(name, bindings, replica.SpareIncarnations{})
	require.NoError(f.t, err)
	f.expected[name.WriteID] = f.expected[name.WriteID].Merge(bindings, replica.SpareIncarnations{})
}

// verifyBindings checks the replica, and returns another that it has opened on the same store.
func (f *bindingsFixture) verifyBindings() (reopened *replica.Replica) {
	f.t.Helper()
	reopened, err := replica.Open(f.Options)
	require.NoError(f.t, err)
	for _, r := range []*replica.Replica{f.Replica, reopened} {
		listed := map[sharing.WriteID]replica.Bindings{}
		for index := range replica.BindingShardCount {
			for _, entry := range r.ListBindings(nil, index) {
				listed[entry.WriteID] = r.GetBindings(entry.WriteID)
				require.Equal(f.t, entry.Bindings, listed[entry.WriteID])
			}
		}
		require.Equal(f.t, f.expected, listed)
		require.Equal(f.t, len(f.expected), r.CountBindings())
	}
	return reopened
}

func (f *bindingsFixture) compactBindings() error {
	return f.CompactBindings(func() error { return nil })
}

// saveThreeRecords closes the lease, and saves the records 0 to 2 with one binding each.
func (f *bindingsFixture) saveThreeRecords() {
	require.NoError(f.t, f.MergeLeases(replica.Leases{{{Number: 5}}}, 0))
	require.NoError(f.t, f.SetClosedLease(5))
	for _, path := range []string{"a", "b", "c"} {
		f.overwriteSecret(path)
		f.addBinding(path, 0, 1)
		require.NoError(f.t, f.SaveBindings())
	}
}

func getLogID(number byte) store.ID {
	return store.ID(append([]byte{number, 7: 0}, "bindings"...))
}

func TestBindingsSurviveRestartsAndTheirLogStaysSmall(t *testing.T) {
	f, random := newBindingsFixture(t), rand.New(rand.NewPCG(1, 2)) //nolint:gosec // The sequence must be reproducible.
	incarnations := []placement.Incarnation{1, 2, 510, 511, 512, 1<<32 - 1}
	const pathCount = 400
	for round := range 3000 {
		for range 4 {
			// The table first grows, and then shrinks.
			if path := fmt.Sprint("p", random.IntN(pathCount)); f.versions[path] == 0 || random.IntN(3000) < round {
				f.overwriteSecret(path)
			} else {
				f.addBinding(path, random.IntN(placement.SpareCount), incarnations[random.IntN(len(incarnations))])
			}
		}
		f.eraseRetiredWrites()
		require.NoError(t, f.compactBindings())
		require.Less(t, f.Storage.Count(replica.TableBindings), 1500)
		if round%200 == 0 {
			f.Replica = f.verifyBindings()
		}
	}
}

// limitedStorage fails once remainingCount changes have succeeded.
type limitedStorage struct {
	replica.Storage
	remainingCount int
}

func (s *limitedStorage) Put(table store.Table, id store.ID, value []byte) error {
	if s.remainingCount--; s.remainingCount < 0 {
		return store.ErrFull
	}
	return s.Storage.Put(table, id, value)
}

func (s *limitedStorage) Delete(table store.Table, id store.ID) error {
	if s.remainingCount--; s.remainingCount < 0 {
		return store.ErrFull
	}
	return s.Storage.Delete(table, id)
}

func TestRecordsOfSingleBindingsMigrateAcrossAnyCrash(t *testing.T) {
	for changeCount, isMigrated := 0, false; !isMigrated; changeCount++ {
		f := newBindingsFixture(t)
		for _, path := range []string{"a", "b", "c"} {
			f.overwriteSecret(path)
			writeID, bindings := getTestWriteID(path, 1), replica.Bindings{{Incarnation: 1, Slots: 4}}
			require.NoError(t, f.Storage.Put(replica.TableBindings, store.ID(writeID), codec.Encode(&bindings)))
			f.expected[writeID] = bindings
		}
		var err error
		f.Replica, err = replica.Open(f.Options)
		require.NoError(t, err)
		f.addBinding("a", 1, 3)
		f.overwriteSecret("b")
		f.eraseRetiredWrites()

		storage := f.Storage
		f.Storage = &limitedStorage{storage, changeCount}
		isMigrated = f.compactBindings() == nil
		f.Storage = storage
		f.Replica = f.verifyBindings()
		require.NoError(t, f.compactBindings())
		require.False(t, storage.Has(replica.TableBindings, store.ID(getTestWriteID("c", 1))))
		f.verifyBindings()
	}
}

// Copies that began again at each attempt would fill a disk whose syncs are too slow for the timeout.
func TestInterruptedCompactionOfBindingsContinues(t *testing.T) {
	const writeCount = 20_000
	f, bindings := newBindingsFixture(t), replica.Bindings{{Incarnation: 1, Slots: 4}}
	for index := range writeCount {
		writeID := sharing.WriteID{byte(index), byte(index >> 8)}
		require.NoError(t, f.Storage.Put(replica.TableBindings, store.ID(writeID), codec.Encode(&bindings)))
		f.expected[writeID] = bindings
	}
	var err error
	f.Replica, err = replica.Open(f.Options)
	require.NoError(t, err)
	for attempt := 0; f.CompactBindings(func() error { return context.DeadlineExceeded }) != nil; attempt++ {
		require.Less(t, attempt, 20)
	}
	require.Less(t, f.Storage.Count(replica.TableBindings), 30)
	f.verifyBindings()
}

func TestBindingsThatTheStoreRefusedAreSavedLater(t *testing.T) {
	f := newBindingsFixture(t)
	f.overwriteSecret("a")
	f.addBinding("a", 0, 1)
	storage := f.Storage
	f.Storage = &limitedStorage{Storage: storage}
	for range 2 {
		require.ErrorIs(t, f.SaveBindings(), store.ErrFull)
	}
	f.Storage = storage
	require.NoError(t, f.SaveBindings())
	f.verifyBindings()
}

func TestLostRecordOfBindingsReopensTheLeaseUntilItIsRewrittenAndClosed(t *testing.T) {
	f := newBindingsFixture(t)
	f.saveThreeRecords()
	require.NoError(t, f.Storage.Delete(replica.TableBindings, getLogID(1)))
	reopened, err := replica.Open(f.Options)
	require.NoError(t, err)
	_, isClosed := reopened.GetOwnLease()
	require.False(t, isClosed)

	require.NoError(t, f.compactBindings())
	require.NoError(t, reopened.SetClosedLease(5))
	_, isClosed = f.verifyBindings().GetOwnLease()
	require.True(t, isClosed)
}

// A scrub deletes a damaged record.
func TestLossOfTheFirstOrLastRecordOfBindingsOpensTheLease(t *testing.T) {
	for _, lostNumber := range []byte{0, 2} {
		f := newBindingsFixture(t)
		f.saveThreeRecords()
		require.NoError(t, f.Storage.Delete(replica.TableBindings, getLogID(lostNumber)))
		reopened, err := replica.Open(f.Options)
		require.NoError(t, err)
		require.Equal(t, 2, reopened.CountBindings())
		_, isClosed := reopened.GetOwnLease()
		require.False(t, isClosed, "without record %d", lostNumber)
	}
}

// corruptingStorage reports the record with corruptID as corrupt while it exists.
type corruptingStorage struct {
	replica.Storage
	corruptID store.ID
}

func (s corruptingStorage) Get(table store.Table, id store.ID) ([]byte, error) {
	if id == s.corruptID && s.Has(table, id) {
		return nil, store.ErrCorrupt
	}
	return s.Storage.Get(table, id)
}

func TestLeaseStaysOpenAcrossRestartsAfterACorruptRecordOfBindings(t *testing.T) {
	for corruptNumber := range byte(3) {
		f := newBindingsFixture(t)
		f.saveThreeRecords()
		options := f.Options
		options.Storage = corruptingStorage{f.Storage, getLogID(corruptNumber)}
		for startIndex := range 3 {
			reopened, err := replica.Open(options)
			require.NoError(t, err)
			require.Equal(t, 2, reopened.CountBindings())
			_, isClosed := reopened.GetOwnLease()
			require.False(t, isClosed, "start %d after the corruption of record %d", startIndex, corruptNumber)
			require.NoError(t, reopened.CompactBindings(func() error { return nil }))
			options.Storage = f.Storage
		}
	}
}

func TestLaterFormatOfBindingsIsRefused(t *testing.T) {
	f := newBindingsFixture(t)
	require.NoError(t, f.Storage.Put(replica.TableBindings, getLogID(0), []byte{2, 0}))
	_, err := replica.Open(f.Options)
	require.ErrorContains(t, err, "format version is 2, expected 1")
}

func TestRestartBeforeAnErasureLeaksNoBindings(t *testing.T) {
	f := newBindingsFixture(t)
	f.saveThreeRecords()
	f.overwriteSecret("b")
	incomplete, err := replica.Open(f.Options)
	require.NoError(t, err)
	require.Equal(t, 3, incomplete.CountBindings(), "an incomplete disk may lack the record")

	require.NoError(t, f.SetComplete(true))
	f.Replica, err = replica.Open(f.Options)
	require.NoError(t, err)
	require.Len(t, f.expected, 2)
	f.verifyBindings()
}
