package repair

import (
	"context"
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/protocol"
	"github.com/wayward-custody/sharevault/internal/core/register"
	"github.com/wayward-custody/sharevault/internal/core/sharing"
)

// newStripeCopy has the items of slots on their homes.
func newStripeCopy(slots sharing.SlotSet, fingerprint byte) (items stripeCopy) {
	for slot := range slots.All() {
		items[slot] = ItemDescription{IsPresent: true, Slot: slot, Fingerprint: [32]byte{fingerprint}}
	}
	return items
}

func TestCheckReturn(t *testing.T) {
	const handoffGroup placement.GroupID = 1
	whole, planted := newStripeCopy(sharing.AllSlots, 1), newStripeCopy(sharing.AllSlots, 2)
	onSpare, onOtherHome, lyingSource := whole, whole, whole
	onSpare[0], onSpare[8] = ItemDescription{}, whole[0]
	onOtherHome[0], onOtherHome[1] = whole[1], whole[0]
	lyingSource[0] = planted[0]
	value := &register.Value{Locations: register.Locations{{IsHandedOff: true, HandoffGroup: handoffGroup}}}
	for name, test := range map[string]struct {
		source, target stripeCopy
		silentCount    int
		expected       bool
	}{
		"whole copy":               {whole, whole, 0, true},
		"slot on a spare":          {whole, onSpare, 0, true},
		"no copy":                  {whole, stripeCopy{}, 0, false},
		"one slot is missing":      {whole, newStripeCopy(sharing.AllSlots.Remove(3), 1), 0, true},
		"two slots are missing":    {whole, newStripeCopy(sharing.AllSlots.Remove(3).Remove(5), 1), 0, false},
		"home with a false item":   {whole, lyingSource, 0, false},
		"slots on the wrong homes": {whole, onOtherHome, 0, false},
		"items that a liar stored": {lyingSource, planted, 0, false},
		"silent holders":           {lyingSource, planted, 9, false},
		"rebuilt after a loss":     {newStripeCopy(0b11, 1), newStripeCopy(0b1111, 1), 0, true},
		"lost in both groups":      {newStripeCopy(0b11, 1), newStripeCopy(0b111, 1), 0, false},
	} {
		call := func(_ context.Context, node placement.NodeID, _ protocol.Request, reply codec.Message) error {
			position, items := placement.GetPositions(placement.KeyID{}, node.Group).
				FindPosition(node.Member),
				test.target
			if node.Group == handoffGroup {
				if items = test.source; position >= placement.GroupSize-test.silentCount {
					return errors.New("node is unreachable")
				}
			}
			return codec.Decode(codec.Encode(&DescribeReply{Items: items[position : position+1]}), reply)
		}
		runAll := func(count int, task func(int)) {
			for index := range count {
				task(index)
			}
		}
		require.Equal(t, test.expected, CheckReturns(t.Context(), call, runAll, []Handoff{{Value: value}})[0], name)
	}
}

func TestOneMemberReplacesOnlyItsOwnSlot(t *testing.T) {
	item := newStripeCopy(1, 1)[0]
	onlySpare, others, fourShares := stripeCopy{
		8: item,
	}, newStripeCopy(
		sharing.AllSlots.Remove(0),
		1,
	), newStripeCopy(
		0b1110,
		1,
	)
	fourShares[8] = item
	require.True(t, new(newStripeCopy(1, 1)).replacesItem(0, item), "its home")
	require.False(t, new(newStripeCopy(sharing.AllSlots, 2)).replacesItem(0, item), "items with other digests")
	require.False(t, onlySpare.replacesItem(0, item), "a spare alone")
	require.False(t, fourShares.replacesItem(0, item), "a stripe that is decodable only with the spare")
	require.True(t, others.replacesItem(0, item), "the 6 other homes")
}

func TestSixItemsAreDecodableWithoutAnyOne(t *testing.T) {
	for stripe := range placement.StripeCount {
		for missing := range sharing.AllSlots.All() {
			for omitted := range sharing.AllSlots.All() {
				require.True(t, sharing.IsDecodable(stripe, sharing.AllSlots.Remove(missing).Remove(omitted)))
			}
		}
	}
}
