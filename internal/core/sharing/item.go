// Package sharing splits a secret into 16 shares and 12 repair pieces,
// combines any 8 shares, and restores a lost item from a masked sum. It performs
// no I/O, and all functions are safe for concurrent use. No memory address or
// branch depends on a secret byte. docs/reference/sharing-format.md specifies the items,
// and specification.go the masked sums.
//
// The caller must ensure that a node receives at most one item of a write and a
// site at most one stripe, and must compare a restored item with its digest.
package sharing

import (
	"crypto/sha256"
	"fmt"
	"iter"
	"math/bits"

	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/core/placement"
)

const (
	stripeCount     = placement.StripeCount
	sharesPerStripe = placement.SharesPerStripe
	slotsPerStripe  = placement.SlotsPerStripe
	piecesPerStripe = slotsPerStripe - sharesPerStripe
	shareCount      = stripeCount * sharesPerStripe
	itemCount       = stripeCount * slotsPerStripe
	threshold       = placement.ShareThreshold
)

const (
	// MaxSecretSize is the length of the longest secret in bytes: a value of 64 KiB
	// and the 41 bytes of its writer's envelope.
	MaxSecretSize = 64<<10 + 41
	// MaxItemSize is the length of the longest item of any format in bytes.
	MaxItemSize = (payloadHeaderSize + MaxSecretSize + lengthGranularity - 1) / lengthGranularity * lengthGranularity

	keySize     = 32
	digestLabel = "sharevault item v1"
)

// WriteID is the random name of one split.
type WriteID [16]byte

// Slot is the index of an item in its stripe: 0 to 3 are shares, and 4 to 6 are
// repair pieces.
type Slot uint8

// IsShare reports whether s holds a share.
func (s Slot) IsShare() bool { return s < sharesPerStripe }

// SlotSet is a set of slots of one stripe.
type SlotSet uint8

// AllSlots contains every slot.
const AllSlots SlotSet = 1<<slotsPerStripe - 1

// Contains reports whether slot is in s.
func (s SlotSet) Contains(slot Slot) bool { return s&(1<<slot) != 0 }

// Add returns s with slot.
func (s SlotSet) Add(slot Slot) SlotSet { return s | 1<<slot }

// Remove returns s without slot.
func (s SlotSet) Remove(slot Slot) SlotSet { return s &^ (1 << slot) }

// Count returns the number of slots in s.
func (s SlotSet) Count() int { return bits.OnesCount8(uint8(s)) }

// All iterates over the slots of s in ascending order.
func (s SlotSet) All() iter.Seq[Slot] {
	return func(yield func(Slot) bool) {
		for rest := uint8(s); rest != 0; rest &= rest - 1 {
			if !yield(Slot(bits.TrailingZeros8(rest))) {
				return
			}
		}
	}
}

// Digest is the result of [HashItem]. A node that wants to pass a wrong item needs a second preimage
// for one write, stripe and slot, which takes 2^128 trials. A collision helps only the party that
// supplies the digest, and that party can supply a false one anyway.
type Digest [sha256.Size / 2]byte

// StripeDigests holds the writer's digest of each slot of a stripe.
type StripeDigests [slotsPerStripe]Digest

// Code implements [codec.Message].
func (d *StripeDigests) Code(c *codec.Codec) {
	for slot := range d {
		c.Array(d[slot][:])
	}
}

// HashItem returns the digest that binds item to its write, stripe and slot.
func HashItem(writeID WriteID, stripe int, slot Slot, item []byte) Digest {
	hash := sha256.New()
	hash.Write([]byte(digestLabel))
	hash.Write(writeID[:])
	hash.Write([]byte{byte(stripe), byte(slot)})
	hash.Write(item)
	var sum [sha256.Size]byte
	return Digest(hash.Sum(sum[:0]))
}

// position names one of the 28 items of a write.
type position struct {
	stripe int
	slot   Slot
}

// getShareIndex returns the index, from 0 to 15, of the share at p.
func (p position) getShareIndex() int { return p.stripe*sharesPerStripe + int(p.slot) }

func (p position) isValid() bool {
	return p.stripe >= 0 && p.stripe < stripeCount && p.slot < slotsPerStripe
}

func (p position) isShare() bool { return p.isValid() && p.slot.IsShare() }

func (p position) String() string { return fmt.Sprintf("stripe %d slot %d", p.stripe, p.slot) }

// WriteName names one write of one key.
type WriteName struct {
	Key     placement.KeyID
	WriteID WriteID
}

// Code implements [codec.Message].
func (n *WriteName) Code(c *codec.Codec) {
	n.Key.Code(c)
	c.Array(n.WriteID[:])
}
