# For a path from before the upgrade, an increment after a return to snapshots hides later states

**Class:** lost data, and a revived destroyed secret. O2, O3.

**Trigger.** `OLD_BINARY` (9494dd22) creates the paths. After the upgrade: a full backup, a put and a destroy, an increment, a return to snapshots, another increment, and a restore.

**Expected.** Both paths are named, with exit code 4, as at 7b1052f2.

**Actual.** At b51dfe17: exit code 0, with the old value and the destroyed one. `CONTROL=1` creates the paths with the new release.

**Cause.** `isRollbackOf` (internal/admin/migrate/chain_conflict.go) now needs a nonzero incarnation. A path of an earlier release keeps incarnation 0 for ever, but has revisions.
