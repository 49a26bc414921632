package audit

import (
	"context"
	"fmt"
	"slices"

	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/core/placement"
)

// evaluator is one worker of the second phase.
type evaluator struct {
	*auditor
	reader factReader
	// output receives what later rounds need. It is nil without a saved state.
	output *stateWriter
	// maskUses is reused memory.
	maskUses []maskUse
	counts   HistoryCounts
	worst    Exposures
	write    write
	spans    spanCache
	// incarnationStarts is set in a sweep, by [auditor.listIncarnationStarts].
	incarnationStarts [][placement.GroupSize]uint64
	// strays is this worker's part of those of the auditor.
	strays strayDeltas
	// These are this worker's parts of [progress.LastDroppedSentAt] and [progress.LastUnloggedSentAt].
	lastDroppedSentAt, lastUnloggedSentAt uint64
}

// evaluateAllFacts evaluates the facts in spilled.
func (a *auditor) evaluateAllFacts(ctx context.Context, spilled *shardFiles) error {
	return runWorkers(ctx, shardCount, func(shards func(func(int) bool)) error {
		e := &evaluator{auditor: a, reader: newFactReader(a.options.maxLoadSize, spilled.directory)}
		if a.round != nil {
			e.output = a.round.newStateWriter()
			defer e.output.closeWriter()
		}
		for shard := range shards {
			if err := e.reader.visitGroups(spilled.getShard(shard), 1, e.evaluateGroup); err != nil {
				return err
			}
			if err := e.output.submitChanges(); err != nil {
				return err
			}
		}
		a.updateReport(func(report *Report) {
			report.History.addCounts(&e.counts)
			report.Worst.addExposures(&e.worst)
			a.Strays.addAll(&e.strays)
		})
		return nil
	})
}

func (e *evaluator) evaluateGroup(group []fact) error {
	switch kind := group[0].getKind(); kind.getFamily() {
	case kindTransfer:
		return e.evaluateWrite(group)
	case kindMaskUse:
		// A pad needs no saved record: see [chainState.PadSequence].
		return evaluateFacts(group, &e.maskUses, e.evaluateMask)
	case kindEpochKey:
		return evaluateFacts(group, new([]epochKey), e.evaluateEpoch)
	case kindCheckpoint:
		return evaluateFacts(group, new([]checkpoint), e.evaluateCheckpoint)
	default:
		return fmt.Errorf("shard has a fact of unknown kind %d", kind)
	}
}

// evaluateFacts decodes a group of one kind into the memory of buffer.
func evaluateFacts[T any, P interface {
	*T
	codec.Message
}](group []fact, buffer *[]T, evaluate func(factKey, []T)) error {
	*buffer = append((*buffer)[:0], make([]T, len(group))...)
	values := *buffer
	for index, encoded := range group {
		if err := encoded.decodeBody(P(&values[index])); err != nil {
			return fmt.Errorf("decode a fact of kind %d: %w", encoded.getKind(), err)
		}
	}
	evaluate(group[0].getKey(), values)
	return nil
}

// evaluateMask requires that one pair of helpers used the mask, in one sum, and each
// in one payload. The spans of different writes are independent only under this condition.
func (e *evaluator) evaluateMask(id factKey, uses []maskUse) {
	first := &uses[0]
	var mirror *maskUse
	for index := range uses {
		use := &uses[index]
		if mirror == nil && use.writeID == first.writeID && use.specDigest == first.specDigest && use.sender == first.partner && use.partner == first.sender {
			mirror = use
		}
		if *use != *first && (mirror == nil || *use != *mirror) {
			e.addViolation(ClaimUniqueMasks, "mask %x is in two payloads: from %v in write %x, and from %v in write %x", id, first.sender, first.writeID, use.sender, use.writeID)
			return
		}
	}
}

// evaluateEpoch requires that an installed key is the one that every member derived.
func (e *evaluator) evaluateEpoch(_ factKey, keys []epochKey) {
	var installed *epochKey
	var counted epochKey
	for index := range keys {
		key := &keys[index]
		if key.isInstalled && (installed == nil || key.isMerge) {
			installed = key
		}
		if key.isInstalled && key.isCounted {
			counted = *key
		}
	}
	if installed == nil {
		e.output.carryEpochKeys(keys...)
		return
	}
	if installed.isCounted = true; !counted.isCounted {
		e.counts.EpochCount++
	}
	if installed.isMerge && !counted.isMerge {
		e.counts.MergeCount++
	}
	e.output.carryEpochKeys(*installed)
	for _, key := range keys {
		expected := installed.event
		if expected.Member = key.event.Member; key.event != expected {
			e.addViolation(ClaimKeyConfirmation, "members %d and %d of group %d have different keys or member lists in epoch %v",
				installed.event.Member, key.event.Member, key.group, expected.Epoch)
		}
	}
}

// evaluateCheckpoint requires that a replicated position is in its owner's chain, where
// the reader has verified its signature.
func (e *evaluator) evaluateCheckpoint(_ factKey, copies []checkpoint) {
	var own *checkpoint
	for index := range copies {
		if copies[index].replicatedAt == 0 {
			own = &copies[index]
			e.output.carryCheckpoint(own)
			break
		}
	}
	for index := range copies {
		switch replicated := &copies[index]; {
		case replicated.replicatedAt == 0:
		case own != nil && own.owner == replicated.owner:
			e.counts.ReplicatedCheckpointCount++
		case e.round != nil && e.isForgotten(replicated), e.isUnusedGroup(replicated.owner.Node.Group):
		case replicated.replicatedAt > e.until:
			e.output.carryCheckpoint(replicated)
		default:
			subject := replicated.owner.getSubject()
			from := getChainStart(replicated.position.Chain)
			if truncated := e.chains[replicated.position.Chain]; truncated != nil {
				from = min(truncated.EndedAt, replicated.replicatedAt)
				if e.round != nil && replicated.position.BlockCount >= truncated.End.BlockCount {
					from = truncated.EndedAt
				}
			}
			lacking := e.newDeficiency(subject, from, max(from, e.subtractMargin(replicated.replicatedAt)),
				"chain %v lacks its checkpoint at block %d, which a peer holds",
				replicated.position.Chain, replicated.position.BlockCount)
			// A paused peer logs a checkpoint at any time after the declaration of its loss.
			lacking.IsAmbiguous = slices.ContainsFunc(e.statements[subject], func(declared *statement) bool {
				return declared.isLoss && declared.unixMicroseconds > from
			})
			if !e.resolveDeficiency(lacking) {
				e.output.carryCheckpoint(replicated)
			}
		}
	}
}
