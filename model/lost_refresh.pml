/*
 * An unfinished refresh that loses its items (internal/core/register: retained_check.go, commit_query.go, learner.go).
 *
 * A dealer refreshes version 1, which is the latest or a retained one, in ballot 1. Ballot 2 applies a fence, a put
 * or the destroy of that version. A learner commits what the voters report. A group is one node, and can lose its
 * stripe of the refresh at any time. The promises may omit the committed states, except for the latest
 * write. Epochs and copies are in late_write.pml.
 *
 * Assertions:
 *   1. If the refresh is unreadable before any item check has succeeded, only its dealer commits it. The commit
 *      ends the previous write.
 *   2. A refresh that a promising group has committed fails no ballot.
 *   3. The destroy of the version never fails.
 *   4. Ballot 2 omits no chosen refresh.
 *
 * seeded-bug: CHECK_LATEST_ONLY a ballot checks an adopted refresh only if it is the latest write of the new state
 * seeded-bug: PUT_WITHOUT_CHECK a put retains the refresh of the latest version without a check
 * seeded-bug: OMITTED_STATE_IS_COMMIT a promise without the committed state counts as a report of the commit
 * seeded-bug: LEARN_LATEST_ONLY the learner checks only the latest write
 * seeded-bug: SKIP_QUERY a ballot fails without a query for the committed states
 * seeded-bug: IGNORE_COMMITS a ballot checks each retained refresh
 * seeded-bug: CHECK_BEFORE_COMMANDS a ballot checks the adopted state instead of the new one
 * seeded-bug: OMIT_WITHOUT_QUORUM a ballot omits a lost refresh that its promises report
 */
#define GROUP_COUNT 4
#define WRITE_QUORUM 3
#define ACCEPT_QUORUM 2
#define READABLE_STRIPE_COUNT 2

/* A set of groups is a bit mask. */
#define COUNT(set) (((set) & 1) + ((set) >> 1 & 1) + ((set) >> 2 & 1) + ((set) >> 3 & 1))
#define CONTAINS(set, group) ((set) >> (group) & 1)

mtype = { FENCE, PUT, DESTROY };
mtype command;
bool is_retained, has_dealer_committed, is_lost, has_omitted, promises_omit_state, has_committed_promiser;
byte acceptors, committers;
/* The groups are symmetric, so they promise in the order of their indexes. reporter_count of them held the refresh. */
byte promise_count, reporter_count;
/* The stripes that are left, and those that the item reports showed to ballot 2 or the learner. */
byte stripe_count = GROUP_COUNT, reported_stripe_count;

#define PROMISERS ((1 << promise_count) - 1)
#define IS_VERIFIED (reported_stripe_count >= READABLE_STRIPE_COUNT)

#if defined(OMITTED_STATE_IS_COMMIT)
#define SHOWS_COMMIT (has_committed_promiser || promises_omit_state)
#else
#define SHOWS_COMMIT (has_committed_promiser && !(is_retained && promises_omit_state))
#endif
#if defined(IGNORE_COMMITS)
#define IS_WITNESSED false
#elif defined(SKIP_QUERY)
#define IS_WITNESSED SHOWS_COMMIT
#else
#define IS_WITNESSED (SHOWS_COMMIT || (committers & PROMISERS) != 0)
#endif
#if defined(CHECK_LATEST_ONLY)
#define NEEDS_CHECK (command == FENCE && !is_retained)
#elif defined(PUT_WITHOUT_CHECK)
#define NEEDS_CHECK (command == FENCE || command == PUT && is_retained)
#elif defined(CHECK_BEFORE_COMMANDS)
#define NEEDS_CHECK true
#else
#define NEEDS_CHECK (command != DESTROY)
#endif
#ifdef OMIT_WITHOUT_QUORUM
#define CAN_OMIT true
#else
#define CAN_OMIT (promise_count - reporter_count >= WRITE_QUORUM)
#endif
#ifdef LEARN_LATEST_ONLY
#define MAY_LEARN (is_retained || IS_VERIFIED)
#else
#define MAY_LEARN IS_VERIFIED
#endif

proctype run_group(byte group) {
	do
	:: d_step {
		stripe_count > 0 ->
		stripe_count--;
		is_lost = stripe_count < READABLE_STRIPE_COUNT && !IS_VERIFIED
	}
	:: d_step {
		group >= promise_count ->
		acceptors = acceptors | 1 << group;
		assert(!has_omitted || COUNT(acceptors) < ACCEPT_QUORUM)
	}
	:: d_step { COUNT(acceptors) >= WRITE_QUORUM -> has_dealer_committed = true }
	:: d_step { has_dealer_committed || committers != 0 -> committers = committers | 1 << group }
	:: d_step { acceptors != 0 && !IS_VERIFIED -> reported_stripe_count = stripe_count }
	:: d_step {
		group == promise_count ->
		promise_count++;
		reporter_count = reporter_count + CONTAINS(acceptors | committers, group);
		has_committed_promiser = has_committed_promiser || CONTAINS(committers, group)
	}
	/* The learner. */
	:: d_step {
		COUNT(acceptors) >= WRITE_QUORUM && MAY_LEARN ->
		assert(!is_lost);
		committers = committers | 1 << group
	}
	od
}

proctype run_later_ballot() {
	atomic {
		promise_count >= WRITE_QUORUM ->
		if
		:: reporter_count > 0 && (!NEEDS_CHECK || IS_WITNESSED || IS_VERIFIED) ->
			assert(command == DESTROY || !is_lost || has_dealer_committed)
		:: else ->
			if
			:: CAN_OMIT -> has_omitted = true; assert(COUNT(acceptors) < ACCEPT_QUORUM)
			:: else -> assert(!has_committed_promiser && command != DESTROY)
			fi
		fi
	}
}

init {
	atomic {
		if :: is_retained = true :: skip fi;
		if :: promises_omit_state = true :: skip fi;
		if :: command = FENCE :: command = PUT :: command = DESTROY fi;
		run run_group(0); run run_group(1); run run_group(2); run run_group(3);
		run run_later_ballot()
	}
}
