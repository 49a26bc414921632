/*
 * A catch-up that can neither confirm nor refute a proposal of a revoked key (internal/core/register/abstention.go).
 *
 * A group has 5 members, of which member 0 lies and has a revoked key. Quorums of 4 (write and promise) and
 * 3 (read) stand for the nested ones. A client makes the first proposal, and its key is revoked too, so only
 * two witnesses prove either that or the liar's forged one. Any honest member may restart with an empty disk,
 * any number of times. Any donor may be silent, but not so many that no holder of a vote answers.
 * A member may also replace its vote by a later proposal of that key, which no other member reports.
 * Then a valid client runs a ballot, whose commit ends the abstentions.
 *
 * Assertions:
 *   1. No honest member accepts the forged proposal, and no ballot extends it.
 *   2. Once a write quorum has accepted the first proposal, no read quorum lacks it, and the ballot extends it.
 *   3. The honest members are a quorum of the ballot, if a read quorum of them neither abstains nor has an unproved proposal.
 *
 * seeded-bug: KEEP_UNCONFIRMED a catch-up keeps the proposal as a vote
 * seeded-bug: DROP_UNCONFIRMED a catch-up drops the proposal
 * seeded-bug: ABSTAINER_IS_WITNESS an abstaining donor and the liar are two witnesses
 * seeded-bug: ABSTENTION_IS_NOT_DONATED a catch-up ignores an abstaining donor
 * seeded-bug: ABSTAINER_ANSWERS_READS an abstainer counts toward a read quorum
 * seeded-bug: NO_INFORMED_QUORUM a ballot counts abstainers without a read quorum of other promises
 * seeded-bug: UNPROVED_IS_INFORMED a promise with an unproved proposal counts toward that read quorum
 * seeded-bug: UNPROVED_NEVER_PROMISES such promises block the ballot
 * seeded-bug: ABSTAINER_NEVER_PROMISES abstainers block the ballot that would end their abstention
 */

#define MEMBER_COUNT 5
#define WRITE_QUORUM 4
#define READ_QUORUM 3
#define WITNESS_COUNT 2
#define LIAR 0

/* A proposal is named by its ballot. Ballot 0 is the chosen initial state. */
#define FIRST 1
#define FORGED 2
#define SCATTERED 3

byte latest[MEMBER_COUNT], unconfirmed[MEMBER_COUNT];
bool has_voted[MEMBER_COUNT];   /* for FIRST, in the present epoch */
bool is_first_replicated, is_second_chosen;
hidden byte i, p;

#define COUNT(PREDICATE, b) (PREDICATE(0, b) + PREDICATE(1, b) + PREDICATE(2, b) + PREDICATE(3, b) + PREDICATE(4, b))
#define IS_SELECTED(m) ((selected >> (m)) & 1)
#define HAS_VOTED(m, b) has_voted[m]
#define REPORT(m) (m == LIAR -> claim : latest[m])
#define IS_INFORMED(m) (m == LIAR || unconfirmed[m] == 0)

/* Catch-up of member `restarted` from the selected donors: claims.go, refutation.go */

#define IS_DONOR(m) (IS_SELECTED(m) && m != restarted)
#ifdef ABSTAINER_IS_WITNESS
#define WITNESSES(m, b) (IS_DONOR(m) && (REPORT(m) == b || unconfirmed[m] == b))
#else
#define WITNESSES(m, b) (IS_DONOR(m) && REPORT(m) == b)
#endif
#ifdef ABSTENTION_IS_NOT_DONATED
#define DONATES(m, b) (IS_DONOR(m) && REPORT(m) == b)
#else
#define DONATES(m, b) (IS_DONOR(m) && (REPORT(m) == b || unconfirmed[m] == b))
#endif
#define IS_WITNESSED(b) (b != SCATTERED && COUNT(WITNESSES, b) >= WITNESS_COUNT)
#define IS_ANY_DONOR(m, b) IS_DONOR(m)

inline restart_member() {
	latest[restarted] = 0; unconfirmed[restarted] = 0;
	for (p : FIRST .. SCATTERED) {
		if
		:: IS_WITNESSED(p) -> latest[restarted] = p
#if defined(KEEP_UNCONFIRMED)
		:: !IS_WITNESSED(p) && COUNT(DONATES, p) > 0 -> latest[restarted] = p
#elif !defined(DROP_UNCONFIRMED)
		:: !IS_WITNESSED(p) && COUNT(DONATES, p) > 0 -> unconfirmed[restarted] = p
#endif
		:: else
		fi
	}
	for (i : 0 .. MEMBER_COUNT - 1) { has_voted[i] = false }
	skip
}

/* A read and a ballot see the selected members at one instant; register.pml checks them over time. */

#ifdef ABSTAINER_ANSWERS_READS
#define PERMITS_INITIAL_STATE(m, b) (m == LIAR || latest[m] == 0)
#else
#define PERMITS_INITIAL_STATE(m, b) (m == LIAR || latest[m] == 0 && IS_INFORMED(m))
#endif
#define REPORTS(m, b) (IS_SELECTED(m) && IS_INFORMED(m) && REPORT(m) == b)
#define ADOPTED (COUNT(REPORTS, FORGED) >= WITNESS_COUNT -> FORGED : (COUNT(REPORTS, FIRST) >= WITNESS_COUNT -> FIRST : 0))
#ifdef UNPROVED_IS_INFORMED
#define IS_INFORMED_PROMISE(m, b) (IS_SELECTED(m) && IS_INFORMED(m))
#else
#define IS_INFORMED_PROMISE(m, b) (IS_SELECTED(m) && IS_INFORMED(m) && REPORT(m) <= b)
#endif
#if defined(ABSTAINER_NEVER_PROMISES)
#define IS_PROMISE(m, b) (IS_SELECTED(m) && IS_INFORMED(m))
#elif defined(UNPROVED_NEVER_PROMISES)
#define IS_PROMISE(m, b) (IS_SELECTED(m) && (!IS_INFORMED(m) || REPORT(m) <= b))
#else
#define IS_PROMISE(m, b) IS_SELECTED(m)
#endif
#ifdef NO_INFORMED_QUORUM
#define HAS_QUORUM(b) (COUNT(IS_PROMISE, b) >= WRITE_QUORUM)
#else
#define HAS_QUORUM(b) (COUNT(IS_PROMISE, b) >= WRITE_QUORUM && COUNT(IS_INFORMED_PROMISE, b) >= READ_QUORUM)
#endif

#define HONEST_MEMBERS 30

inline run_ballot() {
	assert(ADOPTED != FORGED && (!is_first_replicated || ADOPTED == FIRST));
	is_second_chosen = true
}

inline check_invariants() {
	for (i : LIAR + 1 .. MEMBER_COUNT - 1) { assert(latest[i] != FORGED) }
	assert(!is_first_replicated || COUNT(PERMITS_INITIAL_STATE, 0) < READ_QUORUM);
	selected = HONEST_MEMBERS;
	assert(COUNT(IS_INFORMED_PROMISE, ADOPTED) < READ_QUORUM || HAS_QUORUM(ADOPTED))
}

active proctype run_group() {
	byte restarted, selected, claim;
	do
	:: atomic {
		!is_second_chosen ->
		select(restarted : 0 .. MEMBER_COUNT - 1); select(selected : 0 .. 31); select(claim : 0 .. FORGED);
		if
		:: d_step { latest[restarted] <= FIRST && unconfirmed[restarted] <= FIRST ->
			latest[restarted] = FIRST; has_voted[restarted] = true;
			is_first_replicated = is_first_replicated || COUNT(HAS_VOTED, 0) >= WRITE_QUORUM }
		:: d_step { restarted != LIAR -> latest[restarted] = SCATTERED }
		/* 3 donors include an honest voter of each write quorum. */
		:: d_step { restarted != LIAR && COUNT(IS_ANY_DONOR, 0) >= READ_QUORUM -> restart_member() }
		:: d_step { HAS_QUORUM(ADOPTED) -> run_ballot() }
		fi;
		d_step { if :: !is_second_chosen -> check_invariants() :: else fi; restarted = 0; selected = 0; claim = 0 }
	}
	od
}
