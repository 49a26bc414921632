package audit

import (
	"math"

	"github.com/wayward-custody/sharevault/internal/storage/msglog"
)

// WholeSegment is the read size of a segment of which no round will read another block.
const WholeSegment = math.MaxInt64

// getReadSize returns the number of bytes that s has consumed of the segment with index. That is unknown
// after damage, and in a state that lacks [chainState.EndOffset].
func (s *chainState) getReadSize(index uint64) (size int64, isKnown bool) {
	switch {
	case s.IsFinished || index < s.NextSegment:
		return WholeSegment, true
	case index > s.NextSegment || s.Seal != msglog.SealNone:
		return 0, true
	default:
		return s.EndOffset, s.EndOffset > 0 || s.End.BlockCount == 0
	}
}

// listReadSizes returns the argument of [Continuous.AfterSave].
//
// Invariant: a size covers no block that a later round would read. A silent client can have more than its pruned copy.
func (a *auditor) listReadSizes() map[string]int64 {
	sizes := map[string]int64{}
	for _, segment := range a.round.retiredSegments {
		sizes[segment.File] = WholeSegment
	}
	for _, current := range a.chains {
		for _, copies := range current.segments {
			for _, segment := range copies {
				sizes[segment.File], _ = current.getReadSize(segment.Index)
			}
		}
	}
	return sizes
}

// listReleasableCursors returns the argument of [Continuous.AfterPrune]. It omits the evidence of violations.
func (a *auditor) listReleasableCursors() map[string]*msglog.Cursor {
	cursors := map[string]*msglog.Cursor{}
	for id, current := range a.chains {
		if current.cursor == nil || current.IsFinished || current.Seal != msglog.SealNone {
			continue
		}
		index, end := current.cursor.GetPosition()
		for _, copies := range current.segments {
			if copies[0].Index == index && end == current.End && !a.round.EvidenceSegments[segmentName{id, index}] {
				cursors[copies[0].File] = current.cursor
			}
		}
	}
	return cursors
}

// VisitUnreadLogs calls visit while no round reads the logs. visit may remove the bytes of a segment from
// getReadSize on, if it also removes the later segments of that log. Unlike the other methods, it may
// be called during a round, and then does not wait for the disk space that the round's commit needs.
func (c *Continuous) VisitUnreadLogs(visit func(getReadSize func(msglog.Segment) int64) error) error {
	c.inputMutex.Lock()
	defer c.inputMutex.Unlock()
	if c.readChains == nil {
		var saved progress
		// An empty database says nothing of the logs that an earlier state has read.
		isSaved, err := loadProgress(c.database, &saved)
		if err != nil || !isSaved && (hasFormat1State(c.directory) || c.checkStateIsNew() != nil) {
			return err
		}
		c.readChains = saved.Chains
	}
	return visit(func(segment msglog.Segment) int64 {
		state := c.readChains[segment.Chain]
		if size, isKnown := state.getReadSize(segment.Index); isKnown {
			return size
		}
		return WholeSegment
	})
}

// mayBeDiscardedFrom reports whether the owner of the state may remove the blocks that follow end.
//
// Invariant: it discards only blocks that it has not read. A preview reads ahead of it, so a copy that has become
// shorter is damaged only if it lacks a block of the snapshot.
func (r *round) mayBeDiscardedFrom(end msglog.Position) bool {
	return r != nil && r.snapshotChains != nil && end.BlockCount >= r.snapshotChains[end.Chain].End.BlockCount
}

// listChainStates returns the value of [progress.Chains].
func (a *auditor) listChainStates() map[msglog.ChainID]chainState {
	states := make(map[msglog.ChainID]chainState, len(a.chains))
	for id, current := range a.chains {
		states[id] = current.chainState
	}
	return states
}
