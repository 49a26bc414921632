package replica_test

import (
	"crypto/sha256"
	"fmt"
	mathrand "math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/register"
	"github.com/wayward-custody/sharevault/internal/core/sharing"
	"github.com/wayward-custody/sharevault/internal/storage/replica"
	"github.com/wayward-custody/sharevault/internal/storage/store"
	"github.com/wayward-custody/sharevault/internal/storage/store/storetest"
	"github.com/wayward-custody/sharevault/internal/tests/seedtest"
)

type plaintextCipher struct{}

func (plaintextCipher) SealPiece(_, plaintext []byte) ([]byte, error)  { return plaintext, nil }
func (plaintextCipher) OpenPiece(_, ciphertext []byte) ([]byte, error) { return ciphertext, nil }

// summaryFixture is member 0 of group 0 in a cluster of 4 groups.
type summaryFixture struct {
	*replica.Replica
	t   *testing.T
	now time.Duration
}

func newSummaryFixture(t *testing.T) *summaryFixture {
	clusterMap, err := placement.NewMap(make([]byte, placement.SaltSize), make([]placement.Site, 4), []placement.Group{{Site: 0}, {Site: 1}, {Site: 2}, {Site: 3}})
	require.NoError(t, err)
	storage, err := store.Open(store.Options{Directory: t.TempDir(), FS: storetest.NewFS()})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, storage.Close()) })
	f := &summaryFixture{t: t}
	f.Replica, err = replica.Open(replica.Options{
		Map: placement.NewLiveMap(clusterMap), Storage: storage, Pieces: plaintextCipher{}, GetTime: func() time.Duration { return f.now },
	})
	require.NoError(t, err)
	return f
}

func getTestWriteID(path string, version uint64) sharing.WriteID {
	digest := sha256.Sum256(fmt.Appendf(nil, "%s %d", path, version))
	return sharing.WriteID(digest[:])
}

func (f *summaryFixture) commitVersion(path string, version uint64, spares ...sharing.SlotSet) {
	primaries := f.Map.GetPrimaries(f.Map.HashPath(path))
	state := register.State{Value: register.Value{Version: version, WriteID: getTestWriteID(path, version), Locations: register.GetHomeLocations(primaries)}}
	for stripe := range state.Locations {
		copy(state.Locations[stripe].PrimarySpares[:], spares)
	}
	state.Fence = 1 // An item with this birth is obsolete unless it is current.
	proposal := register.Proposal{Ballot: register.Ballot{Time: register.Timestamp(version)}, State: state}
	require.NoError(f.t, f.MergeRecord(&register.Record{Path: path, Committed: proposal}))
}

func (f *summaryFixture) addItem(path string, version, birth uint64) {
	key, writeID := f.Map.HashPath(path), getTestWriteID(path, version)
	stripe, _ := f.Map.FindStripe(key, 0)
	slot := sharing.Slot(placement.GetPositions(key, 0).FindPosition(0) % placement.SlotsPerStripe)
	split, err := sharing.SplitSecret(seedtest.GetStream(f.t), path, writeID, []byte("secret"))
	require.NoError(f.t, err)
	if !f.HasItem(writeID) {
		require.NoError(f.t, f.AddVerifiedItem(&register.Item{
			ItemHeader: register.ItemHeader{Key: key, WriteID: writeID, Birth: register.Timestamp(birth), Stripe: uint8(stripe), Slot: slot},
			Digests:    split.Digests[stripe], Data: split.Items[stripe][slot],
		}, ""))
	}
}

func getSummary(r *replica.Replica, key placement.KeyID) replica.SectionSummary {
	return r.GetRangeSummary(key.GetRange())[replica.GetSectionInRange(key)]
}

func TestSummaryFollowsCommitsItemsAndBindings(t *testing.T) {
	f, random := newSummaryFixture(t), mathrand.New(mathrand.NewPCG(1, 2)) //nolint:gosec // The sequence must be reproducible.
	versions := map[string]uint64{}
	for step := range 2000 {
		path := fmt.Sprint("path-", random.IntN(20))
		key, version := f.Map.HashPath(path), max(versions[path], 1)
		f.commitVersion(path, version)
		switch random.IntN(5) {
		case 0:
			f.addItem(path, version+1, 2)
			fallthrough
		case 1:
			version++
			f.commitVersion(path, version)
		case 2:
			f.addItem(path, version, 2)
		case 3:
			require.NoError(t, f.RemoveItem(key, getTestWriteID(path, version)))
		case 4:
			_, err := f.MergeBindings(sharing.WriteName{Key: key, WriteID: getTestWriteID(path, version)},
				replica.Bindings{{Incarnation: 1, Slots: 1 << random.IntN(2)}}, replica.SpareIncarnations{})
			require.NoError(t, err)
			require.NoError(t, f.SaveBindings())
		}
		versions[path], f.now = version, f.now+time.Minute
		f.confirmDepartures()

		writeID, summary := getTestWriteID(path, version), getSummary(f.Replica, key)
		isHome := placement.GetPositions(key, 0).FindPosition(0) < placement.SlotsPerStripe
		isIrregular, hasBindings := isHome != f.HasItem(writeID), f.GetBindings(writeID) != replica.Bindings{}
		if (summary.Irregular != 0) != isIrregular || (summary.Bindings != 0) != hasBindings {
			t.Fatalf("step %d: summary is %+v, expected an irregular key: %v, and bindings: %v", step, summary, isIrregular, hasBindings)
		}
		if step%100 == 0 {
			reopened, err := replica.Open(f.Options)
			require.NoError(t, err)
			for path := range versions {
				if key := f.Map.HashPath(path); getSummary(reopened, key) != getSummary(f.Replica, key) {
					t.Fatalf("step %d: summary of %s is %+v after Open, expected %+v", step, path, getSummary(reopened, key), getSummary(f.Replica, key))
				}
			}
		}
	}
}

func TestOnlyACurrentItemWithoutWriterSparesIsOrdinary(t *testing.T) {
	f := newSummaryFixture(t)
	key := f.Map.HashPath("a")
	verifyItem := func(description string, version uint64, expected bool) {
		t.Helper()
		require.Equal(t, expected, f.HasOrdinaryItem(key, getTestWriteID("a", version)), description)
	}
	sweepAfter := func(duration time.Duration) {
		f.now += duration
		f.Sweep(0)
	}
	f.commitVersion("a", 1)
	f.addItem("a", 1, 2)
	verifyItem("before the scan", 1, false)
	_, err := f.ScanItems(t.Context())
	require.NoError(t, err)
	verifyItem("current", 1, true)
	verifyItem("absent", 2, false)

	f.addItem("a", 9, 1)
	sweepAfter(time.Second)
	verifyItem("fenced", 9, false)
	sweepAfter(time.Minute)
	verifyItem("current after an erasure", 1, true)

	f.addItem("a", 2, 2)
	sweepAfter(time.Minute)
	verifyItem("undecided", 2, false)
	f.commitVersion("a", 2, 1<<3)
	sweepAfter(time.Minute)
	verifyItem("with a writer's spare", 2, false)
	f.Replica, err = replica.Open(f.Options)
	require.NoError(t, err)
	_, err = f.ScanItems(t.Context())
	require.NoError(t, err)
	verifyItem("with a writer's spare after a restart", 2, false)

	f.commitVersion("a", 3)
	f.addItem("a", 3, 2)
	sweepAfter(time.Second)
	verifyItem("superseded", 2, false)
	f.confirmDepartures()
	verifyItem("current again", 3, true)
}
