# A recovery counts a target that has lost its votes

**Found by** a model, by reading, while it fixed [restarts during a move](site-restart-in-failover-during-move-blocks.md). `ANY_TARGET` in `model/pair_recovery.pml` shows it. It was not reproduced on real processes.

**Symptom.** The target T of a move inherits, and acknowledges a write with A and B. It loses its disks, and recovers under a map without the key range. While A is down, B is rolled back, and recovers from the source, C and T. B and C then answer an older version.

**Cause.** `findRangeGap` counted a target as current before its inheritance, on the ground that the previous groups hold its votes. They are a write quorum only of earlier writes: a later one can miss both the source and C.

**Fix.** A member of the target counts only if it has inherited, or is a [substitute](../../docs/reference/map-changes.md#before-the-inheritance). The census already had this rule.

**Cost.** If a target has restarted and not inherited since, a restarted group of that key range needs both other groups that stay.

**Test.** `catchup.TestRecoveryCountsATargetOnlyAsAnHeirOrASubstitute`.
