package audit

import "slices"

// isRetiredIncarnation reports whether the audit no longer reads any log of node.
func (r *round) isRetiredIncarnation(node party) bool {
	return node.Incarnation != 0 && node.Incarnation < r.getRetirement(node).Incarnation
}

// dropFormerHolders bounds the holdings of a write that outlives many replacements. It removes that of a
// retired incarnation if a later one of the node has the same item, which keeps the spans of groups and sites.
func (e *evaluator) dropFormerHolders() {
	w := &e.write
	for index := 0; index < len(w.holdings); index++ {
		held := &w.holdings[index]
		// The other holdings match later receipts, and are at most one for each send of the write.
		if held.flags&(sentByClient|sentByNode) != 0 || !e.round.isRetiredIncarnation(held.holder) ||
			slices.ContainsFunc(w.transfers, func(t transfer) bool {
				return t.sender == held.holder || t.receiver == held.holder
			}) {
			continue
		}
		successor := slices.IndexFunc(w.holdings, func(other holding) bool {
			return other.item == held.item && other.holder.Node == held.holder.Node &&
				other.holder.Incarnation > held.holder.Incarnation
		})
		if successor >= 0 {
			w.holdings[successor].flags |= hasDroppedPredecessor
			w.holdings = slices.Delete(w.holdings, index, index+1)
			index--
		}
	}
}

// checkFormerHolders lowers a claim if one of the new transfers names an incarnation whose holding may be dropped.
func (e *evaluator) checkFormerHolders(added []transfer) {
	w := &e.write
	for index := range w.holdings {
		held := &w.holdings[index]
		if !held.flags.containsAll(hasDroppedPredecessor) {
			continue
		}
		for _, t := range added {
			// This is the item of the dropped holding. A dropped holding of another item has its own flag.
			if t.item == held.item && !t.purpose.IsContribution() {
				continue
			}
			for _, end := range []party{t.sender, t.receiver} {
				if end.isNode() && end.Node == held.holder.Node && e.mayBeRetiredAt(end, t.unixMicroseconds) {
					e.addOverlap([]ClaimName{ClaimOneSlotPerNode}, t.unixMicroseconds,
						"%v exchanged material of write %x, but its earlier items are no longer known", end, w.id)
				}
			}
		}
	}
}

// mayBeRetiredAt is [round.isRetiredIncarnation], also for the unknown incarnation of a send at instant.
func (e *evaluator) mayBeRetiredAt(node party, instant uint64) bool {
	return e.round.isRetiredIncarnation(node) ||
		node.Incarnation == 0 && instant < e.round.getRetirement(node).IncarnationStartedAt
}
