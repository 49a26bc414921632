package repair

import (
	"errors"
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

func TestStripeWithoutAnInventoryCountsAsNeitherWholeNorMissing(t *testing.T) {
	clusterMap, mapErr := placement.NewMap(make([]byte, placement.SaltSize), make([]placement.Site, 4), []placement.Group{{Site: 0}, {Site: 1}, {Site: 2}, {Site: 3}})
	storage, err := store.Open(store.Options{Directory: t.TempDir(), FS: storetest.NewFS()})
	if err = errors.Join(mapErr, err); err != nil {
		t.Fatal(err)
	}
	defer storage.Close()
	liveMap, layout := placement.NewLiveMap(clusterMap), clusterMap.GetLayout(clusterMap.HashPath("a"))
	records, err := replica.Open(replica.Options{Map: liveMap, Storage: storage, GetTime: func() time.Duration { return 0 }})
	if err == nil {
		state := register.State{Value: register.Value{Version: 1, WriteID: sharing.WriteID{1}, Locations: register.GetHomeLocations(layout.Primaries)}}
		err = records.MergeRecord(&register.Record{Path: "a", Committed: register.Proposal{Ballot: register.Ballot{Time: 1}, State: state}})
	}
	if err != nil {
		t.Fatal(err)
	}
	view := &View{Epoch: placement.Epoch{Number: 1}, Members: placement.AllMembers}
	agent := NewAgent(Options{
		Map: liveMap, Replica: records, Random: seedtest.GetStream(t), GetView: func() *View { return view },
		IsReachable: func(placement.NodeID) bool { return false }, RunAll: func(int, func(int)) {},
	})
	scheduler := NewScheduler(agent, func() Budget { return Budget{Pace: 1, Limit: 1} }, nil)
	state := &groupState{view: view}
	scheduler.state.Store(state)
	scheduler.scans.latest.Store(&scan{basis: state.getBasis(), isExhausted: true})
	scheduler.scans.synchronized.Store(new(state.getBasis()))
	if scheduler.GetStatistics().IsScanComplete {
		t.Fatal("the scan is complete before an inspection of the pending writes")
	}
	scheduler.pending.inspection.Store(&pendingInspection{epoch: view.Epoch})
	if !scheduler.GetStatistics().IsScanComplete {
		t.Fatal("the scan is incomplete with an empty queue")
	}
	scheduler.queue.addKey(inspectStripe(t.Context(), agent, layout.Key))
	scheduler.queue.addUnconfirmedKey(stripeID{Key: layout.Key})
	// With a complete scan, the status page's lower bound would count the stripe as whole.
	if statistics := scheduler.GetStatistics(); statistics != (Statistics{Backlog: Backlog{UnverifiedCount: 1}}) {
		t.Errorf("statistics are %+v, expected an incomplete scan with one unverified stripe", statistics)
	}
}

func TestUnconfirmedKeyCountsOnceItLacksAnItemOrKeepsFailing(t *testing.T) {
	for name, test := range map[string]struct {
		finding           Finding
		expectedStepCount int
	}{
		"missing item":       {Finding{MissingCount: 1, AwaitingCount: 1}, 1},
		"item on a spare":    {Finding{AwaitingCount: 1}, maxRetryShift + 1},
		"inventory timeouts": {Finding{IsUnverified: true}, maxRetryShift + 1},
	} {
		var pending queue
		pending.addUnconfirmedKey(stripeID{Key: test.finding.Key})
		stepCount := 0
		for now := time.Now(); pending.getBacklog() == (Backlog{UnconfirmedCount: 1}) && stepCount < 100; now = now.Add(time.Hour) {
			stepCount += len(pending.takeKeys(now, 1))
			pending.finishStep(&test.finding, now)
		}
		if backlog := pending.getBacklog(); stepCount != test.expectedStepCount || backlog.StripeCount+backlog.UnverifiedCount != 1 {
			t.Errorf("%s: the backlog is %+v after %d steps, expected one stripe after %d", name, backlog, stepCount, test.expectedStepCount)
		}
	}
}

func TestUndecodableStripeIsUnverifiedInTheNextEpoch(t *testing.T) {
	var pending queue
	finding := &Finding{IsOwned: true, IsUndecodable: true, MissingCount: 7, AwaitingCount: 7, MissingShareCount: 4}
	pending.addKey(finding)
	expected := Backlog{StripeCount: 1, ItemCount: 7, UndecodableCount: 1, CountsByMissingShares: [...]int{4: 1}}
	expected.countsByMissingItems[placement.SlotsPerStripe] = 1
	require.Equal(t, expected, pending.getBacklog())

	pending.expireUndecodableStripes()
	require.Equal(t, Backlog{UnverifiedCount: 1}, pending.getBacklog())
}

func TestUndecodableKeysAreListedInCyclicOrder(t *testing.T) {
	pending := queue{undecodable: map[stripeID]struct{}{}}
	for _, first := range []byte{7, 1, 5, 3} {
		pending.undecodable[stripeID{Key: placement.KeyID{first}}] = struct{}{}
	}
	require.Equal(t, []placement.KeyID{{5}, {7}, {1}}, pending.listUndecodableKeys(placement.KeyID{4}, 3))
	require.Empty(t, pending.listUndecodableKeys(placement.KeyID{4}, 0))
}
