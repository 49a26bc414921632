# A rollback did not print the paths that stayed unavailable

**Found by** a model tester, at 9494dd22.

**Symptom.** With two of six sites down, 18 paths kept the bad value, and the output named one.

**Cause.** Each attempt reported its own result, and skipped transient errors. Nothing reported the last one.

**Fix.** The report comes from `bulk.Job.OnResult`, which receives each path once.

**Test.** `integration.TestRollbackNamesAnUnavailablePathAndLeavesItsSourceDeleted`.
