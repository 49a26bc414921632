package repair

import (
	"crypto/rand"
	"errors"
	"testing"
	"time"

	"sharevault/internal/placement"
	"sharevault/internal/register"
	"sharevault/internal/replica"
	"sharevault/internal/sharing"
	"sharevault/internal/store"
	"sharevault/internal/store/storetest"
)

// The status page's lower bound would otherwise count such a stripe as whole.
func TestStripeWithoutAnInventoryCountsAsLackingEveryShare(t *testing.T) {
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
		Map: liveMap, Replica: records, Random: rand.Reader, GetView: func() *View { return view },
		IsReachable: func(placement.NodeID) bool { return false }, RunAll: func(int, func(int)) {},
	})
	var pending queue
	pending.addKey(&agent.InspectStripes(t.Context(), view, []placement.KeyID{layout.Key})[0])
	pending.addKey(&Finding{Key: layout.Key, MissingShareCount: 1})
	if counts := pending.getBacklog().CountsByMissingShares; counts != [...]int{0, 0, 0, 0, 1} {
		t.Errorf("stripes by missing shares are %v, expected one that lacks 4", counts)
	}
}
