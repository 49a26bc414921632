package repairbench

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/server/status"
)

// Latencies summarizes operations, in milliseconds from their scheduled start.
type Latencies struct {
	Count        int     `json:"count"`
	FailureCount int     `json:"failures"`
	P50          float64 `json:"p50_ms"`
	P99          float64 `json:"p99_ms"`
	Max          float64 `json:"max_ms"`
	// MaxFailure is the longest wait of a read before a client would have asked a third site.
	MaxFailure float64 `json:"max_failure_ms"`
}

func (l Latencies) String() string {
	return fmt.Sprintf("p50 %.1f, p99 %.1f, max %.0f ms; %d of %d failed, within %.0f ms",
		l.P50, l.P99, l.Max, l.FailureCount, l.Count, l.MaxFailure)
}

// Result describes one scenario. Its times count from the fault.
type Result struct {
	Scenario Scenario `json:"scenario"`
	// ServingSeconds ends when the members of the new epoch have caught up, FirstItemSeconds and
	// RebuiltSeconds when they have rebuilt the first and the last item, and HealthySeconds when
	// they have also verified that.
	ServingSeconds   float64 `json:"serving_seconds"`
	FirstItemSeconds float64 `json:"first_item_seconds"`
	RebuiltSeconds   float64 `json:"rebuilt_seconds"`
	HealthySeconds   float64 `json:"healthy_seconds"`
	// LatestSeconds ends when they have rebuilt as many items as the latest versions lack, which come first.
	LatestSeconds float64 `json:"latest_seconds"`
	// FirstOwnerSeconds and LastOwnerSeconds end when a survivor has scanned and repaired its keys.
	FirstOwnerSeconds float64 `json:"first_owner_seconds"`
	LastOwnerSeconds  float64 `json:"last_owner_seconds"`
	RebuiltItemCount  uint64  `json:"rebuilt_items"`
	// CPUSeconds is that of all members until HealthySeconds. LoadCPUSeconds is the part that
	// they would have used at their rate before the fault.
	CPUSeconds     float64 `json:"cpu_seconds"`
	LoadCPUSeconds float64 `json:"load_cpu_seconds"`
	// CPUMicrosecondsPerItem excludes LoadCPUSeconds.
	CPUMicrosecondsPerItem float64 `json:"cpu_microseconds_per_item"`
	RepairBytesPerItem     float64 `json:"repair_bytes_per_item"`
	// LiveBytes is the most that a member stored before the fault, and FinalLiveBytes at the end.
	LiveBytes      uint64 `json:"live_bytes"`
	FinalLiveBytes uint64 `json:"final_live_bytes"`
	// RepairBytes is the transport's count. PeakBytesPerSecond is its highest rate
	// over rateWindowSeconds.
	RepairBytes        uint64  `json:"repair_bytes"`
	PeakBytesPerSecond float64 `json:"peak_bytes_per_second"`
	// SteadyBytesPerSecond is the rate from 10% to 90% of the rebuilt items.
	SteadyBytesPerSecond float64 `json:"steady_bytes_per_second"`
	// SurvivorCPUSeconds is the mean over the members that did not fail.
	SurvivorCPUSeconds float64 `json:"survivor_cpu_seconds"`
	// FailingCPUSeconds is that of the failing member's new process.
	FailingCPUSeconds float64 `json:"failing_member_cpu_seconds"`
	// PeakMemoryBytes is the most that the Go runtime of any node held after the fault, and
	// PeakResidentBytes the kernel's figure for its whole life.
	PeakMemoryBytes   uint64 `json:"peak_memory_bytes"`
	PeakResidentBytes uint64 `json:"peak_resident_bytes"`
	// QuietReads and QuietWrites are from before the fault.
	QuietReads  Latencies `json:"quiet_reads"`
	QuietWrites Latencies `json:"quiet_writes"`
	Reads       Latencies `json:"reads"`
	// LostReads covers the reads that need a share of the failing member.
	LostReads Latencies `json:"reads_of_lost_shares"`
	// RebuildingReads covers the reads from FirstItemSeconds to RebuiltSeconds, and so not the detection of the fault.
	RebuildingReads Latencies `json:"reads_while_rebuilding"`
	Writes          Latencies `json:"writes"`

	faultAt time.Time
}

const (
	rateWindowSeconds = 1
	// loadWindowCount divides the time before the fault.
	loadWindowCount = 5
)

// newResult evaluates the snapshots before and after the fault.
func newResult(scenario Scenario, versionCount int, quiet, snapshots []*snapshot) Result {
	before, last := quiet[len(quiet)-1], snapshots[len(snapshots)-1]
	r := Result{Scenario: scenario, faultAt: before.takenAt, HealthySeconds: last.getSecondsSince(before)}
	findSnapshot := func(matches func(*snapshot) bool) *snapshot {
		if index := slices.IndexFunc(snapshots, func(s *snapshot) bool { return s.Epoch != before.Epoch && matches(s) }); index >= 0 {
			return snapshots[index]
		}
		return before
	}
	r.RebuiltItemCount = sumIncrease(before, last, getRebuiltCount)
	findProgress := func(itemCount uint64) *snapshot {
		return findSnapshot(func(s *snapshot) bool { return sumIncrease(before, s, getRebuiltCount) >= itemCount })
	}
	isServing := func(s *snapshot) bool { return s.IsServing && len(s.Members) == len(last.Members) }
	r.ServingSeconds = findSnapshot(isServing).getSecondsSince(before)
	r.FirstItemSeconds = findProgress(1).getSecondsSince(before)
	r.RebuiltSeconds = findProgress(r.RebuiltItemCount).getSecondsSince(before)
	r.LatestSeconds = findProgress(r.RebuiltItemCount / uint64(versionCount)).getSecondsSince(before)
	var ownerSeconds []float64
	for member := range placement.AllMembers.Remove(failingMember).All() {
		ownerSeconds = append(ownerSeconds, findSnapshot(func(s *snapshot) bool {
			return isServing(s) && s.Nodes[member] != nil && s.Nodes[member].IsScanComplete &&
				s.Nodes[member].AwaitingRepairCount == 0
		}).getSecondsSince(before))
	}
	r.FirstOwnerSeconds, r.LastOwnerSeconds = slices.Min(ownerSeconds), slices.Max(ownerSeconds)
	steadyStart, steadyEnd := findProgress(r.RebuiltItemCount/10), findProgress(r.RebuiltItemCount*9/10)
	r.SteadyBytesPerSecond = getRate(steadyStart, steadyEnd, getRepairBytes)
	windowStart := 0
	for _, current := range snapshots {
		for ; current.getSecondsSince(snapshots[windowStart]) >= rateWindowSeconds; windowStart++ {
			r.PeakBytesPerSecond = max(r.PeakBytesPerSecond, getRate(snapshots[windowStart], current, getRepairBytes))
		}
		r.PeakMemoryBytes = max(r.PeakMemoryBytes, current.getMaximum(getMemoryBytes))
	}
	r.LiveBytes, r.FinalLiveBytes = before.getMaximum(getLiveBytes), last.getMaximum(getLiveBytes)
	r.RepairBytes = sumIncrease(before, last, getRepairBytes)
	r.CPUSeconds = float64(sumIncrease(before, last, getCPUTime)) / 1e6
	// A member that is down serves no load.
	runningFraction := float64(len(last.Members)) / placement.GroupSize
	r.LoadCPUSeconds = getLoadRate(quiet) / 1e6 * r.HealthySeconds * runningFraction
	survivors := *last
	survivors.Nodes[failingMember] = nil
	survivorSeconds := float64(sumIncrease(before, &survivors, getCPUTime)) / 1e6
	r.SurvivorCPUSeconds, r.FailingCPUSeconds = survivorSeconds/float64(len(last.Nodes)-1), r.CPUSeconds-survivorSeconds
	if r.RebuiltItemCount > 0 {
		r.CPUMicrosecondsPerItem = (r.CPUSeconds - r.LoadCPUSeconds) * 1e6 / float64(r.RebuiltItemCount)
		r.RepairBytesPerItem = float64(r.RepairBytes) / float64(r.RebuiltItemCount)
	}
	return r
}

// addLatencies summarizes load, which has ended.
func (r *Result) addLatencies(load *loadGenerator) {
	getTime := func(seconds float64) time.Time { return r.faultAt.Add(time.Duration(seconds * float64(time.Second))) }
	var start time.Time
	end := time.Now()
	r.QuietReads = load.reads.summarizeLatencies(start, r.faultAt)
	r.Reads = load.reads.summarizeLatencies(r.faultAt, end)
	r.QuietWrites = load.writes.summarizeLatencies(start, r.faultAt)
	r.Writes = load.writes.summarizeLatencies(r.faultAt, end)
	r.LostReads = load.lostReads.summarizeLatencies(r.faultAt, end)
	r.RebuildingReads = load.reads.summarizeLatencies(getTime(r.FirstItemSeconds), getTime(r.RebuiltSeconds))
}

func getRebuiltCount(n *status.Node) uint64 { return n.RebuiltItemCount }
func getRepairBytes(n *status.Node) uint64  { return n.RepairBytesInSite }
func getCPUTime(n *status.Node) uint64      { return n.CPUMicroseconds }
func getMemoryBytes(n *status.Node) uint64  { return n.MemoryBytes }
func getLiveBytes(n *status.Node) uint64    { return n.LiveBytes }

func (s *snapshot) getSecondsSince(earlier *snapshot) float64 {
	return s.takenAt.Sub(earlier.takenAt).Seconds()
}

func (s *snapshot) getMaximum(getFigure func(*status.Node) uint64) (maximum uint64) {
	for _, node := range s.Nodes {
		if node != nil {
			maximum = max(maximum, getFigure(node))
		}
	}
	return maximum
}

// getLoadRate returns the group's CPU microseconds per second in quiet. It is a median, so that
// work which remains from the start does not count as load, and so reduce the cost of repair.
func getLoadRate(quiet []*snapshot) float64 {
	rates := make([]float64, loadWindowCount)
	for index := range rates {
		from, to := quiet[index*(len(quiet)-1)/len(rates)], quiet[(index+1)*(len(quiet)-1)/len(rates)]
		rates[index] = getRate(from, to, getCPUTime)
	}
	slices.Sort(rates)
	return rates[len(rates)/2]
}

// sumIncrease adds up the growth of a counter, which restarts with a node's process. It omits a
// node that did not answer for one of the snapshots.
func sumIncrease(from, to *snapshot, getCounter func(*status.Node) uint64) (sum uint64) {
	for member, node := range to.Nodes {
		earlier := from.Nodes[member]
		if node == nil || earlier == nil && int64(node.StartUnixMicroseconds) < from.takenAt.UnixMicro() {
			continue
		}
		sum += getCounter(node)
		if earlier != nil && earlier.StartUnixMicroseconds == node.StartUnixMicroseconds {
			sum -= getCounter(earlier)
		}
	}
	return sum
}

// getRate returns the growth of a counter per second.
func getRate(from, to *snapshot, getCounter func(*status.Node) uint64) float64 {
	if !to.takenAt.After(from.takenAt) {
		return 0
	}
	return float64(sumIncrease(from, to, getCounter)) / to.getSecondsSince(from)
}

// FormatText returns results for a terminal.
func FormatText(results []Result) string {
	var text strings.Builder
	for index := range results {
		r := &results[index]
		fmt.Fprintf(&text, "%s: serving after %.1f s, %d items rebuilt after %.1f s, healthy after %.1f s\n",
			r.Scenario, r.ServingSeconds, r.RebuiltItemCount, r.RebuiltSeconds, r.HealthySeconds)
		fmt.Fprintf(&text, "  per item        CPU %.0f µs without the load, %.0f µs with it; %.0f repair bytes\n",
			r.CPUMicrosecondsPerItem, r.CPUSeconds*1e6/float64(max(r.RebuiltItemCount, 1)), r.RepairBytesPerItem)
		fmt.Fprintf(&text,
			"  owners          first item after %.1f s; latest versions after %.1f s; finished after %.1f to %.1f s\n",
			r.FirstItemSeconds, r.LatestSeconds, r.FirstOwnerSeconds, r.LastOwnerSeconds)
		fmt.Fprintf(&text,
			"  CPU             %.1f s, of which the load %.1f s; %.1f s per survivor, %.1f s on member %d\n",
			r.CPUSeconds, r.LoadCPUSeconds, r.SurvivorCPUSeconds, r.FailingCPUSeconds, failingMember)
		fmt.Fprintf(&text, "  repair traffic  %.0f MB; steady %.0f MB/s, peak %.0f MB/s\n",
			float64(r.RepairBytes)/1e6, r.SteadyBytesPerSecond/1e6, r.PeakBytesPerSecond/1e6)
		fmt.Fprintf(&text,
			"  largest node    %.0f MB live on disk before, %.0f MB after; peak resident memory %d MiB\n",
			float64(r.LiveBytes)/1e6, float64(r.FinalLiveBytes)/1e6, r.PeakResidentBytes>>20)
		fmt.Fprintf(&text, "  quiet reads     %v\n  reads           %v\n  of lost shares  %v\n  in the rebuild  %v\n",
			r.QuietReads, r.Reads, r.LostReads, r.RebuildingReads)
		fmt.Fprintf(&text, "  quiet writes    %v\n  writes          %v\n", r.QuietWrites, r.Writes)
	}
	return text.String()
}
