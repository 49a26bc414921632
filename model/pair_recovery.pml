/*
 * Recoveries of a moving key range, before and during a suspension. A node stands for a group. Version 0 has the
 * primary groups 0 to 3, and version 1 replaces group 0, the source, by group 4, the target. Each node installs
 * version 1 at any time, or never. Two rollbacks occur in turn, and each node recovers under either version.
 *
 * The suspension of SUSPENDED becomes active at any time. Those nodes never learn of it, and keep voting.
 *
 * Assertion: once a write quorum of either version has accepted the write, every permitted read reports it.
 *
 * configuration: -DSUSPENDED=0
 * configuration: -DSUSPENDED=3
 * configuration: -DSUSPENDED=6
 * configuration: -DSUSPENDED=18
 * configuration: -DSUSPENDED=19
 * seeded-bug: WITHOUT_MERGE -DSUSPENDED=6 a group recovers from a partner that has not merged it
 * seeded-bug: WITHOUT_PRESENT_GROUPS -DSUSPENDED=3 the partner of the previous groups suffices
 * seeded-bug: WITHOUT_PREVIOUS_GROUPS -DSUSPENDED=18 the partner of the present groups suffices
 * seeded-bug: ANY_TARGET -DSUSPENDED=0 a target that has restarted counts as current before it has inherited
 */
#define BIT(index) (1 << (index))
#define CONTAINS(set, index) (((set) & BIT(index)) != 0)
#define SIZE(set) (((set) & 1) + ((set) >> 1 & 1) + ((set) >> 2 & 1) + ((set) >> 3 & 1) + ((set) >> 4 & 1))
#define SOURCE 0
#define TARGET 4
#define PRIMARIES(v) (v == 0 -> 15 : 30)
#define HOLDERS_OF(v) (v == 0 -> 31 & ~installed : installed)
#define UNSURE (is_active -> SUSPENDED : 0)
#define PAIR(v) (SIZE(PRIMARIES(v) & UNSURE) == 2 -> PRIMARIES(v) & ~SUSPENDED : 0)
#define IS_MOVING_INTO (CONTAINS(SUSPENDED, TARGET) && !CONTAINS(SUSPENDED, SOURCE))
#define VOTERS(v) (PRIMARIES(v) & HOLDERS_OF(v) & ~(has_inherited -> 0 : BIT(TARGET)))
#define HAS_HOLDER(set) (SIZE(set) >= 3 || SIZE(set) == 2 && ((set) & ~UNSURE) != 0)
#define HAS_QUORUM(v) (SIZE(votes[v]) >= 3 || SIZE(pair_votes[v]) == 2)
#ifdef ANY_TARGET
#define CURRENT donors
#else
#define CURRENT (has_inherited || is_substitute -> donors : donors & ~BIT(TARGET))
#endif
#ifdef WITHOUT_MERGE
#define MERGED_PARTNERS donors
#else
#define MERGED_PARTNERS (donors & merged_by[n])
#endif
/* findGap, for one set of primary groups */
#define IS_RESTORED(set) (!CONTAINS(PRIMARIES(set), n) || HAS_HOLDER(CURRENT & PRIMARIES(set)) || HAS_PARTNER(set))
#define HAS_PARTNER(set) (CONTAINS(PAIR(set), n) && (PAIR(set) & MERGED_PARTNERS) != 0)
#if defined(WITHOUT_PRESENT_GROUPS)
#define IS_RECOVERED (HAS_PARTNER(0) || IS_RESTORED(0) && (v == 0 || IS_RESTORED(1)))
#elif defined(WITHOUT_PREVIOUS_GROUPS)
#define IS_RECOVERED (v == 1 && HAS_PARTNER(1) || IS_RESTORED(0) && (v == 0 || IS_RESTORED(1)))
#else
#define IS_RECOVERED (IS_RESTORED(0) && (v == 0 || IS_RESTORED(1)))
#endif

/* Sets of nodes. merged_by[n] holds the partners that have merged n under version 1, since their last restart. */
byte installed, accepted, votes[2], pair_votes[2], merged_by[5];
byte restart_count;
bool is_active, is_acknowledged, has_inherited, is_substitute = true;

inline merge_from(receiver, set) { accepted = accepted | ((accepted & (set)) != 0 -> BIT(receiver) : 0) }

inline recover_node() {
	restart_count++; accepted = accepted & ~BIT(n); merge_from(n, donors);
	installed = installed & ~BIT(n) | (v == 1 -> BIT(n) : 0);
	if :: n == TARGET -> has_inherited = false; is_substitute = false :: else fi;
	for (other : 0 .. 4) { merged_by[other] = merged_by[other] & ~BIT(n) };
	/* The generation of the recovery voids the votes of an unfinished round. */
	for (other : 0 .. 1) { votes[other] = votes[other] & ~BIT(n); pair_votes[other] = pair_votes[other] & ~BIT(n) }
}

active proctype run_move() {
	byte n, v, donors, other;
	do
	:: atomic {
		select(n : 0 .. 4);
		v = CONTAINS(installed, n);
		if
		:: installed = installed | BIT(n)
		:: is_active = true
		:: !is_acknowledged && CONTAINS(VOTERS(v), n) ->
			accepted = accepted | BIT(n);
			if
			:: !CONTAINS(PAIR(v), n) -> votes[v] = votes[v] | BIT(n)
			:: CONTAINS(PAIR(v), n) && (v == 0 || !IS_MOVING_INTO) -> pair_votes[v] = pair_votes[v] | BIT(n)
			:: else
			fi
		/* planMoveMerges */
		:: v == 1 -> select(other : 0 .. 4);
			if
			:: CONTAINS(installed, other) && ((BIT(n) | BIT(other)) == PAIR(0) || (BIT(n) | BIT(other)) == PAIR(1)) ->
				merge_from(n, BIT(other)); merged_by[other] = merged_by[other] | BIT(n)
			:: else
			fi
		/* substitutes.pml checks the steps of an inheritance, and move_overlap.pml that of a restarted target. */
		:: n == TARGET && v == 1 && !has_inherited -> select(donors : 0 .. 15);
			if
			:: (donors & ~installed) == 0 &&
				(SIZE(donors) >= 3 && HAS_HOLDER(donors & 14) || is_substitute && donors != 0 && donors == PAIR(0)) ->
				merge_from(TARGET, donors); has_inherited = true
			:: else
			fi
		:: restart_count < 2 -> select(v : 0 .. 1); select(donors : 0 .. 31);
			if
			:: (donors & ~(HOLDERS_OF(v) & ~BIT(n))) == 0 && (v == 1 || n != TARGET && !CONTAINS(donors, TARGET) || donors == 0) &&
				IS_RECOVERED -> recover_node()
			:: else
			fi
		fi;
		if
		:: is_acknowledged || HAS_QUORUM(0) || HAS_QUORUM(1) ->
			is_acknowledged = true; votes[0] = 0; votes[1] = 0; pair_votes[0] = 0; pair_votes[1] = 0;
			assert(!HAS_HOLDER(VOTERS(0) & ~accepted) && !HAS_HOLDER(VOTERS(1) & ~accepted))
		:: else
		fi;
		n = 0; v = 0; donors = 0; other = 0
	}
	od
}
