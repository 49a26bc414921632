package msglog

import (
	"encoding/binary"
	"math"
	"slices"

	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/sharing"
)

// The flags of a contribution or a commit. Each but the first two states that a field follows, which
// the record otherwise inherits from the previous such record of its block.
const (
	sumSent       = 0x01
	sumRebuild    = 0x02
	sumBatch      = 0x04
	sumWrite      = 0x08
	sumHolders    = 0x10
	sumSize       = 0x20
	sumSpecDigest = 0x40
	// sumOtherWrite states that the write ID of the material follows, which differs from that of the spec.
	sumOtherWrite = 0x80

	// contributionDigestSize is the length of the digest of a contribution, since format 5.
	contributionDigestSize = 8
	positionCount          = placement.StripeCount << slotBitCount
)

// sumBatchName is what the specs of one batch of repairs or one rebuild order share.
type sumBatchName struct {
	epoch placement.Epoch
	id    [16]byte
}

func (n *sumBatchName) Code(c *codec.Codec) {
	n.epoch.Code(c)
	c.Array(n.id[:])
}

// sumSpec is a repair or rebuild spec. holders starts with the target. The group of each holder
// of a repair is 0, and so is the stripe of each helper.
type sumSpec struct {
	batch   sumBatchName
	writeID sharing.WriteID
	holders []sharing.Holder
}

func (s *sumSpec) setRepair(spec *sharing.RepairSpec) {
	getHolder := func(participant sharing.Participant, stripe int, slot sharing.Slot) sharing.Holder {
		node := placement.NodeID{Member: participant.Member}
		return sharing.Holder{Node: node, Incarnation: participant.Incarnation, Stripe: stripe, Slot: slot}
	}
	s.batch, s.writeID = sumBatchName{spec.Epoch, spec.RepairID}, spec.WriteID
	s.holders = append(s.holders[:0], getHolder(spec.Target, spec.Stripe, spec.TargetSlot))
	for _, helper := range spec.Helpers {
		s.holders = append(s.holders, getHolder(helper.Participant, 0, helper.Slot))
	}
}

func (s *sumSpec) setRebuild(spec *sharing.RebuildSpec) {
	s.batch, s.writeID = sumBatchName{id: spec.RebuildID}, spec.WriteID
	s.holders = append(append(s.holders[:0], spec.Target), spec.Helpers...)
}

// sumContext is what a contribution or a commit may inherit.
type sumContext struct {
	spec       sumSpec
	size       uint32
	specDigest sharing.SpecDigest
}

func getPosition(stripe uint8, slot sharing.Slot) byte { return stripe<<slotBitCount | byte(slot) }

// appendSpec starts a record of kind with e.nextSpec.
func (e *blockEncoder) appendSpec(kind Kind, flags byte) {
	previous, next := &e.sum.spec, &e.nextSpec
	flags |= getFlag(next.batch != previous.batch, sumBatch) | getFlag(next.writeID != previous.writeID, sumWrite) |
		getFlag(!slices.Equal(next.holders, previous.holders), sumHolders)
	*previous, *next = *next, *previous
	spec := previous
	if e.data = append(e.data, byte(kind), flags); flags&sumBatch != 0 {
		e.appendBody(&spec.batch)
	}
	data := e.data
	if flags&sumWrite != 0 {
		data = append(data, spec.writeID[:]...)
	}
	if flags&sumHolders != 0 {
		data = binary.AppendUvarint(data, uint64(len(spec.holders)))
		for _, holder := range spec.holders {
			position := getPosition(uint8(holder.Stripe), holder.Slot)
			data = binary.AppendUvarint(data, uint64(ReferenceNode(holder.Node)>>1))
			data = binary.AppendUvarint(data, uint64(holder.Incarnation)*positionCount+uint64(position))
		}
	}
	e.data = data
}

// appendContribution ignores material.Peer and material.Key.
func (e *blockEncoder) appendContribution(peer PeerReference, material *Material) {
	if material.Purpose == PurposeRebuild {
		e.nextSpec.setRebuild(&material.Rebuild)
	} else {
		e.nextSpec.setRepair(&material.Repair)
	}
	flags := getFlag(material.IsSent, sumSent) | getFlag(material.Purpose == PurposeRebuild, sumRebuild) |
		getFlag(material.Size != e.sum.size, sumSize) |
		getFlag(material.SpecDigest != e.sum.specDigest, sumSpecDigest) |
		getFlag(material.WriteID != e.nextSpec.writeID, sumOtherWrite)
	e.appendSpec(kindContribution, flags)
	e.sum.size, e.sum.specDigest = material.Size, material.SpecDigest
	data := binary.AppendUvarint(append(e.data, getPosition(material.Stripe, material.Slot)), uint64(peer))
	data = append(binary.BigEndian.AppendUint16(data, material.Coefficient), byte(material.Partners))
	data = append(append(data, material.MaskSum[:]...), material.Digest[:contributionDigestSize]...)
	if flags&sumSize != 0 {
		data = binary.AppendUvarint(data, uint64(material.Size))
	}
	if flags&sumSpecDigest != 0 {
		data = append(data, material.SpecDigest[:]...)
	}
	if flags&sumOtherWrite != 0 {
		data = append(data, material.WriteID[:]...)
	}
	e.data = data
}

// appendCommit ignores commit.Key.
func (e *blockEncoder) appendCommit(commit *RepairCommit) {
	e.nextSpec.setRepair(&commit.Spec)
	e.appendSpec(kindShortCommit, 0)
	e.data = append(binary.AppendUvarint(e.data, uint64(commit.Confirmed)), commit.Digest[:]...)
}

func (d *blockDecoder) splitPosition(position byte) (stripe uint8, slot sharing.Slot) {
	stripe, slot = position>>slotBitCount, sharing.Slot(position&(1<<slotBitCount-1))
	d.requireValid(stripe < placement.StripeCount && slot < placement.SlotsPerStripe)
	return stripe, slot
}

// readSpec updates d.sum.spec, which then has a target unless d has failed.
func (d *blockDecoder) readSpec() (flags byte) {
	spec := &d.sum.spec
	if flags = d.readByte(); flags&sumBatch != 0 {
		d.readBody(&spec.batch)
	}
	if flags&sumWrite != 0 {
		copy(spec.writeID[:], d.readBytes(len(spec.writeID)))
	}
	if flags&sumHolders != 0 {
		// The records that were returned share the previous slices.
		spec.holders, d.repairHelpers = make([]sharing.Holder, d.readUint(maxHolderCount)), nil
		for index := range spec.holders {
			node := d.getNode(d.readUint(math.MaxUint32))
			number := d.readUint((math.MaxUint32+1)*positionCount - 1)
			stripe, slot := d.splitPosition(byte(number % positionCount))
			spec.holders[index] = sharing.Holder{
				Node: node, Incarnation: placement.Incarnation(number / positionCount), Stripe: int(stripe), Slot: slot,
			}
		}
	}
	d.requireValid(len(spec.holders) > 0)
	return flags
}

// maxHolderCount exceeds the number of holders of any valid spec.
const maxHolderCount = 256

func (d *blockDecoder) getRepairSpec() sharing.RepairSpec {
	getParticipant := func(holder sharing.Holder) sharing.Participant {
		return sharing.Participant{Member: holder.Node.Member, Incarnation: holder.Incarnation}
	}
	spec, target := &d.sum.spec, d.sum.spec.holders[0]
	if helpers := spec.holders[1:]; d.repairHelpers == nil && len(helpers) > 0 {
		d.repairHelpers = make([]sharing.Helper, len(helpers))
		for index, helper := range helpers {
			d.repairHelpers[index] = sharing.Helper{Participant: getParticipant(helper), Slot: helper.Slot}
		}
	}
	return sharing.RepairSpec{
		Epoch: spec.batch.epoch, RepairID: spec.batch.id, WriteID: spec.writeID, Stripe: target.Stripe,
		TargetSlot: target.Slot, Target: getParticipant(target), Helpers: d.repairHelpers,
	}
}

func (d *blockDecoder) readContribution(material *Material) {
	flags, spec := d.readSpec(), &d.sum.spec
	if d.hasFailed {
		return
	}
	*material = Material{Purpose: PurposeRepair, IsSent: flags&sumSent != 0, WriteID: spec.writeID}
	if flags&sumRebuild == 0 {
		material.Repair = d.getRepairSpec()
	} else {
		material.Purpose, material.Rebuild = PurposeRebuild, sharing.RebuildSpec{
			RebuildID: spec.batch.id, WriteID: spec.writeID, Target: spec.holders[0], Helpers: spec.holders[1:],
		}
	}
	material.Stripe, material.Slot = d.splitPosition(d.readByte())
	d.readPeer(&material.Peer)
	material.Coefficient = uint16(d.readByte())<<8 | uint16(d.readByte())
	material.Partners = sharing.HelperIndexSet(d.readByte())
	copy(material.MaskSum[:], d.readBytes(len(material.MaskSum)))
	copy(material.Digest[:], d.readBytes(contributionDigestSize))
	if flags&sumSize != 0 {
		d.sum.size = uint32(d.readUint(math.MaxUint32))
	}
	if flags&sumSpecDigest != 0 {
		copy(d.sum.specDigest[:], d.readBytes(len(d.sum.specDigest)))
	}
	if flags&sumOtherWrite != 0 {
		copy(material.WriteID[:], d.readBytes(len(material.WriteID)))
	}
	material.Size, material.SpecDigest = d.sum.size, d.sum.specDigest
}

func (d *blockDecoder) readCommit(commit *RepairCommit) {
	if d.requireValid(d.readSpec()&^(sumBatch|sumWrite|sumHolders) == 0); d.hasFailed {
		return
	}
	confirmed := placement.MemberSet(d.readUint(uint64(placement.AllMembers)))
	*commit = RepairCommit{Spec: d.getRepairSpec(), Confirmed: confirmed}
	copy(commit.Digest[:], d.readBytes(len(commit.Digest)))
}

// materialDetails are the fields that only a term of a degraded read has, and a contribution before format 5.
type materialDetails Material

// listedMask is one mask of a contribution before format 5.
type listedMask struct {
	partnerIndex uint8
	id           sharing.MaskID
}

func (m *listedMask) Code(c *codec.Codec) {
	codec.Index(c, &m.partnerIndex, placement.ShareThreshold)
	c.Array(m.id[:])
}

func (m *materialDetails) Code(c *codec.Codec) {
	var masks []listedMask
	codec.Uint(c, &m.Coefficient)
	codec.List(c, &masks, (*listedMask).Code)
	for _, mask := range masks {
		m.AddMask(int(mask.partnerIndex), mask.id)
	}
	var spec codec.Message = &m.Repair
	switch m.Purpose {
	case PurposeReadTerm:
		c.Array(m.Pad[:])
		codec.Uint(c, &m.ReaderRole)
	case PurposeRebuild:
		spec = &m.Rebuild
	default:
	}
	// Those formats do not log the spec of the transcript apart from that of the record.
	if spec.Code(c); m.Purpose.IsContribution() {
		codec.UseEncoding(spec, func(encoding []byte) { m.SpecDigest = sharing.HashSpec(encoding) })
	}
}

// AppendContributionsIf is [Writer.AppendMaterialIf] for all of contributions, or for none.
func (w *Writer) AppendContributionsIf(contributions []Material, isCurrent func() bool) error {
	if w == nil {
		return nil
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if isCurrent != nil && !isCurrent() {
		return errNotCurrent
	}
	if err := w.checkAvailabilityLocked(); err != nil {
		return err
	}
	for index := range contributions {
		w.block.appendMaterial(w.referencePeerLocked(&contributions[index].Peer), &contributions[index])
	}
	return nil
}

// AppendRepairCommitsIf logs all of commits or none, under the condition of [Writer.AppendMaterialIf].
func (w *Writer) AppendRepairCommitsIf(commits []RepairCommit, isCurrent func() bool) error {
	if w == nil {
		return nil
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if !isCurrent() {
		return errNotCurrent
	}
	for index := range commits {
		w.block.appendCommit(&commits[index])
	}
	return nil
}
