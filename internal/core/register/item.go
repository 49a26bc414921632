package register

import (
	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/sharing"
)

// ItemHeader names one slot of one write.
type ItemHeader struct {
	Key     placement.KeyID
	WriteID sharing.WriteID
	// Birth is the birth of the write's command.
	Birth  Timestamp
	Stripe uint8
	Slot   sharing.Slot
}

// IsShare reports whether the slot holds a share and not a repair piece.
func (h *ItemHeader) IsShare() bool { return h.Slot < placement.SharesPerStripe }

// Code implements [codec.Message].
func (h *ItemHeader) Code(c *codec.Codec) {
	h.Key.Code(c)
	c.Array(h.WriteID[:])
	codec.Uint(c, &h.Birth)
	codec.Index(c, &h.Stripe, placement.StripeCount)
	codec.Index(c, &h.Slot, placement.SlotsPerStripe)
}

// Item is a share or repair piece with the writer's digests of its stripe.
type Item struct {
	ItemHeader
	Digests sharing.StripeDigests
	Data    []byte
}

// MatchesDigest reports whether Data is what the writer computed for the slot.
func (i *Item) MatchesDigest() bool {
	return sharing.HashItem(i.WriteID, int(i.Stripe), i.Slot, i.Data) == i.Digests[i.Slot]
}

// layout2Offset is added to the stripe index of an item in layout 2.
const layout2Offset = placement.StripeCount

// Code implements [codec.Message]. It encodes layout 2, and also decodes stored items of layout 1, whose
// digests have all 32 bytes of SHA-256.
func (i *Item) Code(c *codec.Codec) {
	i.Key.Code(c)
	c.Array(i.WriteID[:])
	i.codeAfterWriteID(c)
}

func (i *Item) codeAfterWriteID(c *codec.Codec) {
	codec.Uint(c, &i.Birth)
	current := i.Stripe + layout2Offset
	layoutAndStripe := current
	codec.Index(c, &layoutAndStripe, layout2Offset+placement.StripeCount)
	if layoutAndStripe != current { // Encoding must not write, because goroutines may share the item.
		i.Stripe = layoutAndStripe % layout2Offset
	}
	codec.Index(c, &i.Slot, placement.SlotsPerStripe)
	if layoutAndStripe < layout2Offset {
		var secondHalf sharing.Digest
		for slot := range i.Digests {
			c.Array(i.Digests[slot][:])
			c.Array(secondHalf[:])
		}
	} else {
		i.Digests.Code(c)
	}
	c.Bytes(&i.Data)
}
