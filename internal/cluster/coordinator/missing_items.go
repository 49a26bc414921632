package coordinator

import (
	"sync/atomic"
	"time"
)

const (
	// Reads distrust a node that lacked an item for minDistrustPeriod. The period doubles, up to
	// maxDistrustPeriod, if the node lacks another within distrustMemory after its end.
	minDistrustPeriod = 2 * time.Second
	maxDistrustPeriod = 16 * time.Second
	distrustMemory    = 30 * time.Second
)

// missingItemHint predicts whether a node lacks items, as a replacement does until it is refilled. Each
// unpredicted miss costs a read a second round trip, and a client that seldom asks the node would
// predict none with a fixed period. It is safe for concurrent use, but concurrent updates may be lost.
type missingItemHint struct{ endsAt, period atomic.Int64 }

func (h *missingItemHint) mayLackItems(now time.Duration) bool { return int64(now) < h.endsAt.Load() }

func (h *missingItemHint) recordMissingItem(now time.Duration) {
	period := time.Duration(h.period.Load())
	switch trustedTime := now - time.Duration(h.endsAt.Load()); {
	case period == 0 || trustedTime > distrustMemory:
		period = minDistrustPeriod
	case trustedTime >= 0:
		period = min(2*period, maxDistrustPeriod)
	}
	h.period.Store(int64(period))
	h.endsAt.Store(int64(now + period))
}
