package audit

import (
	"github.com/wayward-custody/sharevault/internal/core/sharing"
	"github.com/wayward-custody/sharevault/internal/storage/msglog"
)

// checkReadTerm checks a term of a degraded read. A pad that only its sender and a permitted reader
// know, and that is in no other payload, makes it independent of all else that any node receives.
// The term then adds nothing to a span.
func (s *scanner) checkReadTerm(material *msglog.Material) {
	t := &s.transfer
	if !material.IsSent || !s.isInGroup(&material.Peer) {
		s.addViolation(
			ClaimRepairLocality,
			"%v sent a read term of write %x to %v",
			t.sender,
			material.WriteID,
			t.receiver,
		)
	}
	// The target of the spec is the absent home, which receives nothing.
	participants := material.Repair
	participants.Target = sharing.Participant{Member: t.receiver.Node.Member, Incarnation: t.receiver.Incarnation}
	s.checkRepairEpoch(&participants, "contributed a read term to")
	if material.Pad == (sharing.MaskID{}) {
		s.addViolation(ClaimOneSlotPerNode, "%v sent a read term of write %x to %v without a pad",
			t.sender, material.WriteID, t.receiver)
		return
	}
	if !s.admitReader(material.ReaderRole, material.KeyClass) {
		s.addViolation(ClaimSecrecy, "%v sent a read term of write %x with a pad from role %v, expected a client",
			t.sender, material.WriteID, material.ReaderRole)
	}
	// The nonces of one life then differ in all rounds. Logs before format 3 have no sequence numbers.
	if previous := s.state.PadSequence; previous != 0 && material.Sequence <= previous {
		s.addViolation(ClaimUniqueMasks, "%v sent a read term of write %x with pad number %d, expected more than %d",
			t.sender, material.WriteID, material.Sequence, previous)
	}
	s.state.PadSequence = max(s.state.PadSequence, material.Sequence)
	s.addPadUse(material)
}

// addPadUse lets [evaluator.evaluateMask] compare the pad of material with all others.
func (s *scanner) addPadUse(material *msglog.Material) {
	t := &s.transfer
	s.maskUse = maskUse{
		writeID: material.WriteID, specDigest: hashMessage(&material.Repair), sender: t.sender, partner: t.sender,
		digest: t.digest,
	}
	s.addFact(factKey(material.Pad), kindMaskUse, &s.maskUse)
}
