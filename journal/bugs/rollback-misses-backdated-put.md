# A rollback took a backdated put for the earlier state

**Found by** a model tester, at 9494dd22.

**Symptom.** After `import --keep-versions`, a rollback reported `unchanged`, or restored the imported value, and exited with 0.

**Cause.** The plan ordered versions by `CreatedAt`, and inferred the nodes' time from a neighbour that a limit of 1 or an eviction had removed.

**Fix.** Each version stores the voters' time of its put, and the plan [decides by it](../revision.md#which-time-a-rollback-uses). The path also keeps the interval in which it was unwritten or purged, so one that was created later is `kept` although its first version is gone.

**Test.** `rollback.TestPlanDecidesByTheTimeOfTheNodes` and `integration.TestRollbackKnowsThePathsThatWereAbsent`.

**Cost.** Versions from the previous release have no such time, and keep the earlier inference.
