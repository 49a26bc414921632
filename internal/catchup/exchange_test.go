package catchup

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"sharevault/internal/codec"
	"sharevault/internal/placement"
	"sharevault/internal/protocol"
	"sharevault/internal/register"
	"sharevault/internal/replica"
	"sharevault/internal/store"
	"sharevault/internal/store/storetest"
)

// newTestService returns a member of a 4-site cluster with an empty disk and no epoch.
func newTestService(t testing.TB) *Service {
	clusterMap, mapErr := placement.NewMap(make([]byte, placement.SaltSize), make([]placement.Site, 4), []placement.Group{{Site: 0}, {Site: 1}, {Site: 2}, {Site: 3}})
	storage, err := store.Open(store.Options{Directory: t.TempDir(), FS: storetest.NewFS()})
	if err = errors.Join(mapErr, err); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = storage.Close() })
	liveMap := placement.NewLiveMap(clusterMap)
	records, err := replica.Open(replica.Options{
		Map: liveMap, Storage: storage, GetTime: func() time.Duration { return 0 }, OnRecordLoss: func(err error) { panic(err) },
	})
	if err != nil {
		t.Fatal(err)
	}
	return New(Options{Map: liveMap, Replica: records, GetView: func() *View { return nil }, Sync: func(context.Context) error { return nil }})
}

func TestPullTransfersOnlyTheSectionThatDiffers(t *testing.T) {
	const pathCount = 32
	donor, requester := newTestService(t), newTestService(t)
	var paths []string
	for number := 0; len(paths) < pathCount; number++ {
		if path := fmt.Sprint(number); [2]byte(new(donor.Map.Get().HashPath(path))[:]) == [2]byte{} {
			paths = append(paths, path)
		}
	}
	commitRecord := func(path string, ballotTime register.Timestamp) {
		if err := donor.Replica.MergeRecord(&register.Record{Path: path, Committed: register.Proposal{Ballot: register.Ballot{Time: ballotTime}}}); err != nil {
			t.Fatal(err)
		}
	}
	countPulledRecords := func() (count int) {
		requester.Call = func(ctx context.Context, _ placement.NodeID, request protocol.Request, reply codec.Message) error {
			if compare, isCompare := request.(*CompareRequest); isCompare {
				answer, err := donor.HandleCompare(ctx, placement.NodeID{}, compare)
				return errors.Join(err, codec.Decode(codec.Encode(answer), reply))
			}
			fetch, _ := request.(*FetchRequest)
			answer, err := donor.HandleFetch(fetch)
			count += len(answer.Records)
			return errors.Join(err, codec.Decode(codec.Encode(answer), reply))
		}
		if _, err := requester.pullRecords(t.Context(), placement.NodeID{}, requester.allRanges, replica.ScopeAll, func(DonorStatus) bool { return true }); err != nil {
			t.Fatal(err)
		}
		if requester.Replica.GetBucketDigests(0, replica.ScopeAll) != donor.Replica.GetBucketDigests(0, replica.ScopeAll) {
			t.Fatal("the digests differ after a pull")
		}
		return count
	}
	for _, path := range paths {
		commitRecord(path, 1)
	}
	if count := countPulledRecords(); count != pathCount {
		t.Errorf("an empty replica pulled %d records, expected %d", count, pathCount)
	}
	commitRecord(paths[0], 2)
	if count := countPulledRecords(); count > pathCount/4 {
		t.Errorf("one change moved %d of the bucket's %d records, expected about 1 in %d", count, pathCount, replica.SectionsPerBucket)
	}
}
