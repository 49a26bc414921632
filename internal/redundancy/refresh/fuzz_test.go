package refresh

import (
	"testing"

	"github.com/wayward-custody/sharevault/internal/core/codec/codectest"
	"github.com/wayward-custody/sharevault/internal/core/register"
	"github.com/wayward-custody/sharevault/internal/core/sharing"
	"github.com/wayward-custody/sharevault/internal/redundancy/rebuild"
)

func FuzzMessages(f *testing.F) {
	sums := sumSet{
		specs:        []sharing.RelocationSpec{{Helpers: []sharing.Holder{{Slot: 1}}}},
		participants: []participant{{signature: &rebuild.Signed{Payload: []byte{1}}}},
	}
	codectest.FuzzMessages(f, nil, &LocateRequest{Path: "a"}, &LocateReply{IsReady: true, Value: register.Value{RefreshedAt: 1, DeletedAt: 1}},
		&DealRequest{Delta: []byte{1}, Digests: new(sharing.StripeDigests)}, &DealReply{IsAdded: true}, new(ListRequest),
		&ListReply{Candidates: []Candidate{{Path: "a", Reasons: ReasonAge}}}, new(diskRecord),
		&FetchRequest{ListedWrite{Path: "a"}, sharing.RepairSpec{Helpers: []sharing.Helper{{Slot: 1}}}},
		&StripeTermsRequest{ListedWrite: ListedWrite{Path: "a"}, sums: sums},
		&DealRequest{paddedSums: &sums, sumDigests: []sharing.Digest{{1}}}, &StripeTermsReply{terms: [][]byte{{1}}})
}
