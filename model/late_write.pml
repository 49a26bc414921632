/*
 * A late write (internal/core/register: itemcheck.go, proposal_state.go).
 *
 * A writer stores a new write over a chosen old one. It runs ballot 1 on the replies to its
 * stores. Ballot 2 settles the same command or is empty, and checks the items itself.
 * Any step may be delayed without limit. Meanwhile groups lose their stripe of the new write
 * beyond repair, which starts an epoch. A group is one node. Its catch-up may copy the proposal of
 * ballot 1 from other groups at any time, also after a rollback that has removed its own vote.
 * Some groups may hold an unresolved earlier proposal, on which ballot 1 builds if it is chosen.
 * Its write stays readable. The rules that omit it too, or skip a vote that is never chosen, are
 * not modelled: internal/core/register/discarded_test.go checks their invariant on the real records.
 *
 * The new write is a refresh, whose omission changes no answer of a read. WITH_PUT makes it a put, whose
 * copies a ballot never skips. Assertion 3 then has no exception, and 5 does not hold.
 *
 * Assertions:
 *   1. A group that holds no stripe of the new write accepts it only from a ballot that had no
 *      report of that group, or that adopted it from a promise.
 *   2. If, before any report to ballot 2, at most one group has the stripe or has accepted the
 *      write, it is never chosen.
 *   3. Once the new write is chosen, no later ballot proposes the old one. With rollbacks, that holds
 *      once a write quorum has accepted it, unless two catch-ups overlap and it is unreadable.
 *   4. Unless two catch-ups overlap, a ballot that omits the new write finds a chosen earlier proposal.
 *   5. Under the condition of 2, the promises let ballot 2 omit the write, so the path is not blocked.
 *
 * WITH_LOST_MARKS lets any copy become a possible vote, as through a lying donor, an upgrade or a
 * third unfinished proposal. Assertion 5 then fails, and 2 holds for ballots only.
 *
 * configuration: -DROLLBACK_COUNT=0
 * configuration: -DROLLBACK_COUNT=3
 * configuration: -DROLLBACK_COUNT=0 -DWITH_EARLIER_PROPOSAL
 * configuration: -DROLLBACK_COUNT=3 -DWITH_EARLIER_PROPOSAL
 * configuration: -DROLLBACK_COUNT=0 -DWITH_LOST_MARKS
 * configuration: -DROLLBACK_COUNT=3 -DWITH_PUT
 * seeded-bug: SKIP_COPY_OF_PUT -DROLLBACK_COUNT=3 -DWITH_PUT a later ballot ignores the copies of an unreadable put
 * seeded-bug: KEEP_UNCHECKED -DWITH_LOST_MARKS a ballot commits a write that it cannot omit without a check of its items
 * seeded-bug: REPLACING_COPY_IS_VOTE -DWITH_EARLIER_PROPOSAL a copy that replaces an unresolved proposal is not marked
 * seeded-bug: FORGET_OWN_PROPOSAL -DWITH_EARLIER_PROPOSAL a marked copy erases the proposal that it replaces
 * seeded-bug: FORGET_DONATED_PROPOSAL -DWITH_EARLIER_PROPOSAL -DROLLBACK_COUNT=3 a catch-up ignores a proposal below the copy
 * seeded-bug: COPY_IS_VOTE a later ballot takes a copy from a single group for a possible vote
 * seeded-bug: RENEW_COPY a copy from a single group becomes a vote without an accept
 * seeded-bug: OMIT_READABLE_COPY -DROLLBACK_COUNT=3 a later ballot ignores the copies of a readable write
 * seeded-bug: IGNORE_SECOND_SOURCE -DROLLBACK_COUNT=3 a copy of the votes of two groups is no possible vote
 * seeded-bug: IGNORE_EPOCHS an acceptor takes evidence from an earlier epoch
 * seeded-bug: APPLY_UNCHECKED a later ballot applies the command without a check of its items
 * seeded-bug: ADOPT_UNCHECKED a later ballot adopts a proposal without a check of its items
 * seeded-bug: OMIT_WITHOUT_QUORUM a later ballot drops a lost write, but counts the promises that report it
 * seeded-bug: OMIT_WITHOUT_QUORUM -DROLLBACK_COUNT=3 the same, for a write that a read can have returned
 */

#ifndef ROLLBACK_COUNT
#define ROLLBACK_COUNT 0
#endif

#define GROUP_COUNT 4
#define BALLOT_COUNT 2
#define WRITE_QUORUM 3
#define ACCEPT_QUORUM 2
#define READABLE_STRIPE_COUNT 2

/* A set of groups is a bit mask. */
#define ALL_GROUPS 15
#define COUNT(set) (((set) & 1) + ((set) >> 1 & 1) + ((set) >> 2 & 1) + ((set) >> 3 & 1))
#define CONTAINS(set, group) ((set) >> (group) & 1)

#define NO_WRITE 0
#define OLD_WRITE 1
#define NEW_WRITE 2

byte holders = ALL_GROUPS;
byte promised[GROUP_COUNT];
byte past_acceptors;
bool is_lost;
/* The groups that hold the proposal of ballot 1, and those for which it is a copy from a single group. */
byte carriers, copiers;
/* The groups that have rolled back and not caught up. */
byte recovering;
byte rollback_count;
bool has_overlap;
/* The groups that hold the earlier proposal as a possible vote: as their latest one, or as the fallback of a copy. */
byte earlier_carriers;
bool is_earlier_chosen;

typedef Ballot {
	byte write;
	bool is_adopted;
	/* The groups that promised, those of them that reported the new write, and the acceptors. */
	byte promisers, reporters, voters;
	/* The reporters that have only a copy. */
	byte copiers;
	/* The groups that reported their stripe as present or missing, and those in a later epoch since. */
	byte present, missing, outdated;
};
Ballot ballots[BALLOT_COUNT + 1];

#define IS_CHOSEN(number) (ballots[number].write == NEW_WRITE && COUNT(ballots[number].voters) >= ACCEPT_QUORUM)
#define LAST ballots[BALLOT_COUNT]
#ifdef WITH_PUT
#define MAY_REVERT false
#else
#define MAY_REVERT (has_overlap && COUNT(holders) < READABLE_STRIPE_COUNT)
#endif
#define MUST_KEEP (rollback_count == 0 && IS_CHOSEN(1) || COUNT(ballots[1].voters) >= WRITE_QUORUM && !MAY_REVERT)

inline lose_stripe(group) {
	holders = holders & ~(1 << group);
	ballots[1].outdated = ballots[1].present & ~holders;
	LAST.outdated = LAST.present & ~holders;
	is_lost = is_lost || COUNT(holders | past_acceptors) < ACCEPT_QUORUM && LAST.present == 0
}

inline accept_proposal(group, number) {
	assert(ballots[number].write == OLD_WRITE || CONTAINS(holders, group) || ballots[number].is_adopted ||
		!CONTAINS(ballots[number].present | ballots[number].missing, group));
	promised[group] = number;
	carriers = carriers | (number == 1) << group;
	copiers = copiers & ~((number == 1) << group);
	earlier_carriers = earlier_carriers & ~(1 << group);
	ballots[number].voters = ballots[number].voters | 1 << group;
	past_acceptors = past_acceptors | (ballots[number].write == NEW_WRITE) << group;
	assert(!(is_lost && IS_CHOSEN(number)));
	assert(!(MUST_KEEP && LAST.write == OLD_WRITE))
}

#ifdef IGNORE_SECOND_SOURCE
#define HAS_ONE_SOURCE(donors) true
#else
#define HAS_ONE_SOURCE(donors) (COUNT((donors) & carriers & ~copiers) <= 1)
#endif

#ifdef REPLACING_COPY_IS_VOTE
#define MAY_MARK(group) (!CONTAINS(earlier_carriers, group))
#else
#define MAY_MARK(group) true
#endif

inline copy_proposal(group, donors) {
#ifndef FORGET_DONATED_PROPOSAL
	/* Without ballot 1, an earlier proposal from a single group is itself a marked copy. */
	earlier_carriers = earlier_carriers | (COUNT((donors) & earlier_carriers) > (((donors) & carriers) == 0)) << group;
#endif
	if
	:: ((donors) & carriers) != 0 && (!CONTAINS(carriers, group) || CONTAINS(copiers, group)) ->
		copiers = copiers & ~(1 << group) | (HAS_ONE_SOURCE(donors) && MAY_MARK(group)) << group;
		carriers = carriers | 1 << group
	:: else
	fi;
#ifdef FORGET_OWN_PROPOSAL
	earlier_carriers = earlier_carriers & ~carriers
#else
	earlier_carriers = earlier_carriers & ~(carriers & ~copiers)
#endif
}

/* The next generation voids a vote that has not been counted in a write quorum. restart.pml has the protocol. */
inline roll_back(group) {
	rollback_count++;
	has_overlap = has_overlap || recovering != 0;
	recovering = recovering | 1 << group;
	carriers = carriers & ~(1 << group);
	copiers = copiers & ~(1 << group);
	earlier_carriers = earlier_carriers & ~(1 << group);
	if
	:: COUNT(ballots[1].voters) < WRITE_QUORUM -> ballots[1].voters = ballots[1].voters & ~(1 << group)
	:: else
	fi;
	lose_stripe(group)
}

#ifdef IGNORE_EPOCHS
#define MAY_ACCEPT(group, number) (ballots[number].write != NO_WRITE && promised[group] <= number)
#else
#define MAY_ACCEPT(group, number) \
	(ballots[number].write != NO_WRITE && promised[group] <= number && !CONTAINS(ballots[number].outdated, group))
#endif

#ifdef RENEW_COPY
#define RENEWABLE carriers
#else
#define RENEWABLE (carriers & ~copiers)
#endif

proctype Group(byte group) {
	do
	:: d_step { CONTAINS(holders, group) -> lose_stripe(group) }
	:: d_step { !CONTAINS(recovering, group) && MAY_ACCEPT(group, 1) -> accept_proposal(group, 1) }
	/* A catch-up without a rollback. */
	:: d_step { LAST.promisers == 0 && recovering == 0 -> copy_proposal(group, ALL_GROUPS) }
	/* The groups are symmetric, so they roll back in the order of their indexes. */
	:: d_step {
		LAST.promisers == 0 && rollback_count < ROLLBACK_COUNT && COUNT(recovering) < 2 && group == rollback_count ->
		roll_back(group)
	}
	:: d_step { CONTAINS(recovering, group) -> copy_proposal(group, ALL_GROUPS); recovering = recovering & ~(1 << group) }
#ifdef WITH_LOST_MARKS
	:: d_step { CONTAINS(copiers, group) -> copiers = copiers & ~(1 << group) }
#else
	/* A vote query renews an inherited proposal. */
	:: d_step {
		CONTAINS(RENEWABLE, group) && promised[group] <= 1 && COUNT(ballots[1].voters | 1 << group) >= ACCEPT_QUORUM ->
		assert(!is_lost)
	}
#endif
#if ROLLBACK_COUNT == 0
	:: d_step { MAY_ACCEPT(group, BALLOT_COUNT) -> accept_proposal(group, BALLOT_COUNT) }
#endif
	:: d_step {
		recovering == 0 && promised[group] < BALLOT_COUNT && LAST.write == NO_WRITE ->
		promised[group] = BALLOT_COUNT;
		LAST.promisers = LAST.promisers | 1 << group;
		LAST.reporters = LAST.reporters | carriers & 1 << group;
		LAST.copiers = LAST.copiers | copiers & 1 << group
	}
	:: d_step {
		LAST.write == NO_WRITE && COUNT(LAST.promisers) >= WRITE_QUORUM && !CONTAINS(LAST.present | LAST.missing, group) ->
		LAST.present = LAST.present | holders & 1 << group;
		LAST.missing = LAST.missing | ~holders & 1 << group
	}
	od
}

#ifdef COPY_IS_VOTE
#define POSSIBLE_VOTERS LAST.reporters
#else
#define POSSIBLE_VOTERS (LAST.reporters & ~LAST.copiers)
#endif
#if defined(OMIT_READABLE_COPY)
#define MAY_SKIP_COPIES true
#elif defined(WITH_PUT) && !defined(SKIP_COPY_OF_PUT)
#define MAY_SKIP_COPIES false
#else
#define MAY_SKIP_COPIES (COUNT(LAST.missing) > GROUP_COUNT - READABLE_STRIPE_COUNT)
#endif
#define CAN_OMIT (COUNT(ALL_GROUPS & ~POSSIBLE_VOTERS) >= WRITE_QUORUM)
#if defined(ADOPT_UNCHECKED)
#define MAY_ADOPT true
#elif defined(KEEP_UNCHECKED)
#define MAY_ADOPT (!CAN_OMIT || COUNT(LAST.present) >= READABLE_STRIPE_COUNT)
#else
#define MAY_ADOPT (COUNT(LAST.present) >= READABLE_STRIPE_COUNT)
#endif
#ifdef APPLY_UNCHECKED
#define MAY_APPLY true
#else
#define MAY_APPLY (COUNT(LAST.present) >= READABLE_STRIPE_COUNT && LAST.missing == 0)
#endif
#ifdef OMIT_WITHOUT_QUORUM
#define MAY_OMIT (COUNT(LAST.missing) > GROUP_COUNT - READABLE_STRIPE_COUNT)
#else
#define MAY_OMIT (COUNT(LAST.promisers & ~LAST.reporters) >= WRITE_QUORUM || \
	MAY_SKIP_COPIES && COUNT(LAST.promisers & ~POSSIBLE_VOTERS) >= WRITE_QUORUM)
#endif

#define FINDS_EARLIER_PROPOSAL \
	(!is_earlier_chosen || has_overlap || COUNT(LAST.promisers & ~POSSIBLE_VOTERS & ~earlier_carriers) < WRITE_QUORUM)

proctype LaterProposer() {
	COUNT(LAST.promisers) >= WRITE_QUORUM;
	atomic {
		if
		:: LAST.reporters != 0 && MAY_ADOPT -> LAST.write = NEW_WRITE; LAST.is_adopted = true
		:: MAY_OMIT && MAY_APPLY -> LAST.write = NEW_WRITE; assert(FINDS_EARLIER_PROPOSAL)
		:: MAY_OMIT -> LAST.write = OLD_WRITE; assert(!MUST_KEEP && FINDS_EARLIER_PROPOSAL)
#if !defined(WITH_LOST_MARKS) && !defined(WITH_PUT)
		:: !CAN_OMIT && is_lost -> assert(false)
#endif
		fi
	}
}

init {
	atomic {
#ifdef WITH_EARLIER_PROPOSAL
		select(earlier_carriers : 1 .. ALL_GROUPS);
		is_earlier_chosen = COUNT(earlier_carriers) >= WRITE_QUORUM;
#endif
		ballots[1].write = NEW_WRITE;
		ballots[1].present = ALL_GROUPS;
		run Group(0); run Group(1); run Group(2); run Group(3);
		run LaterProposer()
	}
}
