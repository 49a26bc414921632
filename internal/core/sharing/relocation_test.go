package sharing

import (
	"crypto/subtle"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/tests/seedtest"
)

func getRelocationKeys(self placement.NodeID) func(placement.NodeID) [32]byte {
	getIndex := func(node placement.NodeID) byte { return 1 + byte(node.Group)*placement.GroupSize + byte(node.Member) }
	return func(peer placement.NodeID) [32]byte {
		return [32]byte{min(getIndex(self), getIndex(peer)), max(getIndex(self), getIndex(peer))}
	}
}

func listHomes(stripe int, slots ...Slot) (homes []Holder) {
	for _, slot := range slots {
		node := placement.NodeID{Group: placement.GroupID(stripe), Member: placement.MemberIndex(slot)}
		homes = append(homes, Holder{Node: node, Stripe: stripe, Slot: slot})
	}
	return homes
}

func TestOnlyTheTargetOfARelocationCanRemoveItsPads(t *testing.T) {
	split, err := SplitSecret(seedtest.GetStream(t), "path", WriteID{1}, []byte("secret"))
	require.NoError(t, err)
	target := Holder{Node: placement.NodeID{Group: 1, Member: 4}, Slot: 4}
	pads := map[MaskID]bool{{}: true}
	for _, helpers := range [][]Holder{
		listHomes(0, 4), listHomes(0, 0, 1, 2), slices.Concat(listHomes(1, 0, 1, 2, 3), listHomes(2, 0, 4, 5, 6)),
	} {
		spec := &RelocationSpec{WriteID: WriteID{1}, Target: target, Helpers: helpers}
		sum := make([]byte, len(split.Items[0][4]))
		for _, helper := range helpers {
			term, pad, err := spec.ComputeTerm(helper, split.Items[helper.Stripe][helper.Slot], getRelocationKeys(helper.Node))
			require.NoError(t, err)
			require.False(t, pads[pad], "the pad of %v is zero or repeated", helper)
			pads[pad] = true
			subtle.XORBytes(sum, sum, term)
		}
		require.NotEqual(t, split.Items[0][4], sum)
		require.NoError(t, spec.TogglePads(sum, getRelocationKeys(target.Node)))
		require.Equal(t, split.Items[0][4], sum)
	}
}

func TestRelocationRefusesInvalidHelpers(t *testing.T) {
	self, item := listHomes(0, 0)[0], make([]byte, GetItemSize(1))
	target := Holder{Node: placement.NodeID{Group: 4}, Slot: 4}
	for name, helpers := range map[string][]Holder{
		"none": nil, "without self": listHomes(0, 4), "too few": listHomes(0, 0, 1), "dependent": listHomes(0, 0, 1, 2, 3, 5),
		"target as a helper": append(listHomes(0, 0, 1), Holder{Node: target.Node, Slot: 2}),
		"repeated node":      append(listHomes(0, 0, 1), Holder{Node: self.Node, Slot: 2}),
	} {
		spec := &RelocationSpec{Target: target, Helpers: helpers}
		_, _, err := spec.ComputeTerm(self, item, getRelocationKeys(self.Node))
		require.Error(t, err, name)
	}
}
