/*
 * An unfinished write that loses its items (internal/core/register: predecessors.go, verification.go, omission.go).
 *
 * Ballot 1 replaces an acknowledged old write by a new one: a put under a version limit of 1, or with
 * WITH_REFRESH a refresh. Ballots 2 and 3 are fences, each of which may miss one group in its prepare and one in its
 * item check. Every accept and commit may be delayed without limit, or lost. A group is one node. Up to 3 groups
 * return from a snapshot that precedes ballot 1, or with an empty disk, two of them together. A group erases its
 * stripe of one write once it has committed a state without it, and holds its stripe of the other.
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
 *   6. No ballot revokes a write that was acknowledged before its prepare.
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

/* The states. UNFINISHED names the old write, but its commit ends it. UNVERIFIED keeps both, and LOST only the old. */
#define NO_STATE 0
#define OLD 1
#define UNFINISHED 2
#define FINISHED 3
#define UNVERIFIED 4
#define LOST 5
#define ENDS_OLD(state) ((state) == UNFINISHED || (state) == FINISHED)
#define ENDS_NEW(ballot) ((ballot) > 0 && (states[ballot] == OLD || states[ballot] == LOST))

byte states[BALLOT_COUNT + 1], voters[BALLOT_COUNT + 1];
/* The ballots of each group. Ballot 0 is the commit of the old write. */
byte accepted[GROUP_COUNT], committed[GROUP_COUNT], promised[GROUP_COUNT];
byte old_holders = ALL_GROUPS, new_holders = ALL_GROUPS;
/* The groups that have rolled back and not caught up, and those whose accepted proposal is a copy. */
byte recovering, copiers;
byte rollback_count, last_ballot = 1;
bool was_read, was_committed, was_acknowledged;

/* Temporaries of one d_step. */
hidden byte loop_index, adopted, reporters, committers, present, possible, source_present, source_possible, next_state;

#define IS_CHOSEN(ballot) (COUNT(voters[ballot]) >= WRITE_QUORUM)
#define MAX(a, b) ((a) > (b) -> (a) : (b))
#define HIGHEST(ballots) MAX(MAX(ballots[0], ballots[1]), MAX(ballots[2], ballots[3]))
#define HAS_COMMITTED_NEW(group) ENDS_OLD(states[committed[group]])
#define NEW_COMMITTERS \
	(HAS_COMMITTED_NEW(0) | HAS_COMMITTED_NEW(1) << 1 | HAS_COMMITTED_NEW(2) << 2 | HAS_COMMITTED_NEW(3) << 3)

/* Only the rules of a put depend on copiers and was_read, and only those of a refresh on old_holders. */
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
	old_holders = old_holders & ~((!IS_PUT && HAS_COMMITTED_NEW(group)) << group & new_holders);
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
	present = PRESENT(new_holders);
	possible = CLAIMED(new_holders);
	if
	:: states[adopted] == OLD || states[adopted] == LOST -> next_state = states[adopted]
	:: states[adopted] == UNFINISHED && IS_WITNESSED -> next_state = FINISHED; assert(was_committed)
	:: states[adopted] == FINISHED -> next_state = FINISHED; assert(was_committed || IS_READABLE(new_holders))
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
	assert(!was_acknowledged || next_state == FINISHED);
	states[last_ballot] = next_state
}

/* The result is all groups, or all but one. */
#define OMIT_GROUP(group) (ALL_GROUPS & ~(1 << (group)))

proctype run_proposer() {
	byte promisers, answering;
	bool claims_item;
	do
	:: atomic {
		last_ballot < BALLOT_COUNT && recovering == 0 ->
		select(promisers : 0 .. GROUP_COUNT);
		select(answering : 0 .. GROUP_COUNT);
		if :: claims_item = true :: skip fi;
		d_step {
			promisers = OMIT_GROUP(promisers);
			answering = OMIT_GROUP(answering);
			run_ballot();
			promisers = 0; answering = 0; claims_item = false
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
