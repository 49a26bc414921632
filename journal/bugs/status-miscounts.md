# `status` overstated the number of secrets

**Found by** a model tester, on the status page.

**Symptom.** It counted retained, pinned and soft-deleted versions: 100 secrets that were written twice showed as about 143.

**Cause.** The number was estimated from the number of items.

**Fix.** Each node counts the readable paths of its key ranges, and `status` takes the median of each group.

**Also seen.** One run counted 7 [retired holders](../where-the-time-goes.md) where four racks had died. A member that is absent for 30 s is retired by definition, and that run had starved members. This explanation was not verified. Too high a count only causes a refresh.

**Tests.** `integration.TestStatusCountsOnlyReadablePaths`, `status.TestLiarCannotChangeTheSecretCount`.
