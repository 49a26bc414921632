package audit

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/wayward-custody/sharevault/internal/core/sharing"
	"github.com/wayward-custody/sharevault/internal/storage/msglog"
)

// write holds all facts about one write. Its slices are reused.
type write struct {
	id sharing.WriteID
	// writeRecord is zero without a saved state, except for key and violatedClaims.
	writeRecord
	transfers   []transfer
	commits     []commit
	dropHorizon dropHorizon
	// hasInferredSend is true if the loss of a client's log has explained a receipt. That log may still arrive.
	hasInferredSend bool
	// hasForeignMasks is true if some contribution has the masks of another spec.
	hasForeignMasks bool
	// reportedClaims is violatedClaims before this evaluation.
	reportedClaims claimSet
	// storageEvents is described in record.go, and the other slices in exposure.go.
	storageEvents []storageEvent
	knowledge     []knowledge
	terms         []*transfer
	unsorted      []knowledge
	sortKeys      []uint64
}

func (w *write) decodeFact(encoded fact) (err error) {
	switch encoded.getKind() {
	case kindTransfer:
		w.transfers = append(w.transfers, transfer{})
		t := &w.transfers[len(w.transfers)-1]
		err = encoded.decodeBody(t)
		w.key = t.key
	case kindTerm:
		w.transfers = append(w.transfers, transfer{})
		err = encoded.decodeBody((*termFact)(&w.transfers[len(w.transfers)-1]))
	case kindCommit:
		w.commits = append(w.commits, commit{})
		err = encoded.decodeBody(&w.commits[len(w.commits)-1])
	case kindErasure:
		w.storageEvents = append(w.storageEvents, storageEvent{isErasure: true})
		err = encoded.decodeBody(&w.storageEvents[len(w.storageEvents)-1].erasure)
	case kindDropHorizon:
		err = encoded.decodeBody(&w.dropHorizon)
	case kindInferredSend:
		w.hasInferredSend = true
	case kindSettledItems:
		err = encoded.decodeBody((*format1Items)(w))
	default:
	}
	if err != nil {
		return fmt.Errorf("decode a fact of write %x: %w", w.id, err)
	}
	return nil
}

// addWriteViolation omits the claims that an earlier round has reported for the write.
func (e *evaluator) addWriteViolation(name ClaimName, format string, arguments ...any) {
	if e.write.violatedClaims |= getClaimSet(name); e.write.reportedClaims&getClaimSet(name) == 0 {
		e.addViolation(name, format, arguments...)
	}
}

func (e *evaluator) evaluateWrite(group []fact) error {
	w := &e.write
	w.resetRecord()
	w.id, w.reportedClaims, w.dropHorizon, w.hasInferredSend = sharing.WriteID(group[0].getKey()), 0, 0, false
	w.transfers, w.commits, w.storageEvents = w.transfers[:0], w.commits[:0], w.storageEvents[:0]
	isSaved, err := e.loadWrite()
	if err != nil {
		return err
	}
	savedTransferCount, savedCommitCount, savedHoldingCount := len(w.transfers), len(w.commits), len(w.holdings)
	for _, encoded := range group {
		if err := w.decodeFact(encoded); err != nil {
			return err
		}
	}
	if !isSaved && !slices.ContainsFunc(w.transfers, e.mayAddHolder) && len(w.commits)+len(w.holdings) == 0 {
		return nil // A straggler erased its item of a dropped write, or a late log has a send from before the drop.
	} else if !isSaved {
		e.counts.WriteCount++
	}
	e.counts.ItemCount += int64(len(w.holdings) - savedHoldingCount)
	if e.output != nil {
		if !isSaved || len(w.storageEvents) > 0 {
			e.output.recordCount++
		}
		w.trackStorage(w.transfers[savedTransferCount:], w.commits[savedCommitCount:])
		e.checkFormerHolders(w.transfers[savedTransferCount:])
		e.updateDropHorizon(isSaved, w.transfers[savedTransferCount:])
	}
	// Erasures alone change no span.
	if isSaved && e.path == nil && len(w.transfers)+len(w.commits) == 0 {
		return e.saveWrite()
	}
	e.checkContinuation()
	e.checkDigests()
	e.matchTransfers()
	e.checkMasks()
	e.checkCommits()
	worst := e.computeExposures()
	if e.path != nil && w.key == e.path.key && (e.round == nil || e.round.explainsPath) {
		e.explainWrite(worst)
	}
	if e.output == nil {
		return nil
	}
	e.checkOrigin()
	e.settleFacts()
	return e.saveWrite()
}

// checkDigests requires one digest for each item. Otherwise some payload is not the
// linear form that its record names.
func (e *evaluator) checkDigests() {
	var itemDigests, deltaDigests [itemCount]*msglog.Digest
	reportMismatch := func(named item, holder *party) {
		e.addWriteViolation(ClaimMatching, "stripe %d slot %d of write %x has two digests, one of them at %v",
			named.stripe, named.slot, e.write.id, holder)
	}
	checkDigest := func(digests *[itemCount]*msglog.Digest, named item, digest *msglog.Digest, holder *party) {
		if first := &digests[named.getIndex()]; *first == nil {
			*first = digest
		} else if **first != *digest {
			reportMismatch(named, holder)
		}
	}
	for index := range e.write.transfers {
		switch t := &e.write.transfers[index]; {
		case t.purpose.IsContribution() || t.purpose == purposeNextRefresh:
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
	checkPrefix := func(digests *[itemCount]*msglog.Digest, held *holding, prefix digestPrefix) {
		if digest := digests[held.getIndex()]; digest != nil && digestPrefix(digest[:]) != prefix {
			reportMismatch(held.item, &held.holder)
		}
	}
	for index := range e.write.holdings {
		held := &e.write.holdings[index]
		if held.flags.containsAll(hasItemDigest) {
			checkPrefix(&itemDigests, held, held.itemDigest)
		}
		if held.flags.containsAll(hasDeltaDigest) {
			checkPrefix(&deltaDigests, held, held.deltaDigest)
		}
	}
}

// matchTransfers merges each send into its receipts, and removes repetitions.
func (e *evaluator) matchTransfers() {
	w := &e.write
	// The sort moves pointers, because a transfer is large.
	sorted := w.terms[:0]
	for index := range w.transfers {
		t := &w.transfers[index]
		// An assumed send must match no other receipt. checkTransfer assumes it again if no log has it.
		if t.evidence.containsAll(evidenceAssumed) {
			t.evidence &^= evidenceSent | evidenceAssumed
		}
		sorted = append(sorted, t)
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
		index := slices.IndexFunc(earlier, func(other *transfer) bool {
			return other.evidence&(evidenceReceived|evidenceSent) == evidenceReceived && isEqual(other)
		})
		if index >= 0 {
			t.receiver = earlier[index].receiver
		} else if e.round == nil || t.unixMicroseconds <= e.round.ProvedUntil {
			t.receiver.Incarnation = e.findIncarnation(t.receiver, t.unixMicroseconds)
		}
	}
	for _, other := range earlier {
		// Two sends that await their assignment may have gone to different incarnations.
		if !isEqual(other) || t.receiver.Incarnation == 0 && other.receiver == t.receiver &&
			other.unixMicroseconds != t.unixMicroseconds {
			continue
		}
		if other.evidence |= t.evidence & evidenceSent; other.receiver == t.receiver {
			if other.regularity == termUnchecked {
				other.termRole = t.termRole
			}
			other.unixMicroseconds, isRepeated = min(other.unixMicroseconds, t.unixMicroseconds), true
			other.evidence &^= evidenceWitnessed &^ t.evidence
			if t.evidence&(evidenceReceived|evidenceRecovered) == evidenceReceived {
				other.evidence &^= evidenceRecovered
			}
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
	e.write.applyHoldings(t)
	e.counts.addTransfer(t, 1)
	switch {
	case t.receiver.Incarnation == 0 && e.round != nil && t.unixMicroseconds > e.round.ProvedUntil:
		e.write.awaitLog(party{}, t.unixMicroseconds)
	case t.purpose == purposeNextRefresh: // The new write checks the delta.
	case t.evidence.containsAll(evidenceSent):
	case e.round == nil && t.unixMicroseconds > e.until:
	case e.round != nil && e.isRecoveredAfterDrop(t):
		t.evidence |= evidenceSent | evidenceAssumed
	case e.round != nil && !e.isLogDecided(t.sender, t.unixMicroseconds):
		e.write.awaitLog(t.sender, t.unixMicroseconds)
	case e.addGapForSend(t.sender, t.unixMicroseconds):
		e.counts.UnsentCount++
		e.write.hasInferredSend = e.write.hasInferredSend || !t.sender.isNode()
		t.evidence |= evidenceSent
	case e.maySendBeInTransit(t.sender, e.write.id):
		e.write.awaitLog(t.sender, t.unixMicroseconds)
	case e.round == nil && (e.mayBeInReplacedTail(&t.sender, t.unixMicroseconds) ||
		e.mayBeInDeficientPart(t.sender, t.unixMicroseconds) || e.mayBeInClientTail(t.sender, t.unixMicroseconds)):
		e.addOverlap(allClaims[:len(allClaims)-1], t.unixMicroseconds,
			"%v received material of write %x from %v, whose log is incomplete", t.receiver, e.write.id, t.sender)
	default:
		e.addWriteViolation(ClaimMatching,
			"%v received stripe %d slot %d of write %x from %v, whose log has no equal send",
			t.receiver, t.stripe, t.slot, e.write.id, t.sender)
	}
}

// addTransfer counts t increment times.
func (c *HistoryCounts) addTransfer(t *transfer, increment int64) {
	switch {
	case t.purpose == purposeNextRefresh || t.evidence.containsAll(evidenceRepeated):
		return
	case t.purpose.IsContribution():
		c.ContributionCount += increment
	default:
		c.ItemCount += increment
	}
	if !t.evidence.containsAll(evidenceReceived) {
		c.UnreceivedCount += increment
	}
}

// checkCommits requires the receipt of every helper's contribution to each stored sum.
func (e *evaluator) checkCommits() {
	w := &e.write
	slices.SortFunc(w.commits, func(a, b commit) int { return slices.Compare(a.specDigest[:], b.specDigest[:]) })
	w.commits = slices.DeleteFunc(slices.Compact(w.commits), func(stored commit) bool {
		return w.hasSettledSum(stored.specDigest, &stored.target)
	})
	for _, stored := range w.commits {
		e.counts.RepairCount++
		missing := stored.helpers
		for index := range w.transfers {
			if t := &w.transfers[index]; t.specDigest == stored.specDigest && t.receiver == stored.target {
				missing = missing.Remove(t.sender.Node.Member)
			}
		}
		if missing != 0 && !w.hasDroppedTerms(stored.item, &stored.target) {
			e.addWriteViolation(ClaimMatching, "%v stored a repair of write %x, but no log has %d of its contributions",
				stored.target, w.id, missing.Count())
		}
	}
}
