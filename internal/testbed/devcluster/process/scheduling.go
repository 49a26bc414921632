package process

import (
	"fmt"
	"os"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode"

	"golang.org/x/sys/unix"
)

// Scheduling holds the kernel scheduler's settings that a process inherits.
type Scheduling struct {
	// TimerSlack is the time by which the kernel may delay a timer.
	TimerSlack time.Duration
	// CPUCount, unless 0, restricts the process to that many usable CPUs from CPUIndex, modulo their count.
	CPUIndex, CPUCount int
}

const minCPUCountToExclude = 8

// timedNiceness is the priority of a process whose timers model hardware.
const timedNiceness = -15

// RaisePriority reduces the timing error of the calling process, which leads its process group, on a busy
// machine. It needs root, and the process works without it, so errors are ignored.
func RaisePriority() {
	// Where autogroups are enabled, the kernel schedules sessions before threads.
	_ = os.WriteFile("/proc/self/autogroup", fmt.Append(nil, timedNiceness), 0)
	// New threads inherit the priority.
	_ = unix.Setpriority(unix.PRIO_PGRP, os.Getpid(), timedNiceness)
}

// ApplyToThread locks the calling goroutine to its thread and changes that thread.
// The goroutine must not unlock it, so that the thread ends with the goroutine.
func (s Scheduling) ApplyToThread() {
	runtime.LockOSThread()
	// The settings only save CPU time, and a sandbox may refuse them.
	_ = unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(s.TimerSlack.Nanoseconds()), 0, 0, 0)
	if s.CPUCount == 0 {
		return
	}
	if cpus := listUsableCPUs(); len(cpus) > 0 {
		var selected unix.CPUSet
		for offset := range s.CPUCount {
			selected.Set(cpus[(s.CPUIndex+offset)%len(cpus)])
		}
		_ = unix.SchedSetaffinity(0, &selected)
	}
}

// listUsableCPUs returns the allowed CPUs of the calling thread. Of at least minCPUCountToExclude, it omits one that
// serves most device interrupts: a disk with one queue leaves that CPU too little time for a pinned process.
func listUsableCPUs() (cpus []int) {
	var allowed unix.CPUSet
	if unix.SchedGetaffinity(0, &allowed) != nil {
		return nil
	}
	table, _ := os.ReadFile("/proc/interrupts") // Without it, no CPU is omitted.
	if cpu, isFound := findInterruptCPU(string(table)); isFound && allowed.Count() >= minCPUCountToExclude {
		allowed.Clear(cpu)
	}
	for cpu := 0; len(cpus) < allowed.Count(); cpu++ {
		if allowed.IsSet(cpu) {
			cpus = append(cpus, cpu)
		}
	}
	return cpus
}

// findInterruptCPU returns the CPU with more than half of the device interrupts in table, which has the
// format of /proc/interrupts.
func findInterruptCPU(table string) (cpu int, isFound bool) {
	header, rows, _ := strings.Cut(table, "\n")
	names := strings.Fields(header)
	counts, totalCount := make([]uint64, len(names)), uint64(0)
	for row := range strings.Lines(rows) {
		fields := strings.Fields(row)
		// The rows of timers and of interrupts between CPUs have names instead of numbers.
		if len(fields) <= len(names) || !unicode.IsDigit(rune(fields[0][0])) {
			continue
		}
		for column := range names {
			count, _ := strconv.ParseUint(fields[1+column], 10, 64) // A malformed count is 0.
			counts[column], totalCount = counts[column]+count, totalCount+count
		}
	}
	column := slices.IndexFunc(counts, func(count uint64) bool { return count > totalCount/2 })
	if column < 0 {
		return 0, false
	}
	cpu, err := strconv.Atoi(strings.TrimPrefix(names[column], "CPU"))
	return cpu, err == nil
}
