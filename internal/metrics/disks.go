package metrics

import (
	"github.com/prometheus/client_golang/prometheus"

	"sharevault/internal/status"
)

var (
	sizeMetric = prometheus.NewDesc("sharevault_gateway_file_system_bytes",
		"Size of the file system of a log.", []string{"log"}, nil)
	spaceMetric = prometheus.NewDesc("sharevault_gateway_file_system_available_bytes",
		"Free space in the file system of a log.", []string{"log"}, nil)
)

// diskCollector maps the name of each log to its directory.
type diskCollector map[string]string

// Describe sends nothing, because a missing directory has no series.
func (diskCollector) Describe(chan<- *prometheus.Desc) {}

func (c diskCollector) Collect(samples chan<- prometheus.Metric) {
	for log, directory := range c {
		if totalBytes, availableBytes := status.MeasureFileSystem(directory); totalBytes > 0 {
			samples <- prometheus.MustNewConstMetric(sizeMetric, prometheus.GaugeValue, float64(totalBytes), log)
			samples <- prometheus.MustNewConstMetric(spaceMetric, prometheus.GaugeValue, float64(availableBytes), log)
		}
	}
}
