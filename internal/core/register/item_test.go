package register

import (
	"crypto/rand"
	"crypto/sha256"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/sharing"
)

func TestItemDecodesBothLayouts(t *testing.T) {
	header := ItemHeader{Key: placement.KeyID{1}, WriteID: sharing.WriteID{2}, Birth: 1 << 50, Slot: 5}
	split, err := sharing.FormatShamir.SplitSecret(rand.Reader, "a", header.WriteID, []byte("secret"))
	require.NoError(t, err)
	for header.Stripe = range uint8(placement.StripeCount) {
		items := split.Items[header.Stripe]
		expected := Item{ItemHeader: header, Digests: split.Digests[header.Stripe], Data: items[header.Slot]}
		layout1 := codec.Encode(&header)
		for slot, item := range items {
			prefix := append([]byte("sharevault item v1"), header.WriteID[:]...)
			digest := sha256.Sum256(slices.Concat(prefix, []byte{header.Stripe, byte(slot)}, item))
			layout1 = append(layout1, digest[:]...)
		}
		layout1 = append(append(layout1, 0x80, 1), expected.Data...)
		layout2 := codec.Encode(&expected)
		require.Len(t, layout2, len(layout1)-placement.SlotsPerStripe*sha256.Size/2)
		for _, encoding := range [][]byte{layout1, layout2} {
			var decoded Item
			require.NoError(t, codec.Decode(encoding, &decoded))
			require.Equal(t, expected, decoded)
			require.True(t, decoded.MatchesDigest())
		}
	}
	outOfRange := codec.Encode(&Item{ItemHeader: ItemHeader{Stripe: placement.StripeCount}})
	require.ErrorIs(t, codec.Decode(outOfRange, new(Item)), codec.ErrMalformed)
}
