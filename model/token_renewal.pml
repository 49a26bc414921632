/*
 * The renewal of a login token beside its expiry (login.entryWriter.writeRenewals, login.Service.verifySession).
 * An entry that was sent can reach any read at any later time, and an acknowledged one reaches each later read.
 * The writer may stop at any step. isOver becomes true at the end of the grace period after the first expiry.
 *
 * Assertion: no request that starts after a gateway has refused the token is served. As with any revocation, one
 * that is not acknowledged yet can act at some gateways only, so its refusals do not count.
 *
 * seeded-bug: NO_INTENT  the renewal is sent without an acknowledged intent
 * seeded-bug: LATE_INTENT  the renewal is also sent after an intent that has missed the grace period
 * seeded-bug: EARLY_READ  a read that has started within the grace period proves the expiry
 * seeded-bug: NO_ABORT  a gateway refuses an undecided token without an acknowledged revocation
 */
#define UNSENT 0
#define SENT 1
#define ACKNOWLEDGED 2

byte intent, renewal, revocation;
bool isOver, isRefused;

inline readEntry(entry, isFound) {
	if
	:: entry != ACKNOWLEDGED -> isFound = false
	:: entry != UNSENT -> isFound = true
	fi
}

active proctype Clock() { isOver = true }

active proctype Writer() {
#ifndef NO_INTENT
	intent = SENT;
	intent = ACKNOWLEDGED;
#endif
#ifndef LATE_INTENT
end_late:
	!isOver;
#endif
	renewal = SENT;
	renewal = ACKNOWLEDGED
}

active [3] proctype Request() {
	bool wasRefused, hasIntent, hasRenewal, hasRevocation;
#ifndef EARLY_READ
	isOver;
#endif
	wasRefused = isRefused;
	readEntry(intent, hasIntent);
	readEntry(renewal, hasRenewal);
	readEntry(revocation, hasRevocation);
	if
	:: hasRevocation -> isRefused = isRefused || revocation == ACKNOWLEDGED
	:: !hasRevocation && hasRenewal -> assert(!wasRefused)
	:: !hasRevocation && !hasRenewal && !hasIntent -> isRefused = true
	:: else ->
#ifndef NO_ABORT
		revocation = (revocation == UNSENT -> SENT : revocation);
		revocation = ACKNOWLEDGED;
#endif
		isRefused = true
	fi
}
