package audit

import (
	"math/bits"
	"slices"

	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/core/sharing"
	"github.com/wayward-custody/sharevault/internal/storage/msglog"
)

// settleFacts replaces by holdings the facts whose details no later fact needs. It must
// follow [evaluator.computeExposures].
func (e *evaluator) settleFacts() {
	w := &e.write
	// The explanation of a path needs the facts of all rounds of its run.
	isExplainedLater := e.path != nil && e.path.key == w.key && !e.round.explainsPath
	if w.violatedClaims != 0 || len(w.awaited) > 0 && !w.hasOrigin() || isExplainedLater {
		return
	}
	// isStray reads w.knowledge, which points into the slices that the loops below change.
	w.terms = w.terms[:0]
	for index := range w.transfers {
		if t := &w.transfers[index]; e.isSettled(t) {
			w.terms = append(w.terms, t)
		}
	}
	for _, t := range w.terms {
		e.settleItem(t)
	}
	for index := range w.transfers {
		if t := &w.transfers[index]; t.evidence != 0 && t.purpose.IsContribution() {
			e.settleSum(t.specDigest, t.receiver)
		}
	}
	e.dropRedundantTerms()
	w.transfers = slices.DeleteFunc(w.transfers, func(t transfer) bool { return t.evidence == 0 })
	e.dropFormerHolders()
}

func (e *evaluator) isSettled(t *transfer) bool {
	switch {
	case t.purpose.IsContribution() || !t.evidence.containsAll(evidenceSent):
		return false
	case t.receiver.Incarnation == 0 && t.unixMicroseconds > e.round.ProvedUntil:
		return false
	default:
		return !e.write.isStray(t)
	}
}

// settleItem clears the evidence of t.
func (e *evaluator) settleItem(t *transfer) {
	w := &e.write
	if t.sender.isNode() {
		w.getHolding(t.item, &t.sender)
	}
	held := w.getHolding(t.item, &t.receiver)
	if t.purpose != purposeNextRefresh {
		if !t.sender.isNode() && (w.sentAt == 0 || t.unixMicroseconds < w.sentAt) {
			w.client, w.sentAt = t.sender, t.unixMicroseconds
		}
		held.flags |= getMaterialFlag(t.purpose)
		if !t.evidence.containsAll(evidenceAssumed) {
			held.flags |= getSenderFlag(&t.sender)
		}
		if t.purpose == msglog.PurposeRefresh {
			held.flags, held.deltaDigest = held.flags|hasDeltaDigest, digestPrefix(t.digest[:])
		} else {
			held.flags, held.itemDigest = held.flags|hasItemDigest, digestPrefix(t.digest[:])
		}
		switch isReceived := t.evidence.containsAll(evidenceReceived); {
		case !isReceived && !t.evidence.containsAll(evidenceRepeated):
			held.flags |= lacksReceipt
		case isReceived && held.flags.containsAll(lacksReceipt):
			held.flags &^= lacksReceipt
			e.counts.UnreceivedCount--
		}
	}
	t.evidence = 0
}

// settleSum replaces the matched terms of one sum if they give their target one item, and
// give its site nothing else. Only a reuse of their masks could then reveal more, and
// [evaluator.checkSettledMasks] detects that. It clears the evidence of those terms.
func (e *evaluator) settleSum(specDigest factKey, target party) {
	w := &e.write
	known := w.knowledge[:0]
	for index := range w.transfers {
		t := &w.transfers[index]
		if t.evidence == 0 || t.specDigest != specDigest || t.receiver != target {
			continue
		}
		if !t.evidence.containsAll(evidenceSent) || t.regularity == termIrregular ||
			t.purpose == msglog.PurposeRebuild && !t.evidence.containsAll(evidenceReceived) {
			return
		}
		known = append(known, knowledge{id: e.getHolderID(&target), holder: &t.receiver, item: t.item, received: t})
	}
	w.knowledge = known
	span := e.computeSpan(scopeNode, known)
	sum, isItem := getOnlyItem(span)
	commitIndex := slices.IndexFunc(w.commits, func(stored commit) bool {
		return stored.specDigest == specDigest && stored.target == target
	})
	// The commit of a repair needs the terms.
	isRebuild := known[0].received.purpose == msglog.PurposeRebuild
	if !isItem || commitIndex < 0 && !isRebuild || commitIndex >= 0 && w.commits[commitIndex].item != sum {
		return
	}
	// A regular sum gives its site only that item, and those of the helpers in the site.
	isRegular := !slices.ContainsFunc(known, func(entry knowledge) bool {
		return entry.received.regularity != termRegular
	})
	if !isRegular {
		if siteSpan := e.computeSpan(scopeSite, known); siteSpan.Rank != 0 && *siteSpan != *span {
			return
		}
	}
	var digests termDigests
	for _, entry := range known {
		t := entry.received
		if t.sender.isNode() {
			w.getHolding(t.item, &t.sender)
		}
		if isRegular {
			digest, _ := getTermDigest(t)
			digests |= digest
		}
		t.evidence = 0
	}
	held := w.getHolding(sum, &target)
	// The holding names only its last sum, but a receipt of the previous one may recur.
	if held.flags.containsAll(hasSum) && held.specDigest != digestPrefix(specDigest[:]) {
		held.flags |= hasDroppedTerms
	}
	held.flags, held.specDigest = held.flags&^hasTermDigests|receivedItem|hasSum, digestPrefix(specDigest[:])
	if isRegular {
		held.flags, held.termDigests = held.flags|hasTermDigests, digests
		held.specDigestEnd = digestPrefix(specDigest[len(held.specDigest):])
	}
	if commitIndex >= 0 {
		held.flags, held.itemDigest = held.flags|hasItemDigest, digestPrefix(w.commits[commitIndex].digest[:])
		w.commits = slices.Delete(w.commits, commitIndex, commitIndex+1)
	}
}

// getOnlyItem returns false unless span consists of the multiples of one item.
func getOnlyItem(span *sharing.Span) (only item, isItem bool) {
	for stripe, slots := range span.Items {
		if slots != 0 {
			return item{uint8(stripe), sharing.Slot(bits.TrailingZeros(uint(slots)))}, span.Rank == 1
		}
	}
	return item{}, false
}

// dropHorizon bounds the send times of the writes that the state had dropped when it created a record, in
// Unix microseconds. It is zero once a fact shows that the write of that record is none of them.
type dropHorizon uint64

func (h *dropHorizon) Code(c *codec.Codec) { codec.Uint(c, h) }

// updateDropHorizon applies the new facts in added. A client's log can arrive, or arrive again, after the drop of
// its write. The original receipts precede that drop, and so does the first reading of a send, unless
// the write was dropped without it.
func (e *evaluator) updateDropHorizon(isSaved bool, added []transfer) {
	w, r := &e.write, e.round
	if !isSaved && r.LastDroppedSentAt != 0 {
		w.dropHorizon = dropHorizon(r.LastDroppedSentAt + e.margin)
	}
	for index := range added {
		t := &added[index]
		isUndropped := t.evidence.containsAll(evidenceFirstRead) &&
			e.subtractMargin(t.unixMicroseconds) > r.LastUnloggedSentAt
		t.evidence &^= evidenceFirstRead
		if isUndropped || isFromClient(*t) && (t.evidence == evidenceReceived ||
			t.evidence == evidenceSent && t.unixMicroseconds > uint64(w.dropHorizon)) {
			w.dropHorizon = 0
		}
	}
}

// hasOrigin reports whether some fact shows a client's send of the write, and no holder since can have been dropped.
func (w *write) hasOrigin() bool {
	if w.dropHorizon != 0 {
		return false
	}
	return slices.ContainsFunc(w.holdings, func(held holding) bool { return held.flags.containsAll(sentByClient) }) ||
		slices.ContainsFunc(w.transfers, func(t transfer) bool {
			return isFromClient(t) &&
				(!t.evidence.containsAll(evidenceRecovered) || t.evidence&(evidenceSent|evidenceAssumed) == evidenceSent)
		})
}

// isFromClient reports whether t names a client as the sender of an item or delta of its write.
func isFromClient(t transfer) bool { return !t.sender.isNode() && t.purpose != purposeNextRefresh }

// isRecoveredAfterDrop reports whether t can be the repeated receipt of a dropped write.
// A restored disk logs its receipts again, however old they are.
func (e *evaluator) isRecoveredAfterDrop(t *transfer) bool {
	return t.evidence.containsAll(evidenceRecovered) && e.round.Counts.DroppedWriteCount > 0 && !e.write.hasOrigin()
}

// mayAddHolder takes a new fact of a write that has no record. It returns false for a client's later batch that
// precedes the end of the proof, if the receiver's log of that time is complete. A receipt would have been read
// then, with or without the record of the earlier holders. One that comes later lacks its send.
func (e *evaluator) mayAddHolder(t transfer) bool {
	return !t.evidence.containsAll(evidenceContinued) || t.unixMicroseconds+e.margin > e.round.ProvedUntil ||
		e.mayLackRecord(t.receiver, t.unixMicroseconds)
}

// mayLackRecord reports whether a part of the log of node near instant is lost, or has not arrived.
func (e *evaluator) mayLackRecord(node party, instant uint64) (isLacking bool) {
	subject, latest := node.getSubject(), instant+e.margin
	e.updateReport(func(*Report) {
		isLacking = slices.ContainsFunc(e.Gaps, func(lost gap) bool {
			return lost.Subject == subject && lost.From <= latest && e.subtractMargin(instant) <= lost.Until
		})
	})
	return isLacking || e.round.getLogState(node, latest) != logComplete || e.round.isRetiredLoss(subject, instant) ||
		instant <= e.round.ForgottenGapsUntil
}

// checkContinuation lowers the claims if a client continues a write whose first batch the state has
// dropped, together with the holders of its items. It must precede [evaluator.matchTransfers].
func (e *evaluator) checkContinuation() {
	w := &e.write
	var continued *transfer
	hasFirstBatch := false
	for index := range w.transfers {
		if t := &w.transfers[index]; t.evidence.containsAll(evidenceContinued) {
			continued, t.evidence = t, t.evidence&^evidenceContinued
		} else if t.evidence&(evidenceSent|evidenceAssumed) == evidenceSent && !t.sender.isNode() {
			hasFirstBatch = true
		}
	}
	if continued != nil && !hasFirstBatch &&
		!slices.ContainsFunc(w.holdings, func(held holding) bool { return held.flags.containsAll(sentByClient) }) {
		e.addOverlap(spanClaims, continued.unixMicroseconds,
			"%v sent an item of write %x to %v, but the earlier holders of that write are no longer known",
			continued.sender, w.id, continued.receiver)
	}
}

// checkOrigin flags material that a node sent of a write that the state has dropped. The
// spans of that write would lack its earlier holders.
func (e *evaluator) checkOrigin() {
	w := &e.write
	if w.hasOrigin() {
		return
	}
	var t *transfer
	for index := range w.transfers {
		switch sent := &w.transfers[index]; {
		case !sent.sender.isNode() || sent.evidence.containsAll(evidenceRecovered):
		case sent.evidence.containsAll(evidenceWitnessed):
			e.checkWitnessedSend(sent)
		case t == nil || sent.unixMicroseconds < t.unixMicroseconds:
			t = sent
		}
	}
	if t == nil {
		return
	}
	switch dueAt := t.unixMicroseconds + e.margin; {
	case dueAt > e.round.ProvedUntil:
		w.awaitLog(party{}, dueAt)
		w.awaitLog(pendingOrigin, t.unixMicroseconds)
	case w.sentAt != 0 || slices.ContainsFunc(w.transfers, isFromClient):
		// A restored disk repeats the receipts of a dropped write, and a crash of all holders recovers
		// those of a new one. Only the client's log distinguishes the two.
		w.awaitLog(unknownOrigin, w.lastFactAt)
	default:
		e.addWriteViolation(ClaimMatching,
			"%v sent material of write %x to %v, but that write was erased, or no client sent it",
			t.sender, w.id, t.receiver)
	}
}

// checkWitnessedSend takes a send of a write without an origin.
//
// Invariant: the record of a witness accuses nobody of sending an erased write. A drop awaits only the logs of
// the two ends, and a witness can log or ship its copy at any later time. The copy shows a new send only if
// both ends can lack their records, and is then a gap.
func (e *evaluator) checkWitnessedSend(t *transfer) {
	switch dueAt := t.unixMicroseconds + e.margin; {
	case dueAt > e.round.ProvedUntil:
		e.write.awaitLog(party{}, dueAt)
	case e.mayLackRecord(t.sender, t.unixMicroseconds) && e.mayLackRecord(t.receiver, t.unixMicroseconds):
		e.write.awaitLog(unknownOrigin, e.write.lastFactAt)
	}
}
