package bench

import (
	"sync"
	"time"

	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/testbed/workload"
)

const maxExampleCount = 5

type sample struct {
	// offset is the scheduled start, from the start of the measurement.
	offset time.Duration
	// startDelay is the load generator's lateness, which latency includes.
	startDelay time.Duration
	latency    time.Duration
	// failureTime is the actual latency of a failed request. Sample files omit it.
	failureTime time.Duration
	// shedTime is a gateway's response time if isOverloaded. Sample files omit it.
	shedTime time.Duration
	floor    time.Duration
	outcome  outcome
	isWrite  bool
	// isOverloaded marks a refusal by admission control. Sample files omit it.
	isOverloaded bool
	// isUnsent marks a request that got no connection. Sample files omit it.
	isUnsent bool
	// groups holds the primary groups from the nearest to the farthest; zeros without a floor.
	groups [placement.StripeCount]placement.GroupID
	index  uint32
	// version is 0 unless the request succeeded. value is set for each write and successful read.
	version uint64
	value   workload.ValueID
}

// recorder keeps every sample, by second, so that percentiles are exact over
// windows that are known only after the run.
type recorder struct {
	startedAt time.Time
	mutex     sync.Mutex
	seconds   [][]sample
	// file may be nil.
	file *sampleFile
}

// addSample passes a sample that was scheduled before r.startedAt only to r.file.
func (r *recorder) addSample(scheduledAt time.Time, result sample) {
	result.offset = scheduledAt.Sub(r.startedAt)
	if r.file.appendSample(&result); result.offset < 0 {
		return
	}
	second := int(result.offset / time.Second)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for len(r.seconds) <= second {
		r.seconds = append(r.seconds, nil)
	}
	r.seconds[second] = append(r.seconds[second], result)
}

// summarizeWindow covers the requests scheduled from start to before end.
func (r *recorder) summarizeWindow(start, end time.Duration) Window {
	return r.summarizeSelection(start, end, func(*sample) bool { return true })
}

func (r *recorder) summarizeSelection(start, end time.Duration, isSelected func(*sample) bool) Window {
	var reads, writes summaryBuilder
	for second := int(start / time.Second); second < len(r.seconds) && time.Duration(second)*time.Second < end; second++ {
		for index := range r.seconds[second] {
			switch result := &r.seconds[second][index]; {
			case result.offset < start || result.offset >= end || !isSelected(result):
			case result.isWrite:
				writes.addSample(result)
			default:
				reads.addSample(result)
			}
		}
	}
	return Window{
		StartSeconds: start.Seconds(), EndSeconds: end.Seconds(),
		Reads: reads.buildSummary(end - start), Writes: writes.buildSummary(end - start),
	}
}

// failureLog counts wrong answers in all phases, and keeps the first messages.
type failureLog struct {
	mutex                sync.Mutex
	wrongAnswerCount     int
	wrongAnswers, errors []string
}

func (l *failureLog) addFailure(result outcome, message string) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	examples := &l.errors
	if result == outcomeWrong {
		l.wrongAnswerCount++
		examples = &l.wrongAnswers
	}
	if len(*examples) < maxExampleCount {
		*examples = append(*examples, message)
	}
}

func (l *failureLog) getFirstError() string {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(l.errors) == 0 {
		return ""
	}
	return l.errors[0]
}
