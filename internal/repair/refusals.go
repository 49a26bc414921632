package repair

import (
	"slices"
	"sync"
	"time"

	"sharevault/internal/placement"
	"sharevault/internal/sharing"
)

// maxRefusalInterval is the time without a refusal that ends a series of them.
const maxRefusalInterval = time.Minute

// refusalTracker knows the nodes of other groups that are reachable but store no returned item, as
// outside their epoch or with a full disk. The zero value is empty. It is safe for concurrent use.
type refusalTracker struct {
	mutex  sync.Mutex
	series map[placement.NodeID]refusalSeries
}

type refusalSeries struct{ firstAt, lastAt time.Time }

func (t *refusalTracker) addRefusal(node placement.NodeID, now time.Time) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.series == nil {
		t.series = map[placement.NodeID]refusalSeries{}
	}
	series := t.series[node]
	if now.Sub(series.lastAt) > maxRefusalInterval {
		series.firstAt = now
	}
	series.lastAt = now
	t.series[node] = series
}

func (t *refusalTracker) removeRefusals(node placement.NodeID) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	delete(t.series, node)
}

// isRefusing reports whether node has refused every item for minReturnSpareDelay.
func (t *refusalTracker) isRefusing(node placement.NodeID, now time.Time) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	series := t.series[node]
	return series.lastAt.Sub(series.firstAt) >= minReturnSpareDelay && now.Sub(series.lastAt) <= maxRefusalInterval
}

// recordReturn updates the refusals of the receivers of slot from the result of its holder.
func (a *Agent) recordReturn(status *taskStatus, slot sharing.Slot, outcome result) {
	var receivers []placement.NodeID
	status.Stripe.PrimarySpares.FindReceiver(status.Key, status.Stripe.PrimaryGroup, slot, func(node placement.NodeID) bool {
		if a.IsReachable(node) {
			receivers = append(receivers, node)
		}
		return false
	})
	for _, receiver := range receivers {
		switch {
		case outcome.isSuccess && len(receivers) == 1:
			a.refusals.removeRefusals(receiver)
		case !outcome.isSuccess && outcome.byteCount > 0:
			a.refusals.addRefusal(receiver, a.Runtime.GetTime())
		}
	}
}

// hasRefusingHome reports whether a home of the stripe in its primary group keeps refusing items.
func (a *Agent) hasRefusingHome(status *taskStatus) bool {
	group := status.Stripe.PrimaryGroup
	positions := placement.GetPositions(status.Key, group)
	return slices.ContainsFunc(positions[:placement.SlotsPerStripe], func(member placement.MemberIndex) bool {
		return a.refusals.isRefusing(placement.NodeID{Group: group, Member: member}, a.Runtime.GetTime())
	})
}
