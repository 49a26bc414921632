package status

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/wayward-custody/sharevault/internal/cluster/logship"
)

// These equal the times of the alerts.
const (
	// MaxAuditLag is the age of a proof from which the audit is behind.
	MaxAuditLag = 5 * time.Minute
	// findingLifetime is how long a gap or violation, which the audit never forgets, counts as a problem.
	findingLifetime = 24 * time.Hour
)

// CollectWithAudit is [Collector.Collect], and also asks the log collectors.
func (c *Collector) CollectWithAudit(ctx context.Context) (*Report, error) {
	statuses := make(chan []logship.Status, 1)
	go func() { statuses <- c.FetchAuditStatuses(ctx) }()
	report, err := c.Collect(ctx)
	if err == nil {
		report.SetServers(Servers{LogCollectors: <-statuses})
	}
	return report, err
}

// FetchAuditStatuses returns the value of [Report.LogCollectors].
func (c *Collector) FetchAuditStatuses(ctx context.Context) []logship.Status {
	ctx, cancel := context.WithTimeout(ctx, replyTimeout)
	defer cancel()
	return c.logCollectors.FetchStatuses(ctx)
}

// HasRevokedCollector reports whether a configured collector presents a revoked certificate.
func (r *Report) HasRevokedCollector() bool {
	return slices.ContainsFunc(r.LogCollectors, func(status logship.Status) bool { return status.IsRevoked })
}

// DescribeAudit returns a line for each log collector, and one for the logs that await shipping.
func (r *Report) DescribeAudit(now time.Time) string {
	var text strings.Builder
	if len(r.LogCollectors) == 0 {
		text.WriteString("no collector is configured, so message logs accumulate and die with their disks\n")
	}
	for _, collector := range r.LogCollectors {
		fmt.Fprintf(&text, "collector %s: %s\n", collector.Address, collector.DescribeState(now))
	}
	if r.LogBacklogBytes > 0 {
		fmt.Fprintf(&text, "%d bytes of the nodes' message logs await shipping\n", r.LogBacklogBytes)
	}
	return text.String()
}

// getProvedUntil returns the latest time up to which a collector proves every claim since its last
// gap or violation, or zero.
func (r *Report) getProvedUntil() (latest time.Time) {
	for _, collector := range r.LogCollectors {
		hasResumed := !collector.AffectedUntil.IsZero() && collector.AffectedUntil.Before(collector.AuditedUntil)
		if (collector.IsProved || hasResumed) && collector.AuditedUntil.After(latest) {
			latest = collector.AuditedUntil
		}
	}
	return latest
}

// HasAuditFailed reports whether a collector's round fails, or it has a gap or violation within findingLifetime.
func (r *Report) HasAuditFailed(now time.Time) bool {
	return slices.ContainsFunc(r.LogCollectors, func(collector logship.Status) bool {
		return hasAuditFailed(&collector, now)
	})
}

func hasAuditFailed(collector *logship.Status, now time.Time) bool {
	isFindingOld := !collector.AffectedUntil.IsZero() && now.Sub(collector.AffectedUntil) > findingLifetime
	return collector.HasFailedRound || collector.Failure != "" && !isFindingOld
}

// isAuditBehind counts an audit without a first round from the earliest start of a node.
func (r *Report) isAuditBehind(collector *logship.Status, now time.Time) bool {
	if !collector.AuditedUntil.IsZero() {
		return now.Sub(collector.AuditedUntil) > MaxAuditLag
	}
	return len(r.selectMembers(func(_ *Group, node *Node) bool {
		return node != nil && node.StartUnixMicroseconds < uint64(now.Add(-MaxAuditLag).UnixMicro())
	})) > 0
}

func (r *Report) listAuditProblems(now time.Time) (problems []Problem) {
	if len(r.LogCollectors) == 0 {
		return []Problem{{
			State: StateDegraded, Text: "No collector is configured, so nothing proves secrecy",
			Action: "Add a collector to the inventory, and write its bundle:", Command: "sharevault init INVENTORY",
		}}
	}
	for index := range r.LogCollectors {
		collector := &r.LogCollectors[index]
		host := getHost(collector.Address)
		problem := Problem{State: StateDegraded}
		problem.Details = []string{collector.Address + ": " + collector.DescribeState(now)}
		switch {
		case collector.IsRevoked:
			problem.State, problem.Text = StateActionRequired, "A collector is revoked"
			problem.Action = "Replace it in the inventory, and write its bundle:"
			problem.Command = "sharevault init INVENTORY"
		case collector.Error != "":
			problem.Text = "A collector is unreachable"
			problem.Action, problem.Command = "Start the collector on "+host+":", formatStartCommand(host)
		case hasAuditFailed(collector, now):
			problem.State, problem.Text, problem.mayFollowOutage = StateActionRequired, "The audit has failed", true
			problem.Action, problem.Command = "Read the audit's findings on "+host+":", formatAuditCommand(host)
		case r.isAuditBehind(collector, now):
			problem.Text = fmt.Sprintf("The audit is over %.0f min behind", MaxAuditLag.Minutes())
			problem.Action = "Read the collector's output on " + host + ":"
			problem.Command = formatLogCommand(host, "collector")
		default:
			continue
		}
		problems = append(problems, problem)
	}
	return problems
}
