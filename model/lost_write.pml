/*
 * An unfinished write that loses its items (internal/core/register: predecessors.go, verification.go, omission.go,
 * finished_writes.go).
 *
 * Ballot 1 replaces an acknowledged old write by a new one: a put under a version limit of 1, or with
 * WITH_REFRESH a refresh. Ballots 2 and 3 add no write. Each may miss one group in its prepare and one in its
 * item check, and may skip the check of a finished write, as the ballot of a client's command does.
 * Every accept and commit may be delayed without limit, or lost. A group is one node. Up to 3 groups
 * return from a snapshot that precedes ballot 1, or for a refresh with an empty disk, two of them together. A group
 * erases its stripe of one write once it has committed a state without it, and holds its stripe of the other.
 *
 * One member of group 0 lies. It makes a lost stripe look decodable, and reports a commit that does not exist.
 * late_write.pml has the epochs that bind an accept to its evidence.
 *
 * Assertions:
 *   1. A ballot ends the old write, or reports the new one as saved, only if the new one had 2 stripes at its check,
 *      or was committed before. For a refresh it also suffices that the old one has fewer.
 *   2. A ballot that finds the new write lost still finds the old one in its state, unless the new one was committed.
 *   3. Once a read has returned the put, no ballot makes the old write the latest.
 *   4. A ballot gives up a new write of 2 stripes only for an old one that keeps 2, whatever commits still arrive.
 *   5. A ballot proposes a state if all groups answer. For a put it also does so without one, unless that
 *      group can still rule out that the put is chosen.
 *   6. No ballot revokes a write that was acknowledged before its prepare, while that has 2 stripes. An acknowledged
 *      put always stays the latest, and keeps its items.
 *   7. A state stops naming the old write only if that has fewer than 2 stripes, or if the new one was as durable as
 *      an acknowledged write: it had 2 stripes while 3 groups had its commit.
 *   8. A commit is undone, so that the old write returns, only if the new one has fewer than 2 stripes.
 *   9. The old write does return if the check shows 2 of its stripes, and rules out 2 of the new one.
 *
 * configuration:
 * configuration: -DWITH_REFRESH
 * seeded-bug: ABORT_UNVERIFIED a ballot fails if it can neither verify nor omit the write
 * seeded-bug: COMMIT_UNVERIFIED a ballot commits a write that it must adopt without its predecessor
 * seeded-bug: COMMIT_UNVERIFIED -DWITH_REFRESH the same, for a refresh
 * seeded-bug: BELIEVE_ITEM_REPORT a stripe counts although it needs the report of one member
 * seeded-bug: BELIEVE_ITEM_REPORT -DWITH_REFRESH the same, for a refresh
 * seeded-bug: BELIEVE_ONE_COMMIT the report of a commit needs no second member
 * seeded-bug: DROP_VERIFIED_PREDECESSOR a ballot that verifies the write removes the predecessor before its own commit
 * seeded-bug: OMIT_COPIES a ballot omits a lost put that only one group holds as its own vote
 * seeded-bug: SILENCE_IS_LOSS a put counts as lost although a holder has not answered
 * seeded-bug: SILENCE_IS_LOSS -DWITH_REFRESH the same, for a refresh
 * seeded-bug: COUNT_ERASABLE_SOURCE -DWITH_REFRESH the source of a refresh counts in groups that may still erase it
 * seeded-bug: IGNORE_COMMITS a ballot checks a write whose commit has witnesses
 * seeded-bug: COMMIT_IS_PROVEN a write is proven by its commits alone
 * seeded-bug: COMMIT_IS_PROVEN -DWITH_REFRESH the same, for a refresh
 * seeded-bug: ONE_COMMIT_IS_PROVEN a write with items is proven by the commit of one group
 * seeded-bug: RESTORE_UNVERIFIED the old write returns although the committed one may have 2 stripes
 * seeded-bug: NEVER_RESTORE no ballot checks a finished write
 * seeded-bug: MARK_FINISHED a finished put is marked as lost
 */

#define GROUP_COUNT 4
#define BALLOT_COUNT 3
#define WRITE_QUORUM 3
#define READABLE_STRIPE_COUNT 2
#define ROLLBACK_COUNT 3

/* A set of groups is a bit mask. */
#define ALL_GROUPS 15
#define LYING_GROUPS 1
#define COUNT(set) (((set) & 1) + ((set) >> 1 & 1) + ((set) >> 2 & 1) + ((set) >> 3 & 1))
#define CONTAINS(set, group) ((set) >> (group) & 1)
#define IS_READABLE(set) (COUNT(set) >= READABLE_STRIPE_COUNT)

/*
 * The states. UNFINISHED and FINISHED name the old write, but their commit ends it. PROVEN does not name it.
 * UNVERIFIED and RESTORED keep both, and LOST only the old. From FINISHED on, a ballot has seen a commit.
 */
#define NO_STATE 0
#define OLD 1
#define UNFINISHED 2
#define UNVERIFIED 3
#define LOST 4
#define FINISHED 5
#define PROVEN 6
#define RESTORED 7
#define ENDS_OLD(state) ((state) == UNFINISHED || (state) == FINISHED || (state) == PROVEN)
#define ENDS_NEW(ballot) ((ballot) > 0 && (states[ballot] == OLD || states[ballot] == LOST))

byte states[BALLOT_COUNT + 1], voters[BALLOT_COUNT + 1];
/* The ballots of each group. Ballot 0 is the commit of the old write. */
byte accepted[GROUP_COUNT], committed[GROUP_COUNT], promised[GROUP_COUNT];
byte old_holders = ALL_GROUPS, new_holders = ALL_GROUPS;
/* The groups that have rolled back and not caught up, and those whose accepted proposal is a copy. */
byte recovering, copiers;
byte rollback_count, last_ballot = 1;
bool was_read, was_committed, was_acknowledged, was_durable;

/* Temporaries of one d_step. */
hidden byte loop_index, adopted, reporters, committers, present, possible, source_present, source_possible, next_state;

#define IS_CHOSEN(ballot) (COUNT(voters[ballot]) >= WRITE_QUORUM)
#define MAX(a, b) ((a) > (b) -> (a) : (b))
#define HIGHEST(ballots) MAX(MAX(ballots[0], ballots[1]), MAX(ballots[2], ballots[3]))
#define HAS_COMMITTED_NEW(group) ENDS_OLD(states[committed[group]])
#define NEW_COMMITTERS \
	(HAS_COMMITTED_NEW(0) | HAS_COMMITTED_NEW(1) << 1 | HAS_COMMITTED_NEW(2) << 2 | HAS_COMMITTED_NEW(3) << 3)

/* Only the rules of a put depend on copiers and was_read. */
#ifdef WITH_REFRESH
#define IS_PUT false
#else
#define IS_PUT true
#endif

inline accept_ballot(group, ballot) {
	accepted[group] = ballot;
	promised[group] = ballot;
	copiers = copiers & ~(1 << group);
	voters[ballot] = voters[ballot] | 1 << group;
	voters[ballot] = (IS_CHOSEN(ballot) -> ALL_GROUPS : voters[ballot]);
	was_read = was_read || IS_PUT && IS_CHOSEN(ballot) && ENDS_OLD(states[ballot]) && IS_READABLE(new_holders)
}

inline commit_ballot(group, ballot) {
	committed[group] = ballot;
	accepted[group] = MAX(accepted[group], ballot);
	was_committed = was_committed || HAS_COMMITTED_NEW(group);
	was_acknowledged = was_acknowledged || ballot == 1 && last_ballot == 1 && COUNT(NEW_COMMITTERS) >= WRITE_QUORUM;
	old_holders = old_holders & ~(HAS_COMMITTED_NEW(group) << group & new_holders);
	new_holders = new_holders & ~(ENDS_NEW(ballot) << group & old_holders)
}

/* The next generation voids a vote that has not been counted in a write quorum. restart.pml has the protocol. */
inline roll_back(group, has_snapshot) {
	rollback_count++;
	recovering = recovering | 1 << group;
	accepted[group] = 0;
	committed[group] = 0;
	new_holders = new_holders & ~(1 << group);
	old_holders = old_holders & ~(1 << group) | has_snapshot << group;
	for (loop_index : 1 .. BALLOT_COUNT) {
		voters[loop_index] = voters[loop_index] & ~(!IS_CHOSEN(loop_index) << group)
	};
	loop_index = 0
}

#define MAY_ACCEPT(group, ballot) \
	(states[ballot] != NO_STATE && !CONTAINS(recovering, group) && promised[group] <= ballot && accepted[group] < ballot)
#define MAY_COMMIT(group, ballot) (IS_CHOSEN(ballot) && !CONTAINS(recovering, group) && committed[group] < ballot)
/* Groups 1 to 3 are symmetric, so they roll back in the order of their indexes. */
#define MAY_ROLL_BACK(group) (rollback_count < ROLLBACK_COUNT && COUNT(recovering) < 2 && \
	CONTAINS(new_holders, group) && (group < 2 || !CONTAINS(new_holders, group - 1)))

/* No assertion depends on a step after the last ballot. */
proctype run_group(byte group) provided (last_ballot < BALLOT_COUNT) {
	do
	:: d_step { MAY_ACCEPT(group, 1) -> accept_ballot(group, 1) }
	:: d_step { MAY_ACCEPT(group, 2) -> accept_ballot(group, 2) }
	:: d_step { MAY_COMMIT(group, 1) -> commit_ballot(group, 1) }
	:: d_step { MAY_COMMIT(group, 2) -> commit_ballot(group, 2) }
	:: d_step { MAY_ROLL_BACK(group) -> roll_back(group, true) }
	:: d_step { !IS_PUT && MAY_ROLL_BACK(group) -> roll_back(group, false) }
	:: d_step {
		CONTAINS(recovering, group) ->
		committed[group] = HIGHEST(committed);
		accepted[group] = HIGHEST(accepted);
		copiers = copiers | IS_PUT << group;
		recovering = recovering & ~(1 << group)
	}
	od
}

/* The stripes that the reports of answering prove, and those that they do not rule out. */
#ifdef BELIEVE_ITEM_REPORT
#define PRESENT(holders) (answering & ((holders) | claims_item * LYING_GROUPS))
#else
#define PRESENT(holders) (answering & (holders))
#endif
#ifdef SILENCE_IS_LOSS
#define POSSIBLE(holders) (answering & (holders))
#else
#define POSSIBLE(holders) (ALL_GROUPS & ~answering | (holders))
#endif
/* The liar can also keep a lost stripe from being ruled out, which only a further stripe then outweighs. */
#define CLAIMED(holders) (POSSIBLE(holders) | claims_item * LYING_GROUPS)

#if defined(BELIEVE_ONE_COMMIT)
#define IS_WITNESSED (committers != 0 || CONTAINS(promisers, 0))
#elif defined(IGNORE_COMMITS)
#define IS_WITNESSED false
#else
#define IS_WITNESSED (committers != 0)
#endif
#ifdef OMIT_COPIES
#define POSSIBLE_VOTERS (reporters & ~copiers)
#else
#define POSSIBLE_VOTERS reporters
#endif

inline decide_put() {
	if
	:: COUNT(promisers & ~POSSIBLE_VOTERS) >= WRITE_QUORUM -> next_state = OLD
	:: else ->
		if
		:: COUNT(ALL_GROUPS & ~POSSIBLE_VOTERS) >= WRITE_QUORUM -> assert(promisers != ALL_GROUPS)
		:: else ->
#ifdef ABORT_UNVERIFIED
			assert(false);
#endif
			next_state = (IS_READABLE(possible) -> UNVERIFIED : LOST);
			assert(next_state != LOST || !IS_READABLE(new_holders))
		fi
	fi;
	assert(next_state != OLD || !was_read)
}

inline decide_refresh() {
#ifdef COUNT_ERASABLE_SOURCE
	source_present = PRESENT(old_holders);
#else
	source_present = PRESENT(old_holders) & ~possible;
#endif
	source_possible = CLAIMED(old_holders);
	if
	:: !IS_READABLE(possible) || IS_READABLE(source_present) ->
		next_state = OLD;
		assert(!IS_READABLE(new_holders) || IS_READABLE(old_holders & ~new_holders))
	:: else ->
		if
		:: !IS_READABLE(source_possible) -> next_state = UNFINISHED; assert(!IS_READABLE(old_holders))
		/* The state stays undecided. Each write then has at most one stripe that the ballot can rely on. */
		:: else -> assert(answering != ALL_GROUPS || claims_item)
		fi
	fi
}

/* The promises report the items of their groups, or else the check does. The liar's single commit makes its group no witness. */
#if defined(COMMIT_IS_PROVEN)
#define IS_PROVEN (COUNT(committers) >= WRITE_QUORUM)
#elif defined(ONE_COMMIT_IS_PROVEN)
#define IS_PROVEN (committers != 0 && IS_READABLE(promisers & new_holders))
#else
#define IS_PROVEN \
	(COUNT(committers) >= WRITE_QUORUM && (IS_READABLE(promisers & new_holders) || !skips_check && IS_READABLE(present)))
#endif
#if defined(RESTORE_UNVERIFIED)
#define MAY_RESTORE true
#elif defined(NEVER_RESTORE)
#define MAY_RESTORE false
#else
#define MAY_RESTORE !IS_READABLE(possible)
#endif
#ifdef MARK_FINISHED
#define RESTORED_PUT LOST
#else
#define RESTORED_PUT RESTORED
#endif

inline decide_finished_write() {
	source_present = PRESENT(old_holders);
	source_possible = CLAIMED(old_holders);
	next_state = (states[adopted] == RESTORED -> RESTORED : FINISHED);
	if
	:: next_state == FINISHED && IS_PROVEN -> next_state = PROVEN
	:: else ->
		if
		:: next_state == FINISHED && skips_check
		:: else ->
			if
			:: IS_READABLE(present) -> next_state = FINISHED
			:: !IS_READABLE(present) && next_state == FINISHED && MAY_RESTORE ->
				if
				:: !IS_READABLE(source_possible) -> next_state = PROVEN
				:: IS_READABLE(source_possible) && IS_PUT -> next_state = RESTORED_PUT
				:: IS_READABLE(answering & source_possible) && !IS_PUT -> next_state = OLD
				:: else
				fi
			:: else
			fi;
			assert(!ENDS_OLD(next_state) || IS_READABLE(possible) || !IS_READABLE(source_present))
		fi
	fi;
	assert(next_state != PROVEN || was_durable || !IS_READABLE(old_holders));
	assert(ENDS_OLD(next_state) || !IS_READABLE(new_holders))
}

inline run_ballot() {
	last_ballot++;
	adopted = 0; reporters = 0; committers = promisers & NEW_COMMITTERS; next_state = NO_STATE;
	for (loop_index : 0 .. GROUP_COUNT - 1) {
		if
		:: CONTAINS(promisers, loop_index) ->
			promised[loop_index] = last_ballot;
			adopted = MAX(adopted, accepted[loop_index]);
			reporters = reporters | (states[accepted[loop_index]] != OLD) << loop_index
		:: else
		fi
	};
	was_durable = was_durable || COUNT(NEW_COMMITTERS) >= WRITE_QUORUM && IS_READABLE(new_holders);
	present = PRESENT(new_holders);
	possible = CLAIMED(new_holders);
	if
	:: states[adopted] == OLD || states[adopted] == LOST || states[adopted] == PROVEN -> next_state = states[adopted]
	:: states[adopted] == UNFINISHED && IS_WITNESSED -> assert(was_committed); decide_finished_write()
	:: states[adopted] == FINISHED || states[adopted] == RESTORED ->
		assert(was_committed || IS_READABLE(new_holders));
		decide_finished_write()
	:: else ->
		if
#ifdef COMMIT_UNVERIFIED
		:: IS_READABLE(present) || COUNT(reporters) > 1 ->
#else
		:: IS_READABLE(present) ->
#endif
			assert(IS_READABLE(new_holders));
#ifdef DROP_VERIFIED_PREDECESSOR
			next_state = FINISHED
#else
			next_state = UNFINISHED
#endif
		:: else ->
#ifdef WITH_REFRESH
			decide_refresh()
#else
			decide_put()
#endif
		fi
	fi;
	assert(!was_acknowledged || next_state >= FINISHED || !IS_PUT && !IS_READABLE(new_holders));
	states[last_ballot] = next_state
}

/* The result is all groups, or all but one. */
#define OMIT_GROUP(group) (ALL_GROUPS & ~(1 << (group)))

proctype run_proposer() {
	byte promisers, answering;
	bool claims_item, skips_check;
	do
	:: atomic {
		last_ballot < BALLOT_COUNT && recovering == 0 ->
		select(promisers : 0 .. GROUP_COUNT);
		select(answering : 0 .. GROUP_COUNT);
		if :: claims_item = true :: skip fi;
		if :: skips_check = true :: skip fi;
		d_step {
			promisers = OMIT_GROUP(promisers);
			answering = OMIT_GROUP(answering);
			run_ballot();
			promisers = 0; answering = 0; claims_item = false; skips_check = false
		}
	}
	od
}

init {
	atomic {
		states[0] = OLD;
		states[1] = UNFINISHED;
		run run_group(0); run run_group(1); run run_group(2); run run_group(3);
		run run_proposer()
	}
}
