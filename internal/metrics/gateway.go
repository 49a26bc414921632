package metrics

import (
	"context"
	"iter"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"sharevault/internal/gateway"
	"sharevault/internal/register"
	"sharevault/internal/token"
)

// Names of the gateway's metrics that the monitor reads.
const (
	DurationName     = "sharevault_gateway_request_duration_seconds"
	RequestCountName = "sharevault_gateway_requests_total"
)

// Values of the label "operation".
const (
	OperationRead   = "read"
	OperationWrite  = "write"
	operationDelete = "delete"
	operationOther  = "other"
)

// outcomeKind says what an outcome shows about the service.
type outcomeKind uint8

const (
	kindAnswer outcomeKind = iota
	// kindFailure is a valid request that the service did not answer.
	kindFailure
	// The other kinds did not reach the cluster. Their short duration would lower the percentiles.
	kindDenial
	kindInvalid
)

// outcome is a value of the label "outcome": an error class of the gateway, or success.
type outcome struct {
	name string
	kind outcomeKind
}

// The last outcome also counts every class that is not listed.
var outcomes = [...]outcome{
	{"success", kindAnswer}, {"not-found", kindAnswer}, {"conflict", kindAnswer},
	{"unavailable", kindFailure}, {"indeterminate", kindFailure}, {"overloaded", kindFailure},
	{"denied", kindDenial}, {"rate-limited", kindDenial},
	{"unsupported", kindInvalid}, {"invalid", kindInvalid},
}

// minFailureDuration is the default timeout of an operation. A quick refusal counts as that
// slow, or else an outage would improve the percentiles.
const minFailureDuration = 5 * time.Second

// IsFailure reports whether the label value outcomeName means that the service
// failed a valid request.
func IsFailure(outcomeName string) bool {
	return outcomes[findOutcome(outcomeName)].kind == kindFailure
}

func findOutcome(name string) int {
	if index := slices.IndexFunc(outcomes[:], func(candidate outcome) bool { return candidate.name == name }); index >= 0 {
		return index
	}
	return len(outcomes) - 1
}

// operationMetrics holds resolved series, so that a request hashes no label.
type operationMetrics struct {
	duration prometheus.Observer
	counts   [len(outcomes)]atomic.Uint64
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
	// APITokens yields the gateway's copy of the token table.
	APITokens iter.Seq[*token.Record]
	// LogDirectories maps the name of each log to its directory.
	LogDirectories map[string]string
}

type gatewayHandler struct {
	api http.Handler
	// private serves the routes that need a monitoring token.
	private                        http.Handler
	getReadinessProblem            func() string
	reads, writes, deletes, others operationMetrics
	window                         requestWindow
}

// InstrumentGateway returns a handler that measures each request to api until ctx ends. It also serves
// the paths that this package names. No label value comes from a request.
func InstrumentGateway(ctx context.Context, api http.Handler, options GatewayOptions) http.Handler {
	h := &gatewayHandler{api: api, getReadinessProblem: options.GetReadinessProblem}
	requestCollectors := h.createRequestCollectors()
	readiness := prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: "sharevault_gateway_ready", Help: "1 if /readyz succeeds."},
		func() float64 { return ConvertBool(options.GetReadinessProblem() == "") })
	expiry := prometheus.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "sharevault_gateway_certificate_expiry_timestamp_seconds", Help: "Earliest expiry of the gateway's HTTPS and client certificates.",
	}, func() float64 { return float64(options.GetCertificateExpiry().Unix()) })
	backlog := prometheus.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "sharevault_gateway_log_backlog_bytes", Help: "Size of the message log that a collector lacks.",
	}, func() float64 { return float64(options.GetLogBacklogBytes()) })
	collectors := append(newReadCounters(options.GetReadCounts), readiness, expiry, backlog,
		usageCollector{options.APITokens}, diskCollector(options.LogDirectories))
	private := http.NewServeMux()
	private.Handle(MetricsPath, NewScrapeHandler(append(collectors, requestCollectors...)...))
	private.Handle(RequestMetricsPath, NewScrapeHandler(requestCollectors...))
	private.HandleFunc(StatusPath, h.serveStatus)
	h.private = options.Tokens.RequireToken(private)
	go h.sampleTotals(ctx)
	return h
}

func (h *gatewayHandler) createRequestCollectors() []prometheus.Collector {
	durations := prometheus.NewHistogramVec(prometheus.HistogramOpts{
		Name: DurationName,
		Help: "Time from the headers of a valid request to its response; at least 5 s for a failure.",
		// 0.25 ms to 11 s. A percentile is within 25% of the exact one.
		Buckets: prometheus.ExponentialBuckets(0.00025, 1.25, 49),
	}, []string{"operation"})
	collectors := []prometheus.Collector{durations}
	for operation, series := range map[string]*operationMetrics{
		OperationRead: &h.reads, OperationWrite: &h.writes, operationDelete: &h.deletes, operationOther: &h.others,
	} {
		series.duration = durations.WithLabelValues(operation)
		for index, outcome := range outcomes {
			collectors = append(collectors, prometheus.NewCounterFunc(prometheus.CounterOpts{
				Name: RequestCountName, Help: "Answered API requests.",
				ConstLabels: prometheus.Labels{"operation": operation, "outcome": outcome.name},
			}, func() float64 { return float64(series.counts[index].Load()) }))
		}
	}
	return collectors
}

func (h *gatewayHandler) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	switch request.URL.Path {
	case MetricsPath, RequestMetricsPath, StatusPath:
		h.private.ServeHTTP(writer, request)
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
	h.api.ServeHTTP(writer, request)
	index := 0
	if classes := writer.Header()[gateway.ErrorClassHeader]; len(classes) > 0 {
		index = findOutcome(classes[0])
	}
	series.counts[index].Add(1)
	if kind := outcomes[index].kind; kind == kindAnswer {
		series.duration.Observe(time.Since(startedAt).Seconds())
	} else if kind == kindFailure {
		series.duration.Observe(max(time.Since(startedAt), minFailureDuration).Seconds())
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
