/*
 * A new generation of the cluster map supersedes every other map, and loses no move that has had an effect.
 * Code: internal/cluster/mapsync/{generation,promise}.go; see docs/reference/map-changes.md.
 *
 * One key range has the primary groups 0 to 3, and a move gives it group 4 instead of group 0. A group is one
 * node. Two operators each start a generation, at any time, from any published map, with any groups reachable,
 * and with or without --without-group. The services of the first two generations may each publish one change at
 * any time: the move, or with CHANGES_MOVE=0 an address. Any map reaches any group at any time.
 *
 * A move has an effect once 3 of the previous groups have installed one map that includes it: group 4 can then
 * inherit their votes. A change is acknowledged once 2 groups have installed its map.
 *
 * Assertions:
 *   - each map after one that gave a move its effect includes that move, so no register loses votes;
 *   - each map after an acknowledged change includes it, or derives from a later generation with a waiver.
 *
 * configuration: -DCHANGES_MOVE=1
 * configuration: -DCHANGES_MOVE=0
 * seeded-bug: NO_PROMISE after a mere survey, the former service can still move the range
 * seeded-bug: ONE_SUPPORTER one group can miss the 3 that have moved the range
 * seeded-bug: PRESENT_GROUPS_ONLY the previous groups of an unfinished move need supporters too
 * seeded-bug: LATER_MAP_SUPPORTS a group with a later map than the base must not count
 * seeded-bug: REPEATED_PROMISE a group that has promised a later generation must not count
 * seeded-bug: NO_GENERATION -DCHANGES_MOVE=0 if a new service continues the versions, a hidden map that is ahead prevails
 * seeded-bug: IGNORE_OMITTED_QUORUM -DCHANGES_MOVE=0 without a waiver, the other groups must be no quorum of a publication
 */

#ifndef CHANGES_MOVE
#define CHANGES_MOVE 1
#endif
#define GROUP_COUNT (4 + CHANGES_MOVE)
/* Generation g has the maps 2g, which is its first, and 2g + 1. Sets of groups and of maps are bit masks. */
#define MAP_COUNT 5
#define BIT(index) (1 << (index))
#define HAS(set, index) (((set) >> (index)) & 1)
#define COUNT(set) (HAS(set, 0) + HAS(set, 1) + HAS(set, 2) + HAS(set, 3) + HAS(set, 4))
#define PREVIOUS_GROUPS 15
#define PRESENT_GROUPS 30

#ifdef NO_GENERATION
#define VERSION(map) (map == 1 -> MAP_COUNT : map)
#else
#define VERSION(map) (map)
#endif
#ifdef ONE_SUPPORTER
#define IS_SUPPORTED(groups) (COUNT(supporters & groups) >= 1)
#else
#define IS_SUPPORTED(groups) (COUNT(supporters & groups) >= 2)
#endif
#ifdef LATER_MAP_SUPPORTS
#define IS_ANCESTOR(group) true
#else
#define IS_ANCESTOR(group) (VERSION(installed[group]) <= VERSION(base))
#endif
#ifdef REPEATED_PROMISE
#define MAY_PROMISE(group) true
#else
#define MAY_PROMISE(group) (promised[group] < first)
#endif
#define HAS_MOVE(map) ((changes[map] & moves) != 0)

byte published = 1;
/* changes holds, for each map, the maps whose changes it includes. The change of a first map is its waiver. */
byte changes[MAP_COUNT];
/* moves holds the maps whose change is the move. */
byte moves;
/* holders holds, for each map, the groups that have ever installed it. */
byte holders[MAP_COUNT];
byte installed[GROUP_COUNT], promised[GROUP_COUNT];
hidden byte earlier, later;

inline check_lineages() {
	for (earlier : 1 .. MAP_COUNT - 1) {
		for (later : 1 .. MAP_COUNT - 1) {
			if
			:: HAS(published, later) && VERSION(later) > VERSION(earlier) ->
				assert(COUNT(holders[earlier] & PREVIOUS_GROUPS) < 3 || (changes[earlier] & moves & ~changes[later]) == 0);
				/* 20 is the set of the first maps of generations 1 and 2. */
				assert(earlier % 2 == 0 || COUNT(holders[earlier]) < 2 || HAS(changes[later], earlier) ||
					(changes[later] & 20) >> earlier != 0)
			:: else
			fi
		}
	}
	skip
}

inline install_map(group, map) {
	HAS(published, map) && VERSION(map) > VERSION(installed[group]) && VERSION(map) >= promised[group] ->
	d_step {
		installed[group] = map;
		holders[map] = holders[map] | BIT(group);
		/* Sets that no assertion can distinguish any more become equal. */
		holders[map] = (COUNT(holders[map] & PREVIOUS_GROUPS) >= 3 ||
			!HAS_MOVE(map) && (map % 2 == 0 || COUNT(holders[map]) >= 2) -> 31 : holders[map]);
		promised[group] = (promised[group] > map -> promised[group] : map - map % 2);
		check_lineages()
	}
}

/*
 * No map follows map 4, so its installation equals the loss of the messages to that group. The maps of
 * group 4 could only keep it from being a supporter.
 */
active [4] proctype run_group() {
	do
	:: atomic { install_map(_pid, 1) }
	:: atomic { install_map(_pid, 2) }
	:: atomic { install_map(_pid, 3) }
	od
}

inline publish_change(first) {
	atomic {
		moves = moves | ((CHANGES_MOVE && !HAS_MOVE(first)) << (first + 1));
		changes[first + 1] = changes[first] | BIT(first + 1);
		published = published | BIT(first + 1);
		d_step { check_lineages() }
	}
}

active proctype run_first_service() { publish_change(0) }

/*
 * A promise changes only its own group, so those of one operator commute into one step. The promise of a
 * group that is no supporter equals the loss of messages, and a late publication their delay.
 */
active [2] proctype start_generation() {
	byte first = 2 * (_pid - 4), base, group, supporters;
	atomic {
		select(base : 0 .. first - 1);
		base = (HAS(published, base) -> base : 0);
		for (group : 0 .. GROUP_COUNT - 1) {
			if
			:: IS_ANCESTOR(group) && MAY_PROMISE(group) ->
				supporters = supporters | BIT(group);
#ifndef NO_PROMISE
				promised[group] = first
#endif
			:: skip
			fi
		}
		if
#ifdef PRESENT_GROUPS_ONLY
		:: (HAS_MOVE(base) -> IS_SUPPORTED(PRESENT_GROUPS) : IS_SUPPORTED(PREVIOUS_GROUPS))
#else
		:: IS_SUPPORTED(PREVIOUS_GROUPS) && (!HAS_MOVE(base) || IS_SUPPORTED(PRESENT_GROUPS))
#endif
		:: else -> base = 0; supporters = 0; goto abort
		fi;
#ifdef IGNORE_OMITTED_QUORUM
		changes[first] = changes[base];
#else
		changes[first] = changes[base] | ((GROUP_COUNT - COUNT(supporters) >= 2) << first);
#endif
		published = published | BIT(first);
		base = 0; supporters = 0;
		d_step { check_lineages() }
	}
	if
	:: first + 1 < MAP_COUNT -> publish_change(first)
	:: else
	fi;
abort:
	skip
}
