# After a return to snapshots, a change of the settings hides a later put or destroy

**Class:** lost data, and a revived destroyed secret. O2, O3; docs/operations/backup.md ("names each such path that was not put since").

**Trigger.** Put or destroy, take an increment, return all nodes to earlier snapshots. A client then changes the custom metadata of the path, the schedule takes an increment, and the operator restores.

**Expected.** Both paths are restored, or named with exit code 4.

**Actual.** Exit code 0, "2 unchanged": the old value and the destroyed one are readable. `CONTROL=1` names both. `ADVICE=1` also follows the advice.

**Cause.** `isRollbackOf` (internal/admin/migrate/chain_conflict.go) needs a lower revision number, but each setting, delete and undelete advances it. In one incarnation, a lower version or a lower destroyed version proves the return whatever the revision.
