/*
 * The revocation of all tokens of a role (signedset.PlanGenerationRevocations), by operators that run concurrently
 * and can stop at any step. A read finds each acknowledged entry, which signed_set.pml checks, and may find any
 * other that a node holds. A gateway issues tokens of the first generation whose revocation it has not found.
 *
 * Assertion: a call that succeeds revokes each token that was issued before its start.
 *
 * seeded-bug: NO_INTENT  an operator continues after the revocations that it finds
 * seeded-bug: ONE_WRITE  an operator sends its intents and revocations together
 */
#define OPERATOR_COUNT 3

/* Each write repeats the earlier generations, so a count stands for a set. */
byte sentIntentCount, acknowledgedIntentCount, sentRevocationCount, acknowledgedRevocationCount;
byte issuedGeneration;

#define MAX(a, b) (a > b -> a : b)

active proctype Gateway() {
end:
	do
	:: atomic { issuedGeneration < sentRevocationCount -> issuedGeneration++ }
	od
}

active [OPERATOR_COUNT] proctype Operator() {
	byte earlierGeneration, intentCount, revocationCount, plannedCount;
	earlierGeneration = issuedGeneration;
	atomic {
		select(intentCount : acknowledgedIntentCount .. sentIntentCount);
		select(revocationCount : acknowledgedRevocationCount .. sentRevocationCount);
		plannedCount = MAX(intentCount, revocationCount) + 1
	}
#ifndef NO_INTENT
	sentIntentCount = MAX(sentIntentCount, plannedCount);
#ifndef ONE_WRITE
	acknowledgedIntentCount = MAX(acknowledgedIntentCount, plannedCount);
#endif
#endif
	sentRevocationCount = MAX(sentRevocationCount, plannedCount);
	acknowledgedRevocationCount = MAX(acknowledgedRevocationCount, plannedCount);
	assert(earlierGeneration < plannedCount)
}
