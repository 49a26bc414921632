package register

import (
	"bytes"

	"sharevault/internal/codec"
	"sharevault/internal/placement"
	"sharevault/internal/sharing"
)

// shortItem is the layout of an [Item] without its write ID, which is the ID of the store's record.
type shortItem Item

func (i *shortItem) Code(c *codec.Codec) {
	i.Key.Code(c)
	(*Item)(i).codeAfterWriteID(c)
}

// hasWriteID reports whether a stored item has the complete layout. Earlier releases wrote only that.
func hasWriteID(data []byte, writeID sharing.WriteID) bool {
	const offset = len(placement.KeyID{})
	return len(data) >= offset && bytes.HasPrefix(data[offset:], writeID[:])
}

// UseStoredEncoding is [codec.UseEncoding] for a store that keeps i under its write ID.
func (i *Item) UseStoredEncoding(use func(encoding []byte)) {
	codec.UseEncoding((*shortItem)(i), func(encoding []byte) {
		if hasWriteID(encoding, i.WriteID) {
			codec.UseEncoding(i, use) // The writer chose a write ID that equals the following fields.
		} else {
			use(encoding)
		}
	})
}

// DecodeStored overwrites i with the item that a store keeps under writeID. Its data aliases data.
func (i *Item) DecodeStored(writeID sharing.WriteID, data []byte) error {
	*i = Item{ItemHeader: ItemHeader{WriteID: writeID}}
	if hasWriteID(data, writeID) {
		return codec.Decode(data, i)
	}
	return codec.Decode(data, (*shortItem)(i))
}
