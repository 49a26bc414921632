package audit

import (
	"cmp"
	"fmt"
	"slices"

	"sharevault/internal/msglog"
	"sharevault/internal/sharing"
)

// write holds all facts about one write. Its slices are reused.
type write struct {
	id        sharing.WriteID
	transfers []transfer
	commits   []commit
	// knowledge and terms are described in exposure.go.
	knowledge []knowledge
	terms     []*transfer
}

func (w *write) decodeFacts(group []fact) error {
	w.id, w.transfers, w.commits = sharing.WriteID(group[0].getKey()), w.transfers[:0], w.commits[:0]
	for _, encoded := range group {
		var err error
		switch encoded.getKind() {
		case kindTransfer:
			w.transfers = append(w.transfers, transfer{})
			err = encoded.decodeBody(&w.transfers[len(w.transfers)-1])
		case kindCommit:
			w.commits = append(w.commits, commit{})
			err = encoded.decodeBody(&w.commits[len(w.commits)-1])
		default:
			var settled settledItems
			err = encoded.decodeBody(&settled)
			for _, held := range settled.holdings {
				w.transfers = append(w.transfers, transfer{item: held.item, key: settled.key, receiver: held.holder, evidence: evidenceSent | evidenceSettled})
			}
		}
		if err != nil {
			return fmt.Errorf("decode a fact of write %x: %w", w.id, err)
		}
	}
	return nil
}

func (e *evaluator) evaluateWrite(group []fact) error {
	w := &e.write
	if err := w.decodeFacts(group); err != nil {
		return err
	}
	e.counts.WriteCount++
	var reads []transfer
	if e.pathKey != nil {
		w.transfers = slices.DeleteFunc(w.transfers, func(t transfer) bool {
			if !t.receiver.isNode() {
				reads = append(reads, t)
			}
			return !t.receiver.isNode()
		})
	}
	e.checkDigests()
	e.matchTransfers()
	if !e.isDistributed {
		e.addMaskUses()
	}
	e.checkCommits()
	worst := e.computeExposures()
	if e.pathKey != nil && (len(reads) > 0 || slices.ContainsFunc(w.transfers, func(t transfer) bool { return t.key == *e.pathKey })) {
		e.explainWrite(worst, reads)
	}
	if e.output != nil {
		e.saveWrite()
	}
	return nil
}

// checkDigests requires one digest for each item. Otherwise some payload is not the
// linear form that its record names.
func (e *evaluator) checkDigests() {
	var itemDigests, deltaDigests [itemCount]*msglog.Digest
	checkDigest := func(digests *[itemCount]*msglog.Digest, named item, digest *msglog.Digest, holder *party) {
		if first := &digests[named.getIndex()]; *first == nil {
			*first = digest
		} else if **first != *digest {
			e.addViolation(ClaimMatching, "stripe %d slot %d of write %x has two digests, one of them at %v", named.stripe, named.slot, e.write.id, holder)
		}
	}
	for index := range e.write.transfers {
		switch t := &e.write.transfers[index]; {
		case t.purpose.IsContribution() || t.purpose == purposeNextRefresh || t.evidence.containsAll(evidenceSettled):
		case t.purpose == msglog.PurposeRefresh:
			checkDigest(&deltaDigests, t.item, &t.digest, &t.receiver)
		default:
			checkDigest(&itemDigests, t.item, &t.digest, &t.receiver)
		}
	}
	for index := range e.write.commits {
		stored := &e.write.commits[index]
		checkDigest(&itemDigests, stored.item, &stored.digest, &stored.target)
	}
}

// matchTransfers merges each send into its receipts, and removes repetitions.
func (e *evaluator) matchTransfers() {
	w := &e.write
	// The sort moves pointers, because a transfer is large.
	sorted := w.terms[:0]
	for index := range w.transfers {
		sorted = append(sorted, &w.transfers[index])
	}
	slices.SortFunc(sorted, func(a, b *transfer) int {
		return cmp.Or(compareReceivers(a, b), cmp.Compare(b.evidence&evidenceReceived, a.evidence&evidenceReceived))
	})
	// Receipts precede sends within a run, so a send finds all its receipts.
	runStart := 0
	for index, t := range sorted {
		if compareReceivers(sorted[runStart], t) != 0 {
			runStart = index
		}
		if e.mergeTransfer(t, sorted[runStart:index]) {
			t.evidence = 0
		}
	}
	w.terms = sorted
	w.transfers = slices.DeleteFunc(w.transfers, func(t transfer) bool { return t.evidence == 0 })
	for index := range w.transfers {
		e.checkTransfer(&w.transfers[index])
	}
}

// mergeTransfer adds the evidence of t to the equal transfers among earlier, and
// reports whether one of them has the same receiver.
func (e *evaluator) mergeTransfer(t *transfer, earlier []*transfer) (isRepeated bool) {
	isEqual := func(other *transfer) bool { return other.evidence != 0 && other.isSamePayload(t) }
	// A receipt names the incarnation that received one send. Any other send is assigned by its time.
	if t.receiver.Incarnation == 0 {
		if index := slices.IndexFunc(earlier, func(other *transfer) bool { return other.evidence == evidenceReceived && isEqual(other) }); index >= 0 {
			t.receiver = earlier[index].receiver
		} else {
			t.receiver.Incarnation = e.findIncarnation(t.receiver, t.unixMicroseconds)
		}
	}
	for _, other := range earlier {
		if !isEqual(other) {
			continue
		}
		if other.evidence |= t.evidence & evidenceSent; other.receiver == t.receiver {
			other.unixMicroseconds, isRepeated = min(other.unixMicroseconds, cmp.Or(t.unixMicroseconds, other.unixMicroseconds)), true
		}
	}
	return isRepeated
}

func compareReceivers(a, b *transfer) int {
	getOrder := func(t *transfer) int {
		return int(t.receiver.Node.Group)<<16 | int(t.receiver.Node.Member)<<8 | t.getIndex()
	}
	if order := cmp.Compare(getOrder(a), getOrder(b)); order != 0 {
		return order
	}
	return slices.Compare(a.specDigest[:], b.specDigest[:])
}

func (e *evaluator) checkTransfer(t *transfer) {
	switch {
	case t.purpose == purposeNextRefresh:
		return // The new write checks and counts the delta.
	case t.purpose.IsContribution():
		e.counts.ContributionCount++
	default:
		e.counts.ItemCount++
	}
	switch {
	case t.evidence&(evidenceReceived|evidenceSettled) == 0:
		e.counts.UnreceivedCount++
	case t.evidence.containsAll(evidenceSent) || t.unixMicroseconds > e.until:
	case e.addGapForSend(t.sender.getSubject(), t.unixMicroseconds):
		e.counts.UnsentCount++
		t.evidence |= evidenceSent
	default:
		e.addViolation(ClaimMatching, "%v received stripe %d slot %d of write %x from %v, whose log has no equal send", t.receiver, t.stripe, t.slot, e.write.id, t.sender)
	}
}

// addMaskUses passes the masks of the write to the next phase. Matching has merged
// the two ends of each contribution, so this yields half the facts that the logs would.
func (e *evaluator) addMaskUses() {
	for index := range e.write.transfers {
		e.masks.addMaskFacts(e.write.id, &e.write.transfers[index])
	}
}

func (w *factWriter) addMaskFacts(writeID sharing.WriteID, t *transfer) {
	for _, added := range t.masks {
		w.maskUse = maskUse{writeID: writeID, specDigest: t.specDigest, sender: t.sender, partner: added.partner, digest: t.digest}
		w.addFact(factKey(added.id), kindMaskUse, &w.maskUse)
	}
}

// checkCommits requires the receipt of every helper's contribution to each stored sum.
func (e *evaluator) checkCommits() {
	w := &e.write
	slices.SortFunc(w.commits, func(a, b commit) int { return slices.Compare(a.specDigest[:], b.specDigest[:]) })
	w.commits = slices.Compact(w.commits)
	for _, stored := range w.commits {
		e.counts.RepairCount++
		missing := stored.helpers
		for index := range w.transfers {
			if t := &w.transfers[index]; t.specDigest == stored.specDigest && t.receiver == stored.target {
				missing = missing.Remove(t.sender.Node.Member)
			}
		}
		if missing != 0 {
			e.addViolation(ClaimMatching, "%v stored a repair of write %x, but no log has %d of its contributions", stored.target, w.id, missing.Count())
		}
	}
}

// saveWrite keeps what later facts about the write can interact with. Of a matched
// item, that is only who knows it.
func (e *evaluator) saveWrite() {
	w := &e.write
	var settled settledItems
	for index := range w.transfers {
		t := &w.transfers[index]
		if t.purpose.IsContribution() || !t.evidence.containsAll(evidenceSent) || t.sender.isNode() || w.isStray(t) || len(settled.holdings) == maxHoldingCount {
			e.output.addFact(factKey(w.id), kindTransfer, t)
		} else {
			settled.key, settled.holdings = t.key, append(settled.holdings, holding{t.item, t.receiver})
		}
	}
	if len(settled.holdings) > 0 {
		e.output.addFact(factKey(w.id), kindSettledItems, &settled)
	}
	for index := range w.commits {
		e.output.addFact(factKey(w.id), kindCommit, &w.commits[index])
	}
}

// maxHoldingCount keeps a settledItems fact below the size limit of a fact.
const maxHoldingCount = 1024

var purposeDescriptions = map[msglog.Purpose]string{
	msglog.PurposeStore: "store", msglog.PurposeReturn: "return", msglog.PurposeRepair: "repair", msglog.PurposeRebuild: "rebuild", msglog.PurposeRead: "read",
	msglog.PurposeRefresh: "delta", purposeNextRefresh: "refresh",
}

func (e *evaluator) explainWrite(worst Exposures, reads []transfer) {
	w := &e.write
	history := WriteHistory{WriteID: fmt.Sprintf("%x", w.id), Worst: worst}
	for _, t := range append(reads, w.transfers...) {
		form := fmt.Sprintf("stripe %d slot %d", t.stripe, t.slot)
		if t.evidence.containsAll(evidenceSettled) {
			history.Events = append(history.Events, Event{Description: fmt.Sprintf("store    %s at %v", form, t.receiver)})
			continue
		}
		if t.purpose.IsContribution() {
			form = fmt.Sprintf("%#04x * (%s) + %d masks", t.coefficient, form, len(t.masks))
		}
		description := fmt.Sprintf("%-7s  %s from %v to %v", purposeDescriptions[t.purpose], form, t.sender, t.receiver)
		if t.receiver.isNode() && !t.evidence.containsAll(evidenceReceived) {
			description += ", without a receipt"
		}
		history.Events = append(history.Events, Event{getTime(t.unixMicroseconds), description})
	}
	for _, stored := range w.commits {
		description := fmt.Sprintf("sum      stripe %d slot %d stored by %v", stored.stripe, stored.slot, stored.target)
		history.Events = append(history.Events, Event{getTime(stored.unixMicroseconds), description})
	}
	slices.SortFunc(history.Events, func(a, b Event) int { return cmp.Or(a.Time.Compare(b.Time), cmp.Compare(a.Description, b.Description)) })
	e.updateReport(func(report *Report) { report.Writes = append(report.Writes, history) })
}
