/*
 * The confirmation round of a ballot (internal/core/register/confirmation.go, internal/storage/replica/votes.go).
 *
 * Ballot 1 is a put. Its proposer sends the accept, then the confirmation, and then acknowledges. Ballot 2 is a
 * fence, which may stop at any step. A group is one node, and any message can be lost. A group can lose its unsynced
 * commit in a restart, or all of its record in a rollback, and then merges two other groups that have caught up.
 * register.pml has the rules of the other rounds and of a read.
 *
 * Assertions:
 *   1. Once the put is acknowledged, any two groups that have caught up answer a read with it: one has committed it,
 *      and neither has an accepted proposal with another value above that.
 *   2. No group commits the put unless each later ballot adopts it.
 *
 * configuration: -DROLLBACK_COUNT=2
 * seeded-bug: ACKNOWLEDGE_AFTER_ACCEPT the put is acknowledged without a confirmation
 * seeded-bug: SMALL_CONFIRMATION_QUORUM two groups confirm
 * seeded-bug: CONFIRM_WITHOUT_STATE a group that lacks the proposal confirms a commit that it cannot store
 * seeded-bug: CONFIRM_WITHOUT_COMMIT a group with a higher promise confirms, but stores no commit
 * seeded-bug: CONFIRM_BEFORE_SYNC a group confirms before its commit is durable, and all groups restart
 * seeded-bug: COMMIT_AFTER_ONE_VOTE the confirmation starts after the first accept
 * seeded-bug: MERGE_WITHOUT_COMMIT -DROLLBACK_COUNT=2 a catch-up takes a commit for an accepted proposal
 */
#ifndef ROLLBACK_COUNT
#define ROLLBACK_COUNT 0
#endif

#define WRITE_QUORUM 3
#define READ_QUORUM 2

/* A set of groups is a bit mask. */
#define ALL_GROUPS 15
#define BIT(group) (1 << (group))
#define COUNT(set) (((set) & 1) + ((set) >> 1 & 1) + ((set) >> 2 & 1) + ((set) >> 3 & 1))
#define CONTAINS(set, group) ((set) >> (group) & 1)

/* The groups that hold the put, have committed it, and have synced that commit. */
byte holders, committers, durable_committers;
/* The replies to ballot 1. A vote of a group that has since rolled back counts in no later quorum. */
byte acceptors, confirmers;
/* The groups that promised ballot 2, and those that held the put then. */
byte promisers, reporters;
byte recovering, rollback_count;
bool is_confirming, is_acknowledged, has_fence_omitted_put;

#ifdef COMMIT_AFTER_ONE_VOTE
#define MAY_CONFIRM (acceptors != 0)
#else
#define MAY_CONFIRM (COUNT(acceptors) >= WRITE_QUORUM)
#endif
#if defined(ACKNOWLEDGE_AFTER_ACCEPT)
#define MAY_ACKNOWLEDGE is_confirming
#elif defined(SMALL_CONFIRMATION_QUORUM)
#define MAY_ACKNOWLEDGE (COUNT(confirmers) >= WRITE_QUORUM - 1)
#else
#define MAY_ACKNOWLEDGE (COUNT(confirmers) >= WRITE_QUORUM)
#endif
#if defined(CONFIRM_WITHOUT_STATE)
#define STORES_COMMIT(group) CONTAINS(holders, group)
#elif defined(CONFIRM_WITHOUT_COMMIT)
#define STORES_COMMIT(group) (!CONTAINS(promisers, group))
#else
#define STORES_COMMIT(group) true
#endif
#ifdef CONFIRM_BEFORE_SYNC
#define MAY_REPLY(group) true
#else
#define MAY_REPLY(group) (!CONTAINS(committers & ~durable_committers, group))
#endif

inline merge_donors(group, donors) {
	holders = holders | ((donors) & holders -> BIT(group) : 0);
	promisers = promisers | ((donors) & promisers -> BIT(group) : 0);
	reporters = reporters | promisers & holders & BIT(group);
#ifndef MERGE_WITHOUT_COMMIT
	committers = committers | ((donors) & committers -> BIT(group) : 0);
#endif
	durable_committers = durable_committers | committers & BIT(group);
	recovering = recovering & ~BIT(group)
}

active proctype run_cluster() {
	byte group, absent;
	do
	:: atomic {
		select(group : 0 .. 3);
		if
		:: !CONTAINS(recovering | promisers, group) -> holders = holders | BIT(group); acceptors = acceptors | BIT(group)
		:: MAY_CONFIRM -> is_confirming = true
		:: is_confirming && !CONTAINS(recovering, group) ->
			if
			:: STORES_COMMIT(group) -> holders = holders | BIT(group); committers = committers | BIT(group)
			:: else
			fi;
			if :: MAY_REPLY(group) -> confirmers = confirmers | BIT(group) :: skip fi
		:: durable_committers = durable_committers | committers & BIT(group)
		:: MAY_ACKNOWLEDGE -> is_acknowledged = true
		:: !CONTAINS(recovering | promisers, group) ->
			promisers = promisers | BIT(group); reporters = reporters | holders & BIT(group)
		:: COUNT(promisers & ~reporters) >= WRITE_QUORUM -> has_fence_omitted_put = true
		/* A power loss. */
		:: committers = durable_committers
		:: rollback_count < ROLLBACK_COUNT && recovering == 0 ->
			rollback_count++; recovering = BIT(group);
			holders = holders & ~BIT(group); committers = committers & ~BIT(group);
			durable_committers = durable_committers & ~BIT(group);
			promisers = promisers & ~BIT(group); reporters = reporters & ~BIT(group);
			acceptors = acceptors & ~BIT(group); confirmers = confirmers & ~BIT(group)
		:: CONTAINS(recovering, group) ->
			select(absent : 0 .. 3);
			merge_donors(group, ALL_GROUPS & ~BIT(group) & ~BIT(absent))
		fi;
		group = 0; absent = 0;
		assert(committers == 0 || !has_fence_omitted_put);
		/* A fence that adopts the put keeps its value, so by assertion 2 only the lack of the commit can block a read. */
		assert(!is_acknowledged || COUNT(ALL_GROUPS & ~recovering & ~committers) < READ_QUORUM)
	}
	od
}
