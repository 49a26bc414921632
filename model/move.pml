/*
 * Map changes (internal/redundancy/catchup/inherit.go, replica/role.go and register/move.go).
 *
 * By default the model checks the votes of one key range. A node stands for a group.
 * Version 0 has the primary groups 0 to 3. Version 1 replaces group 0 by group 4.
 * Version 2 gives group 0 the stripe of group SECOND_SOURCE. Each node installs
 * published versions at any time. Ballot 1 is in its accept phase, and ballot 2 in
 * its prepare phase, each under any version.
 *
 * Assertions, which are what register.pml requires of acceptors:
 *   1. If both ballots have a quorum, a promise for ballot 2 reported ballot 1.
 *   2. If ballot 1 has one, every write quorum of every version reports its proposal.
 *   3. If ballot 2 has one, every read quorum of every version reports its promise.
 *
 * With ITEMS it checks the locations of 2 stripes of one write in 4 sites. The operator
 * and each site act on any chosen state, and the operator chooses any target. It can
 * postpone a move without limit. DRAINED_SITE drains and removes that site meanwhile.
 *   4. No site receives both stripes.
 *   5. The holder that the latest state names has its stripe, and is not removed.
 *
 * configuration: -DSECOND_SOURCE=4
 * configuration: -DSECOND_SOURCE=1
 * configuration: -DITEMS -DDRAINED_SITE=0
 * configuration: -DITEMS -DDRAINED_SITE=2
 * seeded-bug: SKIP_INHERITANCE a group votes as soon as it has the map
 * seeded-bug: TOO_FEW_DONORS an inheritance ends one donor early
 * seeded-bug: DONOR_WITH_OLD_MAP a donor need not have installed the new map
 * seeded-bug: MERGE_WITHOUT_PROMISES a donor's promises are not merged
 * seeded-bug: COUNT_ACROSS_VERSIONS a proposer counts the votes of later range versions
 * seeded-bug: KEEP_OLD_VOTES a group that returns to a range counts what it accepted after it left
 * seeded-bug: CATCH_UP_WITHOUT_MAP a rolled-back node regains its votes, but not the map
 * seeded-bug: IGNORE_SITE_HISTORY -DITEMS only the present groups of a write restrict a target
 * seeded-bug: MOVE_WITHOUT_COMPARISON -DITEMS a move applies although the locations have changed
 * seeded-bug: END_ANY_HANDOFF -DITEMS a copy in a former target ends the handoff
 * seeded-bug: ERASE_UNNAMED_ITEM -DITEMS a site erases an item that it received before it has learned the move
 * seeded-bug: REMOVE_WITH_POSTPONED_MOVE -DITEMS a drain ends although a postponed secret has items in the site
 * seeded-bug: COPY_TO_DRAINING_SITE -DITEMS -DDRAINED_SITE=2 a draining site takes the late copy of a postponed move
 */

#define BIT(index) (1 << (index))
#define CONTAINS(set, index) (((set) & BIT(index)) != 0)
#define SIZE(set) (((set) & 1) + ((set) >> 1 & 1) + ((set) >> 2 & 1) + ((set) >> 3 & 1) + ((set) >> 4 & 1))

hidden byte i, j;

#ifndef ITEMS

#ifndef SECOND_SOURCE
#define SECOND_SOURCE 4
#endif
#define NODE_COUNT 5
#define VERSION_COUNT 3
#define WRITE_QUORUM 3
#define ACCEPT_QUORUM 2
#define READ_QUORUM 2
#ifdef TOO_FEW_DONORS
#define DONOR_COUNT (WRITE_QUORUM - 1)
#else
#define DONOR_COUNT WRITE_QUORUM
#endif

#define PRIMARIES(v) (v == 0 -> 15 : (v == 1 -> 30 : 31 & ~BIT(SECOND_SOURCE)))
#define JOIN_VERSION(n, v) (n == 4 && v >= 1 -> 1 : (n == 0 && v == 2 -> 2 : 0))

byte published_version;
byte version[NODE_COUNT], inherited_version[NODE_COUNT];
/* Sets of nodes */
byte accepted, inherited_accept, promised;
byte donors[NODE_COUNT];

#ifdef SKIP_INHERITANCE
#define HAS_INHERITED(n, v) true
#else
#define HAS_INHERITED(n, v) (inherited_version[n] >= JOIN_VERSION(n, v))
#endif
/* Replica.getRole */
#define IS_VOTER(n) (CONTAINS(PRIMARIES(version[n]), n) && HAS_INHERITED(n, version[n]))
#define IS_JOINING(n) (CONTAINS(PRIMARIES(version[n]), n) && !HAS_INHERITED(n, version[n]))
/* Role.IsVoterOf */
#ifdef COUNT_ACROSS_VERSIONS
#define COUNTS_FOR(n, v) (IS_VOTER(n) && version[n] >= v && CONTAINS(PRIMARIES(v), n))
#else
#define COUNTS_FOR(n, v) (IS_VOTER(n) && version[n] == v)
#endif

/* pullVoters */
#ifdef DONOR_WITH_OLD_MAP
#define HAS_MAP(donor, n) true
#else
#define HAS_MAP(donor, n) (version[donor] == version[n])
#endif
#define WAS_VOTER(donor, v) (CONTAINS(PRIMARIES(v), donor) && HAS_INHERITED(donor, v))
#define HAS_MOVE_FINISHED (published_version == 0 || HAS_INHERITED(4, 1))

/* A proposer may have any subset of the replies that nodes could have sent so far. The
 * model collects every possible vote, and checks the earliest quorum. Only the promises
 * that do not report ballot 1 are collected. */
byte accept_votes[VERSION_COUNT], prepare_votes[VERSION_COUNT];
bit is_chosen, is_prepared;
hidden byte voters;

inline collect_votes_and_check() {
	for (i : 0 .. VERSION_COUNT - 1) {
		voters = 0;
		for (j : 0 .. NODE_COUNT - 1) { voters = voters | (COUNTS_FOR(j, i) -> BIT(j) : 0) }
		accept_votes[i] = accept_votes[i] | voters & accepted & ~inherited_accept;
		prepare_votes[i] = prepare_votes[i] | voters & promised & ~accepted;
		is_chosen = is_chosen || SIZE(accept_votes[i]) >= ACCEPT_QUORUM;
		is_prepared = is_prepared || SIZE(prepare_votes[i]) >= WRITE_QUORUM
	}
	for (i : 0 .. VERSION_COUNT - 1) {
		voters = 0;
		for (j : 0 .. NODE_COUNT - 1) { voters = voters | (COUNTS_FOR(j, i) -> BIT(j) : 0) }
		accept_votes[i] = (is_chosen -> 0 : accept_votes[i]);
		prepare_votes[i] = (is_prepared -> 0 : prepare_votes[i]);
		assert(!is_chosen || !is_prepared);
		assert(!is_chosen || SIZE(voters & ~accepted) < WRITE_QUORUM);
		assert(!is_prepared || SIZE(voters & ~promised) < READ_QUORUM)
	}
	skip
}

/* Record.Merge */
inline merge_donor(n, donor) {
	if
	:: CONTAINS(accepted, donor) && !CONTAINS(accepted, n) -> accepted = accepted | BIT(n); inherited_accept = inherited_accept | BIT(n)
	:: else
	fi;
#ifndef MERGE_WITHOUT_PROMISES
	promised = promised | (CONTAINS(promised, donor) -> BIT(n) : 0);
#endif
	donors[n] = donors[n] | BIT(donor)
}

/* Replica.MarkInherited */
inline mark_inherited(n) {
#ifndef KEEP_OLD_VOTES
	inherited_accept = inherited_accept | accepted & BIT(n);
#endif
	inherited_version[n] = version[n]; donors[n] = 0
}

/* A step selects node n, and m as its donor. */
active proctype run_votes() {
	byte n, m;
	do
	:: atomic {
		if :: n = 0 :: n = 1 :: n = 2 :: n = 3 :: n = 4 fi;
		if
		:: d_step { n == 0 && published_version < VERSION_COUNT - 1 && HAS_MOVE_FINISHED -> published_version++ }
		:: d_step { version[n] < published_version -> version[n]++; donors[n] = 0 }
		:: d_step { version[n] < published_version -> version[n] = published_version; donors[n] = 0 }
#ifdef CATCH_UP_WITHOUT_MAP
		:: d_step { version[n] > 0 -> version[n] = 0; donors[n] = 0 }
#endif
		/* Record.Accept and Record.Prepare */
		:: d_step { IS_VOTER(n) && !CONTAINS(promised, n) -> accepted = accepted | BIT(n); inherited_accept = inherited_accept & ~BIT(n) }
		:: d_step { IS_VOTER(n) && !CONTAINS(promised, n) -> promised = promised | BIT(n) }
		/* AttemptInheritance */
		:: IS_JOINING(n) ->
			if :: m = 0 :: m = 1 :: m = 2 :: m = 3 :: m = 4 fi;
			if
			:: d_step { m != n && !CONTAINS(donors[n], m) && HAS_MAP(m, n) && WAS_VOTER(m, (JOIN_VERSION(n, version[n]) - 1)) -> merge_donor(n, m) }
			:: d_step { m == n && SIZE(donors[n]) >= DONOR_COUNT -> mark_inherited(n) }
			:: else -> goto end_step
			fi
		:: else -> goto end_step
		fi;
		d_step { collect_votes_and_check() }
end_step:
		n = 0; m = 0
	}
	od
}

#else /* ITEMS */

#define SITE_COUNT 4
#define MAX_STATE_COUNT 5

/* StripeLocation. holder equals primary unless the stripe is handed off. */
typedef Locations {
	byte primary[2], holder[2], other_sites[2]
}
/* The chosen states, in order */
Locations states[MAX_STATE_COUNT];
byte latest;
/* The index of each site's committed state */
byte known[SITE_COUNT];
/* By stripe, sets of sites. copied holds those that acknowledged a copy. */
byte received[2], stored[2], copied[2];
/* is_drained is true once the operator has found no item in the draining site. */
bool is_draining, is_drained;

#ifndef DRAINED_SITE
#define DRAINED_SITE 0
#endif
/* removeDrainedGroups */
#ifdef REMOVE_WITH_POSTPONED_MOVE
#define MAY_REMOVE true
#else
#define MAY_REMOVE (!CONTAINS(stored[0] | stored[1], DRAINED_SITE))
#endif
#ifdef COPY_TO_DRAINING_SITE
#define TAKES_COPY(site) true
#else
#define TAKES_COPY(site) (site != DRAINED_SITE || !is_draining)
#endif

#define NAMES(k, s, site) (states[k].primary[s] == site || states[k].holder[s] == site)
#define IS_HANDED_OFF(k, s) (states[k].primary[s] != states[k].holder[s])

/* Locations.checkSite */
#ifdef IGNORE_SITE_HISTORY
#define IS_UNUSED(k, site) (!NAMES(k, 0, site) && !NAMES(k, 1, site))
#else
#define IS_UNUSED(k, site) (!NAMES(k, 0, site) && !NAMES(k, 1, site) && !CONTAINS(states[k].other_sites[0] | states[k].other_sites[1], site))
#endif
/* State.Apply. Locations never repeat, so equal locations are equal indexes. */
#ifdef MOVE_WITHOUT_COMPARISON
#define IS_UNCHANGED(k) true
#else
#define IS_UNCHANGED(k) (k == latest)
#endif
#ifdef END_ANY_HANDOFF
#define IS_TARGET(s, site) true
#else
#define IS_TARGET(s, site) (states[latest].primary[s] == site)
#endif
/* State.ClassifyItem */
#ifdef ERASE_UNNAMED_ITEM
#define IS_OBSOLETE(k, s, site) !NAMES(k, s, site)
#else
#define IS_OBSOLETE(k, s, site) (!NAMES(k, s, site) && CONTAINS(states[k].other_sites[s], site))
#endif

inline append_state() {
	for (i : 0 .. 1) {
		states[latest + 1].primary[i] = states[latest].primary[i];
		states[latest + 1].holder[i] = states[latest].holder[i];
		states[latest + 1].other_sites[i] = states[latest].other_sites[i]
	}
	latest++
}

/* A step selects stripe s, a site, and the index k of a state. */
active proctype run_items() {
	byte s, site, k, target;
	d_step {
		for (i : 0 .. 1) { states[0].primary[i] = i; states[0].holder[i] = i; received[i] = BIT(i); stored[i] = BIT(i) }
		skip
	}
	do
	:: atomic {
		if :: s = 0 :: s = 1 fi;
		if :: site = 0 :: site = 1 :: site = 2 :: site = 3 fi;
		if
		/* PlanMove on state k, and CommandMove */
		:: latest < MAX_STATE_COUNT - 1 ->
			select (k : 0 .. latest);
			if
			:: d_step { IS_UNCHANGED(k) && (IS_UNUSED(k, site) || IS_HANDED_OFF(k, s) && states[k].holder[s] == site) ->
				append_state();
				states[latest].other_sites[s] = states[k].other_sites[s] | BIT(states[k].primary[s]);
				states[latest].holder[s] = states[k].holder[s];
				states[latest].primary[s] = site
			}
			:: else
			fi
		/* serveReturn, by the sender's own state. Local repair can fill a home that has any state. */
		:: d_step { CONTAINS(stored[s], site) && states[known[site]].holder[s] == site && IS_HANDED_OFF(known[site], s) &&
			TAKES_COPY(states[known[site]].primary[s]) ->
			target = states[known[site]].primary[s];
			received[s] = received[s] | BIT(target);
			stored[s] = stored[s] | BIT(target); copied[s] = copied[s] | BIT(target)
		}
		/* CommandEndHandoff, at any time after the copy */
		:: d_step { latest < MAX_STATE_COUNT - 1 && CONTAINS(copied[s], site) && IS_HANDED_OFF(latest, s) && IS_TARGET(s, site) ->
			append_state();
			states[latest].holder[s] = states[latest].primary[s]
		}
		:: d_step { s == 0 && known[site] < latest -> known[site]++ }
		:: d_step { s == 1 && known[site] < latest -> known[site] = latest }
		:: d_step { CONTAINS(stored[s], site) && IS_OBSOLETE(known[site], s, site) -> stored[s] = stored[s] & ~BIT(site) }
		:: d_step { s == 0 && site == DRAINED_SITE -> is_drained = is_drained || is_draining && MAY_REMOVE; is_draining = true }
		:: else
		fi;
		assert(!is_drained || states[latest].holder[0] != DRAINED_SITE && states[latest].holder[1] != DRAINED_SITE);
		assert((received[0] & received[1]) == 0);
		assert(CONTAINS(stored[0], states[latest].holder[0]) && CONTAINS(stored[1], states[latest].holder[1]));
		s = 0; site = 0; k = 0; target = 0
	}
	od
}

#endif
