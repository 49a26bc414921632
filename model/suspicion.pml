/*
 * The choice of a suspect in a stalled group (internal/core/membership/suspicion.go).
 *
 * The group has 7 members, of which 5 form an active epoch and 3 start an
 * attempt. One lies: each honest member reads any vote from it, in each step.
 * In one tick every honest member steps, and reads the current honest votes.
 *
 * With STALLED, no epoch serves, and the members start with any stall times.
 *  1. Before the deadline, all honest members are in the attempt that excludes
 *     the liar at the end of one tick, so that they can form an epoch.
 * With RESTARTS, the liar also claims restarts to any members (restarts.go). Until
 * their first suspect, they charge their stall time to it, and then request its attempt.
 * Otherwise an epoch without the liar serves, and one honest member at a time
 * is outside it. That member may be ahead of the others.
 *  2. No member of the epoch leaves attempt 0.
 *  3. A member that was ahead is in attempt 0 after its next step.
 *
 * configuration: -DSTALLED
 * configuration: -DSTALLED -DRESTARTS
 * configuration: -DSERVING
 * seeded-bug: RESTART_WITH_ATTEMPT -DSTALLED a member forgets its request when its attempt changes
 * seeded-bug: TIME_OUT_ALONE -DSTALLED a member counts stall time in an attempt that few have reached
 * seeded-bug: UNCHARGED_RESTARTS -DSTALLED -DRESTARTS a restart excuses a stall at no member's expense
 * seeded-bug: SMALL_QUORUM -DSERVING the members outside an epoch suffice for an attempt
 * seeded-bug: KEEP_REQUEST -DSERVING a member that has returned keeps its request
 * seeded-bug: NEVER_FALL -DSERVING a member stays in an attempt that only it has reached
 */

#define HONEST_COUNT 6
#define ACTIVE_COUNT 5
#ifdef SMALL_QUORUM
#define QUORUM 2
#else
#define QUORUM 3
#endif
#define LIAR_ATTEMPT 2
#define LAST_ATTEMPT 3
#define FIRST_TIMEOUT 8
#define TIMEOUT 3
#define DEADLINE (FIRST_TIMEOUT + TIMEOUT + 3)

#define MAX(a, b) ((a) > (b) -> (a) : (b))
#define VOTE(member) MAX(attempt[member], request[member])

byte attempt[HONEST_COUNT], request[HONEST_COUNT], stall_time[HONEST_COUNT];
byte self, outsider = HONEST_COUNT, tick, liar_vote;
bit sees_restarts[HONEST_COUNT];
hidden byte other, count, highest;

inline count_votes(least) {
	count = (liar_vote >= least);
	for (other : 0 .. HONEST_COUNT - 1) {
		count = count + (VOTE(other) >= least)
	}
}

inline step_member(is_serving) {
	highest = LAST_ATTEMPT;
	do
	:: count_votes(highest);
		if
		:: count >= QUORUM -> break
		:: else -> highest--
		fi
	od;
#ifdef NEVER_FALL
	highest = MAX(highest, attempt[self]);
#endif
	if
	:: highest != attempt[self] ->
		attempt[self] = highest;
		stall_time[self] = 0;
#ifdef RESTART_WITH_ATTEMPT
		request[self] = 0
#endif
	:: else
	fi;
	count_votes(attempt[self]);
#ifdef TIME_OUT_ALONE
	count = ACTIVE_COUNT;
#endif
	if
	:: is_serving ->
#ifndef KEEP_REQUEST
		request[self] = 0;
#endif
		stall_time[self] = 0
	:: !(is_serving) && request[self] <= attempt[self] && count >= ACTIVE_COUNT && attempt[self] < LAST_ATTEMPT ->
		stall_time[self]++;
#ifdef UNCHARGED_RESTARTS
		stall_time[self] = (sees_restarts[self] && attempt[self] == 0 -> 0 : stall_time[self]);
#endif
		if
		:: stall_time[self] >= (attempt[self] == 0 -> FIRST_TIMEOUT : TIMEOUT) ->
			request[self] = (sees_restarts[self] && attempt[self] == 0 -> LIAR_ATTEMPT : attempt[self] + 1)
		:: else
		fi
	:: else
	fi;
	liar_vote = 0
}

active proctype group() {
#ifdef STALLED
	for (self : 0 .. HONEST_COUNT - 1) {
		if
		:: stall_time[self] = 0
		:: stall_time[self] = FIRST_TIMEOUT - 1
#ifdef RESTARTS
		:: sees_restarts[self] = 1
#else
		:: stall_time[self] = FIRST_TIMEOUT / 2
#endif
		fi
	}
	do
	:: for (self : 0 .. HONEST_COUNT - 1) {
			atomic {
				select (liar_vote : 0 .. LAST_ATTEMPT);
				d_step { step_member(false); skip }
			}
		}
		skip;
		d_step {
			count = 0;
			for (other : 0 .. HONEST_COUNT - 1) {
				count = count + (attempt[other] == LIAR_ATTEMPT)
			}
			tick = (count == HONEST_COUNT -> 0 : tick + 1)
		}
		assert(tick < DEADLINE);
		if
		:: tick == 0 -> break
		:: else
		fi
	od
#else
	outsider = 0;
	select (tick : 0 .. LAST_ATTEMPT);
	attempt[0] = tick;
	self = 0;
	d_step { step_member(false); assert(attempt[0] == 0) }
	do
	:: for (self : 0 .. HONEST_COUNT - 1) {
			atomic {
				select (liar_vote : 0 .. LAST_ATTEMPT);
				d_step { step_member(self != outsider); assert(attempt[self] == 0) }
			}
		}
		/* The epoch of all honest members serves for a tick before another one leaves. */
		if
		:: outsider == HONEST_COUNT -> select (outsider : 0 .. HONEST_COUNT)
		:: outsider = HONEST_COUNT
		:: skip
		fi
	od
#endif
}
