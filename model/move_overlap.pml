/*
 * One move of a key range under a sequence of suspensions, of which each may open before the previous one has merged.
 * A node stands for a group and its site. Version 0 has the primary groups 0 to 3, and version 1 replaces group 0, the
 * source, by group 4, the target. Each node installs version 1 at any time, or never. Nodes lose their disks in turn,
 * and recover under either version.
 *
 * Each step is atomic and uses the latest state. suspension_overlap.pml checks the nodes that have an earlier one,
 * and substitutes.pml the steps of a write and of an inheritance.
 *
 * Assertion: once a write quorum of either version has accepted the write, every permitted read reports it.
 *
 * configuration: -DOPENINGS=2 -DRESTARTS=1
 * configuration: -DOPENINGS=1 -DRESTARTS=2
 * seeded-bug: UNMERGED_SOURCE -DOPENINGS=2 -DRESTARTS=0 a source leaves the suspended sites without a merge of the key range
 * seeded-bug: UNMERGED_PARTNER -DOPENINGS=1 -DRESTARTS=1 a restarted target inherits from a pair that has not merged it
 * seeded-bug: HALF_OF_PAIR -DOPENINGS=1 -DRESTARTS=1 a target inherits from two suspended groups and one of their pair
 * seeded-bug: UNFENCED_MOVE -DOPENINGS=2 -DRESTARTS=1 the present groups write without a pair, while the source is in one
 * seeded-bug: ANY_TARGET_DONOR -DOPENINGS=1 -DRESTARTS=1 a partner merges a restarted target that has not inherited
 */
#define BIT(index) (1 << (index))
#define CONTAINS(set, index) (((set) & BIT(index)) != 0)
#define SIZE(set) (((set) & 1) + ((set) >> 1 & 1) + ((set) >> 2 & 1) + ((set) >> 3 & 1) + ((set) >> 4 & 1))
#define IS_SUBSET(set, superset) (((set) & ~(superset)) == 0)
#define SOURCE 0
#define TARGET 4
#define COMMON 14
#define PRIMARIES(v) (v == 0 -> 15 : 30)
#define HOLDERS_OF(v) (v == 0 -> 31 & ~installed : installed)
#define VOTERS(v) (PRIMARIES(v) & HOLDERS_OF(v) & ~(has_inherited -> 0 : BIT(TARGET)))
#define ARE_DONORS IS_SUBSET(set, HOLDERS_OF(v) & ~BIT(n))
#define IS_TOLERABLE(set) (SIZE((set) & 15) <= 2 && SIZE((set) & 30) <= 2)
/* The groups 1 to 3 are symmetric, so the first suspension takes the lowest. */
#define IS_CANONICAL(set) (((set) & COMMON) == 0 || ((set) & COMMON) == 2 || ((set) & COMMON) == 6)
#define IS_MOVING_INTO (CONTAINS(sites, TARGET) && !CONTAINS(sites, SOURCE))
#define KEPT(earlier, next) (((earlier) & ~(next)) != 0 -> (earlier) : 0)
#define MUST_MERGE (sites | unmerged[0] | unmerged[1])
/* State.IsSuspendedIn */
#define IF_PAIRED(set, v) (SIZE((set) & 15) >= 2 || v == 1 && SIZE((set) & 30) >= 2 -> (set) : 0)
#define FLAGGED(v) (sites | IF_PAIRED(unmerged[0], v) | IF_PAIRED(unmerged[1], v))
/* State.GetOmittedStripes */
#define IS_OMITTED(set, v) (SIZE((set) & PRIMARIES(v) & ~sites) >= 2)
#define PAIR(v) (phase == active_phase && SIZE(PRIMARIES(v) & sites) == 2 && \
	!IS_OMITTED(unmerged[0], v) && !IS_OMITTED(unmerged[1], v) -> PRIMARIES(v) & ~sites : 0)
/* Holders.CountFewest */
#define HAS_HOLDER(set, unsure) (SIZE(set) >= 3 || SIZE(set) == 2 && ((set) & ~(unsure)) != 0)
/* groupEvidence.isCurrentIn */
#define CURRENT(set) (has_inherited || CONTAINS(substitutes, TARGET) -> (set) : (set) & ~BIT(TARGET))
/* isRestoredByPartner */
#define HAS_PARTNER(version) (CONTAINS(pair[version], n) && (pair[version] & set & merged_by[n]) != 0)
#define IS_RESTORED(version) (!CONTAINS(PRIMARIES(version), n) || HAS_PARTNER(version) || \
	HAS_HOLDER(CURRENT(set) & PRIMARIES(version), flagged[v]))
#ifdef UNMERGED_SOURCE
#define KEEPS_RANGE CONTAINS(PRIMARIES(v), n)
#else
#define KEEPS_RANGE (v == 1 || n != TARGET)
#endif
#ifdef UNMERGED_PARTNER
#define HAS_OWN_VOTES true
#else
#define HAS_OWN_VOTES (CONTAINS(substitutes, TARGET) || IS_SUBSET(set, COMMON) || HAS_PARTNER(1))
#endif
#ifdef UNFENCED_MOVE
#define IS_FENCED false
#else
#define IS_FENCED (pair[0] != 0 && SIZE(sites & 30) == 2)
#endif
#ifdef HALF_OF_PAIR
#define HAS_PREVIOUS_PAIR true
#else
#define HAS_PREVIOUS_PAIR IS_SUBSET(pair[0], set)
#endif
#ifdef ANY_TARGET_DONOR
#define IS_CURRENT_PARTNER true
#else
#define IS_CURRENT_PARTNER (CURRENT(set) == set)
#endif

mtype = { closed_phase, active_phase, merging_phase };
mtype phase = closed_phase;
/* Sets of nodes. merged_by[n] holds the partners that have merged n in this term, process and version. */
byte installed, accepted, sites, unmerged[2], merged, merged_by[5], substitutes = 17;
/* These follow from the state, for each version. */
byte pair[2], flagged[2];
byte opening_count, restart_count;
bool is_acknowledged, has_inherited;

inline merge_donors() { accepted = accepted | ((accepted & set) != 0 -> BIT(n) : 0) }

inline forget_merges(nodes) { for (index : 0 .. 4) { merged_by[index] = merged_by[index] & ~(nodes) }; index = 0 }

inline set_phase(next) {
	phase = next; merged = 0; forget_merges(31);
	pair[0] = PAIR(0); pair[1] = PAIR(1); flagged[0] = FLAGGED(0); flagged[1] = FLAGGED(1)
}

inline open_suspension() {
	if
	:: d_step {
		IS_TOLERABLE(set) && (phase == merging_phase || IS_SUBSET(sites, set)) && (opening_count > 0 || IS_CANONICAL(set)) ->
		unmerged[0] = KEPT(unmerged[0], set); unmerged[1] = KEPT(unmerged[1], set);
		if
		:: KEPT(sites, set) != 0 -> unmerged[1] = unmerged[1] | unmerged[0]; unmerged[0] = sites
		:: else
		fi;
		opening_count++; sites = set; set_phase(active_phase)
	}
	:: else
	fi
}

inline write_value() {
	if
	:: IS_SUBSET(set, VOTERS(v)) && (pair[v] == 0 -> SIZE(set) == 3 && (v == 0 || !IS_FENCED) : set == pair[v] && (v == 0 || !IS_MOVING_INTO)) ->
		is_acknowledged = true; accepted = set
	:: else
	fi
}

/* planMoveMerges */
inline merge_partner() {
	if
	:: d_step {
		ARE_DONORS && IS_CURRENT_PARTNER -> merge_donors();
		for (index : 0 .. 4) { merged_by[index] = merged_by[index] | (CONTAINS(set, index) -> BIT(n) : 0) }; index = 0
	}
	:: else
	fi
}

/* planRangeMerge */
inline merge_returning_group() {
	if
	:: !KEEPS_RANGE -> merged = merged | BIT(n)
	:: KEEPS_RANGE && ARE_DONORS && IS_SUBSET(set, PRIMARIES(v)) && ((set & ~flagged[v]) != 0 || SIZE(set) >= 2) ->
		merge_donors(); merged = merged | BIT(n)
	:: else
	fi
}

/* checkInheritance */
inline inherit_range() {
	if
	:: ARE_DONORS && (SIZE(set) >= 3 && HAS_HOLDER(set & COMMON, flagged[1]) && HAS_PREVIOUS_PAIR ||
		set == pair[0] && (set & flagged[1]) == 0 && HAS_OWN_VOTES) -> merge_donors(); has_inherited = true
	:: else
	fi
}

inline recover_node() {
	if
	:: d_step {
		ARE_DONORS && (v == 1 || IS_SUBSET(set, (n == TARGET -> 0 : 15))) && IS_RESTORED(0) && (v == 0 || IS_RESTORED(1)) ->
		restart_count++; accepted = accepted & ~BIT(n); merge_donors();
		substitutes = substitutes & ~BIT(n); forget_merges(BIT(n));
		installed = installed & ~BIT(n) | (v == 1 -> BIT(n) : 0); has_inherited = has_inherited && n != TARGET
	}
	:: else
	fi
}

#define STALE(v) (VOTERS(v) & ~accepted)
#define PERMITS_READ(v) (HAS_HOLDER(STALE(v), flagged[v]) || pair[v] != 0 && IS_SUBSET(pair[v], STALE(v)) && (v == 0 || !IS_MOVING_INTO))
#define HAS_STALE_SUBSTITUTES ((installed & substitutes) == 17 && !CONTAINS(accepted, SOURCE) && !has_inherited)

active proctype run_move() {
	byte n, v, set, index;
	do
	:: atomic {
		if
		:: opening_count < OPENINGS -> select(set : 1 .. 31); open_suspension()
		:: d_step { phase != merging_phase && sites != 0 -> set_phase(merging_phase) }
		/* The absent sites stay suspended. */
		:: d_step {
			phase == merging_phase && IS_TOLERABLE(MUST_MERGE & ~merged) ->
			sites = MUST_MERGE & ~merged; unmerged[0] = 0; unmerged[1] = 0; set_phase(closed_phase)
		}
		:: !is_acknowledged -> select(v : 0 .. 1); select(set : 0 .. 31); write_value()
		:: select(n : 0 .. 4); v = CONTAINS(installed, n);
			if
			:: d_step { v == 0 -> installed = installed | BIT(n); forget_merges(BIT(n)) }
			:: CONTAINS(pair[0], n) -> set = pair[0] & ~BIT(n); merge_partner()
			:: CONTAINS(pair[1], n) && v == 1 -> set = pair[1] & ~BIT(n); merge_partner()
			:: phase == merging_phase && CONTAINS(MUST_MERGE, n) -> select(set : 0 .. 15); merge_returning_group()
			:: n == TARGET && v == 1 && !has_inherited -> select(set : 1 .. 15); inherit_range()
			:: restart_count < RESTARTS -> select(v : 0 .. 1); select(set : 0 .. 31); recover_node()
			:: else
			fi
		fi;
		assert(!is_acknowledged || !PERMITS_READ(0) && !PERMITS_READ(1));
		assert(!is_acknowledged || !HAS_STALE_SUBSTITUTES || !HAS_HOLDER(STALE(1) | BIT(TARGET), flagged[1] | BIT(TARGET)));
		n = 0; v = 0; set = 0; index = 0
	}
	od
}
