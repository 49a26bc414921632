package rebalance

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/wayward-custody/sharevault/internal/cluster/bulk"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/register"
	"github.com/wayward-custody/sharevault/internal/core/sharing"
	"github.com/wayward-custody/sharevault/internal/redundancy/keyscan"
)

const (
	// transitTimeout is how long copies may make no progress before their holders are reminded.
	transitTimeout = 5 * time.Second
	// maxBlockTimeout bounds the time without progress after which blocked secrets are postponed. Once a run
	// has postponed some, it waits only for one reminder.
	maxBlockTimeout = 30 * time.Second
	minBlockTimeout = transitTimeout + time.Second
)

// waitKind tells which blocked secrets [runner.moveSecrets] may postpone. Each kind includes the lower ones.
type waitKind uint8

const (
	// waitOfOneNode is for a key without [support], which may be a lie.
	waitOfOneNode waitKind = iota + 1
	// waitOfRetainedVersion never blocks a run, because the version may be lost.
	waitOfRetainedVersion
	// waitForOtherMoves is a wait for the return of a handoff, for stripes that await each other, or for disk space.
	// Later moves can end it.
	waitForOtherMoves
	// waitForBallot is any other wait.
	waitForBallot
)

// finding is an entry of a node, or else a transit.
type finding struct {
	Transit
	entry *Entry
}

// keyMove holds the writes of one key that need a ballot, from the latest.
type keyMove struct {
	key      placement.KeyID
	reporter placement.NodeID
	entries  []*Entry
	support  support
}

// pass is one scan of some key ranges, with ballots for each key that it finds.
type pass struct {
	*runner
	request ScanRequest

	resultMutex sync.Mutex
	// waits holds, for each key range, the highest wait of a key that is misplaced or in transit.
	waits [placement.RangeCount]waitKind
	// keyCount counts those of the keys that have [support].
	keyCount int
	// hasUnsupportedKey is true once a key has had the wait [waitOfOneNode].
	hasUnsupportedKey bool
	// fruitlessCounts counts the writes without support that each node has reported, and that did not move.
	fruitlessCounts map[placement.NodeID]int
	// blockedVersions holds the first retained versions whose moves have failed.
	blockedVersions []BlockedVersion
	// hasFullDisk is true once a node has reported that it refuses items.
	hasFullDisk bool
	// itemSize is the last one that a node reported, and stands in for an unknown one.
	itemSize uint32
}

// moveAllSecrets also moves the writes and refreshes that began under an earlier map.
func (r *runner) moveAllSecrets(ctx context.Context, postponable waitKind) error {
	if err := r.waitForEarlierWrites(ctx); err != nil {
		return err
	}
	return r.moveSecrets(ctx, listAllRanges(), postponable)
}

// moveSecrets returns once an exhaustive scan of ranges finds nothing misplaced or in transit, apart from the
// secrets that await the replacement of a removed primary group or the rebuild, and blocked secrets
// with a wait up to postponable. Those stay in their groups, which repair them as in a handoff.
func (r *runner) moveSecrets(ctx context.Context, ranges []placement.RangeIndex, postponable waitKind) error {
	r.setPhase(PhaseMoving)
	request := ScanRequest{Span: keyscan.SelectRanges(slices.Sorted(slices.Values(ranges)))}
	blockTimeout := min(r.StallTimeout/2, maxBlockTimeout)
	if r.hasPostponedSecrets {
		blockTimeout = min(blockTimeout, minBlockTimeout)
	}
	postponedCount, err := r.repeatPasses(ctx, request, postponable, blockTimeout)
	if err != nil {
		return err
	}
	if request.IsExhaustive = true; postponedCount > 0 {
		blockTimeout, r.hasPostponedSecrets = 0, true
	}
	postponedCount, err = r.repeatPasses(ctx, request, postponable, blockTimeout)
	r.updateReport(func(report *Report) { report.PostponedKeyCount = postponedCount })
	return err
}

// repeatPasses scans each key range of request until it has no key that is misplaced or in transit, or until
// all such keys are postponable and none has progressed for blockTimeout.
func (r *runner) repeatPasses(
	ctx context.Context, request ScanRequest, postponable waitKind, blockTimeout time.Duration,
) (postponedCount int, err error) {
	previousCount, changedAt := 0, time.Now()
	progressedAt, lowestCount := time.Now(), 0
	err = r.repeatUntilDone(ctx, func() (remainingCount int, err error) {
		p := &pass{runner: r, request: request, fruitlessCounts: map[placement.NodeID]int{}}
		startedAt, progressCount := time.Now(), r.progressCount.Load()
		p.runJob(ctx)
		request.Span.Ranges = slices.DeleteFunc(slices.Clone(request.Span.Ranges), func(index placement.RangeIndex) bool {
			return p.waits[index] == 0
		})
		if len(request.Span.Ranges) > 0 {
			remainingCount = max(p.keyCount, 1)
		}
		r.updateReport(func(report *Report) {
			report.PendingKeyCount, report.BlockedVersions = remainingCount, p.blockedVersions
		})
		if lowestCount == 0 || remainingCount < lowestCount || r.progressCount.Load() > progressCount {
			progressedAt, lowestCount = time.Now(), remainingCount
		}
		// A later pass must show what the ballots for the reports of single nodes have caused.
		awaitsSupport := p.hasUnsupportedKey && startedAt.Sub(progressedAt) < min(r.StallTimeout/2, minBlockTimeout)
		switch highestWait := slices.Max(p.waits[:]); {
		case awaitsSupport:
		case highestWait == waitOfOneNode:
			r.updateReport(func(report *Report) { report.PendingKeyCount = 0 })
			return 0, nil
		case highestWait <= postponable && time.Since(progressedAt) >= blockTimeout:
			postponedCount = remainingCount
			return 0, nil
		}
		if remainingCount != previousCount || request.ListsTransits {
			previousCount, changedAt = remainingCount, time.Now()
		}
		// A holder that missed the commit notice of a move does not know that it must copy, and
		// one whose receiver has failed needs a spare.
		request.ListsTransits = time.Since(changedAt) > transitTimeout
		return remainingCount, nil
	})
	return postponedCount, err
}

func (p *pass) runJob(ctx context.Context) {
	isScanned := make([]bool, len(p.current.Groups))
	for group := range placement.GroupID(len(isScanned)) {
		isScanned[group] = p.current.Groups[group].State == placement.GroupDraining ||
			slices.ContainsFunc(p.request.Span.Ranges, func(index placement.RangeIndex) bool {
				return p.current.KeepsRange(group, index)
			})
	}
	job := keyscan.NewJob(&keyscan.Scanner[finding]{
		GetMap: func() *placement.Map { return p.current }, FetchPage: p.fetchPage,
		IsScanned:   func(group placement.GroupID) bool { return isScanned[group] },
		GetPosition: func(found *finding) keyscan.Position { return found.Position },
	}, p.request.Span.Ranges, p.planWindow)
	job.GetCost, job.ProcessItem = func(*keyMove) int { return 0 }, p.moveKey
	_, _ = bulk.Run(ctx, job, bulk.Options{Throttle: p.throttle}) // It fails only with ctx.
}

func (p *pass) fetchPage(
	ctx context.Context, _ *placement.Map, node placement.NodeID, span keyscan.Span,
) (findings []finding, next keyscan.Position, err error) {
	request := p.request
	request.Span = span
	reply, err := p.callScan(ctx, node, &request)
	if err != nil {
		return nil, 0, err
	}
	for _, transit := range reply.Transits {
		findings = append(findings, finding{Transit: transit})
	}
	for index, entry := range reply.Entries {
		position := keyscan.GetPosition(p.current.HashPath(entry.Path))
		findings = append(findings, finding{Transit{position, entry.IsRetained}, &reply.Entries[index]})
	}
	if reply.IsDiskFull {
		p.resultMutex.Lock()
		defer p.resultMutex.Unlock()
		p.hasFullDisk = true
	}
	return findings, reply.Next, nil
}

// planWindow records what awaits a copy or an answer, and returns the keys that need a ballot.
func (p *pass) planWindow(ctx context.Context, window *keyscan.Window[finding]) (moves []keyMove, _ error) {
	for _, err := range window.Errors {
		p.recordFailure(ctx, err)
	}
	for _, index := range window.ListRanges() {
		if err := checkRangeQuorums(p.current, []placement.RangeIndex{index}, window.CountAnswers); err != nil {
			p.recordFailure(ctx, err)
			p.recordWait(index, waitForBallot)
		}
	}
	tally := newWitnessTally()
	for node, findings := range window.Entries {
		for _, found := range findings {
			if found.entry == nil || !p.isDeferred(p.current.HashPath(found.entry.Path), &found.entry.Value) {
				tally.addReport(node, found.Transit)
			}
		}
	}
	indexes := map[string]int{}
	for node, findings := range window.Entries {
		for _, found := range findings {
			supported := tally.supports[found.Position]
			if found.entry == nil {
				p.recordWait(found.Position.GetRange(), p.classifyWait(register.MoveNone, found.IsRetained, supported))
				continue
			}
			if _, isKnown := indexes[found.entry.Path]; !isKnown {
				indexes[found.entry.Path] = len(moves)
				moves = append(moves, keyMove{key: p.current.HashPath(found.entry.Path), reporter: node, support: supported})
			}
			p.addEntry(&moves[indexes[found.entry.Path]], node, found.entry)
		}
	}
	// Neighbouring keys have the same nodes, so their calls share packets.
	slices.SortFunc(moves, func(a, b keyMove) int { return bytes.Compare(a.key[:], b.key[:]) })
	p.resultMutex.Lock()
	defer p.resultMutex.Unlock()
	p.keyCount += len(tally.supports)
	return moves, nil
}

// addEntry keeps one entry of each version, because its first ballot shows the present value. It prefers
// an entry that is not deferred: every pass repeats the others, and they must not hide a node with a stale value.
func (p *pass) addEntry(move *keyMove, reporter placement.NodeID, entry *Entry) {
	index, isKnown := slices.BinarySearchFunc(move.entries, entry, func(a, b *Entry) int {
		return cmp.Compare(b.Value.Version, a.Value.Version)
	})
	if !isKnown {
		move.entries = slices.Insert(move.entries, index, entry)
	}
	// One node must not get the latest version postponed.
	isRetained := entry.IsRetained && move.entries[index].IsRetained
	if p.isDeferred(move.key, &move.entries[index].Value) && !p.isDeferred(move.key, &entry.Value) {
		move.entries[index], move.reporter = entry, reporter
	}
	move.entries[index].IsRetained = isRetained
}

func (p *pass) isDeferred(key placement.KeyID, value *register.Value) bool {
	return register.AwaitsLostMove(p.current, key, value) || p.awaitsRebuild(key, value)
}

// classifyWait returns the wait of a write whose next step is step. [register.MoveNone] stands for a copy.
func (p *pass) classifyWait(step register.MoveStep, isRetained bool, supported support) waitKind {
	p.resultMutex.Lock()
	defer p.resultMutex.Unlock()
	switch {
	case supported == supportNone:
		return waitOfOneNode
	case step == register.MoveByCommand:
	case isRetained || supported == supportRetained:
		return waitOfRetainedVersion
	case step == register.MoveAfterReturn || step == register.MoveByRefresh || p.hasFullDisk:
		return waitForOtherMoves
	}
	return waitForBallot
}

func (p *pass) recordWait(index placement.RangeIndex, kind waitKind) {
	p.resultMutex.Lock()
	defer p.resultMutex.Unlock()
	p.waits[index], p.hasUnsupportedKey = max(p.waits[index], kind), p.hasUnsupportedKey || kind == waitOfOneNode
}

// estimateItemSize returns the size of the items of entry, or else that of an earlier entry.
func (p *pass) estimateItemSize(entry *Entry) int {
	p.resultMutex.Lock()
	defer p.resultMutex.Unlock()
	p.itemSize = min(cmp.Or(entry.ItemSize, p.itemSize), sharing.MaxItemSize)
	return int(p.itemSize)
}

// countFruitlessWrites adds addedCount to the count of the reporter of move, and returns that. It returns 0
// for a key with support.
func (p *pass) countFruitlessWrites(move *keyMove, addedCount int) int {
	if move.support != supportNone {
		return 0
	}
	p.resultMutex.Lock()
	defer p.resultMutex.Unlock()
	p.fruitlessCounts[move.reporter] += addedCount
	return p.fruitlessCounts[move.reporter]
}

// moveKey moves the writes of a key in turn, so that their ballots do not contend. A failure of one stops no other.
func (p *pass) moveKey(ctx context.Context, move *keyMove) (bulk.Outcome, error) {
	for _, entry := range move.entries {
		if p.countFruitlessWrites(move, 0) >= maxFruitlessWriteCount {
			break
		}
		value, hasMoved, err := p.moveWrite(ctx, move.reporter, entry.Path, entry.Value, p.estimateItemSize(entry))
		if !hasMoved {
			p.countFruitlessWrites(move, 1)
		}
		step, _ := register.PlanMove(p.current, move.key, value)
		supported := move.support
		if errors.Is(err, errBallotFailed) { // The reporter may be the only witness of an undecided write.
			step, supported = register.MoveByCommand, supportLatest
		} else if supported == supportNone && err == nil && step != register.MoveNone && !p.isDeferred(move.key, value) {
			supported = supportLatest // The ballot has confirmed the report.
		}
		if err != nil && step == register.MoveAfterRefresh && p.deferRefresh(value) {
			continue
		}
		if err != nil {
			p.recordFailure(ctx, err)
			p.recordBlockedVersion(entry, step)
		} else if step == register.MoveAfterReturn && !p.isDeferred(move.key, value) {
			p.recordFailure(ctx, errAwaitsReturn)
		}
		if err != nil || !p.isDeferred(move.key, value) || !p.isDeferred(move.key, &entry.Value) {
			p.recordWait(move.key.GetRange(), p.classifyWait(step, entry.IsRetained, supported))
		}
	}
	return "", nil
}
