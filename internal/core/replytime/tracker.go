// Package replytime estimates, from recent replies, how late each node answers. It performs no
// I/O and reads no clock. A wrong estimate costs time or messages, never a right answer.
package replytime

import (
	"math/bits"
	"sync/atomic"
	"time"

	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/quantile"
)

const (
	// A node's history has one bit for each slot of slotDuration in which it replied. The replies
	// behind one pause or retransmission then count as one late event.
	slotDuration = 100 * time.Millisecond
	// A node becomes slow with minLateSlotCount late slots among the last entrySlotCount, and
	// stays slow until its 32 last slots are on time.
	minLateSlotCount = 3
	entrySlotCount   = 24
	// frequentSlotCount of the 32 last slots are late on a node whose delays are frequent.
	frequentSlotCount = 7
	// Only one in slowSampleStride replies of a node with a typical delay enters the median.
	slowSampleStride = 8
	// persistentReplyCount consecutive late replies show a delay that the next will have too.
	persistentReplyCount = 3
	// toleranceFactor multiplies the median delay of all nodes, which slow ones cannot move.
	toleranceFactor = 3
	// A node's peak delay covers the present and the previous peakWindow.
	peakWindow = time.Second
	// A reply within peakFactor times the common peak delay is no evidence of a slow node.
	peakFactor = 2
)

var medianOptions = quantile.Options{Min: 100 * time.Microsecond, Max: time.Second, UpwardDivisor: 200, DownwardDivisor: 201}

// commonPeakOptions track the lower third of the peak delays, weighted by calls. A slow site has at most
// half of the calls, so only general load raises it.
var commonPeakOptions = quantile.Options{
	Min: 100 * time.Microsecond, Max: time.Second, UpwardDivisor: 64, DownwardDivisor: 32,
}

// Estimate is the time by which a node's replies exceed its round trip. It is zero for a
// node that answers within the tolerance.
type Estimate struct {
	// Typical is the delay of its next reply, as far as is known.
	Typical time.Duration
	// Tail is the delay of its slowest replies, if they recur. It is at least Typical.
	Tail time.Duration
	// IsFrequent is true if the next reply is likely to be late.
	IsFrequent bool
}

// Tracker observes one class of calls. It is safe for concurrent use, but concurrent samples
// may be lost. Times are monotonic and positive.
type Tracker struct {
	margin             time.Duration
	median, commonPeak quantile.Tracker
	groups             [placement.MaxGroupCount]atomic.Pointer[[placement.GroupSize]history]
}

type history struct {
	// dueAt is nonzero from a call until the node's next reply to any call.
	dueAt, repliedAt atomic.Int64
	lateSlots        atomic.Uint32
	// lateReplyCount counts the consecutive late replies. meanDelay is the mean of recent late
	// ones, and peakDelay follows the slowest of them.
	lateReplyCount       atomic.Uint32
	meanDelay, peakDelay atomic.Int64
	isSlow               atomic.Bool
	// windowPeaks holds the highest delay of any reply in the window of repliedAt, and in the one before it.
	windowPeaks [2]atomic.Int64
}

// NewTracker returns a tracker whose tolerance is at least margin.
func NewTracker(margin time.Duration) *Tracker {
	return &Tracker{
		margin: margin,
		median: quantile.Tracker{Options: medianOptions}, commonPeak: quantile.Tracker{Options: commonPeakOptions},
	}
}

// GetTolerance returns the delay beyond its round trip after which an operation should stop relying on a reply.
func (t *Tracker) GetTolerance() time.Duration {
	return t.margin + max(toleranceFactor*t.median.GetEstimate(), t.commonPeak.GetEstimate())
}

// GetMedianDelay returns the median delay of the replies of all nodes.
func (t *Tracker) GetMedianDelay() time.Duration { return t.median.GetEstimate() }

// getLateDelay returns the delay beyond its round trip after which a reply counts against its sender.
func (t *Tracker) getLateDelay() time.Duration {
	return t.margin + max(toleranceFactor*t.median.GetEstimate(), peakFactor*t.commonPeak.GetEstimate())
}

func (t *Tracker) ensureHistory(node placement.NodeID) *history {
	group := &t.groups[node.Group]
	if group.Load() == nil {
		group.CompareAndSwap(nil, new([placement.GroupSize]history))
	}
	return &group.Load()[node.Member]
}

// ExpectReply records a call whose reply, without any delay, would arrive at expectedAt.
func (t *Tracker) ExpectReply(node placement.NodeID, expectedAt time.Duration) {
	if h := t.ensureHistory(node); h.dueAt.Load() == 0 {
		h.dueAt.Store(int64(expectedAt + t.getLateDelay()))
	}
}

// CancelReply records a call that failed, which says nothing about the delay of node.
func (t *Tracker) CancelReply(node placement.NodeID) { t.ensureHistory(node).dueAt.Store(0) }

// AddTimeout records a call that expired at now, and whose reply was expected at expectedAt. That delay is typical
// of node until its next reply. Otherwise each expiry would make a node that never replies look prompt.
func (t *Tracker) AddTimeout(node placement.NodeID, expectedAt, now time.Duration) {
	h := t.ensureHistory(node)
	h.meanDelay.Store(int64(now - expectedAt))
	h.lateReplyCount.Store(persistentReplyCount)
	h.dueAt.Store(0)
}

// AddReply records a reply that arrived at now, and was expected at expectedAt.
func (t *Tracker) AddReply(node placement.NodeID, expectedAt, now time.Duration) {
	h, delay := t.ensureHistory(node), now-expectedAt
	isLate := delay > t.getLateDelay()
	// A call that shared an earlier packet says nothing about the usual delay. A slow site must
	// barely move the median, and overload of all nodes must still raise it.
	if count := h.lateReplyCount.Load(); delay >= 0 && (count < persistentReplyCount || count%slowSampleStride == 0) {
		t.median.AddSample(delay)
	}
	h.dueAt.Store(0)
	slots := h.lateSlots.Load()
	previousAt := time.Duration(h.repliedAt.Swap(int64(now)))
	if previousAt/slotDuration != now/slotDuration {
		slots <<= 1
	}
	h.addToPeak(delay, getWindow(now)-getWindow(previousAt))
	t.commonPeak.AddSample(time.Duration(max(h.windowPeaks[0].Load(), h.windowPeaks[1].Load())))
	if isLate {
		h.addLateDelay(delay, slots == 0)
		slots |= 1
		h.lateReplyCount.Add(1)
	} else if h.lateReplyCount.Load() != 0 {
		h.lateReplyCount.Store(0)
	}
	if slots != h.lateSlots.Load() {
		h.lateSlots.Store(slots)
		h.isSlow.Store(bits.OnesCount32(slots&(1<<entrySlotCount-1)) >= minLateSlotCount || h.isSlow.Load() && slots != 0)
	}
}

func getWindow(at time.Duration) int64 { return int64(at / peakWindow) }

// addToPeak records delay, which follows the previous reply by elapsedWindowCount.
func (h *history) addToPeak(delay time.Duration, elapsedWindowCount int64) {
	switch {
	case elapsedWindowCount == 1:
		h.windowPeaks[1].Store(h.windowPeaks[0].Swap(0))
	case elapsedWindowCount > 1:
		h.windowPeaks[0].Store(0)
		h.windowPeaks[1].Store(0)
	}
	if int64(delay) > h.windowPeaks[0].Load() {
		h.windowPeaks[0].Store(int64(delay))
	}
}

// GetPeakDelay returns the highest delay of node in the last 1 to 2 s, whether or not that was late.
func (t *Tracker) GetPeakDelay(node placement.NodeID, now time.Duration) time.Duration {
	group := t.groups[node.Group].Load()
	if group == nil {
		return 0
	}
	h := &group[node.Member]
	switch elapsedWindowCount := getWindow(now) - getWindow(time.Duration(h.repliedAt.Load())); {
	case elapsedWindowCount <= 0:
		return time.Duration(max(h.windowPeaks[0].Load(), h.windowPeaks[1].Load()))
	case elapsedWindowCount == 1:
		return time.Duration(h.windowPeaks[0].Load())
	default:
		return 0
	}
}

func (h *history) addLateDelay(delay time.Duration, isFirst bool) {
	mean, peak := time.Duration(h.meanDelay.Load()), time.Duration(h.peakDelay.Load())
	switch {
	case isFirst:
		mean, peak = delay, delay
	case delay > peak:
		peak += (delay - peak) / 2
	default:
		peak += (delay - peak) / 16
	}
	h.meanDelay.Store(int64(mean + (delay-mean)/4))
	h.peakDelay.Store(int64(peak))
}

// GetEstimate returns the estimate for node at now.
func (t *Tracker) GetEstimate(node placement.NodeID, now time.Duration) (estimate Estimate) {
	group := t.groups[node.Group].Load()
	if group == nil {
		return estimate
	}
	h := &group[node.Member]
	if h.lateReplyCount.Load() >= persistentReplyCount {
		estimate.Typical = time.Duration(h.meanDelay.Load())
	}
	if dueAt := time.Duration(h.dueAt.Load()); dueAt != 0 && dueAt < now {
		estimate.Typical = max(estimate.Typical, now-dueAt+t.getLateDelay())
	}
	if h.isSlow.Load() {
		estimate.Tail = time.Duration(h.peakDelay.Load())
		estimate.IsFrequent = bits.OnesCount32(h.lateSlots.Load()) >= frequentSlotCount
	}
	estimate.IsFrequent = estimate.IsFrequent || estimate.Typical > 0
	estimate.Tail = max(estimate.Tail, estimate.Typical)
	return estimate
}

// NeedsProbe reports whether node has no call pending, and has not replied for a slot. A caller
// that avoids the node must then call it, or its estimate would never recover.
func (t *Tracker) NeedsProbe(node placement.NodeID, now time.Duration) bool {
	h := t.ensureHistory(node)
	return h.dueAt.Load() == 0 && now-time.Duration(h.repliedAt.Load()) > slotDuration
}
