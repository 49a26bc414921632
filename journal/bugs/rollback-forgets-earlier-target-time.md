# A rollback to another time hid an earlier run

**Found by** a model, by reading the code.

**Symptom.** A rollback deleted or undeleted a path, a rollback to another time changed it again, and a client put. A repetition of the first rollback then replaced that put without `--overwrite`.

**Cause.** The record has one target time, and any bounded list of them only needs more runs.

**Fix.** No list is needed. A run follows its target time, so only a rollback that changed the path after that time can hide one. If a client has changed the path since such a rollback, the path needs `--overwrite`.

**Cost.** So does a first run to an earlier time, which would undo the same put. An undelete has no recorded time, so a path that a rollback has undeleted needs the flag until a put precedes the target time.

**Limit.** A rollback that `--overwrite` has let undelete its own copy is dated by that copy.

**Tests.** `rollback.TestRollbackToAnotherTimeHidesNoEarlierRun`, `rollback.TestRollbackThatCanHideNoRunBlocksNoOther`.
