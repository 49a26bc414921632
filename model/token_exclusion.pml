/*
 * A login after the exclusion of its subject (signedset.Replica.GetGeneration, login.Service.confirmGeneration).
 * An operator changes the role, and then revokes all its tokens, which token_generation.pml checks. A second operator
 * revokes them at any time. The gateway's copy receives any entry that was sent, in any order, also from a read that
 * fails. A successful read brings each entry that was acknowledged before its start.
 *
 * Assertion: once the first operator has finished, the generation of each token of the subject is revoked.
 *
 * seeded-bug: UNCONFIRMED  a gateway issues the first generation that its copy does not revoke
 * seeded-bug: CONFIRM_AT_END  a read also confirms the revocations that arrive while it runs
 * seeded-bug: NO_ROLE_CHECK  a login does not compare the role again after it has chosen the generation
 */
#define MAX(a, b) (a > b -> a : b)

bool isRoleSent, isRoleAcknowledged, isRoleInCopy, hasToken, isFinished;
/* Each write repeats the earlier generations, so a count stands for a set. */
byte intentCount, sentCount, acknowledgedCount, copiedCount, confirmedCount, issuedGeneration;

inline revokeTokens() {
	plannedCount = intentCount + 1;
	intentCount = MAX(intentCount, plannedCount);
	sentCount = MAX(sentCount, plannedCount);
	acknowledgedCount = MAX(acknowledgedCount, plannedCount)
}

active proctype ExcludingOperator() {
	byte plannedCount;
	isRoleSent = true;
	isRoleAcknowledged = true;
	revokeTokens();
	isFinished = true
}

active proctype OtherOperator() {
	byte plannedCount;
	revokeTokens()
}

active proctype Network() {
end:
	do
	:: atomic { isRoleSent && !isRoleInCopy -> isRoleInCopy = true }
	:: atomic { copiedCount < sentCount -> copiedCount++ }
	od
}

active proctype Reader() {
	byte startCount, requiredCount;
	bool requiresRole;
end:
	do
	:: atomic { startCount = copiedCount; requiredCount = acknowledgedCount; requiresRole = isRoleAcknowledged }
		if
		:: copiedCount >= requiredCount && (isRoleInCopy || !requiresRole) ->
#ifdef CONFIRM_AT_END
			confirmedCount = copiedCount
#else
			confirmedCount = startCount
#endif
		:: skip
		fi
	od
}

active proctype Login() {
	byte generation, knownCount;
end_denied:
	!isRoleInCopy;
	knownCount = confirmedCount;
	generation = copiedCount;
#ifndef UNCONFIRMED
end_unconfirmed:
	generation <= knownCount;
#endif
#ifndef NO_ROLE_CHECK
end_changed:
	!isRoleInCopy;
#endif
	atomic { issuedGeneration = generation; hasToken = true }
}

active proctype Checker() {
end:
	atomic { isFinished && hasToken -> assert(issuedGeneration < acknowledgedCount) }
}
