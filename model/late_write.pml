/*
 * A late write (internal/core/register: itemcheck.go, omission.go, proposal_state.go).
 *
 * A writer stores a new write over a chosen old one. It runs ballot 1 on the replies to its
 * stores. Ballot 2 settles the same command or is empty, and checks the items itself.
 * Any step may be delayed without limit. Meanwhile groups lose their stripe of the new write
 * beyond repair, which starts an epoch. A group is one node. lost_write.pml has the rollbacks of
 * records, the commits and the predecessors.
 *
 * Assertions:
 *   1. A group that holds no stripe of the new write accepts it as verified only from a ballot that had no
 *      report of that group, or that adopted it from a promise.
 *   2. If, before any report to ballot 2, at most one group has the stripe or has accepted the
 *      write, it is never chosen as verified.
 *   3. Once the new write is chosen, no later ballot proposes the old one.
 *
 * seeded-bug: IGNORE_EPOCHS an acceptor takes evidence from an earlier epoch
 * seeded-bug: APPLY_UNCHECKED a later ballot applies the command without a check of its items
 * seeded-bug: ADOPT_UNCHECKED a later ballot adopts a proposal without a check of its items
 * seeded-bug: OMIT_WITHOUT_QUORUM a later ballot drops a lost write, but counts the promises that report it
 */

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
/* The new write, with the old one pinned. */
#define UNVERIFIED_WRITE 3

byte holders = ALL_GROUPS;
byte promised[GROUP_COUNT];
byte past_acceptors;
bool is_lost;

typedef Ballot {
	byte write;
	bool is_adopted;
	/* The groups that promised, those of them that reported the new write, and the acceptors. */
	byte promisers, reporters, voters;
	/* The groups that reported their stripe as present or missing, and those in a later epoch since. */
	byte present, missing, outdated;
};
Ballot ballots[BALLOT_COUNT + 1];

#define IS_CHOSEN(number) (ballots[number].write == NEW_WRITE && COUNT(ballots[number].voters) >= ACCEPT_QUORUM)
#define LAST ballots[BALLOT_COUNT]

inline lose_stripe(group) {
	holders = holders & ~(1 << group);
	ballots[1].outdated = ballots[1].present & ~holders;
	LAST.outdated = LAST.present & ~holders;
	is_lost = is_lost || COUNT(holders | past_acceptors) < ACCEPT_QUORUM && LAST.present == 0
}

inline accept_proposal(group, number) {
	assert(ballots[number].write != NEW_WRITE || CONTAINS(holders, group) || ballots[number].is_adopted ||
		!CONTAINS(ballots[number].present | ballots[number].missing, group));
	promised[group] = number;
	ballots[number].voters = ballots[number].voters | 1 << group;
	past_acceptors = past_acceptors | (ballots[number].write == NEW_WRITE) << group;
	assert(!(is_lost && IS_CHOSEN(number)));
	assert(!(IS_CHOSEN(1) && LAST.write == OLD_WRITE))
}

#ifdef IGNORE_EPOCHS
#define MAY_ACCEPT(group, number) (ballots[number].write != NO_WRITE && promised[group] <= number)
#else
#define MAY_ACCEPT(group, number) \
	(ballots[number].write != NO_WRITE && promised[group] <= number && !CONTAINS(ballots[number].outdated, group))
#endif

proctype Group(byte group) {
	do
	:: d_step { CONTAINS(holders, group) -> lose_stripe(group) }
	:: d_step { MAY_ACCEPT(group, 1) -> accept_proposal(group, 1) }
	:: d_step { MAY_ACCEPT(group, BALLOT_COUNT) -> accept_proposal(group, BALLOT_COUNT) }
	:: d_step {
		promised[group] < BALLOT_COUNT && LAST.write == NO_WRITE ->
		promised[group] = BALLOT_COUNT;
		LAST.promisers = LAST.promisers | 1 << group;
		LAST.reporters = LAST.reporters | ballots[1].voters & 1 << group
	}
	:: d_step {
		LAST.write == NO_WRITE && COUNT(LAST.promisers) >= WRITE_QUORUM && !CONTAINS(LAST.present | LAST.missing, group) ->
		LAST.present = LAST.present | holders & 1 << group;
		LAST.missing = LAST.missing | ~holders & 1 << group
	}
	od
}

#ifdef ADOPT_UNCHECKED
#define MAY_ADOPT true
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
#define MAY_OMIT (COUNT(LAST.promisers & ~LAST.reporters) >= WRITE_QUORUM)
#endif

proctype LaterProposer() {
	COUNT(LAST.promisers) >= WRITE_QUORUM;
	atomic {
		if
		:: LAST.reporters != 0 && MAY_ADOPT -> LAST.write = NEW_WRITE; LAST.is_adopted = true
		:: LAST.reporters != 0 && !MAY_ADOPT -> LAST.write = UNVERIFIED_WRITE
		:: MAY_OMIT && MAY_APPLY -> LAST.write = NEW_WRITE
		:: MAY_OMIT -> LAST.write = OLD_WRITE; assert(!IS_CHOSEN(1))
		fi
	}
}

init {
	atomic {
		ballots[1].write = NEW_WRITE;
		ballots[1].present = ALL_GROUPS;
		run Group(0); run Group(1); run Group(2); run Group(3);
		run LaterProposer()
	}
}
