/*
 * The choice of a member list by save levels (internal/core/membership/{saves,component}.go).
 *
 * The group has 4 members, of which 3 form an active epoch. Each disk has any
 * speed, or is stalled, and one link may have failed. All members see the same
 * levels, and take the most preferred clique. Saves, level changes and changes
 * of the list interleave in any order. A round needs one save of each member.
 *
 *  1. At most MAX_ROUND_COUNT rounds start, so nothing repeats for ever.
 *  2. If a clique of 3 members can save, then an epoch is active once no step
 *     is left.
 *
 * seeded-bug: FORGET_LEVEL a completed save erases the evidence of a slow disk
 * seeded-bug: RANK_ALL_MEMBERS a member is excluded if 3 others are much faster, whatever their links
 * seeded-bug: CAP_LEVEL a stalled disk ranks no lower than the slowest one that saves
 * seeded-bug: IGNORE_PENDING only completed saves count
 */

#define MEMBER_COUNT 4
#define ACTIVE_COUNT 3
#define ALL_MEMBERS 15
#define TOLERATED_LEVELS 1
#define SLOWEST 2
#define STALLED (SLOWEST + TOLERATED_LEVELS + 1)
#define MAX_ROUND_COUNT 12
#define NO_COST 99

#define HAS(members, member) (((members) >> (member)) & 1)
#define MAX(a, b) ((a) > (b) -> (a) : (b))
#if defined(IGNORE_PENDING)
#define LEVEL(member) completed[member]
#elif defined(CAP_LEVEL)
#define LEVEL(member) (MAX(completed[member], age[member]) > SLOWEST -> SLOWEST : MAX(completed[member], age[member]))
#else
#define LEVEL(member) MAX(completed[member], age[member])
#endif

/* speed is the level of each save of a disk, age that of its pending save, and completed that of its last. */
byte speed[MEMBER_COUNT], age[MEMBER_COUNT], completed[MEMBER_COUNT];
/* The ends of the failed link, the list of the current round, and the members with a pending save. */
byte failed_link, list, pending, round_count;
bool is_stale = true, has_saving_clique;
hidden byte candidate, omitted, member, count, needed, highest, cost, best, best_cost, ranked;

#define IS_ACTIVE (list != 0 && (list & pending) == 0)

inline evaluate_candidate() {
#ifdef RANK_ALL_MEMBERS
	ranked = ALL_MEMBERS;
#else
	ranked = candidate;
#endif
	needed = 0;
	do
	:: count = 0;
		for (member : 0 .. MEMBER_COUNT - 1) {
			count = count + (HAS(ranked, member) && LEVEL(member) <= needed)
		}
		if
		:: count >= ACTIVE_COUNT -> break
		:: else -> needed++
		fi
	od;
	highest = 0;
	for (member : 0 .. MEMBER_COUNT - 1) {
		highest = (HAS(candidate, member) && !(IS_ACTIVE && HAS(list, member)) -> MAX(highest, LEVEL(member)) : highest)
	}
	cost = 2 * needed + (highest > needed + TOLERATED_LEVELS);
#ifdef RANK_ALL_MEMBERS
	cost = (cost % 2 == 1 -> NO_COST : cost)
#endif
}

/* The candidates are tried in the order of their size and indexes. */
inline choose_list() {
	best = 0;
	best_cost = NO_COST;
	has_saving_clique = false;
	for (omitted : 0 .. MEMBER_COUNT) {
		candidate = ALL_MEMBERS & ~(1 << (MEMBER_COUNT - omitted));
		if
		:: failed_link == 0 || (candidate & failed_link) != failed_link ->
			count = 0;
			for (member : 0 .. MEMBER_COUNT - 1) {
				count = count + (HAS(candidate, member) && speed[member] != STALLED)
			}
			has_saving_clique = has_saving_clique || count >= ACTIVE_COUNT;
			evaluate_candidate();
			if
			:: cost < best_cost -> best = candidate; best_cost = cost
			:: else
			fi
		:: else
		fi
	}
	if
	:: best != list ->
		list = best;
		pending = pending | list;
		round_count++;
		assert(round_count <= MAX_ROUND_COUNT)
	:: else
	fi;
	is_stale = false
}

inline advance_save(disk) {
	if
	:: age[disk] < speed[disk] -> age[disk]++
	:: else ->
#ifndef FORGET_LEVEL
		completed[disk] = age[disk];
#endif
		age[disk] = 0;
		pending = pending & ~(1 << disk)
	fi;
	is_stale = true
}

#define CAN_ADVANCE(disk) (HAS(pending, disk) && age[disk] != STALLED)

active proctype group() {
	byte disk, chosen;
	for (disk : 0 .. MEMBER_COUNT - 1) {
		if
		:: speed[disk] = 0
		:: speed[disk] = 1
		:: speed[disk] = SLOWEST
		:: speed[disk] = STALLED
		fi
	}
	if
	:: failed_link = 0
	:: failed_link = 3
	:: failed_link = 9
	fi;
	do
	:: d_step { is_stale -> choose_list() }
	:: d_step { CAN_ADVANCE(0) -> advance_save(0) }
	:: d_step { CAN_ADVANCE(1) -> advance_save(1) }
	:: d_step { CAN_ADVANCE(2) -> advance_save(2) }
	:: d_step { CAN_ADVANCE(3) -> advance_save(3) }
	:: else -> break
	od;
	assert(IS_ACTIVE || !has_saving_clique)
}
