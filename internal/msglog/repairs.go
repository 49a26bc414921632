package msglog

import (
	"encoding/binary"
	"math"
	"slices"

	"sharevault/internal/placement"
	"sharevault/internal/sharing"
)

// A repaired item has 7 records, which share most of their specs with the block's previous one.
// Since format 3, they have short forms in which a spec starts with its specForm.
type specForm uint8

const (
	// specOfNewBatch has the epoch and the repair ID, and then the fields of specOfSameBatch.
	specOfNewBatch specForm = iota
	// specOfSameBatch has the target and the helpers.
	specOfSameBatch
	// specRepeated has no field.
	specRepeated
)

// purposeShortRepair is PurposeRepair in the tag of a short form.
const purposeShortRepair = materialPurpose

// hasShortForm reports whether m is a repair contribution whose spec names its own write and stripe.
func (m *Material) hasShortForm() bool {
	return m.Purpose == PurposeRepair && m.Repair.WriteID == m.WriteID && m.Repair.Stripe == int(m.Stripe)
}

func appendParticipant(data []byte, participant sharing.Participant, slot sharing.Slot) []byte {
	return binary.AppendUvarint(append(data, byte(participant.Member), byte(slot)), uint64(participant.Incarnation))
}

// appendShortSpec omits the write ID and the stripe.
func (e *blockEncoder) appendShortSpec(spec *sharing.RepairSpec) {
	previous, data := &e.spec, e.data
	switch {
	case spec.Epoch != previous.Epoch || spec.RepairID != previous.RepairID:
		data = binary.AppendUvarint(append(data, byte(specOfNewBatch)), spec.Epoch.Number)
		data = append(binary.AppendUvarint(data, spec.Epoch.Nonce), spec.RepairID[:]...)
		previous.Epoch, previous.RepairID = spec.Epoch, spec.RepairID
	case spec.Target == previous.Target && spec.TargetSlot == previous.TargetSlot &&
		slices.Equal(spec.Helpers, previous.Helpers):
		e.data = append(e.data, byte(specRepeated))
		return
	default:
		data = append(data, byte(specOfSameBatch))
	}
	data = binary.AppendUvarint(appendParticipant(data, spec.Target, spec.TargetSlot), uint64(len(spec.Helpers)))
	for _, helper := range spec.Helpers {
		data = appendParticipant(data, helper.Participant, helper.Slot)
	}
	previous.Target, previous.TargetSlot = spec.Target, spec.TargetSlot
	e.data, previous.Helpers = data, append(previous.Helpers[:0], spec.Helpers...)
}

func (e *blockEncoder) appendShortDetails(material *Material) {
	data := binary.AppendUvarint(
		binary.AppendUvarint(e.data, uint64(material.Coefficient)),
		uint64(len(material.Masks)),
	)
	for index := range material.Masks {
		data = append(append(data, material.Masks[index].Partner), material.Masks[index].ID[:]...)
	}
	e.data = data
	e.appendShortSpec(&material.Repair)
}

func (e *blockEncoder) appendShortCommit(commit *RepairCommit) {
	data := append(append(append(e.data, byte(kindShortCommit)), commit.Key[:]...), commit.Spec.WriteID[:]...)
	e.data = binary.AppendUvarint(append(data, byte(commit.Spec.Stripe)), uint64(commit.Confirmed))
	e.data = append(e.data, commit.Digest[:]...)
	e.appendShortSpec(&commit.Spec)
}

func (d *blockDecoder) readParticipant() (participant sharing.Participant, slot sharing.Slot) {
	participant.Member = placement.MemberIndex(d.readUint(placement.GroupSize - 1))
	slot = sharing.Slot(d.readUint(placement.SlotsPerStripe - 1))
	participant.Incarnation = placement.Incarnation(d.readUint(math.MaxUint32))
	return participant, slot
}

func (d *blockDecoder) readShortSpec(writeID sharing.WriteID, stripe int) sharing.RepairSpec {
	previous, form := &d.spec, specForm(d.readUint(uint64(specRepeated)))
	if form == specOfNewBatch {
		previous.Epoch = placement.Epoch{Number: d.readUint(math.MaxUint64), Nonce: d.readUint(math.MaxUint64)}
		copy(previous.RepairID[:], d.readBytes(len(previous.RepairID)))
	}
	if form != specRepeated {
		previous.Target, previous.TargetSlot = d.readParticipant()
		previous.Helpers = previous.Helpers[:0]
		for range d.readUint(placement.GroupSize) {
			participant, slot := d.readParticipant()
			previous.Helpers = append(previous.Helpers, sharing.Helper{Participant: participant, Slot: slot})
		}
	}
	spec := *previous
	spec.WriteID, spec.Stripe, spec.Helpers = writeID, stripe, append([]sharing.Helper(nil), previous.Helpers...)
	return spec
}

func (d *blockDecoder) readShortDetails(material *Material) {
	material.Coefficient = uint16(d.readUint(math.MaxUint16))
	if count := d.readUint(placement.ShareThreshold - 1); count > 0 {
		material.Masks = make([]sharing.Mask, count)
	}
	for index := range material.Masks {
		mask := &material.Masks[index]
		mask.Partner = uint8(d.readUint(placement.ShareThreshold - 1))
		copy(mask.ID[:], d.readBytes(len(mask.ID)))
	}
	material.Repair = d.readShortSpec(material.WriteID, int(material.Stripe))
}

func (d *blockDecoder) readShortCommit(commit *RepairCommit) {
	var writeID sharing.WriteID
	copy(commit.Key[:], d.readBytes(len(commit.Key)))
	copy(writeID[:], d.readBytes(len(writeID)))
	stripe := d.readUint(placement.StripeCount - 1)
	commit.Confirmed = placement.MemberSet(d.readUint(uint64(placement.AllMembers)))
	copy(commit.Digest[:], d.readBytes(len(commit.Digest)))
	commit.Spec = d.readShortSpec(writeID, int(stripe))
}
