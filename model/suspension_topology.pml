/*
 * One worker disarms 3 sites while another opens a suspension, in either order of their terms. A site is one
 * node. An opening is installed on two sites, and each state of the change on all. Messages arrive in any order.
 *
 * Assertion: no site is disarmed, and so answers reads by itself, while a suspension is active.
 *
 * seeded-bug: NO_ANNOUNCEMENT the first state of the change already has the next topology
 * seeded-bug: PARTIAL_ANNOUNCEMENT an announcement counts as installed on one site
 * seeded-bug: OPEN_AFTER_ANNOUNCEMENT a worker opens a suspension although its quorum holds an announcement
 */
#define MAX(a, b) ((a) > (b) -> (a) : (b))
#define ALL_SITES 7
#define IS_MAJORITY(set) ((set) == 3 || (set) >= 5)
#define ANNOUNCING 1
#define ARMING 2
#define OPENING 3
/* A state is 4 times its term plus its phase, and 0 if it is closed. */
#define PHASE(state) ((state) & 3)
#define IS_DISARMED(site) (PHASE(states[site]) == ARMING)

byte promises[3], states[3];
bool is_active;

inline check_reads() { assert(!is_active || !IS_DISARMED(0) && !IS_DISARMED(1) && !IS_DISARMED(2)) }

/* It sends the promise of term with state, until the sites that hold both satisfy is_installed. */
inline install_register(state, is_installed) {
	holders = 0;
	do
	:: atomic { select(site : 0 .. 2);
		promises[site] = MAX(promises[site], term); states[site] = MAX(states[site], state);
		if :: promises[site] == term -> holders = holders | 1 << site; highest = MAX(highest, states[site]) :: else fi;
		site = 0; check_reads() }
	:: is_installed -> break
	od
}

proctype change_topology(byte term) {
	byte site, holders, highest;
	install_register(0, holders == ALL_SITES);
	highest == 0;
#ifdef PARTIAL_ANNOUNCEMENT
	install_register(4 * term + ANNOUNCING, holders != 0);
#elif !defined(NO_ANNOUNCEMENT)
	install_register(4 * term + ANNOUNCING, holders == ALL_SITES);
#endif
	install_register(4 * term + ARMING, holders == ALL_SITES)
}

proctype open_suspension(byte term) {
	byte site, holders, highest;
	install_register(0, IS_MAJORITY(holders));
#ifdef OPEN_AFTER_ANNOUNCEMENT
	PHASE(highest) != ARMING;
#else
	highest == 0;
#endif
	install_register(4 * term + OPENING, IS_MAJORITY(holders));
	atomic { is_active = true; check_reads() }
}

init {
	byte term;
	atomic { select(term : 1 .. 2); run change_topology(term); run open_suspension(3 - term) }
}
