package repair

import (
	"testing"

	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/core/codec/codectest"
	"github.com/wayward-custody/sharevault/internal/core/sharing"
	"github.com/wayward-custody/sharevault/internal/storage/replica"
)

func newSampleBatch[T any, P element[T]](value T) codec.Message {
	return &batch[T, P]{elements: []T{value, value}}
}

func FuzzMessages(f *testing.F) {
	// A helper builds the specification of an order from indexes in the message.
	useMessage := func(_ *testing.T, message codec.Message) {
		if orders, isOrderBatch := message.(*batch[Order, *Order]); isOrderBatch {
			for index := range orders.elements {
				_ = session{view: new(View)}.setSpec(new(sharing.RepairSpec), &orders.elements[index]).Validate() // An error is a refusal.
			}
		}
	}
	codectest.FuzzMessages(f, useMessage, &Envelope{Sealed: []byte{1}}, newSampleBatch(sharing.WriteName{}), newSampleBatch(Holding{HasItem: true}),
		newSampleBatch(surveyRequest{}), newSampleBatch(surveyReply{sections: []surveyedSection{{index: 1}}}),
		newSampleBatch(claimRequest{claims: []claim{{}}}), newSampleBatch(claimReply{isGranted: []bool{true}}),
		newSampleBatch(bindingsPageRequest{}), newSampleBatch(bindingsPage{entries: []replica.WriteBindings{{}}}),
		&DescribeRequest{Names: []sharing.WriteName{{}}}, &DescribeReply{Items: []ItemDescription{{IsPresent: true}}},
		newSampleBatch(Order{isClaimed: true, attestations: new(attestations)}),
		newSampleBatch(lossNotice{}), newSampleBatch(result{itemSize: 1}), newSampleBatch(contribution{itemSize: 1}),
		newSampleBatch(Order{sizeLimit: 1, repairID: new(repairID)}),
		newSampleBatch(bindRequest{}), newSampleBatch(result{isSuccess: true}), newSampleBatch(contribution{data: []byte{1}}),
		newSampleBatch(Order{Helpers: []Holder{{Member: 1, Slot: 1}, {Member: 2, Slot: 2}, {Member: 4, Slot: 4}}}))
}
