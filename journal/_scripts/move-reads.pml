/*
 * A rejected design: reads of one key range while the target of its move cannot inherit. A node
 * stands for a group. Version 0 has the primary groups 0 to 3, and version 1 replaces group 0, the source, by group 4.
 * Each node installs version 1 at any time, or never. A target that has merged only the source answers reads, but casts
 * no vote. SUSPENDED, unless it is 0, holds two or three groups; the other two primary groups of a version may then
 * be a write quorum, except in a range that is moving into a suspended group.
 *
 * Assertion: once a write quorum of either version has accepted the write, every permitted read of either reports it.
 *
 * configuration: -DSUSPENDED=0
 * configuration: -DSUSPENDED=3
 * configuration: -DSUSPENDED=6
 * configuration: -DSUSPENDED=18
 * configuration: -DSUSPENDED=19
 * seeded-bug: SOURCE_ROLLBACK -DSUSPENDED=0 the reason for the rejection: the source returns from a snapshot, and recovers under version 0
 * seeded-bug: WITHOUT_SOURCE -DSUSPENDED=0 the target answers reads before it has merged the source
 * seeded-bug: UNFENCED_SOURCE -DSUSPENDED=0 the source need not have installed version 1
 * seeded-bug: TARGET_IS_CURRENT -DSUSPENDED=3 a target that has merged only the source reports that it is not suspended
 */
#define BIT(index) (1 << (index))
#define CONTAINS(set, index) (((set) & BIT(index)) != 0)
#define SIZE(set) (((set) & 1) + ((set) >> 1 & 1) + ((set) >> 2 & 1) + ((set) >> 3 & 1) + ((set) >> 4 & 1))
#define SOURCE 0
#define TARGET 4
#define PRIMARIES(v) (v == 0 -> 15 : 30)
#define IS_MOVING_INTO (CONTAINS(SUSPENDED, TARGET) && !CONTAINS(SUSPENDED, SOURCE))
#define HAS_PAIR(v) (SIZE(PRIMARIES(v) & SUSPENDED) == 2 && (v == 0 || !IS_MOVING_INTO))
#define IS_QUORUM(set, v) (SIZE(set) >= 3 || HAS_PAIR(v) && (PRIMARIES(v) & ~SUSPENDED & ~(set)) == 0)
/* Replica.getRole */
#define VOTERS(v) (v == 0 -> 15 & ~installed : 30 & installed & ~(has_inherited -> 0 : BIT(TARGET)))
#ifdef WITHOUT_SOURCE
#define IS_PROVISIONAL (CONTAINS(installed, TARGET) && !has_inherited)
#else
#define IS_PROVISIONAL (CONTAINS(donors, SOURCE) && !has_inherited)
#endif
/* Replica.getReadRole */
#define READERS(v) (VOTERS(v) | (v == 1 && IS_PROVISIONAL -> BIT(TARGET) : 0))
#ifdef TARGET_IS_CURRENT
#define MAYBE_SUSPENDED SUSPENDED
#else
#define MAYBE_SUSPENDED (SUSPENDED | (SUSPENDED != 0 && IS_PROVISIONAL -> BIT(TARGET) : 0))
#endif
/* Holders.CountFewest, and the active pair */
#define PERMITS_READ(set, v) (SIZE(set) >= 3 || SIZE(set) == 2 && (((set) & ~MAYBE_SUSPENDED) != 0 || IS_QUORUM(set, v)))
#ifdef UNFENCED_SOURCE
#define IS_FENCED(donor) (donor == SOURCE || CONTAINS(installed, donor))
#else
#define IS_FENCED(donor) CONTAINS(installed, donor)
#endif

/* Sets of nodes */
byte installed, accepted, donors, votes[2];
bool has_inherited;

active proctype run_move() {
	byte n, v;
	do
	:: atomic {
		select(n : 0 .. 4);
		v = (CONTAINS(installed, n) -> 1 : 0);
		if
		:: installed = installed | BIT(n)
		:: CONTAINS(VOTERS(v), n) -> accepted = accepted | BIT(n); votes[v] = votes[v] | BIT(n)
		:: n != TARGET && CONTAINS(installed, TARGET) && IS_FENCED(n) && !has_inherited ->
			donors = donors | BIT(n);
			accepted = accepted | (CONTAINS(accepted, n) -> BIT(TARGET) : 0)
#ifdef SOURCE_ROLLBACK
		:: SIZE(14 & ~installed) >= 2 -> installed = installed & ~BIT(SOURCE)
#endif
		:: SIZE(donors) >= 3 -> has_inherited = true
		fi;
		if
		:: IS_QUORUM(votes[0], 0) || IS_QUORUM(votes[1], 1) ->
			assert(!PERMITS_READ(READERS(0) & ~accepted, 0) && !PERMITS_READ(READERS(1) & ~accepted, 1))
		:: else
		fi;
		n = 0; v = 0
	}
	od
}
