# A paused put erased later versions under an outdated limit

**Found by** a model tester, at 9494dd22.

**Symptom.** A gateway was paused during a put while the limit of the mount rose from 1 to 10. On resuming, the put erased up to 62 versions that had been acknowledged meanwhile.

**Cause.** The command carried the policy that it had read at its start, through every retry and delegate.

**Fix.** The policy has a version, and the register keeps the newest one that a put has applied. An older put applies that instead. A put also reads the policy for each attempt, and again once its items are durable. See [the options](../revision.md#a-paused-put-and-the-policy).

**Test.** `register.TestPutAppliesNoOlderPolicyThanAnEarlierPut`, `integration.TestPausedPutAppliesNoOutdatedVersionLimit` and `model/revision.pml`.

**Cost.** About 15 bytes in each record, once the policy has been changed. A put in flight at a change stores its items twice.
