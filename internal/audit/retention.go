package audit

import (
	"cmp"
	"maps"
	"slices"

	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/storage/msglog"
)

// These bound the parts of the saved state that each round rewrites.
const (
	retainedLifeCount       = 3
	retainedCheckpointCount = 8
	retainedGapCount        = 200
	// The chain of a client is dropped after a silence of silentMarginCount time margins.
	silentMarginCount = 60
)

// retirement replaces the earliest lives of a node in the saved state.
type retirement struct {
	// These identify the last of them.
	Incarnation placement.Incarnation
	Chain       msglog.ChainID
	// IncarnationStartedAt is the start of the first life of Incarnation.
	IncarnationStartedAt, EndedAt uint64
	// LostUntil is the end of the last gap that followed one of them.
	LostUntil uint64
	// UnlinkedAt is the start of the last successor that did not link to one of them.
	UnlinkedAt uint64
	// Losses holds the periods of the last maxRetiredLossCount loss statements from before EndedAt, whose
	// files are pruned. The statements of other members can follow much later.
	Losses []gap
}

const maxRetiredLossCount = 16

// findIncarnation returns 0 if the incarnation at instant is no longer known.
func (r retirement) findIncarnation(instant uint64) placement.Incarnation {
	if instant < r.IncarnationStartedAt {
		return 0
	}
	return r.Incarnation
}

func (r *round) getRetirement(node party) retirement {
	if r == nil || !node.isNode() {
		return retirement{}
	}
	return r.Retirements[node.getSubject()]
}

// isRetired reports whether the life id of owner has been audited and removed.
func (r *round) isRetired(owner party, id msglog.ChainID) bool {
	retired := r.getRetirement(owner)
	return retired.EndedAt > 0 &&
		cmp.Or(cmp.Compare(owner.Incarnation, retired.Incarnation), slices.Compare(id[:], retired.Chain[:])) <= 0
}

// mayBeRetired is [round.isRetired] for a chain of an unknown incarnation.
func (r *round) mayBeRetired(subject party, id msglog.ChainID) bool {
	return r != nil && !subject.isNode() || getChainStart(id) <= r.getRetirement(subject).EndedAt
}

func (r *round) isRetiredLoss(subject party, instant uint64) bool {
	return instant < r.getRetirement(subject).LostUntil
}

// isForgotten reports whether the saved state has dropped the checkpoint that replicated must equal.
func (a *auditor) isForgotten(replicated *checkpoint) bool {
	if own := a.chains[replicated.position.Chain]; own != nil {
		return replicated.position.BlockCount < own.ForgottenBlockCount
	}
	return a.round.isRetired(replicated.owner, replicated.position.Chain)
}

// selectCarriedFacts keeps the keys of recent epochs, the last checkpoints of each chain, and
// the first and last replicated checkpoint that it lacks.
func (a *auditor) selectCarriedFacts() {
	r := a.round
	r.CarriedFacts = nil
	for index := range r.epochKeys {
		key := &r.epochKeys[index]
		if saved := a.Groups[key.group]; saved == nil || key.event.Epoch.Number > saved.ForgottenNumber {
			r.CarriedFacts = appendFact(r.CarriedFacts, hashMessage(&epochName{key.group, key.event.Epoch}),
				kindEpochKey, key)
		}
	}
	type source struct {
		chain msglog.ChainID
		isOwn bool
	}
	lists := map[source][]checkpoint{}
	for _, signed := range r.checkpoints {
		key := source{signed.position.Chain, signed.replicatedAt == 0}
		lists[key] = append(lists[key], signed)
	}
	for key, list := range lists {
		slices.SortFunc(list, func(a, b checkpoint) int {
			return cmp.Compare(a.position.BlockCount, b.position.BlockCount)
		})
		if own := a.chains[key.chain]; key.isOwn && own != nil {
			droppedCount := max(len(list)-retainedCheckpointCount, 0)
			if own.IsFinished && own.EndedAt+a.margin <= r.ProvedUntil {
				droppedCount = len(list)
			}
			if droppedCount > 0 {
				own.ForgottenBlockCount, list = list[droppedCount-1].position.BlockCount+1, list[droppedCount:]
			}
		} else if key.isOwn {
			list = nil
		} else if len(list) > 2 {
			list = slices.Delete(list, 1, len(list)-1)
		}
		for index := range list {
			r.CarriedFacts = appendFact(r.CarriedFacts, hashMessage(&list[index].position), kindCheckpoint,
				&list[index])
		}
	}
}

// isAbandoned reports whether current is the chain of a client that has long been silent.
func (a *auditor) isAbandoned(current *chain) bool {
	return a.isSilent(current, silentMarginCount*a.margin)
}

// listPrunableFiles adds to the report the files that the saved state replaces, and the evidence.
func (a *auditor) listPrunableFiles() {
	r, report := a.round, &a.report
	addSegments := func(copies []msglog.Segment, isAudited bool) {
		for _, segment := range copies {
			if r.EvidenceSegments[segmentName{segment.Chain, segment.Index}] {
				report.EvidenceFiles = append(report.EvidenceFiles, segment.File)
			} else if isAudited {
				report.PrunableFiles = append(report.PrunableFiles, segment.File)
			}
		}
	}
	addSegments(r.retiredSegments, true)
	for _, current := range a.chains {
		lives := a.lives[current.Owner.getSubject()]
		for index, copies := range current.segments {
			// A node links its next life to the last segment of its last chain.
			isLink := current.Owner.isNode() && current == lives[len(lives)-1] && index == len(current.segments)-1
			// A collector with a full disk can receive the segment after a rotation only once it has pruned this one.
			isLink = isLink && (!a.isCollectorRound() || current.Seal != msglog.SealRotated)
			addSegments(copies, !isLink &&
				(current.IsFinished || copies[0].Index < current.NextSegment || a.isAbandoned(current)))
		}
	}
	for subject, statements := range a.statements {
		for _, declared := range statements {
			if declared.file != "" && declared.unixMicroseconds < r.getRetirement(subject).EndedAt {
				report.PrunableFiles = append(report.PrunableFiles, declared.file)
			}
		}
	}
	slices.Sort(report.PrunableFiles)
	slices.Sort(report.EvidenceFiles)
}

// forgetHistory removes what no later record needs.
func (a *auditor) forgetHistory(maxGapCount int) {
	r := a.round
	for subject, lives := range a.lives {
		if subject.isNode() {
			a.retireLives(subject, lives)
			continue
		}
		for _, life := range lives {
			// Reading a client's chain again repeats its facts, which changes no result.
			// A segment is pruned first, because its read blocks may be released.
			if len(life.segments) == 0 && (life.IsFinished || a.isAbandoned(life)) {
				delete(a.chains, life.id)
				r.LastDroppedChainStart = max(r.LastDroppedChainStart, getChainStart(life.id))
			}
		}
	}
	maps.DeleteFunc(a.Incarnations, func(named party, _ uint64) bool { return r.isRetired(named, msglog.ChainID{}) })
	for _, saved := range a.Groups {
		saved.forgetEpochs()
	}
	isGone := func(holder keyHolder) bool { return holder.Node.Incarnation < r.getRetirement(holder.Node).Incarnation }
	a.Strays.Unmaskers = slices.DeleteFunc(a.Strays.Unmaskers, isGone)
	a.Strays.Suspects = slices.DeleteFunc(a.Strays.Suspects, func(suspect strayDelta) bool {
		return isGone(suspect.Holder)
	})
	a.mergeGaps()
	for len(a.Gaps) > maxGapCount && a.Gaps[0].Until+2*a.margin <= r.ProvedUntil {
		a.concludeGap(0)
		a.keepUnobservedFindings(a.Gaps[0].Subject, a.Gaps[0].Until)
		r.ForgottenGapsUntil, a.Gaps = max(r.ForgottenGapsUntil, a.Gaps[0].Until), a.Gaps[1:]
	}
}

func (a *auditor) retireLives(subject party, lives []*chain) {
	r := a.round
	// A statement can arrive after the retirement of the chains that it concerns.
	if retired, exists := r.Retirements[subject]; exists {
		a.keepRetiredLosses(subject, lives, retired.EndedAt)
	}
	for ; len(lives) > retainedLifeCount; lives = lives[1:] {
		life, nextStart := lives[0], lives[1].StartedAt
		if !life.IsFinished || nextStart+a.margin > r.ProvedUntil || r.getLogState(subject, nextStart) != logComplete {
			return
		}
		a.keepRetiredLosses(subject, lives, life.EndedAt)
		retired := r.Retirements[subject]
		if retired.Incarnation != life.Owner.Incarnation {
			retired.IncarnationStartedAt = life.StartedAt
		}
		a.keepUnobservedFindings(subject, nextStart)
		if !life.isLinkedTo(lives[1]) {
			retired.UnlinkedAt = nextStart
		}
		if a.isTailLost(life) {
			retired.LostUntil = nextStart
		}
		retired.Incarnation, retired.Chain, retired.EndedAt = life.Owner.Incarnation, life.id, life.EndedAt
		r.Retirements[subject] = retired
		delete(a.chains, life.id)
	}
}

// keepRetiredLosses saves the result of [auditor.listRetiredLosses].
func (a *auditor) keepRetiredLosses(subject party, lives []*chain, signedBefore uint64) {
	retired, losses := a.round.Retirements[subject], a.listRetiredLosses(subject, lives, signedBefore)
	retired.Losses = losses[max(0, len(losses)-maxRetiredLossCount):]
	a.round.Retirements[subject] = retired
}
