package sharing

import "github.com/wayward-custody/sharevault/internal/core/codec"

// MaskID is the public first block of a mask's keystream, which masks nothing. Two masks have equal
// identifiers if and only if they have the same keystream.
type MaskID [16]byte

// Mask names one keystream that a helper added to its contribution.
type Mask struct {
	// Partner is the index in the spec's Helpers of the only other node that knows it.
	Partner uint8
	ID      MaskID
}

// Code implements [codec.Message].
func (m *Mask) Code(c *codec.Codec) {
	codec.Index(c, &m.Partner, threshold)
	c.Array(m.ID[:])
}

// Form describes a payload as Coefficient times the sender's item plus Masks.
// It contains no secret.
type Form struct {
	// Coefficient is an element of the field of docs/sharing-format.md.
	Coefficient uint16
	Masks       []Mask
}

// Code implements [codec.Message].
func (f *Form) Code(c *codec.Codec) {
	codec.Uint(c, &f.Coefficient)
	codec.List(c, &f.Masks, (*Mask).Code)
	c.Require(len(f.Masks) < threshold)
}
