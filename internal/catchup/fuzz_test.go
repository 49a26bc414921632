package catchup

import (
	"context"
	"testing"
	"time"

	"sharevault/internal/codec"
	"sharevault/internal/codec/codectest"
	"sharevault/internal/placement"
	"sharevault/internal/register"
	"sharevault/internal/replica"
	"sharevault/internal/store"
	"sharevault/internal/store/storetest"
)

// FuzzMessages also passes each decoded message to the code that uses it.
func FuzzMessages(f *testing.F) {
	clusterMap, err := placement.NewMap(make([]byte, placement.SaltSize), make([]placement.Site, 4), []placement.Group{{Site: 0}, {Site: 1}, {Site: 2}, {Site: 3}})
	if err != nil {
		f.Fatal(err)
	}
	storage, err := store.Open(store.Options{Directory: f.TempDir(), FS: storetest.NewFS()})
	if err != nil {
		f.Fatal(err)
	}
	defer storage.Close()
	records, err := replica.Open(replica.Options{
		Map: placement.NewLiveMap(clusterMap), Storage: storage, GetTime: func() time.Duration { return 0 }, OnRecordLoss: func(err error) { panic(err) },
	})
	if err != nil {
		f.Fatal(err)
	}
	service := New(Options{Map: placement.NewLiveMap(clusterMap), Replica: records, GetView: func() *View { return nil }, Sync: func(context.Context) error { return nil }})
	useMessage := func(t *testing.T, message codec.Message) {
		// A full write queue and a malformed record are the only expected errors.
		switch message := message.(type) {
		case *CompareRequest:
			_, _ = service.HandleCompare(t.Context(), placement.NodeID{}, message)
		case *FetchRequest:
			_, _ = service.HandleFetch(message)
		case *FetchReply:
			_ = service.mergeRecords(message.Records)
		}
	}
	codectest.FuzzMessages(f, useMessage,
		&CompareRequest{Scope: replica.ScopeAll, Generations: []uint64{1}, Ranges: []RangeDigest{{Index: 1, Digest: 2}}},
		&CompareReply{Generations: []uint64{1}, Ranges: make([]RangeBuckets, 1)},
		&FetchRequest{Buckets: []KnownRecords{{Bucket: 1, Digests: replica.SectionDigests{2}}}},
		&FetchReply{Records: [][]byte{codec.Encode(&register.Record{Path: "a", Accepted: &register.Proposal{Ballot: register.Ballot{Time: 1}}, Promises: make([]register.Ballot, 1)})}})
}
