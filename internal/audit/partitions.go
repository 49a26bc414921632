package audit

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/wayward-custody/sharevault/internal/core/sharing"
	"github.com/wayward-custody/sharevault/internal/core/writerange"
)

// PartitionReport is the result of one collector for the writes of its partition, and for all that
// concerns no write. Collectors exchange it, so that each can give the verdict for all writes.
type PartitionReport struct {
	// Audited is the partition of the state. It contains Assigned, which is that of the configuration.
	Audited  writerange.Partition `json:"audited"`
	Assigned writerange.Partition `json:"assigned"`
	// Until is the time up to which the logs are evaluated. Suspects has all stray deltas up to then.
	Until    time.Time    `json:"until"`
	Suspects []strayDelta `json:"suspects,omitempty"`
	// CheckedUntil, which is at most Until, is the end of the proof. Up to then, the report has also been
	// compared with the Suspects of all other partitions.
	CheckedUntil  time.Time `json:"checked_until,omitzero"`
	AffectedUntil time.Time `json:"affected_until,omitzero"`
	Claims        []Claim   `json:"claims"`
	Worst         Exposures `json:"worst"`
}

// isValid reports whether r has a known status for each claim.
func (r *PartitionReport) isValid() bool {
	return slices.EqualFunc(r.Claims, claimDefinitions, func(claim, definition Claim) bool {
		return claim.Name == definition.Name && slices.Contains(statusOrder, claim.Status)
	})
}

// getSeverity returns the index of s in statusOrder. All proofs have that of StatusReconstructed.
func (s Status) getSeverity() int {
	return max(slices.Index(statusOrder, StatusReconstructed), slices.Index(statusOrder, s))
}

// getSeverity returns that of the worst claim.
func (r *PartitionReport) getSeverity() int {
	severity := StatusReconstructed.getSeverity()
	for _, claim := range r.Claims {
		severity = max(severity, claim.Status.getSeverity())
	}
	return severity
}

// isBetterThan reports whether the worst claim of r is better than that of other, or else some claim is
// better and none is worse. Both must be valid.
func (r *PartitionReport) isBetterThan(other *PartitionReport) bool {
	hasBetterClaim, hasWorseClaim := false, false
	for index, claim := range r.Claims {
		difference := claim.Status.getSeverity() - other.Claims[index].Status.getSeverity()
		hasBetterClaim, hasWorseClaim = hasBetterClaim || difference < 0, hasWorseClaim || difference > 0
	}
	return r.getSeverity() < other.getSeverity() || hasBetterClaim && !hasWorseClaim
}

// hasSoundViolation reports whether r has a violation that the absence of a part of a log cannot explain.
func (r *PartitionReport) hasSoundViolation() bool {
	isViolated := func(claim Claim) bool { return claim.Status == StatusViolated }
	return slices.ContainsFunc(r.Claims, isViolated) && !slices.ContainsFunc(r.Claims, func(claim Claim) bool {
		return claim.Name == ClaimLogIntegrity && isViolated(claim)
	})
}

// assignment describes the rounds of one process since its Options.Partition last changed.
type assignment struct {
	// startedAt is the start of the first. Senders may have deleted earlier logs that only this collector has.
	startedAt time.Time
	// report is that of the last, or nil.
	report *PartitionReport
}

// addRound records the result of a round that started at startedAt.
func (s *assignment) addRound(startedAt time.Time, report *PartitionReport) {
	if s.report == nil || s.report.Assigned != report.Assigned {
		s.startedAt = startedAt
	}
	s.report = report
}

// isSupersededBy reports whether the collector of peer has all the evidence that this one had at s.startedAt.
// One with an empty data directory, or without a part of a log, has a worse or a later finding.
func (s *assignment) isSupersededBy(peer *PartitionReport, options *Options) bool {
	return s.report != nil && s.report.Assigned == options.Partition && !peer.Until.Before(s.startedAt) &&
		peer.getSeverity() <= s.report.getSeverity() &&
		peer.AffectedUntil.Sub(s.report.AffectedUntil) <= options.TimeMargin
}

// peerState is what the saved state knows of another collector.
type peerState struct {
	// Report is the latest, and arrived at RepliedAt.
	Report    PartitionReport
	RepliedAt time.Time
	// IsSilent is true if the last round of this collector was over one time margin after RepliedAt.
	IsSilent bool
}

// partitionState is part of the progress. Its zero value audits all writes.
type partitionState struct {
	// ForeignCells holds the writes of which the state has no record. It only grows.
	ForeignCells writerange.CellSet
	// Peers is indexed by address.
	Peers map[string]peerState
	// ReportedSuspects holds the stray deltas of other partitions that are violations.
	ReportedSuspects map[strayDelta]bool
}

func (s *partitionState) getAuditedPartition() writerange.Partition {
	return (^s.ForeignCells).ListPartitions()[0]
}

// checkPartition returns an error unless the state has all writes of partition.
func (s *partitionState) checkPartition(partition writerange.Partition) error {
	if s.ForeignCells&partition.GetCells() != 0 {
		return fmt.Errorf("the state has only the partition %v, which does not contain the partition %v; "+
			"correct the configuration, or copy the data directory of a collector that has it",
			s.getAuditedPartition(), partition)
	}
	return nil
}

// CheckPartition returns an error if the state has given up writes of partition, so that each round would fail.
func (c *Continuous) CheckPartition(partition writerange.Partition) error {
	var saved progress
	_, _ = loadProgress(c.database, &saved) // Each round reports a state that is unreadable.
	return saved.Partitions.checkPartition(partition)
}

// updatePartition applies Options.Partition and Options.Peers at the start of a collector's round. Nothing can
// restore the record of a write, so it gives one up only to an assigned collector that supersedes own.
func (a *auditor) updatePartition(isNewState bool, own *assignment) error {
	r, foreignCells := a.round, ^a.options.Partition.GetCells()
	if err := r.Partitions.checkPartition(a.options.Partition); err != nil {
		return err
	}
	peers, assignedCells := map[string]peerState{}, writerange.CellSet(0)
	for address, report := range a.options.Peers {
		peer, isKnown := r.Partitions.Peers[address]
		if report != nil && report.isValid() {
			peer, isKnown = peerState{Report: *report, RepliedAt: a.startedAt}, true
			if own.isSupersededBy(report, &a.options) {
				assignedCells |= report.Assigned.GetCells() & report.Audited.GetCells()
			}
		}
		if peer.IsSilent = a.startedAt.Sub(peer.RepliedAt) > a.options.TimeMargin; isKnown {
			peers[address] = peer
		}
	}
	r.Partitions.Peers = peers
	droppedCells := foreignCells &^ r.Partitions.ForeignCells
	if droppedCells == 0 || !isNewState && droppedCells&^assignedCells != 0 {
		return nil
	}
	r.Partitions.ForeignCells = foreignCells
	return a.deleteCells(droppedCells)
}

// deleteCells adds the deletion of all records of the writes in cells to the transaction.
func (a *auditor) deleteCells(cells writerange.CellSet) error {
	r := a.round
	visitKeys := func(prefix keyPrefix, visit func(key []byte) error) error {
		iterator, err := newIterator(r.database, prefix)
		if err != nil {
			return err
		}
		for iterator.First(); iterator.Valid() && err == nil; iterator.Next() {
			if key := iterator.Key(); cells.ContainsID(key[len(key)-len(sharing.WriteID{})]) {
				err = visit(key)
			}
		}
		return errors.Join(err, iterator.Close())
	}
	err := errors.Join(
		visitKeys(prefixWrite, func([]byte) error { a.report.History.WriteCount--; return nil }),
		visitKeys(prefixAwaited, func(key []byte) error { return r.batch.Delete(key, nil) }))
	for cell := range writerange.CellCount {
		if bounds := getCellBounds(cell); cells.ContainsCell(cell) {
			err = errors.Join(err, r.batch.DeleteRange(bounds.LowerBound, bounds.UpperBound, nil))
		}
	}
	return err
}

// newFactWriter returns a writer that omits the writes of other partitions.
func (a *auditor) newFactWriter(files *shardFiles) factWriter {
	if a.round == nil {
		return factWriter{files: files}
	}
	return factWriter{files: files, foreignCells: a.round.Partitions.ForeignCells}
}

// getCellBounds returns the range of the records of the writes in cell.
func getCellBounds(cell int) *pebble.IterOptions {
	getKey := func(cell int) []byte {
		return []byte{byte(int(prefixWrite) + cell/writerange.CellCount), byte(cell * writerange.CellCount)}
	}
	return &pebble.IterOptions{LowerBound: getKey(cell), UpperBound: getKey(cell + 1)}
}

// checkForeignSuspects is [auditor.concludeStrayDeltas] for the suspects of the other partitions.
func (a *auditor) checkForeignSuspects() {
	r := a.round
	var isUnmasker map[keyHolder]bool
	for _, peer := range r.Partitions.Peers {
		for _, suspect := range peer.Report.Suspects {
			if isUnmasker == nil {
				isUnmasker = map[keyHolder]bool{}
				for _, holder := range a.Strays.Unmaskers {
					isUnmasker[holder] = true
				}
			}
			if isUnmasker[suspect.Holder] && !r.Partitions.ReportedSuspects[suspect] {
				r.Partitions.ReportedSuspects[suspect] = true
				a.addStrayViolation(suspect)
			}
		}
	}
}

// combinePartitions sets [Report.Own], and turns the complete report of a round into that of all writes.
func (a *auditor) combinePartitions() {
	r, report := a.round, &a.report
	own := &PartitionReport{
		Audited: r.Partitions.getAuditedPartition(), Assigned: a.options.Partition,
		Until: report.Until, CheckedUntil: report.Until,
		Suspects: a.Strays.Suspects, AffectedUntil: report.AffectedUntil, Claims: slices.Clone(report.Claims),
		Worst: report.Worst,
	}
	if report.Own = own; r.Partitions.ForeignCells == 0 {
		return
	}
	var uncoveredCells, lateCells writerange.CellSet
	usedAddresses := map[string]bool{}
	for cell := range writerange.CellCount {
		if !r.Partitions.ForeignCells.ContainsCell(cell) {
			continue
		}
		var until, checkedUntil time.Time
		isCovered := false
		for _, address := range a.selectCellReports(cell) {
			peer := r.Partitions.Peers[address]
			until, checkedUntil = getLater(until, peer.Report.Until), getLater(checkedUntil, peer.Report.CheckedUntil)
			usedAddresses[address] = true
		}
		for address, peer := range r.Partitions.Peers {
			if peer.Report.Audited.GetCells().ContainsCell(cell) && !peer.IsSilent {
				isCovered = isCovered || peer.Report.CheckedUntil.Unix() > 0
				if peer.Report.hasSoundViolation() {
					usedAddresses[address] = true
				}
			}
		}
		own.CheckedUntil, report.Until = getEarlier(own.CheckedUntil, until), getEarlier(report.Until, checkedUntil)
		if !isCovered {
			uncoveredCells |= 1 << cell
		} else if own.Until.Sub(checkedUntil) > a.options.TimeMargin {
			lateCells |= 1 << cell
		}
	}
	for _, address := range slices.Sorted(maps.Keys(usedAddresses)) {
		report.addPeer(address, r.Partitions.Peers[address].Report)
	}
	for _, late := range lateCells.ListPartitions() {
		report.AwaitedLogs = append(report.AwaitedLogs, "the audit of partition "+late.String())
	}
	report.Partition, report.UncoveredPartitions = own.Audited, uncoveredCells.ListPartitions()
	report.Until = getTime(getMicroseconds(report.Until))
	report.IsProved = report.GetFailure() == nil
}

// selectCellReports returns the addresses of the best among the current reports of cell. Each proof rests on
// the logs of its collector alone, so it holds although another collector has missed some of them.
func (a *auditor) selectCellReports(cell int) (addresses []string) {
	peers := a.round.Partitions.Peers
	var checkedUntil time.Time
	for address, peer := range peers {
		if peer.Report.Audited.GetCells().ContainsCell(cell) {
			addresses, checkedUntil = append(addresses, address), getLater(checkedUntil, peer.Report.CheckedUntil)
		}
	}
	// The last report of a dead collector may have a gap that a later log has ended.
	addresses = slices.DeleteFunc(addresses, func(address string) bool {
		return checkedUntil.Sub(peers[address].Report.CheckedUntil) > a.options.TimeMargin
	})
	return slices.DeleteFunc(slices.Clone(addresses), func(address string) bool {
		return slices.ContainsFunc(addresses, func(other string) bool {
			return new(peers[other].Report).isBetterThan(new(peers[address].Report))
		})
	})
}

// addPeer adds the findings of the collector at address that r lacks.
func (r *Report) addPeer(address string, peer PartitionReport) {
	r.Worst.addExposures(&peer.Worst)
	r.AffectedUntil = getLater(r.AffectedUntil, peer.AffectedUntil)
	for index, added := range peer.Claims {
		claim := &r.Claims[index]
		// All collectors read the same logs, so most of their findings are equal.
		isWorse := slices.Index(statusOrder, added.Status) > slices.Index(statusOrder, claim.Status)
		if !isWorse && (added.Status != StatusViolated || slices.Equal(added.Findings, claim.Findings)) {
			continue
		}
		claim.addFindingCount(added.Status, added.FindingCount)
		for _, finding := range added.Findings[:min(len(added.Findings), maxExampleCount-len(claim.Findings))] {
			claim.Findings = append(slices.Clip(claim.Findings), fmt.Sprintf("%s (collector %s)", finding, address))
		}
	}
}

func getEarlier(a, b time.Time) time.Time {
	return slices.MinFunc([]time.Time{a, b}, time.Time.Compare)
}
func getLater(a, b time.Time) time.Time { return slices.MaxFunc([]time.Time{a, b}, time.Time.Compare) }
