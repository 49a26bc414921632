package repair

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/base/timing"
	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/protocol"
	"github.com/wayward-custody/sharevault/internal/core/register"
	"github.com/wayward-custody/sharevault/internal/core/sharing"
	"github.com/wayward-custody/sharevault/internal/storage/replica"
	"github.com/wayward-custody/sharevault/internal/storage/store"
	"github.com/wayward-custody/sharevault/internal/storage/store/storetest"
	"github.com/wayward-custody/sharevault/internal/tests/seedtest"
)

// homeFixture is the home of slot 1 of one committed write, with its item.
type homeFixture struct {
	session
	disk   *storetest.FS
	faults *storetest.ReadFaultFS
	store  *store.Store
	item   *register.Item
	name   sharing.WriteName
	// lossCount counts the requests for the repair of the item.
	lossCount int
}

func newHomeFixture(t *testing.T) *homeFixture {
	const path = "a"
	clusterMap, err := placement.NewMap(make([]byte, placement.SaltSize), make([]placement.Site, 4),
		[]placement.Group{{Site: 0}, {Site: 1}, {Site: 2}, {Site: 3}})
	require.NoError(t, err)
	layout, liveMap := clusterMap.GetLayout(clusterMap.HashPath(path)), placement.NewLiveMap(clusterMap)
	f := &homeFixture{disk: storetest.NewFS(), name: sharing.WriteName{Key: layout.Key, WriteID: sharing.WriteID{1}}}
	f.faults = &storetest.ReadFaultFS{FS: f.disk}
	f.store, err = store.Open(store.Options{Directory: "/data", FS: f.faults})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, f.store.Close()) })
	records, err := replica.Open(replica.Options{
		Map: liveMap, Self: layout.GetNode(0, 1), Storage: f.store, GetTime: func() time.Duration { return 0 },
		OnItemLoss: func(placement.KeyID) { f.lossCount++ }, OnRecordLoss: func(error) {},
	})
	require.NoError(t, err)
	split, err := sharing.FormatShamir.SplitSecret(seedtest.GetStream(t), path, f.name.WriteID, make([]byte, 4096))
	require.NoError(t, err)
	value := register.Value{Version: 1, WriteID: f.name.WriteID, Locations: register.GetHomeLocations(layout.Primaries)}
	committed := register.Proposal{Ballot: register.Ballot{Time: 1}, State: register.State{Value: value}}
	require.NoError(t, records.MergeRecord(&register.Record{Path: path, Committed: committed}))
	f.item = &register.Item{
		ItemHeader: register.ItemHeader{Key: layout.Key, WriteID: f.name.WriteID, Slot: 1},
		Digests:    split.Digests[0], Data: split.Items[0][1],
	}
	require.NoError(t, records.AddRebuiltItem(f.item))
	require.NoError(t, f.store.Sync(t.Context()))
	f.view = &View{Epoch: placement.Epoch{Number: 1}, Members: placement.AllMembers, Keys: constantKeys{}}
	f.Agent = NewAgent(Options{
		Map: liveMap, Self: records.Self, Replica: records, Sync: f.store.Sync, Random: seedtest.GetStream(t),
		GetView: func() *View { return f.view }, RunAll: timing.System.RunAll, Runtime: timing.System,
		IsReachable: func(placement.NodeID) bool { return false },
		Call: func(context.Context, placement.NodeID, protocol.Request, codec.Message) error {
			return context.DeadlineExceeded
		},
	})
	return f
}

// corruptItem flips a bit in the middle of the item, which fills most of the log.
func (f *homeFixture) corruptItem() {
	for path := range f.disk.ReadFiles() {
		if strings.HasSuffix(path, ".log") {
			f.disk.FlipBit(path, 2048)
		}
	}
}

func (f *homeFixture) isCopyConfirmed(t *testing.T) bool {
	results, err := f.serveConfirmCopies(t.Context(), []sharing.WriteName{f.name})
	require.NoError(t, err)
	return results[0].isSuccess
}

func TestHomeDoesNotConfirmACorruptItem(t *testing.T) {
	f := newHomeFixture(t)
	require.True(t, f.isCopyConfirmed(t))
	f.corruptItem()
	require.False(t, f.isCopyConfirmed(t))
	require.Equal(t, 1, f.lossCount)
}

func TestRebuildOrderDoesNotSucceedOnACorruptItem(t *testing.T) {
	f := newHomeFixture(t)
	order := Order{Key: f.name.Key, WriteID: f.name.WriteID, Target: Holder{Member: f.Self.Member, Slot: 1}}
	slots, _ := sharing.ChooseHelpers(0, 1, 0b11101, 0)
	for slot := range slots.All() {
		order.Helpers = append(order.Helpers, Holder{Member: placement.GetPositions(order.Key, f.Self.Group)[slot], Slot: slot})
	}
	for _, isIntact := range []bool{true, false} {
		results, err := f.serveRebuild(t.Context(), f.Self.Member, []Order{order})
		require.NoError(t, err)
		require.Equal(t, isIntact, results[0].isSuccess, "no helper answers")
		f.corruptItem()
	}
}

func TestUnreadableItemIsNeitherConfirmedNorErased(t *testing.T) {
	f := newHomeFixture(t)
	f.faults.FailAllReads()
	require.False(t, f.isCopyConfirmed(t))
	removedCount, err := f.Replica.ScanItems(t.Context())
	require.NoError(t, err)
	require.Zero(t, removedCount)
	require.False(t, f.Replica.HasItem(f.name.WriteID))
	require.Equal(t, 1, f.lossCount)
	f.faults.FailReads(nil)
	require.True(t, f.isCopyConfirmed(t))
}

// A ballot erases a put whose holders report too few items, so a transient read error must give no report.
func TestItemCheckReportsOnlyAProvedAbsence(t *testing.T) {
	f := newHomeFixture(t)
	f.Replica.GetEpoch = func() (placement.Epoch, bool) { return f.view.Epoch, true }
	getReport := func(writeID sharing.WriteID) register.ItemReport {
		return *f.Replica.HandleItemCheck(&register.ItemCheckRequest{WriteName: sharing.WriteName{Key: f.name.Key, WriteID: writeID}})
	}
	absent := register.ItemReport{Epoch: f.view.Epoch}
	f.faults.FailAllReads()
	require.Zero(t, getReport(f.name.WriteID), "an unreadable item")
	require.Equal(t, absent, getReport(sharing.WriteID{2}), "an item that was never stored")
	f.faults.FailReads(nil)
	require.Equal(t, register.ItemReport{Epoch: f.view.Epoch, Slots: 1 << f.item.Slot}, getReport(f.name.WriteID))
	f.corruptItem()
	require.Equal(t, absent, getReport(f.name.WriteID), "a corrupt item")
}

func TestRepairReplacesAnUnreadableItem(t *testing.T) {
	f := newHomeFixture(t)
	f.faults.FailReads(func(_ string, start, end int64) bool { return start <= 2048 && 2048 < end })
	require.False(t, f.isCopyConfirmed(t))
	require.NoError(t, f.Replica.AddRebuiltItem(f.item))
	require.NoError(t, f.store.Sync(t.Context()))
	require.True(t, f.Replica.HasItem(f.name.WriteID))
	require.True(t, f.isCopyConfirmed(t))
}

func TestUnreadableBindingsAreNotOverwritten(t *testing.T) {
	f, incarnations := newHomeFixture(t), replica.SpareIncarnations{1, 1, 1}
	expected := replica.Bindings{{Incarnation: 1, Slots: 0b01}}
	_, err := f.Replica.MergeBindings(f.name, expected, incarnations)
	require.NoError(t, err)
	require.NoError(t, f.Replica.SaveBindings())
	require.NoError(t, f.store.Sync(t.Context()))
	f.faults.FailAllReads()
	require.False(t, f.Replica.BindSpare(f.name, 0, 1, incarnations), "a second slot")
	_, err = replica.Open(f.Replica.Options)
	require.ErrorIs(t, err, store.ErrUnreadable)
	f.faults.FailReads(nil)
	reopened, err := replica.Open(f.Replica.Options)
	require.NoError(t, err)
	require.Equal(t, expected, reopened.GetBindings(f.name.WriteID))
}
