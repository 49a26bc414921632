package audit

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"sharevault/internal/codec"
	"sharevault/internal/placement"
)

const (
	// A sweep examines sweepFactor records for each one that the round wrote, and minSweepCount
	// more. About one record in sweepFactor is then obsolete.
	sweepFactor   = 4
	minSweepCount = 20_000
	// minHelperCount is the number of items that a local repair needs.
	minHelperCount = placement.SharesPerStripe - 1
)

// sweepRecords deletes the obsolete records in the next part of the saved state.
func (a *auditor) sweepRecords(ctx context.Context) error {
	e := &evaluator{auditor: a}
	droppedCount, err := a.round.sweepPrefix(ctx, prefixWrite, e.isWriteObsolete)
	if a.report.History.DroppedWriteCount += droppedCount; err != nil {
		return err
	}
	var record maskRecord
	_, err = a.round.sweepPrefix(ctx, prefixMask, func(value []byte) (bool, error) {
		err := codec.Decode(value, &record)
		return err == nil && a.isExpired(record.expiry), err
	})
	return err
}

func (r *round) sweepPrefix(
	ctx context.Context, prefix keyPrefix, isObsolete func(value []byte) (bool, error),
) (deletedCount int64, err error) {
	iterator, err := newIterator(r.database, prefix)
	if err != nil {
		return 0, err
	}
	iterator.SeekGE(append([]byte{byte(prefix)}, r.SweepKeys[prefix]...))
	for budget := minSweepCount + sweepFactor*r.recordCounts[prefix]; budget > 0 && iterator.Valid(); budget-- {
		shouldDelete, err := isObsolete(iterator.Value())
		if shouldDelete {
			deletedCount, err = deletedCount+1, r.batch.Delete(iterator.Key(), nil)
		}
		if err != nil {
			return 0, errors.Join(fmt.Errorf("sweep the saved record %x: %w", iterator.Key(), err), iterator.Close())
		}
		iterator.Next()
	}
	if r.SweepKeys[prefix] = nil; iterator.Valid() {
		r.SweepKeys[prefix] = slices.Clone(iterator.Key()[1:])
	}
	return deletedCount, errors.Join(iterator.Close(), ctx.Err())
}

// isWriteObsolete reports whether no node can send material of the write with the record value
// again, and all records of it have been read. [evaluator.checkOrigin] flags a node that does.
func (e *evaluator) isWriteObsolete(value []byte) (bool, error) {
	w := &e.write
	w.resetRecord()
	if err := codec.Decode(value, &w.writeRecord); err != nil {
		return false, err
	}
	quietAt := w.lastFactAt + e.margin
	if w.violatedClaims != 0 || len(w.awaited) > 0 || quietAt > e.round.ProvedUntil || e.hasEnoughItems() {
		return false, nil
	}
	w.transfers, w.commits = w.transfers[:0], w.commits[:0]
	for encoded := range splitFacts(w.facts) {
		if err := w.decodeFact(encoded); err != nil {
			return false, err
		}
	}
	isIncomplete := func(node *party) bool {
		return e.round.getLogState(*node, quietAt) != logComplete && !e.isReplaced(node)
	}
	return !slices.ContainsFunc(w.holdings, func(held holding) bool { return isIncomplete(&held.holder) }) &&
		!slices.ContainsFunc(w.transfers, func(t transfer) bool { return isIncomplete(&t.receiver) }), nil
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
