/*
 * Reads of one key range while the target of its move has not inherited. A node stands for a group. Version 0 has the
 * primary groups 0 to 3, and version 1 replaces group 0, the source, by group 4, the target. Each node installs
 * version 1 at any time, or never. One node loses its disk at any time, and recovers under either version.
 *
 * The sites of SUSPENDED are suspended from the start, and two other primary groups are then a write quorum. After the
 * write, each may merge a group that is not, and is then suspended no more. suspension.pml checks that protocol,
 * and move_overlap.pml a second suspension and the inheritance of a restarted target.
 *
 * Assertion: once a write quorum of either version has accepted the write, every permitted read reports it.
 *
 * configuration: -DSUSPENDED=0
 * configuration: -DSUSPENDED=3
 * configuration: -DSUSPENDED=6
 * configuration: -DSUSPENDED=18
 * configuration: -DSUSPENDED=19
 * seeded-bug: WITHOUT_SOURCE -DSUSPENDED=0 the target's substitutes count without those of the source
 * seeded-bug: WITHOUT_TARGET -DSUSPENDED=0 the source's substitutes count without those of the target
 * seeded-bug: RESTARTED_TARGET -DSUSPENDED=0 a process of the target that started after the publication is a substitute
 * seeded-bug: WITHOUT_PARTNER -DSUSPENDED=6 a target that has lost its disk inherits again without the other group of its pair
 * seeded-bug: LATE_STATE -DSUSPENDED=6 it judges that by the state after its pulls
 * seeded-bug: ANY_HEIR_OF_PAIR -DSUSPENDED=6 a target that is no substitute inherits from the pair of the previous groups alone
 * seeded-bug: SUBSTITUTES_ARE_CURRENT -DSUSPENDED=3 substitutes that are not suspended count as holders of a pair's writes
 */
#define BIT(index) (1 << (index))
#define CONTAINS(set, index) (((set) & BIT(index)) != 0)
#define SIZE(set) (((set) & 1) + ((set) >> 1 & 1) + ((set) >> 2 & 1) + ((set) >> 3 & 1) + ((set) >> 4 & 1))
#define SOURCE 0
#define TARGET 4
#define PRIMARIES(v) (v == 0 -> 15 : 30)
#define HOLDERS_OF(v) (v == 0 -> 31 & ~installed : installed)
#define IS_MOVING_INTO (CONTAINS(SUSPENDED, TARGET) && !CONTAINS(SUSPENDED, SOURCE))
#define HAS_PAIR(v) (SIZE(PRIMARIES(v) & SUSPENDED) == 2 && (v == 0 || !IS_MOVING_INTO))
#define IS_QUORUM(set, v) (SIZE(set) >= 3 || HAS_PAIR(v) && (PRIMARIES(v) & ~SUSPENDED & ~(set)) == 0)
#define IS_ACKNOWLEDGED (IS_QUORUM(votes[0], 0) || IS_QUORUM(votes[1], 1))
/* Replica.getRole */
#define VOTERS(v) (PRIMARIES(v) & HOLDERS_OF(v) & ~(has_inherited -> 0 : BIT(TARGET)))
/* Holders.CountFewest */
#define HAS_HOLDER(set, unsure) (SIZE(set) >= 3 || SIZE(set) == 2 && ((set) & ~(unsure)) != 0)
/* These count toward a read that misses the write. */
#define IS_STALE_SUBSTITUTE(n) (CONTAINS(installed & ~accepted, n) && restarted != n)
#ifdef WITHOUT_SOURCE
#define HAS_SOURCE true
#else
#define HAS_SOURCE IS_STALE_SUBSTITUTE(SOURCE)
#endif
#if defined(WITHOUT_TARGET)
#define HAS_TARGET true
#elif defined(RESTARTED_TARGET)
#define HAS_TARGET (CONTAINS(installed & ~accepted, TARGET) && !has_inherited)
#else
#define HAS_TARGET (CONTAINS(installed, TARGET) && restarted != TARGET && !has_inherited)
#endif
#ifdef WITHOUT_PARTNER
#define HAS_PARTNER true
#elif defined(LATE_STATE)
#define HAS_PARTNER HAS_HOLDER(donors & 14, suspended)
#else
#define HAS_PARTNER HAS_HOLDER(donors & 14, initially_suspended)
#endif
#ifdef ANY_HEIR_OF_PAIR
#define MAY_INHERIT_FROM_PAIR (suspended == SUSPENDED)
#else
#define MAY_INHERIT_FROM_PAIR (suspended == SUSPENDED && restarted != TARGET)
#endif
#ifdef SUBSTITUTES_ARE_CURRENT
#define UNSURE (suspended & 14 | (CONTAINS(suspended, SOURCE) -> BIT(TARGET) : 0))
#else
#define UNSURE (suspended | BIT(TARGET))
#endif

/* Sets of nodes */
byte installed, accepted, donors, votes[2], suspended = SUSPENDED;
byte initially_suspended, restarted = 5;
bool has_inherited;

inline merge_from(receiver, set) { accepted = accepted | ((accepted & (set)) != 0 -> BIT(receiver) : 0) }

/* Groups that keep the key range merge two current ones of each set of voting groups that has them. */
inline recover_node() {
	if
	:: n == TARGET && v == 0
	:: else ->
		select(partners : 0 .. 31);
		if
		:: (partners & ~(HOLDERS_OF(v) & ~BIT(n))) == 0 && (v == 1 || !CONTAINS(partners, TARGET)) &&
			(n == TARGET || HAS_HOLDER(partners & 15, suspended)) &&
			(n == SOURCE || v == 0 || HAS_HOLDER(partners & 30, suspended))
		:: else -> n = 5
		fi
	fi;
	if
	:: n < 5 ->
		restarted = n; accepted = accepted & ~BIT(n); merge_from(n, partners);
		installed = installed & ~BIT(n) | (v == 1 -> BIT(n) : 0);
		/* The generation of the recovery voids the votes of an unfinished round. */
		if :: !IS_ACKNOWLEDGED -> votes[0] = votes[0] & ~BIT(n); votes[1] = votes[1] & ~BIT(n) :: else fi;
		if :: n == TARGET -> has_inherited = false; donors = 0; initially_suspended = 0 :: else -> donors = donors & ~BIT(n) fi
	:: else
	fi
}

active proctype run_move() {
	byte n, v, partners;
	do
	:: atomic {
		select(n : 0 .. 4);
		v = CONTAINS(installed, n);
		if
		:: installed = installed | BIT(n)
		:: CONTAINS(VOTERS(v), n) && suspended == SUSPENDED -> accepted = accepted | BIT(n); votes[v] = votes[v] | BIT(n)
		:: n != TARGET && CONTAINS(installed, TARGET) && v == 1 && !has_inherited ->
			initially_suspended = initially_suspended | suspended;
			donors = donors | BIT(n); merge_from(TARGET, BIT(n))
		:: SIZE(donors) >= 3 && HAS_PARTNER -> has_inherited = true
		:: HAS_PAIR(0) && (15 & ~SUSPENDED & ~donors) == 0 && MAY_INHERIT_FROM_PAIR ->
			has_inherited = true
		/* No target is a donor. These reads do not rely on the merge of the source, which is omitted. */
		:: IS_ACKNOWLEDGED && CONTAINS(suspended, n) ->
			select(partners : 0 .. 3);
			if
			:: !CONTAINS(PRIMARIES(v), n) -> suspended = suspended & ~(n == SOURCE -> BIT(n) : 0)
			:: CONTAINS(PRIMARIES(v), n) && CONTAINS(PRIMARIES(v) & HOLDERS_OF(v) & ~SUSPENDED, partners) ->
				merge_from(n, BIT(partners)); suspended = suspended & ~BIT(n)
			:: else
			fi
		:: restarted == 5 && suspended == SUSPENDED -> select(v : 0 .. 1); recover_node()
		fi;
		if
		:: IS_ACKNOWLEDGED ->
			assert(!HAS_HOLDER(VOTERS(0) & ~accepted, suspended) && !HAS_HOLDER(VOTERS(1) & ~accepted, suspended));
			assert(!(HAS_SOURCE && HAS_TARGET && HAS_HOLDER(VOTERS(1) & ~accepted | BIT(TARGET), UNSURE)))
		:: else
		fi;
		n = 0; v = 0; partners = 0
	}
	od
}
