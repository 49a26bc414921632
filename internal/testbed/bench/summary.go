package bench

import (
	"slices"
	"time"
)

// Percentiles are exact nearest-rank percentiles in milliseconds.
type Percentiles struct {
	P50  float64 `json:"p50"`
	P90  float64 `json:"p90"`
	P99  float64 `json:"p99"`
	P999 float64 `json:"p99_9"`
	Max  float64 `json:"max"`
}

// Summary describes the reads or the writes of a [Window].
type Summary struct {
	RequestCount       int     `json:"requests"`
	SucceededCount     int     `json:"succeeded"`
	RefusedCount       int     `json:"refused"`
	IndeterminateCount int     `json:"indeterminate"`
	WrongCount         int     `json:"wrong"`
	SucceededPerSecond float64 `json:"succeeded_per_second"`
	// Latency counts each failed request at the timeout, or later if it took longer.
	Latency Percentiles `json:"latency_ms"`
	// Floor is the network's lower bound for the same requests; zero without delay.
	Floor Percentiles `json:"floor_ms"`
	// StartDelay is the part of Latency that passed before the request was sent.
	StartDelay Percentiles `json:"start_delay_ms"`
	// FailureTime is the time until a failed request was refused or given up.
	FailureTime Percentiles `json:"failure_time_ms,omitzero"`
	// Of RefusedCount, admission control has refused ShedCount, and UnsentCount got no connection.
	ShedCount   int `json:"shed,omitzero"`
	UnsentCount int `json:"unsent,omitzero"`
	// ShedTime is a gateway's response time for the shed requests, without the generator's wait for a connection.
	ShedTime Percentiles `json:"shed_time_ms,omitzero"`
}

// Window describes the requests scheduled in one interval of the measurement.
type Window struct {
	StartSeconds float64 `json:"start_seconds"`
	EndSeconds   float64 `json:"end_seconds"`
	Reads        Summary `json:"reads"`
	Writes       Summary `json:"writes"`
}

type summaryBuilder struct {
	outcomeCounts                                [outcomeWrong + 1]int
	latencies, floors, startDelays, failureTimes []time.Duration
	shedTimes                                    []time.Duration
	unsentCount                                  int
}

func (b *summaryBuilder) addSample(result *sample) {
	b.outcomeCounts[result.outcome]++
	b.latencies = append(b.latencies, result.latency)
	b.floors = append(b.floors, result.floor)
	b.startDelays = append(b.startDelays, result.startDelay)
	if result.failureTime > 0 {
		b.failureTimes = append(b.failureTimes, result.failureTime)
	}
	if result.isOverloaded {
		b.shedTimes = append(b.shedTimes, result.shedTime)
	}
	if result.isUnsent {
		b.unsentCount++
	}
}

func (b *summaryBuilder) buildSummary(duration time.Duration) Summary {
	if len(b.latencies) == 0 {
		return Summary{}
	}
	return Summary{
		RequestCount:       len(b.latencies),
		SucceededCount:     b.outcomeCounts[outcomeSucceeded],
		RefusedCount:       b.outcomeCounts[outcomeRefused],
		IndeterminateCount: b.outcomeCounts[outcomeIndeterminate],
		WrongCount:         b.outcomeCounts[outcomeWrong],
		SucceededPerSecond: float64(b.outcomeCounts[outcomeSucceeded]) / duration.Seconds(),
		Latency:            computePercentiles(b.latencies),
		Floor:              computePercentiles(b.floors),
		StartDelay:         computePercentiles(b.startDelays),
		FailureTime:        computePercentiles(b.failureTimes),
		ShedCount:          len(b.shedTimes),
		UnsentCount:        b.unsentCount,
		ShedTime:           computePercentiles(b.shedTimes),
	}
}

// computePercentiles sorts durations. Its result is zero if there are none.
func computePercentiles(durations []time.Duration) Percentiles {
	if len(durations) == 0 {
		return Percentiles{}
	}
	slices.Sort(durations)
	getQuantile := func(perMille int) float64 {
		rank := (len(durations)*perMille + 999) / 1000
		return float64(durations[rank-1].Microseconds()) / 1000
	}
	return Percentiles{P50: getQuantile(500), P90: getQuantile(900), P99: getQuantile(990), P999: getQuantile(999), Max: getQuantile(1000)}
}
