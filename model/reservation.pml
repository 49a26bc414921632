/*
 * Progress of competing delegates (internal/core/register: reservation.go, delegate.go).
 *
 * A reservation only rejects prepares, which register.pml covers as lost messages. This model checks
 * what it is for. The first delegate has the earliest ticket, and a clock that is far behind: each of
 * its ballots is just above the floor in the replies that it has awaited. The rivals have later tickets,
 * and always a ballot above all others. An acceptor stands for a group, and 3 of 4 are a quorum.
 * The prepares of one ballot of the first delegate arrive before its next, and its reservations do not expire.
 *
 * Assertions:
 *   1. The first delegate needs at most 3 ballots, however many the rivals start.
 *   2. Once its prepare has reached every acceptor, no rival starts a ballot that is chosen.
 *
 * configuration: -DRIVAL_BALLOT_COUNT=5
 * seeded-bug: NO_RESERVATION the highest ballot always wins
 * seeded-bug: RESERVE_ONLY_IF_GRANTED a prepare whose ballot is too low takes no reservation
 * seeded-bug: ARRIVAL_ORDER a reservation stays with the delegate that came first
 * seeded-bug: RELEASE_BY_ANY_COMMIT the commit of a rival's earlier prepare releases the reservation
 */

#ifndef RIVAL_BALLOT_COUNT
#define RIVAL_BALLOT_COUNT 5
#endif

#define ACCEPTOR_COUNT 4
#define QUORUM 3
#define MAX_BALLOT_COUNT 3
#define ALL_ACCEPTORS 15

#define NOBODY 0
#define FIRST 1
#define RIVAL 2

#define CONTAINS(set, a) ((set) >> (a) & 1)
#define SIZE(set) (CONTAINS(set, 0) + CONTAINS(set, 1) + CONTAINS(set, 2) + CONTAINS(set, 3))
#define MAX(x, y) ((x) > (y) -> (x) : (y))

/* The ballots of the first delegate are odd, and those of the rivals even. */
byte floor[ACCEPTOR_COUNT];
byte holder[ACCEPTOR_COUNT];
byte highest_ballot;
byte reached;   /* the acceptors that have had a prepare of the first delegate */

inline select_acceptor(excluded) {
	if
	:: !CONTAINS(excluded, 0) -> a = 0
	:: !CONTAINS(excluded, 1) -> a = 1
	:: !CONTAINS(excluded, 2) -> a = 2
	:: !CONTAINS(excluded, 3) -> a = 3
	fi
}

#if defined(NO_RESERVATION)
#define IS_ADMITTED(a, sender) true
#elif defined(ARRIVAL_ORDER)
#define IS_ADMITTED(a, sender) (holder[a] == NOBODY || holder[a] == sender)
#else
#define IS_ADMITTED(a, sender) (holder[a] == NOBODY || holder[a] >= sender)
#endif

#ifdef RESERVE_ONLY_IF_GRANTED
#define TAKES_RESERVATION(a) (ballot > floor[a])
#else
#define TAKES_RESERVATION(a) true
#endif

inline handle_prepare(sender) {
	if
	:: IS_ADMITTED(a, sender) ->
		holder[a] = (TAKES_RESERVATION(a) -> sender : holder[a]);
		granted = granted | (ballot > floor[a]) << a;
		floor[a] = MAX(floor[a], ballot)
	:: else
	fi;
	asked = asked | 1 << a
}

inline handle_accept() {
	granted = granted | (ballot >= floor[a]) << a;
	floor[a] = MAX(floor[a], ballot);
	asked = asked | 1 << a
}

/* A proposer ignores the replies after those that rule out a quorum. */
#define IS_REJECTED (SIZE(asked & ~granted) > ACCEPTOR_COUNT - QUORUM)

active proctype run_first_delegate() {
	byte a, ballot, known_floor, asked, granted, ballot_count;
	bit is_accepting, is_awaited;
	do
	:: atomic {
		asked == 0 && !is_accepting ->
		ballot_count++;
		assert(ballot_count <= MAX_BALLOT_COUNT);
		ballot = (known_floor + 1) | 1;
		highest_ballot = MAX(highest_ballot, ballot);
		select_acceptor(0); handle_prepare(FIRST);
		known_floor = MAX(known_floor, floor[a]); reached = reached | 1 << a; a = 0
	}
	:: atomic {
		(asked != 0 || is_accepting) && asked != ALL_ACCEPTORS ->
		select_acceptor(asked);
		is_awaited = !IS_REJECTED;
		if
		:: is_accepting -> handle_accept()
		:: else -> handle_prepare(FIRST); reached = reached | 1 << a
		fi;
		known_floor = (is_awaited -> MAX(known_floor, floor[a]) : known_floor);
		a = 0; is_awaited = 0
	}
	:: atomic { asked == ALL_ACCEPTORS && IS_REJECTED -> asked = 0; granted = 0; is_accepting = 0 }
	:: atomic { asked == ALL_ACCEPTORS && !IS_REJECTED && !is_accepting -> asked = 0; granted = 0; is_accepting = 1 }
	:: asked == ALL_ACCEPTORS && !IS_REJECTED && is_accepting -> break
	od
}

/* One process stands for all rivals: it may abandon a ballot at any step. */
active proctype run_rivals() {
	byte a, ballot, asked, granted, ballot_count;
	bit is_accepting, is_committing, is_late;
	do
	:: atomic {
		ballot_count < RIVAL_BALLOT_COUNT ->
		ballot_count++; ballot = (highest_ballot | 1) + 1; highest_ballot = ballot;
		asked = 0; granted = 0; is_accepting = 0; is_committing = 0; is_late = reached == ALL_ACCEPTORS
	}
	:: atomic {
		ballot != 0 && asked != ALL_ACCEPTORS ->
		select_acceptor(asked);
		if
		:: is_committing ->
			floor[a] = MAX(floor[a], ballot); asked = asked | 1 << a;
#ifdef RELEASE_BY_ANY_COMMIT
			holder[a] = NOBODY
#else
			holder[a] = (holder[a] == RIVAL -> NOBODY : holder[a])
#endif
		:: is_accepting && !is_committing -> handle_accept()
		:: else -> handle_prepare(RIVAL)
		fi;
		a = 0
	}
	:: atomic {
		SIZE(granted) >= QUORUM ->
		assert(!is_accepting || !is_late);
		is_committing = is_accepting; is_accepting = 1; asked = 0; granted = 0
	}
	od
}
