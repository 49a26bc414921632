package audit

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/wayward-custody/sharevault/internal/core/writerange"
)

const (
	reportFormatVersion = 1
	// maxExampleCount bounds the findings that a report lists for one claim.
	maxExampleCount = 10
)

// ClaimName identifies one statement that the audit tries to prove.
type ClaimName string

// The claims. docs/reference/audit.md defines them.
const (
	ClaimSecrecy         ClaimName = "secrecy"
	ClaimOneSlotPerNode  ClaimName = "one_slot_per_node"
	ClaimOneStripe       ClaimName = "one_stripe_per_site"
	ClaimUniqueMasks     ClaimName = "unique_masks"
	ClaimRepairLocality  ClaimName = "repair_locality"
	ClaimRepairEpoch     ClaimName = "repair_epoch"
	ClaimKeyConfirmation ClaimName = "key_confirmation"
	ClaimMatching        ClaimName = "matching"
	ClaimLogIntegrity    ClaimName = "log_integrity"
)

var claimDefinitions = []Claim{
	{Name: ClaimSecrecy, Description: "no node, group or site can derive a secret"},
	{Name: ClaimOneSlotPerNode, Description: "a node incarnation knows at most one slot of a write"},
	{Name: ClaimOneStripe, Description: "a site knows at most one stripe of a write"},
	{Name: ClaimUniqueMasks, Description: "a mask belongs to one pair of helpers and one sum"},
	{Name: ClaimRepairLocality, Description: "each repair stayed in its own group"},
	{Name: ClaimRepairEpoch, Description: "each stored repair used a current, active epoch"},
	{Name: ClaimKeyConfirmation, Description: "all members confirmed one key before an epoch was used"},
	{Name: ClaimMatching, Description: "each receipt has an equal send"},
	{Name: ClaimLogIntegrity, Description: "logs are complete, chained and signed"},
}

// Status is the result for one claim.
type Status string

// Statuses, from best to worst.
const (
	// StatusProved means that the claim follows from complete logs.
	StatusProved Status = "proved"
	// StatusReconstructed means that it follows from the counterparts of logs whose loss was declared.
	StatusReconstructed Status = "reconstructed"
	// StatusGap means that no violation is visible, but lost or damaged logs could hide one.
	StatusGap Status = "gap"
	// StatusViolated means that the logs contradict the claim.
	StatusViolated Status = "violated"
)

var statusOrder = []Status{StatusProved, StatusReconstructed, StatusGap, StatusViolated}

// Claim is the result for one statement.
type Claim struct {
	Name        ClaimName `json:"name"`
	Description string    `json:"description"`
	Status      Status    `json:"status"`
	// FindingCount counts the reasons for Status, and Findings holds the first ones.
	FindingCount int      `json:"finding_count"`
	Findings     []string `json:"findings,omitempty"`
}

// Exposure is the most that one node, group or site can derive of one write.
type Exposure struct {
	// Rank is the number of independent linear forms. 8 determine the polynomial.
	Rank      int    `json:"rank"`
	HasSecret bool   `json:"has_secret"`
	Holder    string `json:"holder,omitempty"`
	WriteID   string `json:"write_id,omitempty"`
}

func (e *Exposure) isBelow(rank int, hasSecret bool) bool {
	return hasSecret && !e.HasSecret || hasSecret == e.HasSecret && rank > e.Rank
}

// Exposures holds the worst case at each scope.
type Exposures struct {
	Node  Exposure `json:"node"`
	Group Exposure `json:"group"`
	Site  Exposure `json:"site"`
}

func (e *Exposures) getExposure(level scope) *Exposure {
	return [...]*Exposure{scopeNode: &e.Node, scopeGroup: &e.Group, scopeSite: &e.Site}[level]
}

func (e *Exposures) addExposures(other *Exposures) {
	for level := range scopeCount {
		if added := other.getExposure(level); e.getExposure(level).isBelow(added.Rank, added.HasSecret) {
			*e.getExposure(level) = *added
		}
	}
}

// Gap is a period for which the log of Subject is lost, and is reconstructed from other logs.
type Gap struct {
	Subject string `json:"subject"`
	// From is zero if the log is lost from its start.
	From  time.Time `json:"from,omitzero"`
	Until time.Time `json:"until"`
	// IsOverdue is true if nobody has declared the loss: a node's group has excluded it, or
	// a client is silent. The gap ends if the log arrives.
	IsOverdue bool `json:"is_overdue,omitempty"`
}

// ReadCounts describe what one run read. They exclude what the saved state covers.
type ReadCounts struct {
	SegmentCount int64 `json:"segments"`
	// DamagedCopyCount counts corrupt files for which another copy was used.
	DamagedCopyCount int64 `json:"damaged_copies"`
	RecordCount      int64 `json:"records"`
	// OmittedRecordCount counts records, other than material for nodes, that a writer dropped.
	OmittedRecordCount int64 `json:"omitted_records"`
	ClientShareCount   int64 `json:"shares_sent_to_clients"`
}

func (c *ReadCounts) addCounts(other *ReadCounts) {
	c.SegmentCount += other.SegmentCount
	c.DamagedCopyCount += other.DamagedCopyCount
	c.RecordCount += other.RecordCount
	c.OmittedRecordCount += other.OmittedRecordCount
	c.ClientShareCount += other.ClientShareCount
}

// HistoryCounts describe all that the logs and the saved state cover.
type HistoryCounts struct {
	WriteCount        int64 `json:"writes"`
	ItemCount         int64 `json:"items"`
	ContributionCount int64 `json:"contributions"`
	// UnreceivedCount counts the sends without a receipt, which count as received.
	UnreceivedCount int64 `json:"sends_without_receipt"`
	// UnsentCount counts the receipts whose send is in a declared gap.
	UnsentCount               int64 `json:"receipts_from_gaps"`
	RepairCount               int64 `json:"repairs"`
	EpochCount                int64 `json:"epochs"`
	MergeCount                int64 `json:"merges"`
	ReplicatedCheckpointCount int64 `json:"replicated_checkpoints"`
	// DroppedWriteCount counts the erased writes, which the saved state no longer has.
	DroppedWriteCount int64 `json:"dropped_writes,omitempty"`
}

func (c *HistoryCounts) addCounts(other *HistoryCounts) {
	c.WriteCount += other.WriteCount
	c.ItemCount += other.ItemCount
	c.ContributionCount += other.ContributionCount
	c.UnreceivedCount += other.UnreceivedCount
	c.UnsentCount += other.UnsentCount
	c.RepairCount += other.RepairCount
	c.EpochCount += other.EpochCount
	c.MergeCount += other.MergeCount
	c.DroppedWriteCount += other.DroppedWriteCount
	c.ReplicatedCheckpointCount += other.ReplicatedCheckpointCount
}

// WriteHistory explains one write of the path in [Options.Path].
type WriteHistory struct {
	WriteID string    `json:"write_id"`
	Worst   Exposures `json:"worst"`
	Events  []Event   `json:"events"`
}

// Event is one payload, or one stored repair. Time is zero for an item from the saved state.
type Event struct {
	Time        time.Time `json:"time,omitzero"`
	Description string    `json:"description"`
}

// Report is the result of [Run].
type Report struct {
	FormatVersion int `json:"format_version"`
	// IsProved is true if every claim is proved or reconstructed, or if Since is between AffectedUntil and Until.
	// It is false unless Until follows Since and reaches RequiredUntil.
	IsProved bool      `json:"is_proved"`
	Since    time.Time `json:"since,omitzero"`
	Until    time.Time `json:"until"`
	// RequiredUntil is the time that a proof must reach. It is zero in a round of a [Continuous] audit.
	RequiredUntil time.Time `json:"required_until,omitzero"`
	// AffectedUntil is set, with a saved state, if a claim has a gap or is violated. All claims
	// hold for the later records, up to Until.
	AffectedUntil time.Time `json:"affected_until,omitzero"`
	// AwaitedLogs names the first logs whose delay keeps Until from advancing.
	AwaitedLogs []string `json:"awaited_logs,omitempty"`
	// Partition is that of the saved state. History and Writes cover only that, and the verdict all writes.
	Partition writerange.Partition `json:"partition,omitzero"`
	// UncoveredPartitions holds those for which no collector has reported within one time margin.
	UncoveredPartitions []writerange.Partition `json:"uncovered_partitions,omitempty"`
	// Own is the result for Partition. It is nil without a saved state.
	Own *PartitionReport `json:"-"`
	// HasBacklog is true if another round has work at once.
	HasBacklog bool `json:"has_backlog,omitempty"`
	// StateBytes is the size of the saved state.
	StateBytes uint64 `json:"state_bytes,omitempty"`
	// EvidenceFiles holds the segments that are kept because of a violation.
	EvidenceFiles []string `json:"evidence_files,omitempty"`
	Claims        []Claim  `json:"claims"`
	// Threshold is the rank that determines a secret.
	Threshold  int       `json:"threshold"`
	Worst      Exposures `json:"worst"`
	Gaps       []Gap     `json:"gaps"`
	ChainCount int       `json:"chains"`
	// OpenClientChainCount counts the client logs without a seal. Only the receipts of
	// nodes show that they are complete.
	OpenClientChainCount int           `json:"open_client_chains"`
	Read                 ReadCounts    `json:"read"`
	History              HistoryCounts `json:"history"`
	Seconds              float64       `json:"seconds"`
	// PrunableFiles holds the segments that the saved state replaces.
	PrunableFiles []string       `json:"prunable_files,omitempty"`
	Writes        []WriteHistory `json:"path_writes,omitempty"`
}

// GetClaim returns the result for name, or nil.
func (r *Report) GetClaim(name ClaimName) *Claim {
	if index := slices.IndexFunc(r.Claims, func(claim Claim) bool { return claim.Name == name }); index >= 0 {
		return &r.Claims[index]
	}
	return nil
}

// hasLaterProof reports whether all claims hold after AffectedUntil, although some do not before it.
func (r *Report) hasLaterProof() bool {
	return !r.AffectedUntil.IsZero() && r.AffectedUntil.Before(r.Until)
}

// GetFailure returns nil only if every claim is proved or reconstructed, from Since up to RequiredUntil.
func (r *Report) GetFailure() error { return cmp.Or(r.checkClaims(), r.checkPeriod()) }

// ErrUncovered reports that [Report.UncoveredPartitions] is not empty.
var ErrUncovered = errors.New("audit is not a proof: no collector reports")

// checkPeriod returns an error if the report ends before the period that its caller asked for.
func (r *Report) checkPeriod() error {
	switch {
	case len(r.UncoveredPartitions) > 0:
		return fmt.Errorf("%w for the partitions %v", ErrUncovered, r.UncoveredPartitions)
	case r.Until.Before(r.RequiredUntil):
		return fmt.Errorf("audit is not a proof until %s: the logs cover only the time until %s", formatTime(r.RequiredUntil), formatTime(r.Until))
	case !r.Since.IsZero() && !r.Since.Before(r.Until):
		return fmt.Errorf("audit is not a proof since %s: it ends at %s", formatTime(r.Since), formatTime(r.Until))
	default:
		return nil
	}
}

func (r *Report) checkClaims() error {
	if r.hasLaterProof() && !r.Since.Before(r.AffectedUntil) && r.Since.Before(r.Until) {
		return nil
	}
	var failures []string
	for _, claim := range r.Claims {
		if claim.Status != StatusProved && claim.Status != StatusReconstructed {
			failures = append(failures, fmt.Sprintf("%s (%s)", claim.Name, claim.Status))
		}
	}
	if len(failures) == 0 {
		return nil
	}
	return fmt.Errorf("audit is not a proof: %s", strings.Join(failures, ", "))
}

// findings collects the results of concurrent workers.
type findings struct {
	mutex  sync.Mutex
	report Report
	// affectedUntil is the last time, in Unix microseconds, that a gap or violation concerns.
	affectedUntil uint64
	// hasViolation is true once one was added, and hasListedViolation if the report has its text.
	hasViolation, hasListedViolation bool
}

// claimSet has one bit for each element of claimDefinitions.
type claimSet uint16

func getClaimSet(name ClaimName) claimSet {
	return 1 << slices.IndexFunc(claimDefinitions, func(claim Claim) bool { return claim.Name == name })
}

func (f *findings) extendAffectedPeriod(until uint64) {
	f.updateReport(func(*Report) { f.affectedUntil = max(f.affectedUntil, until) })
}

func newFindings() *findings {
	f := &findings{report: Report{FormatVersion: reportFormatVersion, Claims: slices.Clone(claimDefinitions), Gaps: []Gap{}}}
	for index := range f.report.Claims {
		f.report.Claims[index].Status = StatusProved
	}
	return f
}

func (f *findings) updateReport(update func(*Report)) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	update(&f.report)
}

// lowerStatus records a reason why name is no better than status. Only the reasons
// for the worst status are kept.
func (f *findings) lowerStatus(name ClaimName, status Status, format string, arguments ...any) {
	f.updateReport(func(report *Report) {
		f.hasViolation = f.hasViolation || status == StatusViolated
		if claim := report.GetClaim(name); claim.addFindingCount(status, 1) && len(claim.Findings) < maxExampleCount {
			f.hasListedViolation = f.hasListedViolation || status == StatusViolated
			claim.Findings = append(claim.Findings, fmt.Sprintf(format, arguments...))
		}
	})
}

// addFindingCount reports whether status is the worst so far, whose findings are kept.
func (c *Claim) addFindingCount(status Status, count int) bool {
	if slices.Index(statusOrder, status) > slices.Index(statusOrder, c.Status) {
		c.Status, c.FindingCount, c.Findings = status, 0, nil
	}
	if c.Status == status {
		c.FindingCount += count
	}
	return c.Status == status
}

// addReport adds the findings and counts of another part of the same audit.
func (r *Report) addReport(other *Report) {
	for _, added := range other.Claims {
		if claim := r.GetClaim(added.Name); claim != nil && claim.addFindingCount(added.Status, added.FindingCount) {
			claim.Findings = append(claim.Findings, added.Findings...)
			claim.Findings = claim.Findings[:min(len(claim.Findings), maxExampleCount)]
		}
	}
	r.Read.addCounts(&other.Read)
	r.History.addCounts(&other.History)
	r.Worst.addExposures(&other.Worst)
}

func (f *findings) addViolation(name ClaimName, format string, arguments ...any) {
	f.lowerStatus(name, StatusViolated, format, arguments...)
}

func getTime(unixMicroseconds uint64) time.Time { return time.UnixMicro(int64(unixMicroseconds)).UTC() }

func getMicroseconds(instant time.Time) uint64 { return uint64(max(instant.UnixMicro(), 0)) }

func formatTime(instant time.Time) string { return instant.UTC().Format("2006-01-02T15:04:05.000Z") }
