package metrics

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/wayward-custody/sharevault/internal/gateway/usage"
)

// UsageCounts is the result of [usage.Meter.CollectCounts].
type UsageCounts = map[usage.Account][usage.OutcomeCount]uint64

var usageDescription = prometheus.NewDesc("sharevault_gateway_token_requests_total",
	"Requests with a known token, by its name or role.", []string{"kind", "name", "outcome"}, nil)

// usageCollector has series only for names that an operator has chosen, and for at most [usage.MaxSeriesCount].
type usageCollector func() UsageCounts

// Describe implements [prometheus.Collector].
func (usageCollector) Describe(descriptions chan<- *prometheus.Desc) {
	descriptions <- usageDescription
}

// Collect implements [prometheus.Collector].
func (collectUsage usageCollector) Collect(samples chan<- prometheus.Metric) {
	if collectUsage == nil {
		return
	}
	for account, counts := range collectUsage() {
		kind := "token"
		if account.IsRole {
			kind = "role"
		}
		for outcome, count := range counts {
			samples <- prometheus.MustNewConstMetric(usageDescription, prometheus.CounterValue, float64(count),
				kind, account.Name, usage.Outcome(outcome).String())
		}
	}
}
