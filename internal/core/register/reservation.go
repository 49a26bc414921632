package register

import (
	"time"

	"github.com/wayward-custody/sharevault/internal/core/codec"
)

// These bound the time for which a voter reserves a path after one prepare of a delegate.
const (
	minReservationTime = 400 * time.Millisecond
	maxReservationTime = 2 * time.Second
)

// Ticket is the position of a delegate in the queue of the delegates that compete for a path.
// All voters order tickets alike, whatever the clocks and the order of arrival.
type Ticket struct {
	// Floor is the time of the path's highest ballot when the delegate's oldest command began to wait.
	Floor Timestamp
	// Delegate is a random identifier of the delegate's process.
	Delegate uint64
	// Microseconds is the time that the delegate needs for a ballot.
	Microseconds uint32
}

// Code implements [codec.Message].
func (t *Ticket) Code(c *codec.Codec) {
	codec.Uint(c, &t.Floor)
	codec.Uint(c, &t.Delegate)
	codec.Uint(c, &t.Microseconds)
}

func (t *Ticket) isBefore(other *Ticket) bool {
	return t.Floor < other.Floor || t.Floor == other.Floor && t.Delegate < other.Delegate
}

// Reservation is the volatile state by which an acceptor serves competing proposers in the order of
// their tickets. It only rejects prepares, so losing it costs time and never a right answer.
//
// A prepare takes the reservation even if its ballot is too low. Delegates with later tickets then cannot
// raise the floor, and the next ballot of the holder succeeds. See model/reservation.pml.
type Reservation struct {
	ticket Ticket
	// ballot is the holder's latest. Its commit releases the path to other delegates.
	ballot    Ballot
	expiresAt time.Duration
}

// AdmitPrepare reports whether the acceptor may apply request to record. now is its monotonic time.
func (r *Reservation) AdmitPrepare(record *Record, request *PrepareRequest, now time.Duration) bool {
	isCurrent := now < r.expiresAt
	switch {
	case record.GetFloor() == request.Ballot:
		return true
	case request.IsLowPriority:
		return !isCurrent && !record.HasUnresolvedPromise()
	case isCurrent && request.Ticket.Delegate == r.ticket.Delegate:
		if !request.Ballot.IsAbove(r.ballot) {
			return true
		}
	case isCurrent && record.Committed.Ballot != r.ballot && r.ticket.isBefore(&request.Ticket):
		return false
	}
	duration := min(max(time.Duration(request.Ticket.Microseconds)*time.Microsecond, minReservationTime), maxReservationTime)
	*r = Reservation{ticket: request.Ticket, ballot: request.Ballot, expiresAt: now + duration}
	return true
}

// HandleWithdrawal ends the reservation if its holder has given up.
func (r *Reservation) HandleWithdrawal(notice *WithdrawNotice) {
	if notice.Ballot == r.ballot && !notice.IsPreempted {
		r.expiresAt = 0
	}
}
