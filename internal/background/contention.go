package background

import (
	"time"

	"golang.org/x/sys/unix"
)

const (
	// measurementPeriod is the busy time over which contention is measured. An
	// interval above maxInterval contains idle time, and is not measured.
	measurementPeriod = 2 * time.Millisecond
	maxInterval       = 20 * time.Millisecond
	// pauseFactor leaves a task at least a fifth of its speed.
	pauseFactor = 4
)

// contentionBackoff pauses background tasks on a CPU that other processes use too.
// The kernel makes a busy process wait for its turn, and its requests with it, but
// runs a mostly idle one promptly. A process with its own CPU never pauses.
type contentionBackoff struct {
	measuredAt time.Time
	cpuTime    time.Duration
}

func getCPUTime() time.Duration {
	var used unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_PROCESS_CPUTIME_ID, &used) // The clock always exists.
	return time.Duration(used.Nano())
}

// pauseIfContended pauses for pauseFactor times the time that the process recently
// spent without a CPU, and at most pauseFactor times the time that it ran.
func (b *contentionBackoff) pauseIfContended() {
	interval := time.Since(b.measuredAt)
	if interval < measurementPeriod {
		return
	}
	runTime := getCPUTime() - b.cpuTime
	if waitTime := interval - runTime; interval < maxInterval && waitTime > runTime/8 {
		time.Sleep(pauseFactor * min(waitTime, runTime))
	}
	b.measuredAt, b.cpuTime = time.Now(), getCPUTime()
}
