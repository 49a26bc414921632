package process

import (
	"runtime"
	"time"

	"golang.org/x/sys/unix"
)

// Scheduling holds the kernel scheduler's settings that a process inherits.
type Scheduling struct {
	// TimerSlack is the time by which the kernel may delay a timer.
	TimerSlack time.Duration
	// IsPinned restricts the process to the allowed CPU with CPUIndex, modulo their count.
	IsPinned bool
	CPUIndex int
}

// ApplyToThread locks the calling goroutine to its thread and changes that thread.
// The goroutine must not unlock it, so that the thread ends with the goroutine.
func (s Scheduling) ApplyToThread() {
	runtime.LockOSThread()
	// The settings only save CPU time, and a sandbox may refuse them.
	_ = unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(s.TimerSlack.Nanoseconds()), 0, 0, 0)
	var allowed, selected unix.CPUSet
	if !s.IsPinned || unix.SchedGetaffinity(0, &allowed) != nil {
		return
	}
	for cpu, skippedCount := 0, 0; selected.Count() == 0; cpu++ {
		if allowed.IsSet(cpu) {
			if skippedCount == s.CPUIndex%allowed.Count() {
				selected.Set(cpu)
			}
			skippedCount++
		}
	}
	_ = unix.SchedSetaffinity(0, &selected)
}
