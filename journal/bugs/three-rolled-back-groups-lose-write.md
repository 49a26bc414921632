# A rollback of three groups without any evidence returns an older version (open in part)

**Found by** a model, in the manual, which stated it as a limit.

**Symptom.** If 3 of a key's 4 groups returned to old disks before any had recovered, or 2 during a failover, an acknowledged write vanished. Reads then returned its predecessor instead of refusing.

**Cause.** A restored disk looked intact, and a write is acknowledged once 3 groups have its record. No recovery consulted any other site.

**Fix.** [Rollback counters](../rollback-counters.md) in other sites prove a restore, and such a disk no longer vouches for its group's writes. The recovery then waits for `force-recovery`. It also merges the commits of handoff groups, so a put that is younger than any counter refuses too.

**On the real programs** (5 sites, one run each): 12 secrets were deleted while a fourth site was down, and three sites then returned to snapshots. 6e39494b returned 4 of them. With the fix all reads refused, `status` named `force-recovery`, and that ended the wait. A `kill -9` of all sites needed no operator.

**Remains.** `model/rollback_counter.pml` shows both cases:

- No answering site has a counter from after the snapshots, as when the whole cluster returns to one moment. That equals a power loss at that moment, so no fix is possible.
- The snapshots, a change and the crash all fall between two announcements, and the fourth group misses the change. Only a record in a fourth site before each acknowledgement closes that, and adds a sync to every write.

**Tests.** `integration.TestThreeRestoredGroupsWaitForAnOperator`, `integration.TestPutJustBeforeARollbackOfThreeGroupsHidesItsPredecessor` (the original case) and `catchup/restored_test.go`. `integration.TestRollbackBeforeTheNextCounterRevivesADeletedSecret` is expected to fail.
