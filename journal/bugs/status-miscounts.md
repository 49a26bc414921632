# `status` overstates the numbers of secrets and of retired holders (open)

**Found by** a model tester, on the status page.

**Symptom.** It counts retained, pinned and soft-deleted versions: 100 secrets that were written twice showed as about 143. Once it counted 7 retired holders where 4 were possible.

**Cause.** The number of secrets is estimated from the number of items. The cause of the count of [retired holders](../where-the-time-goes.md) is unknown.

**State.** Not fixed. The expected-to-fail test is `integration.TestStatusCountsRetainedVersionsAsSecrets` (the secrets only).
