package status

import (
	"context"
	"fmt"
	"slices"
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
		report.SetLogCollectors(<-statuses)
	}
	return report, err
}

// FetchAuditStatuses returns the value of [Report.LogCollectors].
func (c *Collector) FetchAuditStatuses(ctx context.Context) []logship.Status {
	ctx, cancel := context.WithTimeout(ctx, replyTimeout)
	defer cancel()
	return c.logCollectors.FetchStatuses(ctx)
}

// SetLogCollectors sets LogCollectors, and clears IsHealthy if one of statuses is revoked.
func (r *Report) SetLogCollectors(statuses []logship.Status) {
	r.LogCollectors = statuses
	r.IsHealthy = r.IsHealthy && !r.HasRevokedCollector()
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
