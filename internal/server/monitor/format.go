package monitor

import (
	"fmt"
	"html/template"
	"strconv"
	"strings"
	"time"
)

var templateFunctions = template.FuncMap{
	"formatCount":    formatCount,
	"formatQuantity": formatQuantity,
	"formatRate":     formatRate,
	"formatLatency":  formatLatency,
	"formatDuration": formatDuration,
	"formatEstimate": formatEstimate,
	"formatTime":     func(instant time.Time) string { return instant.UTC().Format("2006-01-02 15:04:05 UTC") },
	"addCounts":      func(a, b uint64) uint64 { return a + b },
	"getScript":      func() template.JS { return pageScript },
	"getStyle":       func() template.CSS { return pageStyle },
}

// formatCount separates thousands with commas.
func formatCount(count uint64) string {
	text := strconv.FormatUint(count, 10)
	for index := len(text) - 3; index > 0; index -= 3 {
		text = text[:index] + "," + text[index:]
	}
	return text
}

// formatQuantity needs a noun with a regular plural.
func formatQuantity(count uint64, noun string) string {
	if count != 1 {
		noun += "s"
	}
	return formatCount(count) + " " + noun
}

// formatEstimate keeps 4 significant digits of count.
func formatEstimate(count *uint64) string {
	unit := uint64(1)
	for *count/unit >= 10_000 {
		unit *= 10
	}
	return formatCount((*count + unit/2) / unit * unit)
}

func formatRate(perSecond float64) string {
	if perSecond < 10 {
		return fmt.Sprintf("%.1f", perSecond)
	}
	return formatCount(uint64(perSecond + 0.5))
}

func formatLatency(latency time.Duration) string {
	switch milliseconds := latency.Seconds() * 1000; {
	case latency >= time.Second:
		return fmt.Sprintf("%.1f s", latency.Seconds())
	case milliseconds >= 10:
		return fmt.Sprintf("%.0f ms", milliseconds)
	default:
		return fmt.Sprintf("%.1f ms", milliseconds)
	}
}

func formatDuration(duration time.Duration) string {
	switch seconds := max(int(duration.Round(time.Second).Seconds()), 1); {
	case seconds >= 3600:
		return fmt.Sprintf("%d h %d min", seconds/3600, seconds/60%60)
	case seconds%60 == 0:
		return fmt.Sprintf("%d min", seconds/60)
	case seconds > 60:
		return fmt.Sprintf("%d min %d s", seconds/60, seconds%60)
	default:
		return fmt.Sprintf("%d s", seconds)
	}
}

// The view box of a chart in page.html, and the least time that its width represents.
const (
	chartWidth, chartHeight = 300, 50
	minChartDuration        = time.Minute
)

// chart holds SVG paths. Peak is the latency at the top edge.
type chart struct {
	P50Path, P99Path string
	Peak, Duration   time.Duration
}

func newChart(history []latencyPoint, now time.Time) chart {
	result := chart{Duration: minChartDuration}
	for _, point := range history {
		result.Peak, result.Duration = max(result.Peak, point.p99), max(result.Duration, now.Sub(point.endedAt))
	}
	// An interval without requests is a gap in the line.
	formatPath := func(getLatency func(latencyPoint) time.Duration) string {
		var path strings.Builder
		instruction := 'M'
		for _, point := range history {
			if getLatency(point) == 0 {
				instruction = 'M'
				continue
			}
			x := chartWidth * (1 - now.Sub(point.endedAt).Seconds()/result.Duration.Seconds())
			y := chartHeight * (1 - getLatency(point).Seconds()/result.Peak.Seconds())
			fmt.Fprintf(&path, "%c%.1f %.1fh0", instruction, x, y)
			instruction = 'L'
		}
		return path.String()
	}
	result.P50Path = formatPath(func(point latencyPoint) time.Duration { return point.p50 })
	result.P99Path = formatPath(func(point latencyPoint) time.Duration { return point.p99 })
	return result
}
