package audit

import (
	"cmp"
	"time"

	"github.com/wayward-custody/sharevault/internal/core/sharing"
	"github.com/wayward-custody/sharevault/internal/storage/msglog"
)

// isInFuture reports whether no clock within the time margin has shown instant yet.
//
// Invariant: such a time is no evidence. A log whose clock is ahead ends, for the proof, at its last possible
// time, and the proof waits there. The hash chain covers the whole period once a later block has a possible time.
func (a *auditor) isInFuture(instant uint64) bool {
	return instant > getMicroseconds(a.startedAt)+a.margin && instant > getMicroseconds(time.Now())+a.margin
}

// getStartTime returns the time at which a chain of owner has started, according to its claim startedAt.
func (a *auditor) getStartTime(owner party, startedAt uint64) uint64 {
	if !a.isInFuture(startedAt) {
		return startedAt
	}
	var earliest uint64
	if a.round != nil {
		earliest = a.round.ProvedUntil
	}
	for _, other := range a.chains {
		if owner.isNode() && other.Owner.getSubject() == owner.getSubject() {
			earliest = max(earliest, other.EndedAt)
		}
	}
	return earliest + 1
}

// getNoticeTime returns the time from which consecutive rounds have found the defect with key.
func (r *round) getNoticeTime(key any) (noticedAt time.Time, isRepeated bool) {
	r.noticeMutex.Lock()
	defer r.noticeMutex.Unlock()
	noticedAt, isRepeated = r.previousNotices[key]
	r.notices[key] = cmp.Or(r.notices[key], noticedAt, time.Now())
	return r.notices[key], isRepeated
}

// maySendBeInTransit takes a receipt of the write id whose date the log of the node sender has passed without
// the send.
//
// Invariant: a collector accuses no node on the date of a receipt, whose clock may be behind. The send precedes
// the round that first missed it, so it is absent once the sender's log has passed that round, or has ended.
func (a *auditor) maySendBeInTransit(sender party, id sharing.WriteID) bool {
	lives := a.lives[sender.getSubject()]
	if a.round == nil || a.round.hasDeadline || !sender.isNode() || len(lives) == 0 || a.isReplaced(&sender) {
		return false
	}
	type missingSend struct {
		sender party
		id     sharing.WriteID
	}
	last := lives[len(lives)-1]
	noticedAt, _ := a.round.getNoticeTime(missingSend{sender, id})
	return !last.IsFinished && last.Seal != msglog.SealClosed && a.subtractMargin(last.SignedAt) < getMicroseconds(noticedAt)
}
