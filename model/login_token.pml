/*
 * A login token (internal/gateway/login), which has no entry, and the horizons that drop its revocation
 * (internal/cluster/signedset/horizon.go). signed_set.pml checks that a read finds each acknowledged entry.
 *
 * Two copies merge entries in any order. Signers with any clock raise horizons. A gateway uses copy 0 to issue
 * a token and to check it. The clock of that gateway is so slow that the token never expires there.
 *
 * Assertions:
 *   - a check that starts after the gateway has read a copy that acknowledged the revocation refuses the token;
 *   - a new token is valid in the copy that issues it, however high a horizon is.
 *
 * seeded-bug: IGNORE_HORIZON a token outlasts the horizon that has dropped its revocation
 * seeded-bug: HORIZON_FIRST a check reads the horizon, and in a later step the revocation
 * seeded-bug: LOWER_HORIZON a signer lowers a horizon
 * seeded-bug: ONE_INDEX every token takes index 0
 * seeded-bug: OTHER_INDEX a revocation takes index 0, not that of its token
 */

#define INDEX_COUNT 3
#define EXPIRY 2

typedef Copy {
	byte horizon[INDEX_COUNT];
	bool hasRevocation
};
Copy copies[2];

byte tokenIndex, revocationIndex;
bool isIssued, isAcknowledged, isRead;

#define IS_DROPPED(copy, index) (copies[copy].horizon[index] >= EXPIRY)
#define SELECT_INDEX(copy) (!IS_DROPPED(copy, 0) -> 0 : (!IS_DROPPED(copy, 1) -> 1 : 2))

inline dropEntries(copy) {
	copies[copy].hasRevocation = copies[copy].hasRevocation && !IS_DROPPED(copy, revocationIndex)
}

inline raiseHorizon(copy, index, time) {
	copies[copy].horizon[index] = (time > copies[copy].horizon[index] -> time : copies[copy].horizon[index]);
	dropEntries(copy)
}

inline mergeCopy(target, source) {
	copies[target].hasRevocation = copies[target].hasRevocation || copies[source].hasRevocation;
	raiseHorizon(target, 0, copies[source].horizon[0]);
	raiseHorizon(target, 1, copies[source].horizon[1])
}

/* The last index stands for the unused ones. */
active proctype Environment() {
	byte copy, index;
end:
	do
	:: copy = 1 - copy
	:: index = 1 - index
	:: d_step { raiseHorizon(copy, index, EXPIRY - 1) }
	:: d_step { raiseHorizon(copy, index, EXPIRY + 1) }
	:: d_step { mergeCopy(1, 0) }
	:: d_step { mergeCopy(0, 1); isRead = isAcknowledged }
#ifdef LOWER_HORIZON
	:: copies[copy].horizon[index] = 0
#endif
	od
}

active proctype Operator() {
end:
	d_step {
		isIssued;
#ifdef OTHER_INDEX
		revocationIndex = 0;
#else
		revocationIndex = tokenIndex;
#endif
		copies[1].hasRevocation = true;
		dropEntries(1);
		isAcknowledged = true
	}
}

active proctype Gateway() {
	bool mustRefuse, isRefused;
	d_step {
#ifndef ONE_INDEX
		tokenIndex = SELECT_INDEX(0);
#endif
		assert(!IS_DROPPED(0, tokenIndex));
		isIssued = true
	}
	mustRefuse = isRead;
#if defined(IGNORE_HORIZON)
	isRefused = copies[0].hasRevocation;
#elif defined(HORIZON_FIRST)
	isRefused = IS_DROPPED(0, tokenIndex);
	isRefused = isRefused || copies[0].hasRevocation;
#else
	isRefused = copies[0].hasRevocation || IS_DROPPED(0, tokenIndex);
#endif
	assert(isRefused || !mustRefuse)
}
