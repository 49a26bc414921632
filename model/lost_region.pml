/*
 * The votes of one key range that loses two groups for good. A node stands for a group. Version 0 has the primary
 * groups 0 to 3. Version 1 removes 0 and 1, and replaces 0 by 4. Version 2 replaces 1 by 5. The lost groups donate
 * nothing, but their votes under version 0 may arrive at any time. They may run again, and fetch a map that removes
 * them before it moves this range, so that the range keeps version 0. Two groups, PAIR, may also vote as the pair of a
 * suspension under version 0. Ballot 1 is in its accept phase, and ballot 2 in its prepare phase.
 *
 * A client sees a proposal only after a write quorum or a pair has accepted it. Assertions:
 *   1. If both ballots have such a quorum, a promise for ballot 2 reported ballot 1.
 *   2. If ballot 1 has one, every read quorum reports its proposal, in every version. It may include a lost group
 *      that has fetched its removal.
 *   3. If ballot 2 has one, every such read quorum reports its promise.
 *
 * configuration: -DPAIR=12
 * configuration: -DPAIR=6
 * seeded-bug: ONE_DONOR the first target merges only one of the two survivors
 * seeded-bug: DONOR_WITH_OLD_MAP a donor need not have installed the new map
 * seeded-bug: MERGE_WITHOUT_PROMISES a donor's promises are not merged
 * seeded-bug: SKIP_INHERITANCE a target votes as soon as it has the map
 * seeded-bug: SUSPENDED_SURVIVORS the lost groups were the pair, which rebalance refuses without consent
 * seeded-bug: REMOVED_GROUP_VOTES a group still votes once it holds the map that removes it
 * seeded-bug: LOST_GROUPS_ANSWER a limit: lost groups that cannot fetch that map answer a reader with the first one
 */
#define BIT(index) (1 << (index))
#define CONTAINS(set, index) (((set) & BIT(index)) != 0)
#define SIZE(set) (((set) & 1) + ((set) >> 1 & 1) + ((set) >> 2 & 1) + ((set) >> 3 & 1) + ((set) >> 4 & 1) + ((set) >> 5 & 1))

#define NODE_COUNT 6
#define VERSION_COUNT 3
#define LOST 3
#define SURVIVORS 12
#define WRITE_QUORUM 3
#define READ_QUORUM 2
#define PRIMARIES(v) (v == 0 -> 15 : (v == 1 -> 30 : 60))

#ifdef SUSPENDED_SURVIVORS
#define PAIR LOST
#endif
#ifndef PAIR
#define PAIR SURVIVORS
#endif
#ifdef LOST_GROUPS_ANSWER
#define SILENT 0
#else
#define SILENT (LOST & ~informed)
#endif
#ifdef REMOVED_GROUP_VOTES
#define FENCED 0
#else
#define FENCED informed
#endif
/* IsDonorQuorum */
#ifdef ONE_DONOR
#define DONOR_COUNT(n) (n == 4 -> 1 : WRITE_QUORUM)
#else
#define DONOR_COUNT(n) (n == 4 -> 2 : WRITE_QUORUM)
#endif
#ifdef DONOR_WITH_OLD_MAP
#define HAS_MAP(donor, n) true
#else
#define HAS_MAP(donor, n) (version[donor] >= version[n])
#endif
#ifdef SKIP_INHERITANCE
#define HAS_INHERITED(n) true
#else
#define HAS_INHERITED(n) (n < 4 || CONTAINS(inherited, n))
#endif
#define IS_PRIMARY(n) CONTAINS(PRIMARIES(version[n]), n)
#define IS_VOTER(n) (IS_PRIMARY(n) && HAS_INHERITED(n) && !CONTAINS(FENCED, n))
#define IS_QUORUM(votes, v) (SIZE(votes) >= WRITE_QUORUM || v == 0 && (votes & PAIR) == PAIR)

byte published_version, version[NODE_COUNT];
/* Sets of nodes. informed holds the lost groups that have their removal, and copied those whose proposal is no vote. */
byte informed, inherited, accepted, copied, promised, donors[NODE_COUNT];
/* The votes that a proposer may have counted. Only promises that do not report ballot 1 are collected. */
byte accept_votes[VERSION_COUNT], prepare_votes[VERSION_COUNT];
bit is_accepted, is_prepared;
hidden byte i, j, voters[VERSION_COUNT];

inline collect_votes_and_check() {
	for (i : 0 .. VERSION_COUNT - 1) {
		voters[i] = 0;
		for (j : 0 .. NODE_COUNT - 1) { voters[i] = voters[i] | (IS_VOTER(j) && version[j] == i -> BIT(j) : 0) }
		accept_votes[i] = accept_votes[i] | voters[i] & accepted & ~copied;
		prepare_votes[i] = prepare_votes[i] | voters[i] & promised & ~accepted;
		is_accepted = is_accepted || IS_QUORUM(accept_votes[i], i);
		is_prepared = is_prepared || IS_QUORUM(prepare_votes[i], i)
	}
	for (i : 0 .. VERSION_COUNT - 1) {
		accept_votes[i] = (is_accepted -> 0 : accept_votes[i]);
		prepare_votes[i] = (is_prepared -> 0 : prepare_votes[i]);
		assert(!is_accepted || !is_prepared);
		assert(!is_accepted || SIZE(voters[i] & ~SILENT & ~accepted) < READ_QUORUM);
		assert(!is_prepared || SIZE(voters[i] & ~SILENT & ~promised) < READ_QUORUM)
	}
	skip
}

inline merge_donor(n, donor) {
	copied = copied | (CONTAINS(accepted, donor) -> BIT(n) : 0);
	accepted = accepted | copied & BIT(n);
#ifndef MERGE_WITHOUT_PROMISES
	promised = promised | (CONTAINS(promised, donor) -> BIT(n) : 0);
#endif
	donors[n] = donors[n] | BIT(donor)
}

/* A step selects node n, and m as its donor. */
active proctype run_votes() {
	byte n, m;
	do
	:: atomic {
		if :: n = 0 :: n = 1 :: n = 2 :: n = 3 :: n = 4 :: n = 5 fi;
		if
		:: d_step { n == 0 && (published_version == 0 || published_version == 1 && HAS_INHERITED(4)) -> published_version++ }
		:: d_step { !CONTAINS(LOST, n) && version[n] < published_version -> version[n]++ }
		:: d_step { CONTAINS(LOST & ~informed, n) && published_version > 0 -> informed = informed | BIT(n) }
		:: d_step { IS_VOTER(n) && !CONTAINS(promised, n) -> accepted = accepted | BIT(n); copied = copied & ~BIT(n) }
		:: d_step { IS_VOTER(n) && !CONTAINS(promised, n) -> promised = promised | BIT(n) }
		:: IS_PRIMARY(n) && !HAS_INHERITED(n) ->
			if :: m = 2 :: m = 3 :: m = 4 fi;
			if
			:: d_step { m != n && HAS_MAP(m, n) && HAS_INHERITED(m) -> merge_donor(n, m) }
			:: d_step { SIZE(donors[n]) >= DONOR_COUNT(n) -> inherited = inherited | BIT(n); donors[n] = 0 }
			:: else
			fi
		:: else
		fi;
		d_step { collect_votes_and_check() }
		n = 0; m = 0
	}
	od
}
