package audit

import (
	"slices"
	"time"

	"github.com/wayward-custody/sharevault/internal/storage/msglog"
)

// maxUndatedPeriodCount bounds the saved periods. Beyond it, the two oldest are joined.
const maxUndatedPeriodCount = 64

// undatedPeriod contains the records that nodes have logged with times in the auditor's future. Until is never
// while no later round has shown that the clocks agree again.
//
// Invariant: such a record gets the last possible time of its log, which is only a lower bound. So a finding
// or a loss that ends in the period concerns the whole period, and no proof starts before its end.
type undatedPeriod struct{ From, Until uint64 }

// blockDates describes the times of the new blocks of nodes in one round.
type blockDates struct {
	// undatedFrom is the earliest time that a block with a time in the future has got instead, or zero.
	undatedFrom uint64
	// latestPossible is the latest time of the other blocks, or zero.
	latestPossible uint64
}

// addBlock takes the time that a block has got, which is its own unless isInFuture is true.
func (d *blockDates) addBlock(endedAt uint64, isInFuture bool) {
	if !isInFuture {
		d.latestPossible = max(d.latestPossible, endedAt)
	} else if d.undatedFrom == 0 || endedAt < d.undatedFrom {
		d.undatedFrom = max(endedAt, 1)
	}
}

func (d *blockDates) addDates(other blockDates) {
	if d.addBlock(other.latestPossible, false); other.undatedFrom != 0 {
		d.addBlock(other.undatedFrom, true)
	}
}

// updateUndatedPeriods runs once the round has read its blocks.
func (a *auditor) updateUndatedPeriods() {
	r := a.round
	periods := r.UndatedPeriods
	// A jump of the auditor's own clock can have closed a period. Open, it contains the later ones.
	if index := slices.IndexFunc(periods, a.hasImpossibleEnd); index >= 0 {
		periods = append(periods[:index], undatedPeriod{From: periods[index].From, Until: never})
	}
	if from := r.dates.undatedFrom; from != 0 {
		if index := slices.IndexFunc(periods, func(p undatedPeriod) bool { return p.Until >= from }); index >= 0 {
			from, periods = min(from, periods[index].From), periods[:index]
		}
		periods = append(periods, undatedPeriod{From: from, Until: never})
	} else if last := len(periods) - 1; last >= 0 && periods[last].Until == never && r.dates.latestPossible != 0 &&
		!r.hasBacklog && !a.hasUndatedLog() {
		periods[last].Until = max(r.dates.latestPossible, getMicroseconds(time.Now()))
	}
	if len(periods) > maxUndatedPeriodCount {
		periods[1].From, periods = periods[0].From, periods[1:]
	}
	r.UndatedPeriods = periods
}

// hasUndatedLog reports whether the log of a node in service still ends with an undated block, and can continue.
//
// Invariant: its silence shows no correction. The remaining nodes can share the auditor's slow clock.
func (a *auditor) hasUndatedLog() bool {
	for subject, lives := range a.lives {
		if !subject.isNode() || len(lives) == 0 {
			continue
		}
		last := lives[len(lives)-1]
		isLost := last.IsFinished && last.Seal != msglog.SealClosed
		if last.IsUndated && !isLost && !a.isOutOfService(subject.Node) {
			return true
		}
	}
	return false
}

// hasImpossibleEnd reports whether undated is closed at a time that neither the auditor's clock nor the logs of most
// nodes have reached.
//
// Invariant: the auditor's clock alone lowers no end. It may be the slow one, and an early end permits a false proof.
func (a *auditor) hasImpossibleEnd(undated undatedPeriod) bool {
	if undated.Until == never || !a.isInFuture(undated.Until) {
		return false
	}
	var nodeCount, earlierCount int
	for subject, lives := range a.lives {
		if !subject.isNode() || len(lives) == 0 {
			continue
		}
		if nodeCount++; lives[len(lives)-1].EndedAt+a.margin < undated.Until {
			earlierCount++
		}
	}
	return 2*earlierCount > nodeCount
}

// getUpperBound returns the latest time of an event that the logs date at instant. It accepts nil.
func (r *round) getUpperBound(instant uint64) uint64 {
	if r == nil {
		return instant
	}
	for _, undated := range r.UndatedPeriods {
		switch {
		case instant < undated.From || instant >= undated.Until:
		case undated.Until == never:
			return max(instant, getMicroseconds(time.Now()))
		default:
			return undated.Until
		}
	}
	return instant
}
