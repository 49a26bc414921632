# A refused renewal revived its expired token

**Found by** a model tester. A cut-off gateway answered a renewal with 503, and wrote it later with another token's.

**Cause.** The writer kept a failed renewal in its open entry, and called every failed write unavailable.

**Fix.** A renewal is sent only after a write quorum has answered a probe, or the batch's revocations, and not after its caller's timeout. So 503 means that nothing was sent. A failure after that is indeterminate, and closes the open entry. A renewal has a `started` record, so a failing log no longer turns an applied one into 503.

An indeterminate renewal can still spread after the expiry. Copies merge without a ballot, so no read can exclude an entry that a minority holds; the probe reduces that to a fault within one round trip. Answering 501 for every failure would have passed the script, and left the revival in each partition.

A related lead is fixed too: the least gain that is written now follows from the TTL that the renewal can reach, not from its increment.

**Test.** `login.TestRefusedRenewalNeverTakesEffect`, `TestSentRenewalIsIndeterminateAndIsNotSentAgain`, `TestLargeIncrementReachesANearMaximumTTL`.

**Cost.** One more round to the voters, without a sync, for each batch; at most one a second. A batch with revocations and renewals is two writes.
