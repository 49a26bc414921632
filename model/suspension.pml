/*
 * One register under two consecutive suspensions. Sites 0 to 3 vote, and site 4 only confirms. A site is
 * one node, any two sites may miss a state, and a read confirms in three. suspension_order.pml orders the states:
 *   0 closed; 1 opening and 2 active, for sites {0, 1}; 3 closing, 4 merging and 5 closed;
 *   6 opening and 7 active, for SECOND_SITES.
 * A value is the set of ballots that it includes. A commit is a further round like the accept, so a
 * proposal counts as acknowledged as soon as a proposer or a reader has counted a quorum of votes for it.
 *
 * Assertions: the counted values form a chain; a permitted read reports each value that was counted
 * before it began; a group that has recovered from a rollback holds each counted value that it had voted for.
 *
 * The configurations cover parts of the sequence. All of it verifies with FIRST_STATE=0 and LAST_STATE=7, or
 * from FIRST_STATE=2 with two ballots, for SECOND_SITES=12 and 6. Each such run takes up to 3 minutes.
 *
 * configuration: -DWITH_READER -DLAST_STATE=5
 * configuration: -DWITH_ROLLBACK -DLAST_STATE=4
 * configuration: -DWITH_SECOND_BALLOT -DFIRST_STATE=2 -DWITHOUT_LAG
 * seeded-bug: NO_CONFIRMATION -DWITH_READER -DLAST_STATE=2 two groups answer a read alone
 * seeded-bug: EARLY_CONFIRMATION -DWITH_READER -DLAST_STATE=2 a read uses a confirmation from before its start
 * seeded-bug: PARTIAL_INSTALL -DWITH_READER -DLAST_STATE=2 two sites install a state
 * seeded-bug: BOOLEAN_CONFIRMATION -DWITH_READER -DFIRST_STATE=2 -DLAST_STATE=5 a read checks only that no site is suspended
 * seeded-bug: FORGET_ABSENT -DWITH_READER -DFIRST_STATE=2 -DLAST_STATE=5 a site that has not merged is suspended no more
 * seeded-bug: UNFENCED_DONOR -DWITH_READER -DFIRST_STATE=2 -DLAST_STATE=5 a group merges a donor that still votes in the pair
 * seeded-bug: NO_RETURN_MERGE -DWITH_SECOND_BALLOT -DFIRST_STATE=2 -DWITHOUT_LAG a suspension closes without the merge
 * seeded-bug: KEEP_VOTES -DWITH_SECOND_BALLOT -DFIRST_STATE=2 -DWITHOUT_LAG a vote counts although its group has merged since
 * seeded-bug: NO_PAIR_MERGE -DWITH_ROLLBACK -DLAST_STATE=2 a group recovers from a partner that has not merged it
 * seeded-bug: NO_CLOSING_FENCE -DWITH_ROLLBACK -DLAST_STATE=3 the pair votes in quorums of three while closing
 * seeded-bug: RECOVER_FROM_SUSPENDED -DWITH_ROLLBACK -DLAST_STATE=2 a group recovers from the two suspended groups
 * seeded-bug: RECOVER_OWN_STATE -DWITH_ROLLBACK -DLAST_STATE=2 a recovering group does not confirm the state
 */
#ifndef SECOND_SITES
#define SECOND_SITES 12
#endif
#ifndef FIRST_STATE
#define FIRST_STATE 0
#endif
#ifndef LAST_STATE
#define LAST_STATE 7
#endif
#ifdef WITH_SECOND_BALLOT
#define BALLOT_COUNT 2
#else
#define BALLOT_COUNT 1
#endif
#ifdef NO_RETURN_MERGE
#define MAY_CLOSE true
#else
#define MAY_CLOSE (returned != 0)
#endif
#ifdef FORGET_ABSENT
#define STILL_SUSPENDED 0
#else
#define STILL_SUSPENDED absent
#endif
#ifdef WITH_ROLLBACK
#define RESTARTED_SITES 4
#else
#define RESTARTED_SITES 0
#endif
#define CONTAINS(set, site) (((set) >> (site)) & 1)
#define COUNT(set) (CONTAINS(set, 0) + CONTAINS(set, 1) + CONTAINS(set, 2) + CONTAINS(set, 3))
#define MAX(a, b) ((a) > (b) -> (a) : (b))
#define SUSPENDED(state) ((state) >= 6 -> SECOND_SITES : ((state) == 5 -> STILL_SUSPENDED : ((state) >= 1 -> 3 : 0)))
#define TERM(state) ((state) >= 6 -> 3 : ((state) >= 3 -> 2 : (state) >= 1))
#define IS_ACTIVE(state) ((state) == 2 || (state) == 7)
#ifdef NO_CLOSING_FENCE
#define IS_FENCED(state) ((state) == 1 || (state) == 6)
#else
#define IS_FENCED(state) ((state) == 1 || (state) == 3 || (state) == 6)
#endif
/* A layout is 0 for quorums of three groups, or the active state whose pair is the quorum. */
#define VOTES_IN(site, layout) (!IS_FENCED(states[site]) && (IS_ACTIVE(states[site]) -> states[site] : 0) == (layout))
#define IS_QUORUM(votes, layout) ((layout) == 0 -> COUNT(votes) >= 3 : ((votes) | SUSPENDED(layout)) == 15)

byte states[5] = { 0, 0, FIRST_STATE, FIRST_STATE, FIRST_STATE };
byte promised[4], accepted[4], values[3];
/* These are sets of sites. A voter's accepted proposal is its own vote. */
byte voters, returned, absent, counted_voters;
byte ordered = FIRST_STATE, counted, site;
bool is_pair_merged, has_restarted;

inline merge_record(receiver, donor) {
	if :: accepted[donor] > accepted[receiver] -> voters = voters & ~(1 << receiver) :: else fi;
	accepted[receiver] = MAX(accepted[receiver], accepted[donor]);
	promised[receiver] = MAX(promised[receiver], promised[donor])
}

/* A site receives the latest state at its installation, or just before it acts. */
inline may_learn_state(learner) {
#ifdef WITHOUT_LAG
	states[learner] = ordered
#else
	if :: states[learner] = ordered :: skip fi
#endif
}

inline count_ballot(number) {
	counted = counted | number;
	assert(!(counted & 1) || values[2] == 0 || values[2] == 3)
}

inline select_layout() {
	if
	:: layout = 0
	:: ordered >= 2 && ordered <= 4 -> layout = 2
	:: ordered == 7 -> layout = 7
	fi
}

active [BALLOT_COUNT] proctype run_ballot() {
	byte ballot = _pid + 1, layout, votes, highest;
#ifdef WITH_SECOND_BALLOT
	atomic {
		select_layout();
		if :: layout == 0 -> select(site : 0 .. 3); votes = 15 & ~(1 << site) :: else -> votes = 15 & ~SUSPENDED(layout) fi;
		for (site : 0 .. 3) {
			if
			:: CONTAINS(votes, site) -> may_learn_state(site);
				if
				:: VOTES_IN(site, layout) && promised[site] <= ballot ->
					promised[site] = ballot; highest = MAX(highest, accepted[site])
				:: else -> site = 0; votes = 0; layout = 0; highest = 0; goto finished
				fi
			:: else
			fi
		};
		values[ballot] = values[highest] | ballot; site = 0; votes = 0; highest = 0; count_ballot(0)
	};
#else
	atomic { values[1] = 1; select_layout() };
#endif
	do
	:: atomic { !IS_QUORUM(votes, layout) -> select(site : 0 .. 3); may_learn_state(site);
		if
		:: promised[site] <= ballot ->
			promised[site] = ballot; accepted[site] = ballot; voters = voters | 1 << site;
			if :: VOTES_IN(site, layout) && !CONTAINS(SUSPENDED(layout), site) -> votes = votes | 1 << site :: else fi
		:: else
		fi; site = 0 }
	/* The generation of a recovered group voids its earlier votes. */
	:: atomic { has_restarted && counted_voters == 16 -> votes = votes & 11; counted_voters = 0 }
	:: atomic { IS_QUORUM(votes, layout) && counted_voters != 16 ->
		count_ballot(ballot); counted_voters = votes & RESTARTED_SITES; votes = 0; layout = 0; break }
	od;
finished:
	skip
}

active proctype run_suspensions() {
	byte donor, missing;
	do
	/* One site may stay suspended. The next suspension then includes it. */
	:: atomic { ordered < LAST_STATE && (ordered != 4 || MAY_CLOSE) && (ordered != 5 || (absent & ~SECOND_SITES) == 0) ->
#ifdef WITH_SECOND_BALLOT
		/* Only reads and recoveries depend on the installation, and a fenced site takes no step. */
		ordered = ordered + (ordered == 4 -> 1 : 2);
#ifdef WITHOUT_LAG
		for (site : 0 .. 3) { states[site] = ordered };
#endif
#else
		select(site : 0 .. 3); select(donor : 1 .. 4); missing = 1 << site | 1 << donor;
#ifdef PARTIAL_INSTALL
		missing = missing | 16;
#endif
		for (site : 0 .. 4) { states[site] = (CONTAINS(missing, site) -> states[site] : ordered) };
		ordered++;
#endif
		absent = (ordered == 5 && returned != 0 -> 3 & ~returned : absent); returned = 0; site = 0; donor = 0; missing = 0 }
	:: atomic { ordered == 4 -> select(site : 0 .. 1); select(donor : 2 .. 3); states[site] = 4; may_learn_state(donor);
		if
#ifdef UNFENCED_DONOR
		:: true ->
#else
		:: states[donor] >= 3 ->
#endif
			merge_record(site, donor); returned = returned | 1 << site;
#ifndef KEEP_VOTES
			voters = voters & ~(1 << site)
#endif
		:: else
		fi; site = 0; donor = 0 }
#ifdef WITH_SECOND_BALLOT
	/* A reader takes the votes of the second pair for an unfinished first ballot. */
	:: d_step { ordered == 7 && IS_QUORUM(voters & ((accepted[0] == 1) | (accepted[1] == 1) << 1 |
		(accepted[2] == 1) << 2 | (accepted[3] == 1) << 3), 7) -> count_ballot(1) }
#endif
#ifdef WITH_ROLLBACK
	:: d_step { ordered == 2 -> states[2] = 2; states[3] = 2; merge_record(3, 2); is_pair_merged = true }
#endif
	od
}

#ifdef WITH_READER
#define IS_FRESH(site, state, term) (TERM(state) == (term) && !CONTAINS(SUSPENDED(state), site))
active proctype run_read() {
	byte first, second, replies, first_state, second_state, third_state, term;
	bool has_write;
#ifdef EARLY_CONFIRMATION
	d_step { third_state = states[4]; replies = 4 };
#endif
#ifdef NO_CONFIRMATION
	replies = 4;
#endif
	/* Sites 0 and 1, and 2 and 3, are symmetric. */
	atomic { counted != 0 -> if :: first = 0; second = 1 :: first = 1; second = 2 :: first = 2; second = 3 fi };
	do
	:: atomic { !(replies & 1) -> may_learn_state(first); replies = replies | 1; first_state = states[first];
		has_write = has_write || accepted[first] }
	:: atomic { !(replies & 2) -> may_learn_state(second); replies = replies | 2; second_state = states[second];
		has_write = has_write || accepted[second] }
	:: atomic { !(replies & 4) -> select(site : 0 .. 4);
		if
		:: site != first && site != second -> replies = replies | 4;
			if :: third_state = states[site] :: third_state = ordered fi
		:: else
		fi; site = 0 }
	:: d_step { has_write -> replies = 0; first = 0; second = 0; first_state = 0; second_state = 0; third_state = 0 }; break
	:: d_step { replies == 7 && !has_write -> term = TERM(MAX(third_state, MAX(first_state, second_state)));
#ifdef BOOLEAN_CONFIRMATION
		assert(SUSPENDED(MAX(third_state, MAX(first_state, second_state))) != 0);
#else
		assert(!IS_FRESH(first, first_state, term) && !IS_FRESH(second, second_state, term));
#endif
		/* The active pair needs no confirmation. */
		assert(first_state != second_state || !IS_ACTIVE(first_state) || (SUSPENDED(first_state) | 1 << first | 1 << second) != 15);
		term = 0 }
	od
}
#endif

#ifdef WITH_ROLLBACK
#ifdef NO_PAIR_MERGE
#define MAY_USE_PARTNER (states[2] == 2)
#else
#define MAY_USE_PARTNER (states[2] == 2 && is_pair_merged)
#endif
/* Site 2 loses its disk, takes the highest state of three other sites, and then merges its donors. */
active proctype run_recovery() {
	byte donors;
	atomic {
		select(site : 0 .. 4); promised[2] = 0; accepted[2] = 0; states[2] = 0;
#ifndef RECOVER_OWN_STATE
		for (donors : 0 .. 4) {
			if :: donors != (site == 2 -> 0 : site) -> states[2] = MAX(states[2], states[donors]) :: else fi
		};
#endif
		if
		:: donors = 9
		:: donors = 10
#ifdef RECOVER_FROM_SUSPENDED
		:: donors = 3
#else
		:: SUSPENDED(states[2]) == 0 -> donors = 3
#endif
		:: MAY_USE_PARTNER -> donors = 8
		fi;
		for (site : 0 .. 3) { if :: CONTAINS(donors, site) -> merge_record(2, site) :: else fi };
		assert(!CONTAINS(counted_voters, 2) || accepted[2] == 1);
		has_restarted = true; counted_voters = (counted == 0 -> 16 : 0); site = 0; donors = 0
	}
}
#endif
