# After a return to snapshots, one increment hid the chain's later puts

**Found by** a model tester, on real processes.

**Symptom.** The cluster returned to snapshots, and the schedule took an increment before the operator restored. The restore exited with 0, and left an overwritten secret at its old value and a destroyed one readable.

**Cause.** Within a chain the newest link won. Only the records of other chains were checked for a later state.

**Fix.** A path whose newest record has a lower revision or version than one in an earlier link, or a version that this shows as erased, and no later put, is named and not restored. `--as-of` restores it. A path that was put after the return is current, because its writer has decided.

**Cost.** A chain with increments is decoded once more.

**First attempt.** It compared only revisions. The model tester of the fix showed that one change of the settings after the return hides the rollback again. The second attempt omitted the paths of earlier releases, which have no incarnation, and kept naming a path that the operator had deleted as advised.

**Limit.** Format 3 has no revisions. A lost change of the settings is hidden once as many changes have followed the return, and a lost soft deletion once more have.

**Test.** `migrate.TestIncrementAfterAReturnToSnapshotsHidesNoLaterState`, `TestChangeAfterAReturnToSnapshotsHidesNoLaterState`, `TestRollbackWithinAChain`.
