/*
 * No protocol lets any two of the 4 groups answer a read at every step of a write.
 *
 * This model describes no code. It searches all protocols: a write changes the state of one group
 * at a time, in any order and in up to STEP_COUNT steps each. After each step the writer may die
 * and the halves {0, 1} and {2, 3} may be partitioned. A reader in one half sees only that half,
 * and cannot tell the partition from the loss of the other. Its answer is therefore any function of
 * that half's state, and the search tries each one. A protocol is valid if:
 *
 *   - each half returns the old value before the write, and the new one after its acknowledgement,
 *     because any 8 surviving shares return an acknowledged write;
 *   - the halves never return different values at one step, because a read of the new value in one
 *     could precede a read of the old value in the other.
 *
 * Assertion: each valid protocol has a step at which a half refuses.
 *
 * seeded-bug: NOT_LINEARIZABLE no bug: if a later read may return the older value, none is refused
 * seeded-bug: SHARED_GROUP no bug: if the two read quorums share a group, none is refused
 */

#define GROUP_COUNT 4
#define STEP_COUNT 6

mtype = { OLD, NEW, REFUSED };
mtype answers[2] = OLD;
byte step_counts[GROUP_COUNT];
bool has_refused;

#ifdef SHARED_GROUP
#define OBSERVES(half, group) (group / 2 == half || group == 0)
#else
#define OBSERVES(half, group) (group / 2 == half)
#endif
#ifdef NOT_LINEARIZABLE
#define IS_VALID true
#else
#define IS_VALID (answers[0] == answers[1] || answers[0] == REFUSED || answers[1] == REFUSED)
#endif

inline select_answer(half, group) {
	if
	:: OBSERVES(half, group) -> if :: answers[half] = OLD :: answers[half] = NEW :: answers[half] = REFUSED fi
	:: else
	fi;
	has_refused = has_refused || answers[half] == REFUSED
}

active proctype run_write() {
	byte group;
	do
	:: atomic {
		IS_VALID ->
		select(group : 0 .. GROUP_COUNT - 1);
		if
		:: step_counts[group] < STEP_COUNT -> step_counts[group]++; select_answer(0, group); select_answer(1, group)
		:: else
		fi;
		group = 0
	}
	:: answers[0] == NEW && answers[1] == NEW -> assert(has_refused); break   /* The write may be acknowledged. */
	od
}
