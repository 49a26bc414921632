/*
 * Two workers order the suspension states of 3 sites. A site is one node, and two sites are a quorum. Each
 * site keeps its highest promise and its highest state, in any order of arrival. A worker installs a promise,
 * adds its own site to the suspended sites of the highest state, installs that, and activates it.
 * One site restarts with an empty disk, and recovers from the two others.
 *
 * Assertion: of two active states, the higher one suspends each site of the lower one.
 *
 * seeded-bug: NO_PROMISE a state counts as installed on a site that has promised a higher term
 * seeded-bug: NO_ADOPTION a worker ignores the states that the quorum reports
 * seeded-bug: ONE_PASS a worker counts a site that has restarted since it stored the message
 */
#define MAX(a, b) ((a) > (b) -> (a) : (b))
#define CONTAINS(set, site) (((set) >> (site)) & 1)
#define IS_QUORUM(set) ((set) == 3 || (set) >= 5)

byte promises[3], terms[3], suspended[3], activated;
/* These hold, for each term, the sites that have answered its first pass in their present life. */
byte first_passes[3];

inline run_passes(stores_state) {
	first_passes[term] = 0; second_pass = 0;
	do
	:: atomic { second_pass == 0 -> select(site : 0 .. 2);
		promises[site] = MAX(promises[site], term);
		if :: stores_state -> terms[site] = MAX(terms[site], term) :: else fi;
#ifdef NO_PROMISE
		if :: stores_state && terms[site] == term || !stores_state ->
#else
		if :: promises[site] == term ->
#endif
			first_passes[term] = first_passes[term] | 1 << site;
#ifdef ONE_PASS
			counted = counted | 1 << site; highest = (stores_state -> highest : MAX(highest, terms[site]))
#endif
		:: else
		fi; site = 0 }
#ifdef ONE_PASS
	:: d_step { IS_QUORUM(counted) -> counted = 0 }; break
#else
	:: atomic { select(site : 0 .. 2);
		if
#ifdef NO_PROMISE
		:: CONTAINS(first_passes[term], site) ->
#else
		:: CONTAINS(first_passes[term], site) && promises[site] == term ->
#endif
			second_pass = second_pass | 1 << site; highest = (stores_state -> highest : MAX(highest, terms[site]))
		:: else
		fi; site = 0 }
	:: IS_QUORUM(second_pass) -> break
#endif
	od;
	skip
}

active [2] proctype run_worker() {
	byte term = _pid + 1, site, highest, second_pass, counted;
	run_passes(false);
#ifdef NO_ADOPTION
	highest = 0;
#endif
	suspended[term] = suspended[highest] | term;
	run_passes(true);
	d_step { activated = activated | term; assert(activated != 3 || suspended[2] == 3) }
}

active proctype restart_site() {
	d_step {
		promises[0] = MAX(promises[1], promises[2]); terms[0] = MAX(terms[1], terms[2]);
		first_passes[1] = first_passes[1] & 6; first_passes[2] = first_passes[2] & 6
	}
}
