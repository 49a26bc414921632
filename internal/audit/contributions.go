package audit

import (
	"encoding/binary"
	"slices"

	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/sharing"
	"github.com/wayward-custody/sharevault/internal/storage/msglog"
)

// recentMaskCount is the size of the hash table in which a scanner compares the mask sums of one chain. It
// makes a false match less likely than 1 in 100,000 among 10^10 contributions.
const recentMaskCount = 4096

// participant is a helper or the target of a spec.
type participant struct {
	nodeIncarnation
	item
}

// sumPlan is what a spec prescribes.
type sumPlan struct {
	specDigest factKey
	writeID    sharing.WriteID
	target     participant
	helpers    []participant
	// coefficients is zero if the spec is invalid.
	coefficients sharing.Coefficients
}

// maskOrigin is the contribution in which a mask sum occurred.
type maskOrigin struct {
	sum        sharing.MaskSum
	specDigest factKey
	sender     nodeIncarnation
}

// contributionScanner turns the contributions of one scanner into terms.
type contributionScanner struct {
	// plan is that of the last contribution, because a target logs one sum in consecutive records. It has
	// the spec with planEncoding and the group planGroup.
	plan                   sumPlan
	planEncoding, encoding []byte
	planGroup              placement.GroupID
	// rebuildCoefficients is indexed by the items of the target and the helpers.
	rebuildCoefficients map[[placement.ShareThreshold + 1]item]sharing.Coefficients
	// recentMasks is nil until the current chain has a contribution.
	recentMasks *[recentMaskCount]maskOrigin
}

// addContribution completes s.transfer, and writes it.
func (s *scanner) addContribution(material *msglog.Material) {
	t := &s.transfer
	plan := s.getPlan(material)
	t.specDigest, t.coefficient = plan.specDigest, material.Coefficient
	t.maskSpec, t.maskSum = material.SpecDigest, material.MaskSum
	clear(t.digest[termDigestSize:])
	sender := participant{t.sender.getIncarnation(), t.item}
	for index := range placement.ShareThreshold {
		switch {
		case !material.Partners.Contains(index):
		case index < len(plan.helpers) && plan.helpers[index].node != sender.node &&
			s.options.Map.HasGroup(plan.helpers[index].node.Group):
			t.partners[t.partnerCount] = plan.helpers[index].nodeIncarnation
			t.partnerCount++
		default: // Such a mask counts as public, so it is left out.
			s.addViolation(ClaimUniqueMasks, "a mask of %v in write %x has no partner in the cluster",
				t.sender, material.WriteID)
		}
	}
	isBound := t.hasOwnMasks() && plan.writeID == material.WriteID
	if t.partnerCount > 0 {
		s.checkMaskSum(material.WriteID, isBound)
	}
	t.regularity = termIrregular
	if index := slices.Index(plan.helpers, sender); index >= 0 && plan.coefficients != (sharing.Coefficients{}) &&
		isBound && t.sender.isNode() && t.receiver.getIncarnation() == plan.target.nodeIncarnation &&
		t.coefficient == plan.coefficients[index] && int(t.partnerCount) == len(plan.helpers)-1 {
		t.termRole = termRole{termRegular, plan.target.item, uint8(index), uint8(len(plan.helpers))}
	}
	s.addFact(factKey(material.WriteID), kindTerm, (*termFact)(t))
}

// checkMaskSum requires that the masks of s.transfer depend on its spec: by the digest of their
// transcript, and by their identifiers.
func (s *scanner) checkMaskSum(writeID sharing.WriteID, isBound bool) {
	t := &s.transfer
	if !isBound {
		s.addViolation(ClaimUniqueMasks,
			"%v sent a payload of write %x with the masks of another sum", t.sender, writeID)
		return
	}
	if s.recentMasks == nil {
		s.recentMasks = new([recentMaskCount]maskOrigin)
	}
	origin := maskOrigin{t.maskSum, t.specDigest, t.sender.getIncarnation()}
	recent := &s.recentMasks[binary.BigEndian.Uint64(t.maskSum[:])%recentMaskCount]
	// The two helpers of a pair have equal sums if they have no other mask.
	isMirror := recent.specDigest == t.specDigest && t.partnerCount == 1 && t.partners[0] == recent.sender
	if recent.sum == origin.sum && *recent != origin && !isMirror {
		s.addViolation(ClaimUniqueMasks, "the masks of %v in write %x cancel, or are also in another payload",
			t.sender, writeID)
	}
	*recent = origin
}

// getPlan returns the plan of the spec of material, whose ends are those of s.transfer.
func (s *scanner) getPlan(material *msglog.Material) *sumPlan {
	var spec codec.Message = &material.Rebuild
	if material.Purpose == msglog.PurposeRepair {
		spec = &material.Repair
	}
	group, plan := s.transfer.sender.Node.Group, &s.plan
	s.encoding = codec.Append(append(s.encoding[:0], byte(material.Purpose)), spec)
	if slices.Equal(s.encoding, s.planEncoding) && (group == s.planGroup || material.Purpose != msglog.PurposeRepair) {
		return plan
	}
	s.encoding, s.planEncoding, s.planGroup = s.planEncoding, s.encoding, group
	plan.specDigest, plan.helpers = hashEncoding(s.planEncoding[1:]), plan.helpers[:0]
	if material.Purpose == msglog.PurposeRepair {
		plan.setRepair(&material.Repair, group)
	} else {
		s.setRebuildPlan(&material.Rebuild)
	}
	return plan
}

func (p *sumPlan) setRepair(spec *sharing.RepairSpec, group placement.GroupID) {
	getParticipant := func(member sharing.Participant, slot sharing.Slot) participant {
		node := placement.NodeID{Group: group, Member: member.Member}
		return participant{nodeIncarnation{node, member.Incarnation}, item{uint8(spec.Stripe), slot}}
	}
	p.writeID, p.target = spec.WriteID, getParticipant(spec.Target, spec.TargetSlot)
	for _, helper := range spec.Helpers {
		p.helpers = append(p.helpers, getParticipant(helper.Participant, helper.Slot))
	}
	p.coefficients, _ = spec.ComputeCoefficients() // They are zero after an error.
}

func (s *scanner) setRebuildPlan(spec *sharing.RebuildSpec) {
	getParticipant := func(holder sharing.Holder) participant {
		return participant{nodeIncarnation{holder.Node, holder.Incarnation}, item{uint8(holder.Stripe), holder.Slot}}
	}
	plan, clusterMap := &s.plan, s.options.Map
	plan.writeID, plan.target, plan.coefficients = spec.WriteID, getParticipant(spec.Target), sharing.Coefficients{}
	isValid := len(spec.Helpers) == placement.ShareThreshold && clusterMap.HasGroup(plan.target.node.Group)
	for _, holder := range spec.Helpers {
		helper := getParticipant(holder)
		isValid = isValid && clusterMap.HasGroup(helper.node.Group) && helper.node != plan.target.node &&
			!slices.ContainsFunc(plan.helpers, func(other participant) bool { return other.node == helper.node }) &&
			(helper.stripe == plan.target.stripe ||
				clusterMap.GetSite(helper.node.Group) != clusterMap.GetSite(plan.target.node.Group))
		plan.helpers = append(plan.helpers, helper)
	}
	if !isValid {
		return
	}
	items := [placement.ShareThreshold + 1]item{plan.target.item}
	for index, helper := range plan.helpers {
		items[index+1] = helper.item
	}
	if len(s.rebuildCoefficients) >= maxCachedSpanCount || s.rebuildCoefficients == nil {
		s.rebuildCoefficients = map[[placement.ShareThreshold + 1]item]sharing.Coefficients{}
	}
	var isCached bool
	if plan.coefficients, isCached = s.rebuildCoefficients[items]; !isCached {
		var err error
		if plan.coefficients, err = spec.ComputeCoefficients(); err == nil {
			s.rebuildCoefficients[items] = plan.coefficients
		}
	}
}
