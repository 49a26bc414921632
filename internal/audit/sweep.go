package audit

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/writerange"
)

const (
	// A sweep examines sweepFactor records for each of [transaction.recordCount], and minSweepCount
	// more. At most one record in sweepFactor is then obsolete.
	sweepFactor   = 4
	minSweepCount = 20_000
	// minHelperCount is the number of items that a local repair needs.
	minHelperCount = placement.SharesPerStripe - 1
)

// sweepRecords deletes the obsolete records among the next ones of the saved state.
func (a *auditor) sweepRecords(ctx context.Context) error {
	budget := (minSweepCount + sweepFactor*a.round.recordCount) / (^a.round.Partitions.ForeignCells).CountCells()
	incarnationStarts := a.listIncarnationStarts()
	return runWorkers(ctx, writerange.CellCount, func(parts func(func(int) bool)) error {
		e := &evaluator{auditor: a, output: a.round.newStateWriter(), incarnationStarts: incarnationStarts}
		defer e.output.closeWriter()
		for part := range parts {
			if err := e.sweepPart(part, budget); err != nil {
				return err
			}
		}
		a.updateReport(func(report *Report) {
			report.History.addCounts(&e.counts)
			a.round.LastDroppedSentAt = max(a.round.LastDroppedSentAt, e.lastDroppedSentAt)
			a.round.LastUnloggedSentAt = max(a.round.LastUnloggedSentAt, e.lastUnloggedSentAt)
		})
		return e.output.submitChanges()
	})
}

func (e *evaluator) sweepPart(cell, budget int) error {
	position := &e.round.SweepPositions[cell]
	iterator, err := e.round.database.NewIter(getCellBounds(cell))
	if err != nil {
		return err
	}
	for iterator.SeekGE(*position); budget > 0 && iterator.Valid(); budget-- {
		shouldDelete, err := e.isWriteObsolete(iterator.Value())
		if err != nil {
			return errors.Join(fmt.Errorf("sweep the saved record %x: %w", iterator.Key(), err), iterator.Close())
		}
		if shouldDelete {
			e.output.deleteKey(iterator.Key())
			e.recordDrop()
		}
		iterator.Next()
	}
	if *position = nil; iterator.Valid() {
		*position = slices.Clone(iterator.Key())
	}
	return iterator.Close()
}

// recordDrop keeps what [evaluator.updateDropHorizon] needs of e.write.
func (e *evaluator) recordDrop() {
	w := &e.write
	var isLogged [itemCount]bool
	for index := range w.holdings {
		if held := &w.holdings[index]; held.flags.containsAll(sentByClient) {
			isLogged[held.getIndex()] = true
		}
	}
	sentAt := cmp.Or(w.sentAt, w.lastFactAt)
	e.counts.DroppedWriteCount++
	e.lastDroppedSentAt = max(e.lastDroppedSentAt, sentAt)
	if w.hasInferredSend || slices.Contains(isLogged[:], false) {
		e.lastUnloggedSentAt = max(e.lastUnloggedSentAt, sentAt)
	}
}

// isWriteObsolete reports whether no node can send material of the write with the record value
// again, and all records of it have been read. [evaluator.checkOrigin] flags a node that does.
func (e *evaluator) isWriteObsolete(value []byte) (bool, error) {
	w := &e.write
	// The decoder reports the bytes after the header as an error. The second one reports any other.
	w.resetRecord()
	if _ = codec.Decode(value, (*recordHeader)(&w.writeRecord)); e.hasOriginalItems() {
		return false, nil
	}
	w.resetRecord()
	if err := codec.Decode(value, &w.writeRecord); err != nil {
		return false, err
	}
	quietAt := w.lastFactAt + e.margin
	if w.violatedClaims != 0 || len(w.awaited) > 0 || quietAt > e.round.ProvedUntil || e.hasEnoughItems() {
		return false, nil
	}
	w.transfers, w.commits, w.hasInferredSend = w.transfers[:0], w.commits[:0], false
	for encoded := range splitFacts(w.facts) {
		if err := w.decodeFact(encoded); err != nil {
			return false, err
		}
	}
	isIncomplete := func(node *party) bool {
		subject := node.getSubject()
		if e.isReplaced(node) {
			return e.round.getBacklogStart(subject) <= quietAt
		}
		// A tail that is declared lost can still arrive, until the next incarnation has a log.
		return e.round.getLogState(*node, quietAt) != logComplete ||
			e.findTailDeclaration(subject) != never && e.findLastEvidence(subject, never) < quietAt
	}
	isAwaited := func(held holding) bool {
		return isIncomplete(&held.holder) || held.flags.containsAll(lacksReceipt) && e.mayHaveBufferedPayload(&held.holder, quietAt)
	}
	return !slices.ContainsFunc(w.holdings, isAwaited) &&
		!slices.ContainsFunc(w.transfers, func(t transfer) bool { return isIncomplete(&t.receiver) }), nil
}

// mayHaveBufferedPayload reports whether node can still log a payload that arrived before arrivedAt. A process
// that resumes after a pause signs a checkpoint before it has read its connections.
func (a *auditor) mayHaveBufferedPayload(node *party, arrivedAt uint64) bool {
	lives := a.lives[node.getSubject()]
	if len(lives) == 0 || a.isReplaced(node) {
		return false
	}
	last := lives[len(lives)-1]
	return !last.IsFinished && max(last.StartedAt, last.ReceivedFrom) < arrivedAt
}

// hasEnoughItems reports whether the unerased items of e.write suffice for a repair or a rebuild.
// Waiting for the last erasure would keep each write of which a crash lost one such record.
func (e *evaluator) hasEnoughItems() bool {
	w, totalCount := &e.write, 0
	for _, storing := range w.storing {
		var replaced, current placement.MemberSet
		for index := range w.holdings {
			holder := &w.holdings[index].holder
			switch {
			case holder.Node.Group != storing.group || !storing.members.Contains(holder.Node.Member):
			case e.isReplaced(holder):
				replaced = replaced.Add(holder.Node.Member)
			default:
				current = current.Add(holder.Node.Member)
			}
		}
		count := (storing.members&^replaced | current).Count()
		if totalCount += count; count >= minHelperCount || totalCount >= placement.ShareThreshold {
			return true
		}
	}
	return false
}

// listIncarnationStarts returns for each group and member an upper bound on the start of its latest
// incarnation. It is 0 for the first.
func (a *auditor) listIncarnationStarts() [][placement.GroupSize]uint64 {
	starts := make([][placement.GroupSize]uint64, len(a.options.Map.Groups))
	for subject, lives := range a.lives {
		if !a.isClusterNode(&subject) || len(lives) == 0 {
			continue
		}
		if latest := lives[len(lives)-1].Owner; latest.Incarnation > 1 {
			first := slices.IndexFunc(lives, func(life *chain) bool { return life.Owner == latest })
			starts[subject.Node.Group][subject.Node.Member] = lives[first].StartedAt + a.margin
		}
	}
	return starts
}

// hasOriginalItems is a sufficient condition for [evaluator.hasEnoughItems] that needs no holdings: it
// counts only the members that were not replaced since the write.
func (e *evaluator) hasOriginalItems() bool {
	for _, storing := range e.write.storing {
		count := 0
		for member := range (storing.members & placement.AllMembers).All() {
			if int(storing.group) < len(e.incarnationStarts) && e.incarnationStarts[storing.group][member] <= e.write.sentAt {
				count++
			}
		}
		if count >= minHelperCount {
			return true
		}
	}
	return false
}
