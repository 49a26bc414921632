package sharing

import (
	"crypto/cipher"
	"fmt"
	"slices"

	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/core/placement"
)

const (
	repairLabel     = "sharevault repair mask v1"
	dealerMaskLabel = "sharevault dealer mask v1"
)

// Participant is one incarnation of a member of the repairing group.
type Participant struct {
	Member      placement.MemberIndex
	Incarnation placement.Incarnation
}

// Code implements [codec.Message].
func (p *Participant) Code(c *codec.Codec) {
	codec.Index(c, &p.Member, placement.GroupSize)
	codec.Uint(c, &p.Incarnation)
}

// Helper is a participant that contributes the item at Slot.
type Helper struct {
	Participant
	Slot Slot
}

// Code implements [codec.Message].
func (h *Helper) Code(c *codec.Codec) {
	h.Participant.Code(c)
	codec.Index(c, &h.Slot, slotsPerStripe)
}

// RepairSpec describes the repair of one item inside one group. All helpers must
// use equal specs, including the order of Helpers.
type RepairSpec struct {
	Epoch      placement.Epoch
	RepairID   [16]byte
	WriteID    WriteID
	Stripe     int
	TargetSlot Slot
	Target     Participant
	Helpers    []Helper
}

// Code implements [codec.Message]. A decoded spec still needs [RepairSpec.Validate].
func (s *RepairSpec) Code(c *codec.Codec) {
	s.Epoch.Code(c)
	c.Array(s.RepairID[:])
	c.Array(s.WriteID[:])
	codePosition(c, &s.Stripe, &s.TargetSlot)
	s.Target.Code(c)
	codec.List(c, &s.Helpers, (*Helper).Code)
}

// Validate returns an error unless the target and the helpers are distinct
// members and the helper slots are a minimal set that determines the target slot.
func (s *RepairSpec) Validate() error {
	_, err := s.findEquation()
	return err
}

func (s *RepairSpec) findEquation() (*repairEquation, error) {
	target := position{s.Stripe, s.TargetSlot}
	if !target.isValid() || s.Target.Member >= placement.GroupSize {
		return nil, fmt.Errorf("repair target (member %d, %v) is out of range", s.Target.Member, target)
	}
	members := placement.MemberSet(0).Add(s.Target.Member)
	slots := SlotSet(0).Add(s.TargetSlot)
	for _, helper := range s.Helpers {
		if helper.Member >= placement.GroupSize || helper.Slot >= slotsPerStripe {
			return nil, fmt.Errorf("repair helper (member %d, slot %d) is out of range", helper.Member, helper.Slot)
		}
		if members.Contains(helper.Member) || slots.Contains(helper.Slot) {
			return nil, fmt.Errorf("repair helper (member %d, slot %d) repeats the member or slot of another participant", helper.Member, helper.Slot)
		}
		members, slots = members.Add(helper.Member), slots.Add(helper.Slot)
	}
	helperSlots := slots.Remove(s.TargetSlot)
	equation := findRepairEquation(target, helperSlots)
	if equation == nil {
		return nil, fmt.Errorf("helper slots %v are not a minimal set that determines %v", slices.Collect(helperSlots.All()), target)
	}
	return equation, nil
}

// Contributor computes a batch of one helper's contributions in one epoch. It is not
// safe for concurrent use.
type Contributor struct {
	masker
	self           placement.MemberIndex
	getPairwiseKey func(placement.MemberIndex) [32]byte
	ciphers        [placement.GroupSize]cipher.Block
	coefficients   [slotsPerStripe]element
}

// NewContributor returns the contributor of the helper self. getPairwiseKey returns the
// key that only self and the given member know in the epoch.
func NewContributor(self placement.MemberIndex, getPairwiseKey func(placement.MemberIndex) [32]byte) *Contributor {
	return &Contributor{self: self, getPairwiseKey: getPairwiseKey}
}

// WriteContribution validates spec, and overwrites output, which has the length of item, with
// what the helper sends to the target: item times its coefficient, plus masks bound to all of
// spec. On error, output is zero. The caller must check that item is at the helper's slot in
// spec, and that placement assigns spec.TargetSlot to spec.Target.
func (c *Contributor) WriteContribution(spec *RepairSpec, item, output []byte) (Form, error) {
	return c.writeTerm(repairLabel, spec, item, output)
}

// WriteReadTerm is [Contributor.WriteContribution] for a degraded read, with masks that no repair
// has. The target of spec is the absent home. The caller must add a [Pad] before it sends output.
func (c *Contributor) WriteReadTerm(spec *RepairSpec, item, output []byte) (Form, error) {
	return c.writeTerm(readMaskLabel, spec, item, output)
}

// WriteDealerTerm is [Contributor.WriteContribution] for a dealer that restores an item, with masks
// that no repair or read has. The target of spec is the home of the item.
func (c *Contributor) WriteDealerTerm(spec *RepairSpec, item, output []byte) (Form, error) {
	return c.writeTerm(dealerMaskLabel, spec, item, output)
}

func (c *Contributor) writeTerm(label string, spec *RepairSpec, item, output []byte) (Form, error) {
	clear(output)
	equation, err := spec.findEquation()
	if err != nil {
		return Form{}, err
	}
	sum := maskedSum{label: label, spec: spec, coefficients: c.coefficients[:len(spec.Helpers)]}
	for index, helper := range spec.Helpers {
		sum.coefficients[index] = equation.coefficients[helper.Slot]
	}
	selfIndex := slices.IndexFunc(spec.Helpers, func(helper Helper) bool { return helper.Member == c.self })
	form, err := c.addContribution(sum, selfIndex, item, output, func(index int) (_ cipher.Block, err error) {
		member := spec.Helpers[index].Member
		if c.ciphers[member] == nil {
			c.ciphers[member], err = newPairwiseCipher(c.getPairwiseKey(member))
		}
		return c.ciphers[member], err
	})
	if err != nil {
		clear(output)
	}
	return form, err
}
