package metrics

import (
	"iter"

	"github.com/prometheus/client_golang/prometheus"

	"sharevault/internal/token"
)

func describeTokenMetric(name, help string) *prometheus.Desc {
	return prometheus.NewDesc("sharevault_gateway_token_"+name, help, []string{"name", "accessor"}, nil)
}

var (
	tokenRequests = describeTokenMetric("requests_total", "Requests within the token's rate limit.")
	tokenLimited  = describeTokenMetric("limited_total", "Requests above the token's rate limit.")
	tokenDenied   = describeTokenMetric("denied_total", "Requests with a missing right, or after the expiry.")
	tokenCreation = describeTokenMetric("created_timestamp_seconds", "Creation time of a token that expires.")
	tokenExpiry   = describeTokenMetric("expiry_timestamp_seconds", "Expiry of a token that expires.")
)

// usageCollector exports the tokens of the operator's table, whose size bounds the number of series.
// No request adds one.
type usageCollector struct{ tokens iter.Seq[*token.Record] }

// Describe sends nothing, because the series follow the table.
func (usageCollector) Describe(chan<- *prometheus.Desc) {}

func (c usageCollector) Collect(samples chan<- prometheus.Metric) {
	for record := range c.tokens {
		emitSample := func(description *prometheus.Desc, valueType prometheus.ValueType, value float64) {
			samples <- prometheus.MustNewConstMetric(description, valueType, value, record.Name, record.Accessor)
		}
		usage := record.GetUsage()
		emitSample(tokenRequests, prometheus.CounterValue, float64(usage.AdmittedCount.Load()))
		emitSample(tokenLimited, prometheus.CounterValue, float64(usage.LimitedCount.Load()))
		emitSample(tokenDenied, prometheus.CounterValue, float64(usage.DeniedCount.Load()))
		if !record.ExpiresAt.IsZero() {
			emitSample(tokenCreation, prometheus.GaugeValue, float64(record.CreatedAt.Unix()))
			emitSample(tokenExpiry, prometheus.GaugeValue, float64(record.ExpiresAt.Unix()))
		}
	}
}
