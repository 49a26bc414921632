/*
 * The check of a holder outside the primary groups (internal/redundancy/repair: holdings.go, latercommits.go).
 *
 * register.pml shows that the chosen states form one sequence, and lost_write.pml that a commit which two members
 * of a group have ends a write for good. This model follows that sequence. Ballot 1 hands off a stripe to the
 * holder, and ballot END_BALLOT ends its write, if that ballot is chosen. No notice reaches the holder. Each voter
 * commits at any time, may accept a proposal that is never chosen, may be silent, and may return to an older or
 * empty disk. Member 0 of each group lies, and the liars agree.
 *
 * Assertions:
 *   1. The holder erases only after a chosen state has ended its write.
 *   2. It erases in a check during which the honest members of one group answer, and have committed that end.
 *
 * seeded-bug: BELIEVE_ONE_MEMBER one report of a commit suffices
 * seeded-bug: COUNT_ACROSS_GROUPS the two reports may come from different groups
 * seeded-bug: BELIEVE_OLDER_STATE a witnessed state without the write suffices, whatever its ballot
 * seeded-bug: BELIEVE_ACCEPTED a voter also reports a proposal that it has only accepted
 * seeded-bug: ERASE_ON_DIGEST a witnessed difference of the digests erases
 * seeded-bug: TRUST_EQUAL_DIGEST one equal digest ends the check
 */

#define GROUP_COUNT 2
#define MEMBER_COUNT 3
#define VOTER_COUNT (GROUP_COUNT * MEMBER_COUNT)
#define END_BALLOT 3
#define NO_REPORT 255

#define isLiar(voter) ((voter) % MEMBER_COUNT == 0)
#define hasWrite(ballot) ((ballot) >= 1 && (ballot) < END_BALLOT)

#if defined(BELIEVE_ONE_MEMBER)
#define areWitnesses(a, b) true
#elif defined(COUNT_ACROSS_GROUPS)
#define areWitnesses(a, b) ((a) != (b))
#else
#define areWitnesses(a, b) ((a) != (b) && (a) / MEMBER_COUNT == (b) / MEMBER_COUNT)
#endif

#ifdef BELIEVE_OLDER_STATE
#define isLater(ballot) true
#else
#define isLater(ballot) ((ballot) > holder_ballot)
#endif

byte chosen = 1, holder_ballot = 1;
bit is_erased;
/* These belong to one check. */
byte committed[VOTER_COUNT], report[VOTER_COUNT];
bit is_silent[VOTER_COUNT];

active proctype holder() {
	byte voter, other, ballot, differing_count[GROUP_COUNT];
	bit is_due, has_equal_digest, must_erase;
	do
	:: !is_erased && chosen < END_BALLOT -> chosen++
	:: !is_erased -> atomic {
		for (voter : 0 .. VOTER_COUNT - 1) {
			select (ballot : 0 .. END_BALLOT);
			if
			:: isLiar(voter) || ballot <= chosen -> committed[voter] = ballot
			:: !isLiar(voter) -> is_silent[voter] = 1
			fi;
			if
			:: is_silent[voter]
			:: !is_silent[voter] && hasWrite(committed[voter]) -> has_equal_digest = 1
			:: else -> differing_count[voter / MEMBER_COUNT]++
			fi
		}
		for (other : 0 .. GROUP_COUNT - 1) {
			is_due = is_due || differing_count[other] >= 2;
			must_erase = must_erase ||
				committed[other * MEMBER_COUNT + 1] == END_BALLOT && committed[other * MEMBER_COUNT + 2] == END_BALLOT;
			differing_count[other] = 0
		}
#ifdef TRUST_EQUAL_DIGEST
		is_due = is_due && !has_equal_digest;
#endif
#ifdef ERASE_ON_DIGEST
		is_erased = is_due;
#endif
		for (voter : 0 .. VOTER_COUNT - 1) {
			if
			:: !is_due || is_silent[voter] -> report[voter] = NO_REPORT
			:: else ->
				if
				:: report[voter] = committed[voter]
				:: isLiar(voter) -> report[voter] = END_BALLOT
#ifdef BELIEVE_ACCEPTED
				:: report[voter] = END_BALLOT
#endif
				fi
			fi;
			committed[voter] = 0; is_silent[voter] = 0
		}
		for (voter : 0 .. VOTER_COUNT - 1) {
			for (other : 0 .. VOTER_COUNT - 1) {
				if
				:: report[voter] != NO_REPORT && report[voter] == report[other] && areWitnesses(voter, other) && isLater(report[voter]) ->
					holder_ballot = report[voter]; is_erased = is_erased || !hasWrite(holder_ballot)
				:: else
				fi
			}
		}
		assert(!is_erased || chosen == END_BALLOT);
		assert(is_erased || !must_erase);
		for (voter : 0 .. VOTER_COUNT - 1) { report[voter] = 0 }
		ballot = 0; is_due = 0; has_equal_digest = 0; must_erase = 0
	}
	od
}
