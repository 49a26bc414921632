# A site that restarts in a failover during a move waits for the region (open)

**Found by** a model tester, on real processes.

**Symptom.** If `rebalance` has an unfinished batch, a site that restarts during a [failover](../../docs/reference/failover.md#restarts) recovers only after the region's return. A test cluster then refused all puts and 20% of the reads.

**Cause.** `findPartner` gives a moving key range no partner, and a group recovers all its key ranges at once.

**State.** No fix was tried, for lack of time. The partners must also merge moving key ranges, under both sets of groups. That changes the recovery, and needs moves in `model/suspension.pml`. `catchup.TestRestartInAFailoverWaitsWhileAKeyRangeMoves` is expected to fail.
