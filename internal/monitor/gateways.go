package monitor

import (
	"context"
	"fmt"
	"io"
	"math"
	"time"

	dto "github.com/prometheus/client_model/go"
	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"

	"sharevault/internal/metrics"
)

// traffic is the latency that the gateways report.
type traffic struct{ reads, writes latencySummary }

// gatewayTotals are the counters of one gateway process.
type gatewayTotals struct {
	startTime     float64
	reads, writes requestCounts
}

// gatewayScraper turns the counters of all gateways into recent percentiles.
type gatewayScraper struct {
	*GatewayClient
	// previous is nil for a gateway whose last scrape failed.
	previous      []*gatewayTotals
	lastScrapedAt time.Time
	reads, writes latencyTracker
}

func newGatewayScraper(client *GatewayClient) *gatewayScraper {
	return &gatewayScraper{GatewayClient: client, previous: make([]*gatewayTotals, len(client.urls))}
}

// scrapeGateways omits a gateway that fails, whose status has the error.
func (s *gatewayScraper) scrapeGateways(ctx context.Context, now time.Time) (result traffic) {
	totals := make([]*gatewayTotals, len(s.urls))
	s.fetchFromAll(ctx, metrics.RequestMetricsPath, func(index int, body io.Reader) (err error) {
		totals[index], err = parseTotals(body)
		return err
	})
	var reads, writes requestCounts
	for index, current := range totals {
		previous := s.previous[index]
		if current == nil || previous == nil {
			continue
		}
		reads.addCounts(current.reads, 1)
		writes.addCounts(current.writes, 1)
		if current.startTime == previous.startTime && current.reads.requestCount >= previous.reads.requestCount && current.writes.requestCount >= previous.writes.requestCount {
			reads.addCounts(previous.reads, -1)
			writes.addCounts(previous.writes, -1)
		}
	}
	if !s.lastScrapedAt.IsZero() {
		result.reads, result.writes = s.reads.addInterval(reads, s.lastScrapedAt, now), s.writes.addInterval(writes, s.lastScrapedAt, now)
	}
	s.previous, s.lastScrapedAt = totals, now
	return result
}

func parseTotals(text io.Reader) (*gatewayTotals, error) {
	parser := expfmt.NewTextParser(model.LegacyValidation)
	families, err := parser.TextToMetricFamilies(text)
	if err != nil {
		return nil, err
	}
	if families[metrics.DurationName] == nil {
		return nil, fmt.Errorf("response lacks the metric %s", metrics.DurationName)
	}
	totals := &gatewayTotals{reads: sumOperation(families, metrics.OperationRead), writes: sumOperation(families, metrics.OperationWrite)}
	for _, metric := range families["process_start_time_seconds"].GetMetric() {
		totals.startTime = metric.GetGauge().GetValue()
	}
	return totals, nil
}

func sumOperation(families map[string]*dto.MetricFamily, operation string) requestCounts {
	counts := requestCounts{buckets: map[float64]float64{}}
	for _, metric := range families[metrics.RequestCountName].GetMetric() {
		if getLabel(metric, "operation") == operation {
			counts.requestCount += metric.GetCounter().GetValue()
			if metrics.IsFailure(getLabel(metric, "outcome")) {
				counts.failureCount += metric.GetCounter().GetValue()
			}
		}
	}
	for _, metric := range families[metrics.DurationName].GetMetric() {
		if getLabel(metric, "operation") == operation {
			for _, bucket := range metric.GetHistogram().GetBucket() {
				counts.buckets[bucket.GetUpperBound()] = float64(bucket.GetCumulativeCount())
			}
			counts.buckets[math.Inf(1)] = float64(metric.GetHistogram().GetSampleCount())
		}
	}
	return counts
}

func getLabel(metric *dto.Metric, name string) string {
	for _, label := range metric.GetLabel() {
		if label.GetName() == name {
			return label.GetValue()
		}
	}
	return ""
}
