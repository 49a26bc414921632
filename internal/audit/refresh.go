package audit

import (
	"slices"

	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/sharing"
	"github.com/wayward-custody/sharevault/internal/storage/msglog"
)

// purposeNextRefresh marks a delta among the facts of the write that it refreshes.
// No log contains it.
const purposeNextRefresh = msglog.PurposeRefresh + 1

// addPreviousItem counts the delta in s.transfer against the previous write too.
//
// A delta is the sum of one slot's items in two writes, so its receiver knows at most
// both items, and exactly both if it holds either. The two polynomials are independent
// except for their constant term. A combination that yields the secret must therefore
// cancel the coefficients of each on its own, and the items of one write suffice for
// it. So the writes need no joint elimination.
//
// A payload without a previous write is the new item under pads, and reveals nothing of another write.
func (s *scanner) addPreviousItem(material *msglog.Material) {
	if material.PreviousWriteID == (sharing.WriteID{}) {
		return
	}
	previous := s.transfer
	previous.purpose = purposeNextRefresh
	s.addFact(factKey(material.PreviousWriteID), kindTransfer, &previous)
}

// checkRelocationTerm checks a term for a dealer, whose pad only its sender and the new holder know. A pad that is in
// no other payload makes it independent of all else that the dealer receives, and no node receives the term.
func (s *scanner) checkRelocationTerm(material *msglog.Material) {
	if t := &s.transfer; material.Pad == (sharing.MaskID{}) {
		s.addViolation(ClaimSecrecy, "%v sent a term of write %x to %v without a pad", t.sender, material.WriteID, t.receiver)
		return
	}
	s.addPadUse(material)
}

// keyHolder is a node incarnation with the key of some of its material.
type keyHolder struct {
	Key  placement.KeyID
	Node party
}

// strayDeltas decides across writes whether a stray delta gave a node a second item.
//
// A delta is stray if it reached the replacement of its item's holder, which lacks that
// item. It then reveals the previous item only together with the new one. The node can
// derive that only from a write for which it received both a delta and other material,
// because each further delta adds an unknown item.
type strayDeltas struct {
	// Suspects holds the nodes that have one item of a write, and a stray delta of another.
	Suspects []strayDelta
	// Unmaskers holds the replacements that received a delta and other material of one write.
	Unmaskers []keyHolder
}

type strayDelta struct {
	Holder  keyHolder
	WriteID sharing.WriteID
}

func (s *strayDeltas) addAll(other *strayDeltas) {
	s.Suspects, s.Unmaskers = append(s.Suspects, other.Suspects...), append(s.Unmaskers, other.Unmaskers...)
}

// isStray reports whether t is a stray delta. It needs w.knowledge.
func (w *write) isStray(t *transfer) (hasPredecessor bool) {
	if t.purpose != purposeNextRefresh || t.receiver.Incarnation <= 1 {
		return false
	}
	for _, known := range w.knowledge {
		if known.holder.Node != t.receiver.Node || known.item != t.item || known.received != nil && known.received.purpose.IsContribution() {
			continue
		}
		if *known.holder == t.receiver && (known.received == nil || known.received.purpose != purposeNextRefresh) {
			return false
		}
		hasPredecessor = hasPredecessor || known.holder.Incarnation < t.receiver.Incarnation
	}
	return hasPredecessor
}

// computeNodeSpan is [evaluator.computeSpan] for one node. If only stray deltas raise
// the rank above 1, it omits them, and leaves them to [auditor.concludeStrayDeltas].
func (e *evaluator) computeNodeSpan(known []knowledge) *sharing.Span {
	span := e.computeSpan(scopeNode, known)
	if known[0].holder.Incarnation <= 1 {
		return span
	}
	e.findUnmasker(known)
	if span.Rank <= 1 {
		return span
	}
	isStray := func(entry knowledge) bool { return entry.received != nil && e.write.isStray(entry.received) }
	if index := slices.IndexFunc(known, isStray); index >= 0 {
		if rest := slices.DeleteFunc(slices.Clone(known), isStray); len(rest) > 0 {
			e.strays.Suspects = append(e.strays.Suspects, strayDelta{keyHolder{known[index].received.key, *known[index].holder}, e.write.id})
			return e.computeSpan(scopeNode, rest)
		}
	}
	return span
}

func (e *evaluator) findUnmasker(known []knowledge) {
	var flags holdingFlags
	for _, entry := range known {
		if flags |= entry.flags; entry.received != nil {
			flags |= getMaterialFlag(entry.received.purpose)
		}
	}
	if flags.containsAll(receivedDelta | receivedItem) {
		e.strays.Unmaskers = append(e.strays.Unmaskers, keyHolder{e.write.key, *known[0].holder})
	}
}

// concludeStrayDeltas must follow the evaluation of all writes. It removes the suspects that it reports.
func (a *auditor) concludeStrayDeltas() {
	isUnmasker, isSeen := map[keyHolder]bool{}, map[strayDelta]bool{}
	a.Strays.Unmaskers = slices.DeleteFunc(a.Strays.Unmaskers, func(holder keyHolder) (isRepeated bool) {
		isRepeated, isUnmasker[holder] = isUnmasker[holder], true
		return isRepeated
	})
	a.Strays.Suspects = slices.DeleteFunc(a.Strays.Suspects, func(suspect strayDelta) bool {
		if isSeen[suspect] {
			return true
		}
		if isSeen[suspect] = true; isUnmasker[suspect.Holder] {
			a.addStrayViolation(suspect)
		}
		return isUnmasker[suspect.Holder]
	})
}

func (a *auditor) addStrayViolation(suspect strayDelta) {
	a.addViolation(ClaimOneSlotPerNode,
		"%v has an item of write %x, and can derive another from a delta and a later write",
		suspect.Holder.Node, suspect.WriteID)
}
