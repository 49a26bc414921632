package campaign

import (
	"errors"
	"fmt"
	"strings"
	"sync"

	"github.com/wayward-custody/sharevault/internal/testbed/history"
)

const reportFormatVersion = 1

// Counts classifies the operations of the load. A conflict and "not found" are answers.
type Counts struct {
	OperationCount     int `json:"operations"`
	RefusedCount       int `json:"refused"`
	IndeterminateCount int `json:"indeterminate"`
	// QuorumCount operations had their quorums when they began and when they ended.
	QuorumCount         int `json:"with_quorum"`
	QuorumAnsweredCount int `json:"answered_with_quorum"`
}

// GetSuccessRatio returns the answered fraction of the operations with quorums.
func (c Counts) GetSuccessRatio() float64 {
	return float64(c.QuorumAnsweredCount) / float64(max(c.QuorumCount, 1))
}

func (c Counts) countQuorumFailures() int { return c.QuorumCount - c.QuorumAnsweredCount }

type counters struct {
	mutex  sync.Mutex
	counts Counts
}

func (c *counters) addOperation(outcome history.Outcome, hasQuorum bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.counts.OperationCount++
	if hasQuorum {
		c.counts.QuorumCount++
	}
	switch {
	case outcome == history.Refused:
		c.counts.RefusedCount++
	case outcome == history.Indeterminate:
		c.counts.IndeterminateCount++
	case hasQuorum:
		c.counts.QuorumAnsweredCount++
	}
}

func (c *counters) getCounts() Counts {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.counts
}

// RoundReport describes faults that were in force together.
type RoundReport struct {
	StartSeconds float64 `json:"start_seconds"`
	EndSeconds   float64 `json:"end_seconds"`
	Faults       []Fault `json:"faults"`
}

// Violation is a path whose history is not shown to be linearizable.
type Violation struct {
	Path    string          `json:"path"`
	Verdict history.Verdict `json:"verdict"`
	// File holds the history. It is set for the first few violations.
	File string `json:"file,omitempty"`
}

// LoadReport is the part of a report that describes the load and its verification.
type LoadReport struct {
	FormatVersion int    `json:"format_version"`
	Seed          uint64 `json:"seed"`
	Counts
	SuccessRatio    float64     `json:"success_ratio"`
	MinSuccessRatio float64     `json:"min_success_ratio"`
	LoadSeconds     float64     `json:"load_seconds"`
	CheckSeconds    float64     `json:"check_seconds"`
	KeyCount        int         `json:"keys"`
	UnreadableCount int         `json:"unreadable_keys"`
	Violations      []Violation `json:"violations"`
	// ClusterError tells why the faults ended early or the cluster ended unhealthy.
	ClusterError string `json:"cluster_error,omitempty"`
}

// Report is the result of [Run].
type Report struct {
	LoadReport
	Refreshes  RefreshCounts  `json:"refreshes"`
	Changes    []ChangeReport `json:"changes"`
	FaultCount int            `json:"fault_count"`
	Rounds     []RoundReport  `json:"rounds"`
}

func newLoadReport(options *LoadOptions) LoadReport {
	return LoadReport{
		FormatVersion: reportFormatVersion, Seed: options.Seed, KeyCount: options.KeyCount,
		MinSuccessRatio: options.MinSuccessRatio,
	}
}

// addClusterError ignores a nil err.
func (r *LoadReport) addClusterError(err error) {
	if err != nil {
		r.ClusterError = strings.TrimSpace(r.ClusterError + "\n" + err.Error())
	}
}

// GetFailure returns every reason for which the campaign failed, or nil.
func (r *LoadReport) GetFailure() error {
	var failures []error
	if len(r.Violations) > 0 {
		first := r.Violations[0]
		failures = append(failures, fmt.Errorf("%d histories failed the check; first: %s is %s", len(r.Violations), first.Path, first.Verdict))
	}
	if r.UnreadableCount > 0 {
		failures = append(failures, fmt.Errorf("%d of %d keys are unreadable at the end", r.UnreadableCount, r.KeyCount))
	}
	if r.ClusterError != "" {
		failures = append(failures, errors.New(r.ClusterError))
	}
	if r.SuccessRatio < r.MinSuccessRatio {
		failures = append(failures, fmt.Errorf("success ratio with quorums is %.4f, expected at least %g", r.SuccessRatio, r.MinSuccessRatio))
	}
	return errors.Join(failures...)
}

// FormatText returns a summary.
func (r *Report) FormatText() string {
	var text strings.Builder
	fmt.Fprintf(&text, "seed %d: %d faults in %d rounds over %.0f s\n", r.Seed, r.FaultCount, len(r.Rounds), r.LoadSeconds)
	if refreshes := r.Refreshes; refreshes != (RefreshCounts{}) {
		fmt.Fprintf(&text, "refreshes: %d (%d superseded or without a secret, %d failed)\n", refreshes.RefreshedCount, refreshes.SkippedCount, refreshes.FailedCount)
	}
	for _, change := range r.Changes {
		fmt.Fprintf(&text, "%s in site %d: %.0f to %.0f s, resumed %d times\n", change.Kind, change.Site, change.StartSeconds, change.EndSeconds, change.InterruptionCount)
	}
	return text.String() + r.formatLoad()
}

func (r *LoadReport) formatLoad() string {
	var text strings.Builder
	fmt.Fprintf(&text, "operations: %d (%d refused, %d indeterminate)\n", r.OperationCount, r.RefusedCount, r.IndeterminateCount)
	fmt.Fprintf(&text, "answered while quorums existed: %d of %d (%.3f%%)\n", r.QuorumAnsweredCount, r.QuorumCount, 100*r.SuccessRatio)
	fmt.Fprintf(&text, "final read: %d of %d keys\n", r.KeyCount-r.UnreadableCount, r.KeyCount)
	fmt.Fprintf(&text, "linearizable histories: %d of %d, checked in %.1f s\n", r.KeyCount-len(r.Violations), r.KeyCount, r.CheckSeconds)
	for _, violation := range r.Violations {
		if violation.File != "" {
			fmt.Fprintf(&text, "%s: %s\n", violation.Verdict, violation.File)
		}
	}
	return text.String()
}
