package metrics

import (
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/register"

	"github.com/wayward-custody/sharevault/internal/gateway"
)

// Names of the gateway's metrics that the monitor reads.
const (
	ReadinessName    = "sharevault_gateway_ready"
	DurationName     = "sharevault_gateway_request_duration_seconds"
	RequestCountName = "sharevault_gateway_requests_total"
	RecentCountName  = "sharevault_gateway_recent_requests"
	ExpiryName       = "sharevault_gateway_certificate_expiry_timestamp_seconds"
)

// Values of the label "operation".
const (
	OperationRead   = "read"
	OperationWrite  = "write"
	operationDelete = "delete"
	operationOther  = "other"
)

// outcomeAbandoned replaces a timed failure for which [isAbandoned] is true.
const outcomeAbandoned = "abandoned"

// outcome is a value of the label "outcome": an error class of the gateway, success, or outcomeAbandoned.
type outcome struct {
	name string
	// isTimed is false if the request did not reach the cluster. Its short duration
	// would lower the percentiles.
	isTimed   bool
	isFailure bool
}

// The last outcome also counts every class that is not listed.
var outcomes = [...]outcome{
	{name: "success", isTimed: true},
	{name: "not-found", isTimed: true},
	{name: "conflict", isTimed: true},
	{name: "unavailable", isTimed: true, isFailure: true},
	{name: "indeterminate", isTimed: true, isFailure: true},
	{name: "overloaded", isFailure: true},
	{name: outcomeAbandoned},
	{name: "rate-limited"},
	{name: "denied"},
	{name: "unsupported"},
	{name: "invalid"},
}

// IsFailure reports whether the label value outcomeName means that the service
// failed a valid request.
func IsFailure(outcomeName string) bool { return outcomes[findOutcome(outcomeName)].isFailure }

func findOutcome(name string) int {
	if index := slices.IndexFunc(outcomes[:], func(candidate outcome) bool { return candidate.name == name }); index >= 0 {
		return index
	}
	return len(outcomes) - 1
}

// operationMetrics holds resolved series, so that a request hashes no label.
type operationMetrics struct {
	duration prometheus.Observer
	counts   [len(outcomes)]prometheus.Counter
	// recent is nil for the operation "other".
	recent *requestWindow
}

// GatewayOptions are the sources of a gateway's metrics other than its requests.
type GatewayOptions struct {
	Tokens TokenFile
	// GetReadinessProblem returns why the gateway cannot serve, or "".
	GetReadinessProblem func() string
	// GetCertificateExpiry returns the earliest expiry of the gateway's certificates.
	GetCertificateExpiry func() time.Time
	// GetLogBacklogBytes returns the size of the message log that a collector lacks.
	GetLogBacklogBytes func() int64
	// GetReadCounts returns how often reads have met slow or absent nodes.
	GetReadCounts func() register.ReadCounts
	// CountUnreachableNodes returns the number of members of each group that the gateway cannot reach.
	CountUnreachableNodes func() map[placement.GroupID]int
	// CollectUsage, if set, returns the requests of each token name and role.
	CollectUsage func() UsageCounts
}

type gatewayHandler struct {
	api, scrape                    http.Handler
	getReadinessProblem            func() string
	reads, writes, deletes, others operationMetrics
}

// InstrumentGateway returns a handler that measures each request to api, and also
// serves [MetricsPath], [LivenessPath] and [ReadinessPath]. No label value depends on a request.
func InstrumentGateway(api http.Handler, options GatewayOptions) http.Handler {
	durations := prometheus.NewHistogramVec(prometheus.HistogramOpts{
		Name: DurationName, Help: "Time from the headers of a request that reached the cluster to its response.",
		// 0.25 ms to 11 s. A percentile is within 25% of the exact one.
		Buckets: prometheus.ExponentialBuckets(0.00025, 1.25, 49),
	}, []string{"operation"})
	counts := prometheus.NewCounterVec(prometheus.CounterOpts{Name: RequestCountName, Help: "Answered API requests."}, []string{"operation", "outcome"})
	resolveSeries := func(operation string, recent *requestWindow) operationMetrics {
		series := operationMetrics{duration: durations.WithLabelValues(operation), recent: recent}
		for index, outcome := range outcomes {
			series.counts[index] = counts.WithLabelValues(operation, outcome.name)
		}
		return series
	}
	readiness := prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: ReadinessName, Help: "1 if /readyz succeeds."},
		func() float64 { return ConvertBool(options.GetReadinessProblem() == "") })
	expiry := prometheus.NewGaugeFunc(prometheus.GaugeOpts{
		Name: ExpiryName, Help: "Earliest expiry of the gateway's HTTPS and client certificates.",
	}, func() float64 { return float64(options.GetCertificateExpiry().Unix()) })
	backlog := prometheus.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "sharevault_gateway_log_backlog_bytes", Help: "Size of the message log that a collector lacks.",
	}, func() float64 { return float64(options.GetLogBacklogBytes()) })
	collectors := append(newReadCounters(options.GetReadCounts), durations, counts, readiness, expiry, backlog)
	collectors = append(collectors, reachabilityCollector(options.CountUnreachableNodes))
	collectors = append(collectors, usageCollector(options.CollectUsage))
	recentReads, recentWrites := newRequestWindow(), newRequestWindow()
	collectors = slices.Concat(collectors, recentReads.newGauges(OperationRead), recentWrites.newGauges(OperationWrite))
	return &gatewayHandler{
		api: api, scrape: options.Tokens.RequireToken(NewScrapeHandler(collectors...)),

		getReadinessProblem: options.GetReadinessProblem,
		reads:               resolveSeries(OperationRead, recentReads),
		writes:              resolveSeries(OperationWrite, recentWrites),
		deletes:             resolveSeries(operationDelete, recentWrites), others: resolveSeries(operationOther, nil),
	}
}

func (h *gatewayHandler) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	switch request.URL.Path {
	case MetricsPath:
		h.scrape.ServeHTTP(writer, request)
	case LivenessPath:
		WriteProbeResult(writer, "")
	case ReadinessPath:
		WriteProbeResult(writer, h.getReadinessProblem())
	default:
		h.measureRequest(writer, request)
	}
}

func (h *gatewayHandler) measureRequest(writer http.ResponseWriter, request *http.Request) {
	series, startedAt := h.selectSeries(request), time.Now()
	request, body := watchUpload(request)
	h.api.ServeHTTP(writer, request)
	index, duration := 0, time.Since(startedAt)
	if classes := writer.Header()[gateway.ErrorClassHeader]; len(classes) > 0 {
		index = findOutcome(classes[0])
	}
	if outcomes[index].isFailure && outcomes[index].isTimed && isAbandoned(request, body, duration) {
		index = findOutcome(outcomeAbandoned)
	}
	result := outcomes[index]
	if series.counts[index].Inc(); result.isTimed {
		series.duration.Observe(duration.Seconds())
	}
	if series.recent != nil && (result.isTimed || result.isFailure) {
		series.recent.addRequest(startedAt.Add(duration), result.isFailure)
	}
}

func (h *gatewayHandler) selectSeries(request *http.Request) *operationMetrics {
	if !strings.HasPrefix(request.URL.Path, "/v1/secret/data/") {
		return &h.others
	}
	switch request.Method {
	case http.MethodGet:
		return &h.reads
	case http.MethodPut, http.MethodPost, http.MethodPatch:
		return &h.writes
	case http.MethodDelete:
		return &h.deletes
	default:
		return &h.others
	}
}
