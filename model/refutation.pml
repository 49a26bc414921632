/*
 * When a catch-up may drop a lone proposal of a revoked key (internal/redundancy/catchup/refutation.go).
 *
 * One group of 5, in which 3 stand for an accept quorum, and 3 donors for 7. Any members accept proposal 1, and
 * then any of 2 and 3, which extend it. Their keys are then revoked, so only two witnesses prove one. Member 0
 * restarts with an empty disk, merges the donors in any order, and asks any subset of the voters about each
 * lone proposal. abstention.pml covers liars, and what follows an abstention.
 *
 * Assertions:
 *   1. If member 0 was in an accept quorum of proposal 1, it then holds that or a later one, or abstains.
 *   2. It does not abstain for one lone proposal if all voters answer.
 *
 * seeded-bug: REFUTE_BY_ITSELF a voter below the ballot of the lone proposal counts against it
 * seeded-bug: NEVER_REFUTE every lone proposal causes an abstention
 */

#define MEMBER_COUNT 5
#define ACCEPT_QUORUM 3
#define DONOR_COUNT 3
#define WITNESS_COUNT 2

byte latest[MEMBER_COUNT], vote_count;
bool has_voted, is_abstaining, has_silent_voter;

#define COUNT(PREDICATE) (PREDICATE(1) + PREDICATE(2) + PREDICATE(3) + PREDICATE(4))
#define ANSWERS(m) (m == donor || (answering >> (m - 1)) & 1)
#define HOLDS(m) (ANSWERS(m) && latest[m] == latest[donor])
#define HAS_PROPOSAL(m) (latest[m] > 0)
#if defined(REFUTE_BY_ITSELF)
#define IS_EXCLUDED(m) (m != donor && ANSWERS(m) && latest[m] < latest[donor])
#elif defined(NEVER_REFUTE)
#define IS_EXCLUDED(m) 0
#else
#define IS_EXCLUDED(m) (m != donor && ANSWERS(m) && latest[m] <= latest[0])
#endif

active proctype run_catch_up() {
	byte member, donor, donors, donor_count, answering;
	for (member : 0 .. MEMBER_COUNT - 1) {
		if
		:: latest[member] = 1; vote_count++; has_voted = has_voted || member == 0
		:: skip
		fi;
		if :: latest[member] = 2 :: latest[member] = 3 :: skip fi
	}
	latest[0] = 0;
	do
	:: donor_count < DONOR_COUNT ->
		select(donor : 1 .. 4); select(answering : 0 .. 15);
		!((donors >> donor) & 1);
		donors = donors | 1 << donor; donor_count++; has_silent_voter = has_silent_voter || answering != 15;
		if
		:: latest[donor] <= latest[0]
		:: latest[donor] > latest[0] && COUNT(HOLDS) >= WITNESS_COUNT -> latest[0] = latest[donor]
		:: else -> is_abstaining = is_abstaining || MEMBER_COUNT - COUNT(IS_EXCLUDED) >= ACCEPT_QUORUM
		fi;
		donor = 0; answering = 0
	:: else -> break
	od;
	assert(!has_voted || vote_count < ACCEPT_QUORUM || latest[0] > 0 || is_abstaining);
	assert(COUNT(HAS_PROPOSAL) > 1 || has_silent_voter || !is_abstaining)
}
