package audit

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"github.com/wayward-custody/sharevault/internal/core/writerange"
	"github.com/wayward-custody/sharevault/internal/storage/msglog"
)

const (
	stateFormatVersion = 6
	// lastMaskRecordVersion is the last with the records of prefixMask.
	lastMaskRecordVersion = 5
	// usedGroupsVersion is the first with [history.UsedGroups].
	usedGroupsVersion = 4
	// firstReadVersion is the first with [progress.LastUnloggedSentAt] and [progress.LastDroppedChainStart].
	firstReadVersion = 5
	// A progress of minProgressVersion decodes as the current one, without its later fields.
	minProgressVersion = 2
)

// progress is the saved state apart from the records of writes. Each round
// rewrites it, and its size is proportional to the number of nodes. Times are in Unix microseconds.
type progress struct {
	FormatVersion int
	// SaltDigest identifies the cluster.
	SaltDigest [sha256.Size]byte
	RoundCount uint64
	Chains     map[msglog.ChainID]chainState
	History    history
	// CarriedFacts holds recent facts of the kinds that the database lacks.
	CarriedFacts []byte
	// Deficiencies holds the holes that no statement explains yet.
	Deficiencies []deficiency
	Retirements  map[party]retirement
	// EvidenceSegments are never pruned.
	EvidenceSegments map[segmentName]bool
	// The logs of all nodes that are not overdue reach NodesUntil, and the sends that their
	// receipts need reach ProvedUntil.
	NodesUntil, ProvedUntil uint64
	// ProofEnd is the last result of [auditor.findProofEnd]. A run with a deadline advances NodesUntil past it.
	// It is zero before format 5.
	ProofEnd uint64
	// The gaps up to ForgottenGapsUntil remain only as their effect on Claims.
	ForgottenGapsUntil uint64
	// LastDroppedSentAt is the latest time at which a client sent a write that the state has dropped.
	LastDroppedSentAt uint64
	// LastUnloggedSentAt is the same for the writes of which the audit had not read a client's send of each item.
	LastUnloggedSentAt uint64
	// LastDroppedChainStart is the latest start of a client's chain that the state has dropped.
	LastDroppedChainStart uint64
	// UndatedPeriods are disjoint and in order. An earlier state has none.
	UndatedPeriods []undatedPeriod
	// SweepPositions holds the key at which the sweep of each cell continues.
	SweepPositions [writerange.CellCount][]byte

	Partitions partitionState

	// These are the permanent findings.
	Claims        []Claim
	AffectedUntil uint64
	Counts        HistoryCounts
	Worst         Exposures
}

// round is what an auditor has in addition with a saved state. Some methods accept nil.
type round struct {
	progress
	transaction
	// dates is guarded like the report.
	dates blockDates
	// hasDeadline is true if the logs must be complete up to Options.Until.
	hasDeadline  bool
	explainsPath bool
	hasBacklog   bool
	// savedProofEnd is ProofEnd at the start of the round.
	savedProofEnd uint64
	// hasUnknownGroup is true if a record names a group that the cluster map lacks.
	hasUnknownGroup atomic.Bool
	retiredSegments []msglog.Segment
	logs            logStatuses
	// format1Files holds the shards of the state that this round imports.
	format1Files []string
	// snapshotChains is [Continuous.snapshotChains].
	snapshotChains map[msglog.ChainID]chainState

	noticeMutex              sync.Mutex
	gracePeriod              time.Duration
	previousNotices, notices map[any]time.Time
}

// isPersistent reports whether the defect with key has been found by consecutive rounds for the grace
// period. A file can be missing from one listing, and a statement can follow the log that needs it.
func (r *round) isPersistent(key any) bool {
	noticedAt, isNoticed := r.getNoticeTime(key)
	return isNoticed && time.Since(noticedAt) >= r.gracePeriod
}

// startRound returns an auditor with the saved state. A failed round therefore leaves no trace.
func (c *Continuous) startRound(options Options) (*auditor, error) {
	if file := c.corruptFile.Load(); file != nil {
		return nil, fmt.Errorf("%s has a corrupt block; replace the state", *file)
	}
	a, err := newAuditor(options)
	if err != nil {
		return nil, err
	}
	r := &round{hasDeadline: !options.Until.IsZero(), previousNotices: c.noticedAt, notices: map[any]time.Time{}}
	r.transaction = transaction{database: c.database, batch: c.database.NewBatch()}
	if a.round, a.revocable, c.noticedAt = r, newFindings(), r.notices; !r.hasDeadline {
		r.gracePeriod = a.options.TimeMargin
	}
	// The decoder adds to these maps, and leaves those that were empty.
	saltDigest := sha256.Sum256(options.Map.Salt)
	r.progress = progress{
		History: a.history, Retirements: map[party]retirement{}, EvidenceSegments: map[segmentName]bool{},
		Partitions: partitionState{ReportedSuspects: map[strayDelta]bool{}},
	}
	isSaved, err := loadProgress(c.database, &r.progress)
	switch {
	case err != nil:
		return nil, err
	case !isSaved:
		r.FormatVersion, r.SaltDigest, r.Claims = stateFormatVersion, saltDigest, a.report.Claims
		err = c.loadFormat1State(r)
	case r.FormatVersion < minProgressVersion || r.FormatVersion > stateFormatVersion || r.SaltDigest != saltDigest:
		err = fmt.Errorf("state has format version %d or another cluster map, expected version %d", r.FormatVersion,
			stateFormatVersion)
	case r.FormatVersion == minProgressVersion:
		err = r.importOperatorWrites()
	}
	if r.FormatVersion < usedGroupsVersion || r.isImport {
		r.importUsedGroups()
	}
	// An earlier release dropped writes without saving their times.
	if r.LastDroppedSentAt == 0 && r.Counts.DroppedWriteCount > 0 {
		r.LastDroppedSentAt = a.subtractMargin(r.ProvedUntil)
	}
	if r.FormatVersion < firstReadVersion || r.isImport {
		r.LastUnloggedSentAt, r.LastDroppedChainStart = getMicroseconds(a.startedAt), getMicroseconds(a.startedAt)
	}
	if err == nil && r.FormatVersion <= lastMaskRecordVersion {
		err = r.batch.DeleteRange([]byte{byte(prefixMask)}, []byte{byte(prefixMask + 1)}, nil)
	}
	r.FormatVersion = stateFormatVersion
	a.history, a.affectedUntil = r.History, r.AffectedUntil
	a.report.Claims, a.report.History, a.report.Worst = r.Claims, r.Counts, r.Worst
	if c.previewDirectory != "" && c.snapshotChains == nil {
		c.snapshotChains = map[msglog.ChainID]chainState{}
		maps.Copy(c.snapshotChains, r.Chains)
	}
	r.snapshotChains = c.snapshotChains
	for id, state := range r.Chains {
		a.chains[id] = &chain{chainState: state, id: id, cursor: c.cursors[id]}
	}
	if r.savedProofEnd = r.ProofEnd; r.ProofEnd == 0 {
		a.sortLives()
		r.savedProofEnd = a.findProofEnd()
		clear(a.lives)
	}
	if err == nil && a.isCollectorRound() {
		err = a.updatePartition(!isSaved && !r.isImport, &c.assignment)
	}
	return a, err
}

// runRound returns the auditor with its report. The database has its changes, but is not flushed.
func (c *Continuous) runRound(
	ctx context.Context, options Options, path *pathQuery, explainsPath bool,
) (*auditor, error) {
	a, err := c.startRound(options)
	if err != nil {
		return nil, fmt.Errorf("read audit state in %s: %w", c.directory, err)
	}
	r := a.round
	a.path, r.explainsPath = path, explainsPath && path != nil
	r.RoundCount++
	if err := c.evaluateNewBlocks(ctx, a); err != nil {
		return nil, err
	}
	a.concludeStrayDeltas()
	a.checkForeignSuspects()
	a.concludeOperatorReads()
	a.preserveEvidence()
	a.selectCarriedFacts()
	// The remaining steps read what the evaluation wrote. Each commit leaves a consistent state.
	if err := a.commitRound(); err != nil {
		return nil, err
	}
	if err := a.advanceProof(); err != nil {
		return nil, err
	}
	a.concludeUnobservedPeriods()
	a.closeFinishedLives()
	a.concludeEpochs()
	if err := a.sweepRecords(ctx); err != nil {
		return nil, err
	}
	a.listPrunableFiles()
	a.forgetHistory(c.maxGapCount)
	if err := a.commitRound(); err != nil {
		return nil, err
	}
	c.cursors = map[msglog.ChainID]*msglog.Cursor{}
	for id, current := range a.chains {
		if !current.IsFinished {
			c.cursors[id] = current.cursor
		}
	}
	a.reportRound()
	return a, nil
}

// evaluateNewBlocks is the only step of a round that reads segments or has temporary files.
func (c *Continuous) evaluateNewBlocks(ctx context.Context, a *auditor) error {
	c.inputMutex.Lock()
	defer c.inputMutex.Unlock()
	err := useSpillFiles(cmp.Or(c.previewDirectory, c.directory), func(files *shardFiles) error {
		if err := errors.Join(a.collectFacts(ctx, files), files.closeFiles()); err != nil {
			return err
		}
		if c.AfterLastRead != nil && !a.round.hasBacklog {
			c.AfterLastRead()
		}
		return a.evaluateAllFacts(ctx, files)
	})
	if err == nil {
		c.readChains = a.listChainStates()
	}
	return err
}

// collectFacts writes to files the facts of the new blocks, and the saved ones that need an evaluation.
func (a *auditor) collectFacts(ctx context.Context, files *shardFiles) error {
	r := a.round
	if err := a.trackAddedGroups(); err != nil {
		return err
	}
	if err := a.readLogs(ctx, files); err != nil {
		return err
	}
	if r.hasUnknownGroup.Load() && !r.hasDeadline && !r.isPersistent("unknown group") {
		return errors.New("a log names a group that the cluster map lacks; the audit waits for a newer map")
	}
	a.updateUndatedPeriods()
	a.checkContinuity()
	a.decideLogs()
	facts := a.newFactWriter(files)
	for carried := range splitFacts(r.CarriedFacts) {
		facts.addEncodedFact(carried, 0)
	}
	return errors.Join(r.addFormat1Facts(&facts), a.revisitAwaitingWrites(&facts), a.revisitPath(&facts),
		facts.flushFacts())
}

func (a *auditor) commitRound() error {
	r := a.round
	r.History, r.AffectedUntil, r.Chains = a.history, a.affectedUntil, a.listChainStates()
	r.Claims, r.Counts, r.Worst, r.ProofEnd = a.report.Claims, a.report.History, a.report.Worst, a.findProofEnd()
	if err := r.commitChanges(&r.progress); err != nil {
		return fmt.Errorf("save the audit state: %w", err)
	}
	return nil
}

// preserveEvidence keeps the segments of a round that found one of the listed violations.
func (a *auditor) preserveEvidence() {
	for _, current := range a.chains {
		if a.hasViolation {
			a.extendAffectedPeriod(current.EndedAt)
		}
		for _, index := range current.readIndexes {
			if a.hasListedViolation {
				a.preserveSegment(segmentName{current.id, index})
			}
		}
	}
}

func (a *auditor) preserveSegment(name segmentName) {
	if a.round != nil {
		a.updateReport(func(*Report) { a.round.EvidenceSegments[name] = true })
	}
}

// reportRound adds to the report what is not saved.
func (a *auditor) reportRound() {
	r, report := a.round, &a.report
	for _, overdue := range a.listOverdueGaps() {
		a.addGap(overdue)
	}
	report.addReport(&a.revocable.report)
	a.extendAffectedPeriod(a.revocable.affectedUntil)
	a.concludeGaps()
	if report.Since = a.options.Since; a.affectedUntil != 0 {
		// The report has milliseconds in its text.
		report.AffectedUntil = getTime(r.getUpperBound(a.affectedUntil)).Truncate(time.Millisecond).Add(time.Millisecond)
	}
	report.HasBacklog, report.StateBytes = r.hasBacklog, r.database.Metrics().DiskSpaceUsage()
	a.completeReport()
	a.combinePartitions()
}
