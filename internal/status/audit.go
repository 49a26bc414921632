package status

import (
	"context"
	"fmt"
	"strings"
	"time"

	"sharevault/internal/logship"
)

// CollectWithAudit is [Collector.Collect], and also asks the log collectors.
func (c *Collector) CollectWithAudit(ctx context.Context) (*Report, error) {
	statuses := make(chan []logship.Status, 1)
	go func() { statuses <- c.FetchAuditStatuses(ctx) }()
	report, err := c.Collect(ctx)
	if err == nil {
		report.LogCollectors = <-statuses
	}
	return report, err
}

// FetchAuditStatuses returns the value of [Report.LogCollectors].
func (c *Collector) FetchAuditStatuses(ctx context.Context) []logship.Status {
	ctx, cancel := context.WithTimeout(ctx, replyTimeout)
	defer cancel()
	return c.logCollectors.FetchStatuses(ctx)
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

// These equal the times of the alerts.
const (
	maxAuditLag = 5 * time.Minute
	// findingLifetime is how long a gap or violation, which the audit never forgets, counts as a problem.
	findingLifetime = 24 * time.Hour
)

// GetProvedUntil returns the latest time up to which a collector proves every claim since its last
// gap or violation, or zero.
func (r *Report) GetProvedUntil() (latest time.Time) {
	for _, collector := range r.LogCollectors {
		hasResumed := !collector.AffectedUntil.IsZero() && collector.AffectedUntil.Before(collector.AuditedUntil)
		if (collector.IsProved || hasResumed) && collector.AuditedUntil.After(latest) {
			latest = collector.AuditedUntil
		}
	}
	return latest
}

func (r *Report) listAuditProblems(now time.Time) []Problem {
	problem := Problem{State: StateDegraded}
	for _, collector := range r.LogCollectors {
		isBehind := !collector.AuditedUntil.IsZero() && now.Sub(collector.AuditedUntil) > maxAuditLag
		hasOldFinding := !collector.AffectedUntil.IsZero() && now.Sub(collector.AffectedUntil) > findingLifetime
		if collector.Error == "" && (collector.Failure == "" || hasOldFinding) && !isBehind {
			continue
		}
		if host := getHost(collector.Address); problem.Details == nil && collector.Error != "" {
			problem.Action, problem.Command = fmt.Sprintf("Start the collector on %s:", host), formatStartCommand(host)
		} else if problem.Details == nil {
			problem.Action, problem.Command = fmt.Sprintf("Read the audit's findings on %s:", host), "sharevault audit"
		}
		problem.Details = append(problem.Details, collector.Address+": "+collector.DescribeState(now))
	}
	if problem.Details == nil {
		return nil
	}
	problem.Text = formatQuantity(len(problem.Details), "collector") + " unreachable, behind or with a finding"
	return []Problem{problem}
}
