package heap

import (
	"bytes"
	"fmt"
	"os"
	"strings"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	hugePageSize     = 2 << 20
	collapseInterval = 2 * time.Second
	// collapseMemoryTime is the time for which a dense page is not collapsed again. The runtime may
	// have split it meanwhile, by releasing a part.
	collapseMemoryTime = time.Minute
	// minResidentPercent of a huge page must be resident before it is collapsed, which bounds the added memory.
	minResidentPercent = 80
	// minFaultCount page faults since the previous pass start another.
	minFaultCount = 256

	hugePageModeFile = "/sys/kernel/mm/transparent_hugepage/enabled"
)

// mapping is a range of virtual addresses that begins and ends at multiples of hugePageSize.
type mapping struct {
	start, end uintptr
}

// CollapseHugePages moves the program and the densely used memory of the process to huge pages, until it exits.
// A server handles each message with a cold TLB, and in a virtual machine the misses take a tenth of its time.
//
// A collapse can take milliseconds, so only a long-lived process gains.
// It does not use MADV_HUGEPAGE, with which a request's page fault could wait for memory compaction. It has no
// effect before Linux 6.1, or if the system disables huge pages. See journal/huge-pages.md.
func CollapseHugePages() {
	if mode, err := os.ReadFile(hugePageModeFile); err != nil || bytes.Contains(mode, []byte("[never]")) {
		return
	}
	collapsedAt := collapseTimes{}
	for previous := (unix.Rusage{}); ; {
		time.Sleep(collapseInterval)
		var usage unix.Rusage
		if unix.Getrusage(unix.RUSAGE_SELF, &usage) != nil || usage.Minflt-previous.Minflt < minFaultCount {
			continue
		}
		previous = usage
		table, _ := os.ReadFile("/proc/self/maps") // Without it, no mapping is collapsed.
		executable, _ := os.Executable()
		for _, m := range parseMappings(string(table), executable) {
			for _, run := range collapsedAt.selectRuns(m.listDensePages(), time.Now()) {
				run.collapsePages()
			}
		}
	}
}

// parseMappings returns the huge pages of the program and of anonymous memory in table, which has the format
// of /proc/self/maps.
func parseMappings(table, executable string) (mappings []mapping) {
	const permissionsIndex, inodeIndex = 1, 4
	for line := range strings.Lines(table) {
		var m mapping
		fields := strings.Fields(line)
		if _, err := fmt.Sscanf(line, "%x-%x", &m.start, &m.end); err != nil || len(fields) <= inodeIndex {
			continue
		}
		m.start, m.end = (m.start+hugePageSize-1)&^(hugePageSize-1), m.end&^(hugePageSize-1)
		isWritable := fields[permissionsIndex] == "rw-p"
		isProgram := !isWritable && executable != "" && strings.HasSuffix(line, " "+executable+"\n")
		if m.start < m.end && (isProgram || isWritable && fields[inodeIndex] == "0") {
			mappings = append(mappings, m)
		}
	}
	return mappings
}

// listDensePages returns the ascending addresses of the huge pages of m that are mostly resident.
func (m mapping) listDensePages() (pages []uintptr) {
	residency := make([]byte, hugePageSize/os.Getpagesize())
	for start := m.start; start < m.end; start += hugePageSize {
		_, _, errno := unix.Syscall(unix.SYS_MINCORE, start, hugePageSize, uintptr(unsafe.Pointer(&residency[0])))
		residentCount := 0
		for _, flags := range residency {
			residentCount += int(flags & 1)
		}
		if errno == 0 && residentCount*100 >= len(residency)*minResidentPercent {
			pages = append(pages, start)
		}
	}
	return pages
}

// collapseTimes holds the time of the last collapse of each huge page.
type collapseTimes map[uintptr]time.Time

// selectRuns returns the runs of adjacent pages that are due for a collapse, and records that collapse. Each
// call of the kernel waits for a worker on every CPU, even if its pages are huge already. See journal/read-tail.md.
func (c collapseTimes) selectRuns(pages []uintptr, now time.Time) (runs []mapping) {
	for _, page := range pages {
		if at, isKnown := c[page]; isKnown && now.Sub(at) < collapseMemoryTime {
			continue
		}
		c[page] = now
		if last := len(runs) - 1; last >= 0 && runs[last].end == page {
			runs[last].end += hugePageSize
		} else {
			runs = append(runs, mapping{page, page + hugePageSize})
		}
	}
	return runs
}

// collapsePages ignores failures, because a later pass repeats them and small pages also work.
// A collapse changes no content, so m may have been unmapped or replaced.
func (m mapping) collapsePages() {
	_, _, _ = unix.Syscall(unix.SYS_MADVISE, m.start, m.end-m.start, unix.MADV_COLLAPSE)
}
