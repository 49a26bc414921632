package repair

import (
	"slices"
	"sync"
	"time"

	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/sharing"
)

// maxRefusalInterval is the time without a refusal that ends a series of them.
const maxRefusalInterval = time.Minute

// refusalTracker knows the nodes of other groups that are reachable but store no returned item, as
// outside their epoch or with a full disk, and the members of this group that send none, as without
// an uplink. The zero value is empty. It is safe for concurrent use.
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

// getLastRefusalTime returns the zero time if node has not refused since its last success.
func (t *refusalTracker) getLastRefusalTime(node placement.NodeID) time.Time {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.series[node].lastAt
}

// chooseReceiver returns the reachable home or recorded spare of slot whose last refusal is the oldest,
// or the home if none is reachable.
func (a *Agent) chooseReceiver(status *taskStatus, slot sharing.Slot) placement.NodeID {
	group := status.Stripe.PrimaryGroup
	var receivers []placement.NodeID
	status.Stripe.PrimarySpares.FindReceiver(status.Key, group, slot, func(node placement.NodeID) bool {
		if a.IsReachable(node) {
			receivers = append(receivers, node)
		}
		return false
	})
	if len(receivers) == 0 {
		return placement.NodeID{Group: group, Member: placement.GetPositions(status.Key, group)[slot]}
	}
	return slices.MinFunc(receivers, func(first, second placement.NodeID) int {
		return a.refusals.getLastRefusalTime(first).Compare(a.refusals.getLastRefusalTime(second))
	})
}

// recordReturn updates the refusals of holder and of the receiver of outcome. An item that was not sent
// counts against both: this member may not know that the receiver is dead.
func (a *Agent) recordReturn(holder placement.NodeID, outcome *returnResult) {
	a.updateRefusals(holder, outcome.byteCount == 0)
	a.updateRefusals(outcome.receiver, !outcome.isSuccess)
}

func (a *Agent) updateRefusals(node placement.NodeID, hasRefused bool) {
	if hasRefused {
		a.refusals.addRefusal(node, a.Runtime.GetTime())
	} else {
		a.refusals.removeRefusals(node)
	}
}

func (a *Agent) findRefusingMembers(group placement.GroupID) (members placement.MemberSet) {
	for member := range placement.AllMembers.All() {
		if a.refusals.isRefusing(placement.NodeID{Group: group, Member: member}, a.Runtime.GetTime()) {
			members = members.Add(member)
		}
	}
	return members
}

// findIsolatedMembers returns the members of this group that keep sending no item, if there are several.
// A handoff can end without the item of one.
func (a *Agent) findIsolatedMembers() placement.MemberSet {
	if members := a.findRefusingMembers(a.Self.Group); members.Count() > 1 {
		return members
	}
	return 0
}

// hasRefusingHome reports whether a home of the stripe in its primary group keeps refusing items.
func (a *Agent) hasRefusingHome(status *taskStatus) bool {
	group := status.Stripe.PrimaryGroup
	positions := placement.GetPositions(status.Key, group)
	return slices.ContainsFunc(positions[:placement.SlotsPerStripe], a.findRefusingMembers(group).Contains)
}
