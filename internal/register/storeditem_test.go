package register

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"sharevault/internal/codec"
	"sharevault/internal/sharing"
)

func TestStoredItemOmitsItsWriteIDUnlessThatIsAmbiguous(t *testing.T) {
	ordinary := Item{ItemHeader: ItemHeader{WriteID: makeWriteID(7), Birth: 9, Stripe: 2, Slot: 5}, Data: []byte("item")}
	ambiguous := ordinary
	ambiguous.WriteID = sharing.WriteID(codec.Encode((*shortItem)(&ordinary))[len(ordinary.Key):])
	for item, omittedSize := range map[*Item]int{&ordinary: len(ordinary.WriteID), &ambiguous: 0} {
		complete := codec.Encode(item)
		var stored []byte
		item.UseStoredEncoding(func(encoding []byte) { stored = bytes.Clone(encoding) })
		require.Len(t, stored, len(complete)-omittedSize)
		for _, encoding := range [][]byte{stored, complete} {
			var decoded Item
			require.NoError(t, decoded.DecodeStored(item.WriteID, encoding))
			require.Equal(t, *item, decoded)
		}
	}
}
