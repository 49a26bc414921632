package register

import (
	"sync/atomic"
	"time"
)

const (
	// An item that avoids a slow member costs avoidedItemCost. Each put earns 1, and so does each
	// spareCreditInterval, which restores the burst of a process that seldom writes.
	avoidedItemCost     = 100
	spareCreditInterval = 10 * time.Millisecond
	// maxSpareDebt permits a burst of 128 items, such as those of the puts that meet one failed machine.
	maxSpareDebt = 128 * avoidedItemCost
)

// SpareBudget limits the items that the puts of one process send to a spare or a handoff group because
// a member is slow or paused: beyond a burst, 1 for 100 puts and 1 a second. Each such item lowers the
// redundancy of its write, and is later repaired onto the slow member. Items of failed members are exempt.
// It is safe for concurrent use. See journal/slow-member-redundancy.md.
type SpareBudget struct {
	debt atomic.Int64
	// intervalCount is the number of credit intervals until the last AdvanceTime.
	intervalCount atomic.Int64
}

// AdvanceTime adds the credit for the time until now, which is monotonic and starts at 0.
func (b *SpareBudget) AdvanceTime(now time.Duration) {
	previous, current := b.intervalCount.Load(), int64(now/spareCreditInterval)
	if current > previous && b.intervalCount.CompareAndSwap(previous, current) {
		b.addCredit(current - previous)
	}
}

func (b *SpareBudget) addCredit(credit int64) {
	if debt := b.debt.Load(); debt > 0 {
		b.debt.Add(-min(credit, debt))
	}
}

func (b *SpareBudget) addPut() { b.addCredit(1) }

func (b *SpareBudget) chargeItems(itemCount int) { b.debt.Add(int64(itemCount) * avoidedItemCost) }

func (b *SpareBudget) isExhausted() bool { return b.debt.Load() >= maxSpareDebt }
