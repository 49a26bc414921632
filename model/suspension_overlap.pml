/*
 * Any sequence of suspensions of one key range, of which each may open before the previous one has merged. A site is
 * one node. The states have one order (suspension_order.pml), and a read confirms the latest (suspension.pml). A pair
 * of an earlier term writes and answers reads until one of its sites learns a later state.
 *
 * Assertion: once a write quorum has accepted the write, every permitted read and every pair reports it.
 *
 * configuration: -DDEFAULT
 * seeded-bug: UNMERGED_PAIR two sites that have not merged are a pair
 * seeded-bug: UNMERGED_IS_CURRENT a site that has not merged does not report that it is suspended
 * seeded-bug: UNMERGED_DONOR a site merges only one other, which has not merged either
 * seeded-bug: SHRINK_UNMERGED a site that is suspended again leaves the set of its earlier suspension
 * seeded-bug: FORGET_UNMERGED a suspension closes without the merge of the sites of the previous one
 */
#define BIT(index) (1 << (index))
#define CONTAINS(set, index) (((set) & BIT(index)) != 0)
#define SIZE(set) (((set) & 1) + ((set) >> 1 & 1) + ((set) >> 2 & 1) + ((set) >> 3 & 1))
#define IF_PAIRED(set) (SIZE(set) >= 2 -> (set) : 0)
#define FLAGGED (sites | IF_PAIRED(unmerged[0]) | IF_PAIRED(unmerged[1]))
#ifdef SHRINK_UNMERGED
#define KEPT(earlier, next) ((earlier) & ~(next))
#else
#define KEPT(earlier, next) (((earlier) & ~(next)) != 0 -> (earlier) : 0)
#endif
#ifdef UNMERGED_PAIR
#define HAS_PAIR (phase == active_phase && SIZE(sites) == 2)
#else
#define HAS_PAIR (phase == active_phase && SIZE(sites) == 2 && SIZE(unmerged[0] & ~sites) < 2 && SIZE(unmerged[1] & ~sites) < 2)
#endif
#ifdef UNMERGED_IS_CURRENT
#define REPORTED sites
#else
#define REPORTED FLAGGED
#endif
#ifdef UNMERGED_DONOR
#define ARE_DONORS(set) ((set) != 0)
#else
#define ARE_DONORS(set) (((set) & ~FLAGGED) != 0 || SIZE(set) >= 2)
#endif
#ifdef FORGET_UNMERGED
#define MUST_MERGE sites
#else
#define MUST_MERGE (sites | unmerged[0] | unmerged[1])
#endif

mtype = { closed_phase, active_phase, merging_phase };
mtype phase = closed_phase;
/* Sets of sites. Those of current hold the latest state. */
byte sites, unmerged[2], merged, holders, current = 15;
/* Element P is true while both sites of the set P hold an active state in which they are the pair. */
bool is_pair[16];

inline learn_state(learners) {
	for (index : 0 .. 15) { is_pair[index] = is_pair[index] && (index & learners & ~current) == 0 };
	current = current | learners;
	if :: HAS_PAIR && (current | sites) == 15 -> is_pair[15 & ~sites] = true :: else fi
}

active proctype run_suspensions() {
	byte set, site, index;
	do
	:: atomic {
		select(set : 0 .. 15);
		if
		:: learn_state(set)
		:: holders == 0 && (SIZE(set) == 3 || is_pair[set]) -> holders = set
		/* An opening keeps the suspended sites, unless the closing phase has been installed. */
		:: SIZE(set) <= 2 && set != 0 && (phase == merging_phase || (sites & ~set) == 0) ->
			unmerged[0] = KEPT(unmerged[0], set); unmerged[1] = KEPT(unmerged[1], set);
			if
			:: KEPT(sites, set) != 0 -> unmerged[1] = unmerged[1] | unmerged[0]; unmerged[0] = KEPT(sites, set)
			:: else
			fi;
			sites = set; phase = active_phase; current = 0; merged = 0
		:: phase != merging_phase && sites != 0 -> phase = merging_phase; current = 0
		:: phase == merging_phase ->
			select(site : 0 .. 3);
			if
			:: CONTAINS(MUST_MERGE & current & ~set, site) && (set & ~current) == 0 && ARE_DONORS(set) ->
				merged = merged | BIT(site); holders = holders | ((holders & set) != 0 -> BIT(site) : 0)
			:: else
			fi
		/* The absent sites stay suspended. */
		:: phase == merging_phase && SIZE(MUST_MERGE & ~merged) <= 2 ->
			sites = MUST_MERGE & ~merged; unmerged[0] = 0; unmerged[1] = 0; merged = 0; phase = closed_phase
		fi;
		for (index : 0 .. 15) {
			assert(holders == 0 || (index & holders) != 0 || !is_pair[index] &&
				(SIZE(index) != 2 || (index & current & ~REPORTED) == 0))
		};
		set = 0; site = 0; index = 0
	}
	od
}
