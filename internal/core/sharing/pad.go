package sharing

import (
	"crypto/sha256"
	"encoding/binary"
	"iter"

	"github.com/wayward-custody/sharevault/internal/core/codec"
)

const (
	readMaskLabel = "sharevault read mask v1"
	padLabel      = "sharevault read pad v1"
)

// PadSeed is a reader's secret for one helper of one degraded read.
type PadSeed [keySize]byte

// PadNonce is a helper's public input to one pad: a counter of 8 bytes, and 8 random ones.
type PadNonce [16]byte

// ReadSpec describes a degraded read: Helpers compute the share at Target, and the helper at
// Combiner, which holds a piece, adds their terms.
type ReadSpec struct {
	ID               [16]byte
	Target, Combiner Slot
	Helpers          SlotSet
}

// Code implements [codec.Message].
func (s *ReadSpec) Code(c *codec.Codec) {
	c.Array(s.ID[:])
	codec.Index(c, &s.Target, sharesPerStripe)
	codec.Index(c, &s.Combiner, slotsPerStripe)
	codec.Index(c, &s.Helpers, AllSlots+1)
	c.Require(!s.Combiner.IsShare() && s.Helpers.Contains(s.Combiner) && !s.Helpers.Contains(s.Target))
}

// GetSenders returns the helpers that send a term to the combiner.
func (s *ReadSpec) GetSenders() SlotSet { return s.Helpers.Remove(s.Combiner) }

// Pad names the keystream that hides one term from the combiner. It depends on all of Spec: terms
// of one item with two coefficients under one pad would reveal the item.
type Pad struct {
	Spec    *ReadSpec
	WriteID WriteID
	Sender  Slot
	Nonce   PadNonce
}

// AddKeystream adds the pad to buffer, or removes it again, and returns its public identifier.
func (p Pad) AddKeystream(seed *PadSeed, buffer []byte) MaskID {
	transcript := codec.Append(append(make([]byte, 0, 96), padLabel...), p.Spec)
	transcript = append(append(append(transcript, p.WriteID[:]...), byte(p.Sender)), p.Nonce[:]...)
	transcriptDigest := sha256.Sum256(binary.BigEndian.AppendUint32(transcript, uint32(len(buffer))))
	return new(masker).addMask(newMaskCipher(*seed), &transcriptDigest, buffer)
}

// AllHelperSets iterates over the minimal sets of slots that determine the slot target of stripe.
// Both must be in range.
func AllHelperSets(stripe int, target Slot) iter.Seq[SlotSet] {
	return func(yield func(SlotSet) bool) {
		for _, equation := range getRepairEquations()[stripe][target] {
			if !yield(equation.helpers) {
				return
			}
		}
	}
}
