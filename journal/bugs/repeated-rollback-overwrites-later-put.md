# A repeated rollback overwrote a later put

**Found by** a model tester, at 9494dd22.

**Symptom.** After a run had undeleted or deleted a path, a second run replaced or deleted the value that a correct client had put since, and exited with 0.

**Cause.** Only a restoring put left a marker, and later puts could evict even that.

**Fix.** Every step records its target time and its result in the path, beyond evictions and purges. A run that finds its own time changes the path only with `--overwrite`. The marker still finds a copy, and the runs of the previous release.

**Test.** `integration.TestRepeatedRollbackChangesNoPathTwice` and `register.TestRollbackOutlivesEvictionsAndPurges`.

**Cost.** About 10 bytes in the record of such a path. Only the last target time is kept: after a rollback to another time has changed the path, the first time counts as new unless its copy is retained.
