package catchup

import (
	"testing"

	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/core/codec/codectest"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/register"
	"github.com/wayward-custody/sharevault/internal/storage/replica"
)

// FuzzMessages also passes each decoded message to the code that uses it.
func FuzzMessages(f *testing.F) {
	service := newTestService(f)
	useMessage := func(t *testing.T, message codec.Message) {
		// A full write queue and a malformed record are the only expected errors.
		switch message := message.(type) {
		case *CompareRequest:
			_, _ = service.HandleCompare(t.Context(), placement.NodeID{}, message)
		case *FetchRequest:
			_, _ = service.HandleFetch(message)
		case *FetchReply:
			request := &FetchRequest{Buckets: []KnownRecords{{Bucket: replica.GetBucket(service.Map.HashPath("a"))}}}
			_ = (&pull{Service: service, scope: replica.ScopeAll}).mergePage(t.Context(), request, message)
		case *ConfirmRequest:
			_, _ = service.HandleConfirm(message)
		case *CounterAnnouncement:
			_ = service.HandleCounterAnnouncement(placement.NodeID{}, message)
		case *RollbackReply:
			rollbackReplies{{*message, *message}}.indexCounters().provesRestore(placement.NodeID{}, new(DonorStatus))
		}
	}
	codectest.FuzzMessages(f, useMessage,
		&CompareRequest{Scope: replica.ScopeAll, Generations: []uint64{1}, Ranges: []RangeDigest{{Index: 1, Digest: replica.Digest{Hash: 2}}}},
		&CompareReply{Generations: []uint64{1}, Ranges: make([]RangeBuckets, 1)},
		&FetchRequest{Buckets: []KnownRecords{{Bucket: 1, Digests: replica.SectionDigests{{Hash: 2}}}}},
		&ConfirmRequest{Claims: make([]Claim, 1)}, &ConfirmReply{Supports: []Support{SupportCommitted}},
		&CounterAnnouncement{Counter: 1}, &RollbackReply{Counters: make([]WitnessedCounter, 1), HandoffRanges: []placement.RangeIndex{1}},
		&FetchReply{BucketCount: 1, Records: [][]byte{codec.Encode(&register.Record{Path: "a", Accepted: &register.Proposal{Ballot: register.Ballot{Time: 1}}, Promises: make([]register.Ballot, 1)})}})
}
