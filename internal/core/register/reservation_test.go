package register

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestReservationAdmitsPreparesInTicketOrder(t *testing.T) {
	held := PrepareRequest{Ballot: Ballot{Time: 20}, Ticket: Ticket{Floor: 10, Delegate: 5, Microseconds: 1_000_000}}
	newPrepare := func(floor Timestamp, delegate uint64) PrepareRequest {
		return PrepareRequest{Ballot: Ballot{Time: 30}, Ticket: Ticket{Floor: floor, Delegate: delegate}}
	}
	lowPriority := PrepareRequest{Ballot: Ballot{Time: 30}, IsLowPriority: true}
	for _, testCase := range []struct {
		name                    string
		request                 PrepareRequest
		now                     time.Duration
		isCommitted, isAdmitted bool
	}{
		{"repeated", held, 0, false, true},
		{"earlier floor", newPrepare(9, 6), 0, false, true},
		{"equal floor and lower delegate", newPrepare(10, 4), 0, false, true},
		{"equal floor and higher delegate", newPrepare(10, 6), 0, false, false},
		{"later floor", newPrepare(11, 4), time.Second - 1, false, false},
		{"later floor of the holder", newPrepare(11, 5), 0, false, true},
		{"later floor after the expiry", newPrepare(11, 4), time.Second, false, true},
		{"later floor after the commit", newPrepare(11, 4), 0, true, true},
		{"low priority after the commit", lowPriority, time.Second - 1, true, false},
		{"low priority after the commit and the expiry", lowPriority, time.Second, true, true},
		{"low priority beside a promise", lowPriority, time.Second, false, false},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			var record Record
			var reservation Reservation
			require.True(t, reservation.AdmitPrepare(&record, &held, 0) && record.Prepare(held.Ballot))
			if testCase.isCommitted {
				record.Learn(&Proposal{Ballot: held.Ballot})
			}
			require.Equal(t, testCase.isAdmitted, reservation.AdmitPrepare(&record, &testCase.request, testCase.now))
		})
	}
}

func TestReservationIsBounded(t *testing.T) {
	var reservation Reservation
	record := new(Record)
	request := &PrepareRequest{Ballot: Ballot{Time: 1}, Ticket: Ticket{Microseconds: math.MaxUint32}}
	require.True(t, reservation.AdmitPrepare(record, request, 0))
	request = &PrepareRequest{Ballot: Ballot{Time: 2}, Ticket: Ticket{Delegate: 1}}
	require.False(t, reservation.AdmitPrepare(record, request, maxReservationTime-1))
	require.True(t, reservation.AdmitPrepare(record, request, maxReservationTime))
}

func TestReservationEndsWhenItsHolderGivesUp(t *testing.T) {
	held := Ballot{Time: 2}
	for notice, isEnded := range map[WithdrawNotice]bool{
		{Ballot: held}: true, {Ballot: held, IsPreempted: true}: false, {Ballot: Ballot{Time: 1}}: false,
	} {
		var reservation Reservation
		require.True(t, reservation.AdmitPrepare(new(Record), &PrepareRequest{Ballot: held}, 0))
		reservation.HandleWithdrawal(&notice)
		later := &PrepareRequest{Ballot: Ballot{Time: 3}, Ticket: Ticket{Delegate: 1}}
		require.Equal(t, isEnded, reservation.AdmitPrepare(new(Record), later, 0), "%+v", notice)
	}
}
