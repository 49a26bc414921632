package sharing

import (
	"crypto/cipher"
	"fmt"
	"slices"

	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/core/placement"
)

const rebuildLabel = "sharevault rebuild mask v1"

// Holder is one incarnation of a node, and the item that it holds or receives.
type Holder struct {
	Node        placement.NodeID
	Incarnation placement.Incarnation
	Stripe      int
	Slot        Slot
}

// Code implements [codec.Message].
func (h *Holder) Code(c *codec.Codec) {
	codec.Uint(c, &h.Node.Group)
	codec.Index(c, &h.Node.Member, placement.GroupSize)
	codec.Uint(c, &h.Incarnation)
	codePosition(c, &h.Stripe, &h.Slot)
}

func (h *Holder) getPosition() position { return position{h.Stripe, h.Slot} }

// RebuildSpec describes the rebuild of one share or piece from 8 independent items in
// several groups. It names an item and never a coefficient, so no spec yields the
// secret. All helpers must use equal specs, including the order of Helpers.
type RebuildSpec struct {
	RebuildID [16]byte
	WriteID   WriteID
	Target    Holder
	Helpers   []Holder
}

// Code implements [codec.Message]. A decoded spec still needs [RebuildSpec.Validate].
func (s *RebuildSpec) Code(c *codec.Codec) {
	c.Array(s.RebuildID[:])
	c.Array(s.WriteID[:])
	s.Target.Code(c)
	codec.List(c, &s.Helpers, (*Holder).Code)
}

// Validate returns an error unless 8 helpers hold independent items, the helpers and the
// target have distinct nodes and items, and no group has two stripes.
func (s *RebuildSpec) Validate() error {
	_, err := s.computeCoefficients()
	return err
}

// computeCoefficients validates s, and returns the coefficient of each helper.
func (s *RebuildSpec) computeCoefficients() ([]element, error) {
	if err := s.validateHolders(); err != nil {
		return nil, err
	}
	sources := make([]position, len(s.Helpers))
	for index := range s.Helpers {
		sources[index] = s.Helpers[index].getPosition()
	}
	coefficients := solveCoefficients(sources, s.Target.getPosition())
	if coefficients == nil {
		return nil, fmt.Errorf("rebuild helpers have the items %v, expected linearly independent ones", sources)
	}
	return coefficients, nil
}

func (s *RebuildSpec) validateHolders() error {
	if len(s.Helpers) != threshold {
		return fmt.Errorf("rebuild has %d helpers, expected %d", len(s.Helpers), threshold)
	}
	holders := append([]Holder{s.Target}, s.Helpers...)
	for index, holder := range holders {
		p := holder.getPosition()
		if !p.isValid() || holder.Node.Member >= placement.GroupSize {
			return fmt.Errorf("rebuild participant (node %v, %v) is out of range", holder.Node, p)
		}
		for _, other := range holders[:index] {
			if other.Node == holder.Node || other.getPosition() == p {
				return fmt.Errorf("rebuild helper (node %v, %v) repeats the node or item of another participant", holder.Node, p)
			}
			if other.Node.Group == holder.Node.Group && other.Stripe != holder.Stripe {
				return fmt.Errorf("rebuild assigns stripes %d and %d to group %d", other.Stripe, holder.Stripe, holder.Node.Group)
			}
		}
	}
	return nil
}

// Basis is a set of linearly independent items of one write. Any 8 shares are independent, and
// 8 independent items determine all others. The zero value is empty.
type Basis struct{ rows echelon }

// AddItem adds the item at a valid stripe and slot, unless b determines it. It reports whether it did.
func (b *Basis) AddItem(stripe int, slot Slot) bool {
	form, rank := getLinearForm(position{stripe, slot}), len(b.rows.rows)
	b.rows.addRow(form[:])
	return len(b.rows.rows) > rank
}

// ComputeRebuildContribution validates spec and returns what the helper self
// sends to the target, which passes all 8 results to [SumContributions].
// getPairwiseKey returns the key that only self and the given helper know. The
// caller must check that share is self's item in spec, and that the target is
// authorized to receive its item: 8 rebuilds for one node reveal the secret.
func ComputeRebuildContribution(spec *RebuildSpec, self placement.NodeID, share []byte, getPairwiseKey func(placement.NodeID) [32]byte) ([]byte, Form, error) {
	coefficients, err := spec.computeCoefficients()
	if err != nil {
		return nil, Form{}, err
	}
	sum := maskedSum{label: rebuildLabel, spec: spec, coefficients: coefficients}
	selfIndex := slices.IndexFunc(spec.Helpers, func(helper Holder) bool { return helper.Node == self })
	contribution := make([]byte, len(share))
	form, err := new(masker).addContribution(sum, selfIndex, share, contribution, func(index int) (cipher.Block, error) {
		return newPairwiseCipher(getPairwiseKey(spec.Helpers[index].Node))
	})
	if err != nil {
		return nil, Form{}, err
	}
	return contribution, form, nil
}
