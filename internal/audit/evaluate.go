package audit

import (
	"context"
	"errors"
	"fmt"
	"os"

	"sharevault/internal/codec"
)

// evaluator is one worker of the second phase.
type evaluator struct {
	*auditor
	reader factReader
	// output receives the facts that later runs need. It is nil without saved state.
	output *stateShard
	// masks receives the facts of the mask phase, and maskUses is reused memory.
	masks    factWriter
	maskUses []maskUse
	counts   HistoryCounts
	worst    Exposures
	write    write
	spans    spanCache
	// strays is this worker's part of those of the auditor.
	strays strayDeltas
}

// evaluateAllFacts evaluates the facts of the logs and of state, and then the masks in them.
func (a *auditor) evaluateAllFacts(ctx context.Context, spilled *shardFiles, state *stateDirectory) error {
	directory, err := os.MkdirTemp(spilled.directory, "")
	if err != nil {
		return err
	}
	masks := &shardFiles{directory: directory}
	if err := errors.Join(a.evaluateShards(ctx, spilled, state, masks), masks.closeFiles()); err != nil {
		return err
	}
	// The state holds each contribution whole, so it needs no mask facts.
	return a.evaluateShards(ctx, masks, nil, nil)
}

// evaluateShards adds the masks of each write to masks, which may be nil if spilled has no write.
func (a *auditor) evaluateShards(ctx context.Context, spilled *shardFiles, state *stateDirectory, masks *shardFiles) error {
	return runWorkers(ctx, shardCount, func(shards func(func(int) bool)) error {
		e := &evaluator{auditor: a, masks: factWriter{files: masks}, reader: newFactReader(a.options.maxLoadSize, spilled.directory)}
		for shard := range shards {
			files := spilled.listFiles(shard)
			var err error
			if state == nil {
				err = e.reader.visitGroups(files, 1, e.evaluateGroup)
			} else {
				err = state.rewriteShard(shard, func(savedFiles []string, output *stateShard) error {
					e.output = output
					return e.reader.visitGroups(append(files, savedFiles...), 1, e.evaluateGroup)
				})
			}
			if err != nil {
				return err
			}
		}
		a.updateReport(func(report *Report) {
			report.History.addCounts(&e.counts)
			report.Worst.addExposures(&e.worst)
			a.strays.addAll(&e.strays)
		})
		return e.masks.flushFacts()
	})
}

func (e *evaluator) evaluateGroup(group []fact) error {
	switch kind := group[0].getKind(); kind.getFamily() {
	case kindSettledItems:
		return e.evaluateWrite(group)
	case kindMaskUse:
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
func (e *evaluator) evaluateEpoch(name factKey, keys []epochKey) {
	var installed *epochKey
	for index := range keys {
		if key := &keys[index]; key.isInstalled && (installed == nil || key.isMerge) {
			installed = key
		}
	}
	if installed == nil {
		for index := range keys {
			e.output.addFact(name, kindEpochKey, &keys[index])
		}
		return
	}
	e.output.addFact(name, kindEpochKey, installed)
	if e.counts.EpochCount++; installed.isMerge {
		e.counts.MergeCount++
	}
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
func (e *evaluator) evaluateCheckpoint(key factKey, copies []checkpoint) {
	var own *checkpoint
	for index := range copies {
		if copies[index].replicatedAt == 0 {
			own = &copies[index]
			e.output.addFact(key, kindCheckpoint, own)
			break
		}
	}
	for index := range copies {
		switch replicated := &copies[index]; {
		case replicated.replicatedAt == 0:
		case own != nil && own.owner == replicated.owner:
			e.counts.ReplicatedCheckpointCount++
		case replicated.replicatedAt > e.until:
			e.output.addFact(key, kindCheckpoint, replicated)
		default:
			subject := replicated.owner.getSubject()
			from := getChainStart(replicated.position.Chain)
			if truncated := e.chains[replicated.position.Chain]; truncated != nil {
				from = min(truncated.EndedAt, replicated.replicatedAt)
			}
			e.addDeficiency(subject, from, max(from, e.subtractMargin(replicated.replicatedAt)),
				"chain %v lacks its checkpoint at block %d, which a peer holds", replicated.position.Chain, replicated.position.BlockCount)
		}
	}
}
