# A path records only its last rollback (open)

**Found by** a model, by reading the code.

**Symptom.** A rollback deletes or undeletes a path, a rollback to another time changes it again, and a client puts. A repetition of the first rollback then replaces that put without `--overwrite`. It prints the path, and the put stays in the history if `max_versions` exceeds 1.

**Cause.** The record has one target time. Only a retained copy shows an earlier run.

**State.** Not fixed: any bounded list of target times only needs more runs. `rollback.TestRollbackToAnotherTimeHidesAnEarlierRun` shows it.
