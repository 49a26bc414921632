// Package logship copies message logs to collectors while they are written, and deletes
// the local segments that the collectors have consumed. docs/reference/message-log.md describes the protocol.
package logship

import (
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/wayward-custody/sharevault/internal/core/writerange"
)

// The requests of a collector, which serves HTTP over mutual TLS.
const (
	// SegmentPath, followed by a segment's name, appends whole frames. The reply is an [AppendReply].
	SegmentPath = "/v1/segments/"
	// OffsetParameter is the offset of the frames in the segment.
	OffsetParameter = "offset"
	// SizeParameter is the size of the sender's file. It is optional, and delays the pruning of a shorter copy.
	SizeParameter = "size"
	// BacklogParameter marks a request of a sender that will retry. The
	// collector may then store only a prefix of the frames.
	BacklogParameter = "backlog"
	// RetainedParameter marks a request of a sender that keeps its file until a reply lacks
	// [AppendReply.CacheGeneration]. It asks again with requests that have no frames.
	RetainedParameter = "retained"
	// GenerationParameter is the [AppendReply.CacheGeneration] under which the collector had the sender's
	// earlier segments. A collector of another generation refuses the request.
	GenerationParameter = "generation"
	// GroupCountParameter is the number of groups in the sender's cluster map. A collector whose
	// map has fewer defers the frames, because its audit would not know the nodes that they name.
	GroupCountParameter = "groups"
	// StatementPath stores the statement of an operator. The reply is an [AppendReply] without a size.
	StatementPath = "/v1/statements"
	// DirectoryPath returns an [AppendReply] without a size to a sender, which renews its confirmations.
	DirectoryPath = "/v1/directory"
	// StatusPath returns a [Status] to an operator or a monitor.
	StatusPath = "/v1/status"
	// ReportPath returns the result for a collector's partition to another collector.
	ReportPath = "/v1/report"
)

// ErrForeignSegment reports a segment whose writer no authority of the collector has certified, as that of another
// cluster. The collector answers it with the status 422.
var ErrForeignSegment = errors.New("the segment is not under an authority of the collector")

// StatementExtension ends the name of a statement file.
const StatementExtension = ".statement"

// maxUsualLag is the age of a verdict up to which no log counts as late.
const maxUsualLag = 2 * time.Minute

// AppendReply confirms a prefix of a segment.
type AppendReply struct {
	// Size is the durable size of the collector's copy. The collector has stored the
	// frames only if their offset was the previous size.
	Size int64 `json:"size"`
	// CacheGeneration is set if the collector may still discard the copy, because its saved audit state has not
	// consumed it. It changes with each discard and each restart.
	CacheGeneration string `json:"cache_generation,omitempty"`
	// DirectoryID changes when the collector's data directory is lost or replaced.
	DirectoryID string `json:"directory_id,omitempty"`
	// CollectorCount is the number of collectors in the collector's configuration, or 0 if that lists none.
	CollectorCount int `json:"collector_count,omitempty"`
	// Partition holds the writes that the collector audits.
	Partition writerange.Partition `json:"partition,omitzero"`
	// IsAuditLagging is [Status.IsLagging] of the collector.
	IsAuditLagging bool `json:"is_audit_lagging,omitempty"`
}

// Status describes one collector and its audit.
type Status struct {
	Address string `json:"address"`
	// IsRevoked is true if the collector presents a revoked certificate. Error is then set.
	IsRevoked bool `json:"is_revoked,omitempty"`
	// IsUnverified is true if the collector has answered, but the revoked keys are unknown.
	IsUnverified bool `json:"is_unverified,omitempty"`
	// Error is why the collector did not answer. The fields below are then zero.
	Error string `json:"error,omitempty"`
	// Partition holds the writes that the collector audits. Its verdict is for all writes.
	Partition writerange.Partition `json:"partition,omitzero"`
	// AuditedUntil is the time up to which the audit has complete logs. It is zero before the first round.
	AuditedUntil time.Time `json:"audited_until,omitzero"`
	// IsProved is true if every claim holds up to AuditedUntil. Otherwise Failure says why not.
	IsProved bool   `json:"is_proved"`
	Failure  string `json:"failure,omitempty"`
	// HasFailedRound is true if the last round ended with an error, which Failure names.
	HasFailedRound bool `json:"has_failed_round,omitempty"`
	// AffectedUntil is the end of the last gap or violation, if there is one.
	AffectedUntil time.Time `json:"affected_until,omitzero"`
	// AwaitedLogs names logs that keep AuditedUntil from advancing.
	AwaitedLogs []string `json:"awaited_logs,omitempty"`
	// LogBytes is the size of the logs that the audit has not pruned, and StateBytes that of its state.
	LogBytes   int64 `json:"log_bytes"`
	StateBytes int64 `json:"state_bytes"`
}

// IsLagging reports whether the audit has no verdict yet, or one that is older than usual at now.
func (s *Status) IsLagging(now time.Time) bool { return now.Sub(s.AuditedUntil) > maxUsualLag }

// DescribeState returns the verdict of s and its age.
func (s *Status) DescribeState(now time.Time) string {
	var text string
	switch {
	case s.IsRevoked:
		return "revoked, so it receives no logs; replace it"
	case s.Error != "":
		return "unreachable: " + s.Error
	case s.Failure != "":
		text = "not proved: " + s.Failure
	case s.AuditedUntil.IsZero():
		text = "starting its audit"
	default:
		text = fmt.Sprintf("proved until %v ago", now.Sub(s.AuditedUntil).Round(time.Second))
	}
	if !s.AffectedUntil.IsZero() && s.AffectedUntil.Before(s.AuditedUntil) {
		text += fmt.Sprintf("; proved from %s until %v ago",
			s.AffectedUntil.Format(time.RFC3339), now.Sub(s.AuditedUntil).Round(time.Second))
	}
	if len(s.AwaitedLogs) > 0 && s.IsLagging(now) {
		text += "; awaiting " + strings.Join(s.AwaitedLogs, ", ")
	}
	if s.Partition != (writerange.Partition{}) {
		text += "; audits partition " + s.Partition.String()
	}
	if s.IsUnverified {
		text += "; too few nodes answer to tell whether it is revoked"
	}
	return text
}
