/*
 * One write, one suspension of groups 0 and 1, and one restart of group 2 with any rollback.
 * A group is one node. The commit reaches any subset of the groups, and there is no late notice.
 * Assertion: a permitted read returns a write that was acknowledged before it. Reads are atomic.
 *
 * configuration: -DRESTART_COUNT=1
 * configuration: -DRESTART_COUNT=2
 * seeded-bug: NO_PAIR_MERGE group 2 recovers from group 3 before that has merged its records
 * seeded-bug: NO_OPEN_FENCE the pair acknowledges untagged commits after OPEN
 * seeded-bug: NO_CLOSING_FENCE the pair acknowledges tagged commits after CLOSING
 * seeded-bug: TRUST_OWN_DISK group 2 recovers from its own disk
 * seeded-bug: READ_SUSPENDED the suspended groups answer a read alone
 */
#ifndef RESTART_COUNT
#define RESTART_COUNT 1
#endif
#define HAS(set, group) (((set) >> (group)) & 1)
#define COUNT(set) (HAS(set, 0) + HAS(set, 1) + HAS(set, 2) + HAS(set, 3))
#define IS_UP(group) (group != 2 || !is_recovering)
#ifdef NO_OPEN_FENCE
#define ALLOWS_UNTAGGED true
#else
#define ALLOWS_UNTAGGED (group < 2 || phase[group] == 0)
#endif
#ifdef NO_CLOSING_FENCE
#define ALLOWS_TAGGED true
#else
#define ALLOWS_TAGGED (phase[group] < 2)
#endif
#ifdef NO_PAIR_MERGE
#define MAY_USE_PARTNER (installed > 0)
#else
#define MAY_USE_PARTNER is_pair_merged
#endif
/* Phases: 0 none, 1 OPEN, 2 CLOSING, 3 CLOSED. */
byte phase[4], ordered, installed, holders, votes, merged, restarts, group;
bool is_tagged, is_acknowledged, is_recovering, is_pair_merged;

active proctype run_steps() {
	do
	:: atomic { select(group : 0 .. 3);
		if
		:: IS_UP(group) && (is_tagged && ALLOWS_TAGGED || !is_tagged && ALLOWS_UNTAGGED) ->
			holders = holders | 1 << group; votes = votes | 1 << group
		:: IS_UP(group) -> phase[group] = ordered
		:: group < 2 && installed == 2 ->
			holders = holders | HAS(holders, 3) << group | (!is_recovering && HAS(holders, 2)) << group;
			merged = merged | (!is_recovering || is_pair_merged) << group
		:: skip
		fi; group = 0 }
	:: d_step { installed == 1 && !is_tagged -> is_tagged = true; votes = 0 }
	:: d_step { !is_tagged && COUNT(votes) >= 3 || is_tagged && (votes & 12) == 12 -> is_acknowledged = true }
	:: d_step { ordered < 2 || ordered == 2 && merged == 3 -> ordered++ }
	:: d_step { !is_recovering && phase[2] == ordered && phase[3] == ordered -> installed = ordered }
	:: d_step { installed > 0 && !is_recovering -> holders = holders | HAS(holders, 2) << 3; is_pair_merged = true }
	:: atomic { restarts < RESTART_COUNT && !is_recovering && (installed == 1 || installed == 2) ->
		restarts++; is_recovering = true;
		if :: holders = holders & 11; phase[2] = 0 :: skip fi }
	/* A vote of group 2 from before its recovery no longer counts: the generation has risen. */
	:: d_step { is_recovering && MAY_USE_PARTNER ->
		holders = holders | HAS(holders, 3) << 2; phase[2] = ordered; votes = votes & 11; is_recovering = false }
#ifdef TRUST_OWN_DISK
	:: d_step { is_recovering -> phase[2] = ordered; votes = votes & 11; is_recovering = false }
#endif
	:: d_step { is_acknowledged && !is_recovering -> assert(holders & 12) }
#ifdef READ_SUSPENDED
	:: d_step { is_acknowledged -> assert(holders & 3) }
#else
	:: d_step { is_acknowledged && (installed == 0 || ordered == 3) -> assert(holders & 3) }
#endif
	od
}
