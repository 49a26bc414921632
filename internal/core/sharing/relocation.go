package sharing

import (
	"crypto/cipher"
	"crypto/sha256"
	"fmt"
	"slices"

	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/core/placement"
)

const relocationLabel = "sharevault relocation mask v1"

// RelocationSpec describes one item as a sum over 1 to 8 independent items, which may include that item. Each term
// has a mask for each other helper, and a pad that only its helper and the target know. The masks cancel in the whole
// sum and the pads do not, so whoever adds the terms and a delta learns nothing. The target learns only that result.
//
// The target is none of the helpers: it could otherwise claim any item, and learn that from the other terms.
// All participants must use equal specs.
type RelocationSpec RebuildSpec

// Code implements [codec.Message].
func (s *RelocationSpec) Code(c *codec.Codec) {
	(*RebuildSpec)(s).Code(c)
	c.Require(len(s.Helpers) <= threshold)
}

// getSum validates s. The target follows the helpers as a participant with the coefficient 0.
func (s *RelocationSpec) getSum() (maskedSum, error) {
	if len(s.Helpers) == 0 || len(s.Helpers) > threshold || !s.Target.getPosition().isValid() {
		return maskedSum{}, fmt.Errorf("relocation of %v has %d helpers, expected an item in range and 1 to %d helpers",
			s.Target.getPosition(), len(s.Helpers), threshold)
	}
	sources := make([]position, len(s.Helpers))
	for index, helper := range s.Helpers {
		// Two masks under one key would cancel.
		isRepeated := helper.Node == s.Target.Node ||
			slices.ContainsFunc(s.Helpers[:index], func(other Holder) bool { return other.Node == helper.Node })
		if sources[index] = helper.getPosition(); isRepeated || !sources[index].isValid() {
			return maskedSum{}, fmt.Errorf("relocation helper (node %v, %v) repeats a node or is out of range", helper.Node, sources[index])
		}
	}
	coefficients := solveCoefficients(sources, s.Target.getPosition())
	if coefficients == nil {
		return maskedSum{}, fmt.Errorf("relocation helpers have the items %v, expected independent ones that determine %v",
			sources, s.Target.getPosition())
	}
	return maskedSum{label: relocationLabel, spec: s, coefficients: append(coefficients, 0)}, nil
}

// ComputeTerm returns the term of the helper self, which holds item, and the public identifier of its pad.
// getPairwiseKey returns the key that only self and the given node know.
func (s *RelocationSpec) ComputeTerm(
	self Holder, item []byte, getPairwiseKey func(placement.NodeID) [32]byte,
) (term []byte, pad MaskID, err error) {
	sum, err := s.getSum()
	if err != nil {
		return nil, pad, err
	}
	padCipher, err := newPairwiseCipher(getPairwiseKey(s.Target.Node))
	if err != nil {
		return nil, pad, err
	}
	var m masker
	term = make([]byte, len(item))
	_, err = m.addContribution(sum, slices.Index(s.Helpers, self), item, term, func(index int) (cipher.Block, error) {
		if index == len(s.Helpers) {
			return padCipher, nil
		}
		return newPairwiseCipher(getPairwiseKey(s.Helpers[index].Node))
	})
	if err != nil {
		return nil, pad, err
	}
	return term, m.addMask(padCipher, new(sha256.Sum256(m.transcript)), nil), nil
}

// TogglePads removes the pads of all helpers from paddedSum, or adds them again. The target calls it, and getPairwiseKey returns
// the key that it shares with a helper.
func (s *RelocationSpec) TogglePads(paddedSum []byte, getPairwiseKey func(placement.NodeID) [32]byte) error {
	sum, err := s.getSum()
	if err != nil {
		return err
	}
	_, err = new(masker).addContribution(sum, len(s.Helpers), make([]byte, len(paddedSum)), paddedSum,
		func(index int) (cipher.Block, error) { return newPairwiseCipher(getPairwiseKey(s.Helpers[index].Node)) })
	return err
}
