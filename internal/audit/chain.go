package audit

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"slices"
	"time"

	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/storage/msglog"
)

// chainState is what the audit has read of one chain. It is part of the saved state.
type chainState struct {
	Owner       party
	Predecessor *msglog.Position
	// NextSegment is the first segment that has no seal, or has not been read.
	NextSegment uint64
	// End is the position after the last block that was read, and Seal is its seal.
	End  msglog.Position
	Seal msglog.Seal
	// EndOffset is the offset of End in its segment, or 0 if it is unknown.
	EndOffset int64
	// The times of the first header, the last signature and the last block, in Unix microseconds.
	StartedAt, SignedAt, EndedAt uint64
	// The messages that the chain records after End arrived after ReceivedFrom.
	ReceivedFrom uint64
	// IsFinished is true once the chain is known to end at End.
	IsFinished bool
	// GrewAt is the time, on the auditor's clock, of the last round that found new records.
	GrewAt uint64
	// The saved state no longer has the checkpoints below ForgottenBlockCount.
	ForgottenBlockCount uint64
	Epochs              epochTracker
	// PadSequence is that of the last term of a degraded read.
	PadSequence uint64
	// AnnouncedEpochs starts with the latest.
	AnnouncedEpochs []announcedEpoch
	// RemovedAt, unless it is zero, is the time of the first record of the removal of the owner's group.
	RemovedAt uint64
	// IsFirstRead is false if the saved state may have read and dropped the chain of this client before.
	IsFirstRead bool
	// IsUndated is true if the last block had a time in the auditor's future.
	IsUndated bool
}

// anchor is a position that another log or a statement requires of a chain.
type anchor struct {
	position msglog.Position
	subject  party
	// unixMicroseconds is a time at which the position existed.
	unixMicroseconds uint64
	source           string
	isFound          bool
}

// chain is one life of one process.
type chain struct {
	chainState
	id msglog.ChainID
	// segments holds the copies of each segment, by ascending index.
	segments [][]msglog.Segment
	// anchors is indexed by block count.
	anchors map[uint64][]*anchor

	// The remaining fields are zero without a saved state.
	// cursor, if set, is at End. hasBacklog is true if the round stopped before the last block.
	cursor     *msglog.Cursor
	hasBacklog bool
	// readLimit is the time after which the round reads no further block.
	readLimit uint64
	// readIndexes holds the segments in which the round found records.
	readIndexes []uint64
}

// segmentName identifies all copies of a segment.
type segmentName struct {
	Chain msglog.ChainID
	Index uint64
}

// isPastReadLimit reports whether the round ends for c after a block of the time instant. All
// chains stop at multiples of roundDuration, so most records meet their counterparts in one round.
func (c *chain) isPastReadLimit(instant uint64) bool {
	const window = uint64(roundDuration / time.Microsecond)
	// A round that keeps up with the logs reads less than 3/4 of a window, and never stops.
	c.readLimit = cmp.Or(c.readLimit, ((instant+window*3/4)/window+1)*window)
	return instant > c.readLimit
}

// groupCopies splits the sorted segments into runs with equal chain and index.
func groupCopies(segments []msglog.Segment) (groups [][]msglog.Segment) {
	for start, end := 0, 1; end <= len(segments); end++ {
		if end == len(segments) || segments[end].Chain != segments[start].Chain || segments[end].Index != segments[start].Index {
			groups, start = append(groups, segments[start:end]), end
		}
	}
	return groups
}

// verifyHeader returns the owner of a segment if it belongs to the cluster.
func (a *auditor) verifyHeader(header *msglog.Header) (party, error) {
	peer, err := verifyCertificate(header.Certificate, a.options.Authorities, header.UnixMicroseconds)
	if err != nil {
		return party{}, fmt.Errorf("verify the certificate of %v: %w", header.Owner, err)
	}
	return getParty(peer), a.checkGroupIsKnown(getParty(peer))
}

// listChains adds the chains in the log directories to a.chains, and sets their anchors.
func (a *auditor) listChains() error {
	segments, err := msglog.ListSegments(a.options.LogDirectories...)
	if err != nil {
		return err
	}
	unidentified := map[msglog.ChainID]error{}
	for _, copies := range groupCopies(segments) {
		id := copies[0].Chain
		if a.chains[id] == nil {
			if unidentified[id] = a.addChain(copies); isReadFailure(unidentified[id]) {
				return unidentified[id]
			} else if unidentified[id] != nil {
				continue
			}
			delete(unidentified, id)
		}
		if a.round.isRetired(a.chains[id].Owner, id) {
			delete(a.chains, id)
			a.round.retiredSegments = append(a.round.retiredSegments, copies...)
			continue
		}
		a.chains[id].segments = append(a.chains[id].segments, copies)
	}
	a.HasUnidentifiedChain = len(unidentified) > 0
	for id, cause := range unidentified {
		if errors.Is(cause, errUnknownGroup) && !a.isCollectorRound() {
			return cause
		}
		// A sender deletes its copy once a collector has one.
		if a.round != nil && errors.Is(cause, fs.ErrNotExist) {
			a.round.hasBacklog = true
			continue
		}
		a.revocable.addViolation(ClaimLogIntegrity, "chain %v has no valid header: %v", id, cause)
		a.revocable.extendAffectedPeriod(a.until)
	}
	a.sortLives()
	for _, current := range a.chains {
		if current.Predecessor != nil {
			a.addAnchor(&anchor{position: *current.Predecessor, subject: current.Owner.getSubject(), unixMicroseconds: current.StartedAt, source: "its successor"})
		}
	}
	for subject, statements := range a.statements {
		for _, declared := range statements {
			for _, end := range declared.ends {
				a.addAnchor(&anchor{position: end, subject: subject, unixMicroseconds: declared.unixMicroseconds, source: "an operator's statement"})
			}
		}
	}
	return nil
}

// sortLives fills a.lives from a.chains.
func (a *auditor) sortLives() {
	for _, current := range a.chains {
		subject := current.Owner.getSubject()
		a.lives[subject] = append(a.lives[subject], current)
	}
	for _, lives := range a.lives {
		slices.SortFunc(lives, func(first, second *chain) int {
			return compareLives(first.Owner, first.id, second.Owner, second.id)
		})
	}
}

// isReadFailure reports whether err is an I/O error, which says nothing about the content of a segment.
func isReadFailure(err error) bool {
	return errors.As(err, new(*fs.PathError)) && !errors.Is(err, fs.ErrNotExist) && !msglog.IsDamage(err)
}

// addChain identifies a chain from the first of copies that has a valid header.
func (a *auditor) addChain(copies []msglog.Segment) (err error) {
	for _, segment := range copies {
		var reader *msglog.Reader
		if reader, err = msglog.OpenReader(segment); isReadFailure(err) {
			return err
		} else if err != nil {
			continue
		}
		_ = reader.Close() // The file was only read.
		header := reader.GetHeader()
		state := chainState{Predecessor: header.Predecessor, End: msglog.Position{Chain: segment.Chain}, StartedAt: header.UnixMicroseconds}
		if segment.Index > 0 {
			state.StartedAt = getChainStart(segment.Chain)
		}
		if state.Owner, err = a.verifyHeader(header); err == nil {
			state.StartedAt = a.getStartTime(state.Owner, state.StartedAt)
			state.EndedAt = state.StartedAt
			state.IsFirstRead = a.round != nil && getChainStart(segment.Chain) > a.round.LastDroppedChainStart
			a.chains[segment.Chain] = &chain{chainState: state, id: segment.Chain}
			return nil
		}
	}
	return err
}

func (a *auditor) addAnchor(required *anchor) {
	target := a.chains[required.position.Chain]
	if target == nil || target.Owner.getSubject() != required.subject {
		if !a.round.mayBeRetired(required.subject, required.position.Chain) {
			a.missingChains = append(a.missingChains, required)
		}
		return
	}
	if target.anchors == nil {
		target.anchors = map[uint64][]*anchor{}
	}
	// The hashes before the saved end are no longer available.
	required.isFound = required.position.BlockCount < target.End.BlockCount || required.position == target.End
	target.anchors[required.position.BlockCount] = append(target.anchors[required.position.BlockCount], required)
}

// scanChains reads all chains and writes their facts to files.
func (a *auditor) scanChains(ctx context.Context, files *shardFiles) error {
	// The scan of a node's chain reads the state of its other chains, so one worker scans them all.
	var batches [][]*chain
	for subject, lives := range a.lives {
		if subject.isNode() {
			batches = append(batches, lives)
		} else {
			batches = slices.AppendSeq(batches, slices.Chunk(lives, 1))
		}
	}
	return runWorkers(ctx, len(batches), func(indexes func(func(int) bool)) error {
		s := &scanner{auditor: a, factWriter: a.newFactWriter(files), messageTimes: map[placement.NodeID]uint64{}}
		s.usedGroups = map[placement.GroupID]bool{}
		for index := range indexes {
			for _, current := range batches[index] {
				if err := s.scanChain(ctx, current); err != nil {
					return err
				}
			}
		}
		a.updateReport(func(report *Report) {
			report.Read.addCounts(&s.totals)
			a.addMessageTimes(s.messageTimes)
			maps.Copy(a.UsedGroups, s.usedGroups)
		})
		return s.flushFacts()
	})
}

// segmentScan is the result of reading one copy of a segment.
type segmentScan struct {
	state  chainState
	counts ReadCounts
	header *msglog.Header
	// damage is why the copy ends early, or nil.
	damage error
	// isLagging is true if the copy is intact, but shorter than one that an earlier round has read.
	isLagging bool
	// isDiscarded is true if the collector may have removed what such a copy lacks.
	isDiscarded bool
	cursor      *msglog.Cursor
	// isPaused is true if the scan stopped at the chain's readLimit.
	isPaused bool
}

func (s *scanner) scanChain(ctx context.Context, current *chain) error {
	s.recentMasks = nil
	for _, copies := range current.segments {
		if current.IsFinished || copies[0].Index < current.NextSegment {
			continue
		}
		if copies[0].Index > current.NextSegment && s.isSegmentAwaited(current) {
			current.hasBacklog = true
			return nil
		}
		best, err := s.scanCopies(current, copies)
		if err = cmp.Or(err, ctx.Err()); err != nil {
			return err
		}
		if best == nil {
			current.hasBacklog = true
			return nil
		}
		if best.isDiscarded {
			return nil
		}
		subject := current.Owner.getSubject()
		if best.header != nil && isAfterHole(&current.chainState, best.header) {
			s.addHole(current, best.header)
		}
		if current.chainState, current.cursor = best.state, best.cursor; best.damage != nil {
			lost := gap{Subject: subject, From: current.EndedAt, Until: s.findNextLife(subject, current.EndedAt)}
			s.addScanDeficiency(deficiency{
				Gap: lost, ExistedAt: current.EndedAt, Description: best.damage.Error(), IsDamage: true,
				IsAmbiguous: errors.Is(best.damage, msglog.ErrUnsignedDamage),
			})
			s.preserveSegment(segmentName{current.id, copies[0].Index})
		}
		if s.totals.addCounts(&best.counts); best.counts.RecordCount > 0 {
			current.readIndexes = append(current.readIndexes, copies[0].Index)
			current.GrewAt = getMicroseconds(s.startedAt)
		}
		if current.hasBacklog = best.isPaused; best.isPaused {
			return nil
		}
	}
	return nil
}

// mayBeForgottenClient reports whether a saved state may have read the start of current, and then
// dropped it as silent. Only receipts then show whether sends are missing.
func (a *auditor) mayBeForgottenClient(current *chain) bool {
	return a.round != nil && !current.Owner.isNode() && current.End.BlockCount == 0
}

// isSegmentAwaited reports whether the next segment of current, which is absent, may be in transit.
func (a *auditor) isSegmentAwaited(current *chain) bool {
	return a.round != nil && !a.mayBeForgottenClient(current) &&
		!a.round.isPersistent(segmentName{current.id, current.NextSegment})
}

// addHole handles the blocks between the end of current and the segment with header.
func (s *scanner) addHole(current *chain, header *msglog.Header) {
	if s.mayBeForgottenClient(current) {
		return
	}
	s.addScanDeficiency(deficiency{
		Gap:       gap{Subject: current.Owner.getSubject(), From: current.EndedAt, Until: header.UnixMicroseconds},
		ExistedAt: current.EndedAt,
		Description: fmt.Sprintf("chain %v lacks the blocks from %d to the start of segment %d",
			current.id, current.End.BlockCount, header.SegmentIndex),
	})
}

// isAfterHole reports whether the segment with header does not continue state.
func isAfterHole(state *chainState, header *msglog.Header) bool {
	isResumed := header.SegmentIndex == state.NextSegment && header.Start.BlockCount < state.End.BlockCount
	return !isResumed && (header.SegmentIndex != state.NextSegment || header.Start != state.End)
}

// scanCopies returns the copy with the most valid blocks. The facts of all copies
// that it reads are kept: a repeated fact changes no result. With a saved state, it
// returns nil if all copies have been deleted since they were listed.
func (s *scanner) scanCopies(current *chain, copies []msglog.Segment) (best *segmentScan, err error) {
	getSize := func(segment msglog.Segment) int64 {
		if information, err := os.Stat(segment.File); err == nil {
			return information.Size()
		}
		return 0
	}
	slices.SortStableFunc(copies, func(first, second msglog.Segment) int { return cmp.Compare(getSize(second), getSize(first)) })
	var damagedCount int64
	for _, segment := range copies {
		scan, err := s.scanSegment(current, segment)
		if s.round != nil && errors.Is(err, fs.ErrNotExist) {
			continue
		} else if err != nil {
			return nil, err
		}
		if scan.damage != nil && !scan.isLagging {
			damagedCount++
		}
		if best == nil || scan.state.End.BlockCount > best.state.End.BlockCount || scan.state.End == best.state.End && scan.damage == nil {
			best = scan
		}
		if best.damage == nil && (best.state.NextSegment > segment.Index || best.isPaused) {
			break
		}
	}
	if best == nil {
		return nil, nil //nolint:nilnil // The next round finds another copy.
	}
	if best.counts.SegmentCount = 1; best.damage == nil {
		best.counts.DamagedCopyCount = damagedCount
	}
	return best, nil
}

// openSegment resumes at the cursor of current if it can. The reader is nil if the
// segment is damaged.
func (s *scanner) openSegment(current *chain, segment msglog.Segment, scan *segmentScan) (*msglog.Reader, error) {
	if current.cursor != nil {
		if index, end := current.cursor.GetPosition(); index == segment.Index && end == current.End {
			if reader, err := msglog.ResumeReader(segment.File, current.cursor); !msglog.IsDamage(err) {
				return reader, err
			}
		}
	}
	reader, err := msglog.OpenReader(segment)
	if msglog.IsDamage(err) {
		scan.damage = err
		return nil, nil //nolint:nilnil // scan has the result.
	} else if err != nil {
		return nil, err
	}
	if owner, err := s.verifyHeader(reader.GetHeader()); err != nil || owner != current.Owner {
		scan.damage = errors.Join(fmt.Errorf("segment %s is not from %v", segment.File, current.Owner), err)
		return nil, reader.Close()
	}
	// Only the blocks that the saved state has read may be skipped.
	if s.round != nil {
		if _, err := reader.SkipReleasedBlocks(current.End.BlockCount); err != nil {
			return nil, errors.Join(err, reader.Close())
		}
	}
	return reader, nil
}

// scanSegment does not modify the saved state of current. It returns an error only if
// the file is unreadable.
func (s *scanner) scanSegment(current *chain, segment msglog.Segment) (*segmentScan, error) {
	scan := &segmentScan{state: current.chainState}
	reader, err := s.openSegment(current, segment, scan)
	if reader == nil {
		return scan, err
	}
	defer reader.Close()
	header := reader.GetHeader()
	scan.header, s.segmentScan = header, scan
	// An earlier run has read the blocks up to resumeAt.
	resumeAt, isNew := current.End, true
	if isAfterHole(&scan.state, header) {
		resumeAt, scan.state.Epochs = header.Start, epochTracker{IsUnknown: true}
	}
	start := reader.GetSummary().End
	isResumed, headerTime := resumeAt == start, header.UnixMicroseconds
	if s.isInFuture(headerTime) {
		headerTime = 0
	}
	var dates blockDates
	if s.round != nil && current.Owner.isNode() {
		defer s.updateReport(func(*Report) { s.round.dates.addDates(dates) })
	}
	visitPosition := func(position msglog.Position) {
		for _, required := range current.anchors[position.BlockCount] {
			required.isFound = required.isFound || required.position == position
		}
		if isNew = isResumed; isNew {
			scan.state.End = position
			// The header bounds the time of its blocks from below, unless its clock was ahead.
			endedAt := reader.GetSummary().UnixMicroseconds
			isInFuture := s.isInFuture(endedAt)
			if !isInFuture {
				scan.state.EndedAt = max(endedAt, headerTime)
			}
			if position != resumeAt {
				scan.state.IsUndated = isInFuture
				dates.addBlock(scan.state.EndedAt, isInFuture)
			}
		}
		isResumed = isResumed || position == resumeAt
	}
	visitPosition(start)
	reader.OnBlock = visitPosition
	for err = reader.ReadRecord(&s.record); err == nil; err = reader.ReadRecord(&s.record) {
		if !isNew {
			continue
		}
		s.visitRecord()
		if s.round != nil && reader.IsAtBlockEnd() && current.isPastReadLimit(reader.GetSummary().UnixMicroseconds) {
			scan.isPaused = true
			break
		}
	}
	scan.cursor = reader.GetCursor()
	switch {
	case scan.isPaused:
	case msglog.IsDamage(err):
		scan.damage = fmt.Errorf("segment %s: %w", segment.File, err)
	case !errors.Is(err, io.EOF):
		return nil, fmt.Errorf("segment %s: %w", segment.File, err)
	case !isResumed:
		summary := reader.GetSummary()
		scan.isLagging = summary.End.BlockCount < resumeAt.BlockCount && summary.Seal == msglog.SealNone
		scan.isDiscarded = scan.isLagging && s.round.mayBeDiscardedFrom(summary.End)
		scan.damage = fmt.Errorf("segment %s lacks block %d, which an earlier audit has read", segment.File, resumeAt.BlockCount)
	}
	if scan.state.EndOffset = 0; scan.damage == nil && scan.cursor != nil {
		scan.state.EndOffset = scan.cursor.GetOffset()
	}
	if scan.state.Seal, scan.state.NextSegment = reader.GetSummary().Seal, segment.Index; scan.state.Seal != msglog.SealNone {
		scan.state.NextSegment++
	}
	return scan, nil
}
