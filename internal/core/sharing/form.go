package sharing

import (
	"crypto/sha256"
	"encoding/binary"

	"github.com/wayward-custody/sharevault/internal/core/codec"
)

// MaskID is the public first block of a mask's keystream, which masks nothing. Two masks have equal
// identifiers if and only if they have the same keystream.
type MaskID [16]byte

// HelperIndexSet is a bit set of indexes in the Helpers of a spec.
type HelperIndexSet uint8

// Contains reports whether s has index.
func (s HelperIndexSet) Contains(index int) bool { return s>>index&1 != 0 }

// SpecDigest is the start of the SHA-256 digest of an encoded spec. It detects a defect, but not a
// collision that a node has searched for.
type SpecDigest [4]byte

// HashSpec returns the digest of the encoding of a [RepairSpec] or [RebuildSpec].
func HashSpec(encoding []byte) SpecDigest {
	digest := sha256.Sum256(encoding)
	return SpecDigest(digest[:])
}

// MaskSum is the XOR of the first 8 bytes of some mask identifiers. It cancels where their masks do.
type MaskSum [8]byte

// Form describes a payload as Coefficient times the sender's item, plus one mask for each of
// Partners. It contains no secret.
type Form struct {
	// Coefficient is an element of the field of docs/reference/sharing-format.md.
	Coefficient uint16
	// Partners holds the only other helper that knows each mask.
	Partners HelperIndexSet
	// SpecDigest is that of the spec in the transcript from which the masks were derived.
	SpecDigest SpecDigest
	MaskSum    MaskSum
}

// AddMask records the mask id, which the sender shares with the helper at partnerIndex.
func (f *Form) AddMask(partnerIndex int, id MaskID) {
	f.Partners |= 1 << partnerIndex
	binary.BigEndian.PutUint64(f.MaskSum[:], binary.BigEndian.Uint64(f.MaskSum[:])^binary.BigEndian.Uint64(id[:]))
}

// Code implements [codec.Message].
func (f *Form) Code(c *codec.Codec) {
	codec.Uint(c, &f.Coefficient)
	codec.Uint(c, &f.Partners)
	c.Array(f.SpecDigest[:])
	c.Array(f.MaskSum[:])
}

// Coefficients holds the coefficient of each helper, in the order of a spec.
type Coefficients [threshold]uint16

// ComputeCoefficients returns the error of [RepairSpec.Validate] for an invalid spec.
func (s *RepairSpec) ComputeCoefficients() (coefficients Coefficients, err error) {
	equation, err := s.findEquation()
	if err != nil {
		return coefficients, err
	}
	for index, helper := range s.Helpers {
		coefficients[index] = uint16(equation.coefficients[helper.Slot])
	}
	return coefficients, nil
}

// ComputeCoefficients returns the error of [RebuildSpec.Validate] for an invalid spec.
func (s *RebuildSpec) ComputeCoefficients() (coefficients Coefficients, err error) {
	elements, err := s.computeCoefficients()
	for index, value := range elements {
		coefficients[index] = uint16(value)
	}
	return coefficients, err
}
