# After one conflict, a resumed import reverts acknowledged puts

**Class:** lost data, in plain use. **Promises:** O5; migration.md: `--state` "records how many records are finished, each second", and keeps finished ones that differ or are deleted, "even with `--overwrite` or `--restore-deleted`".

**Trigger.** `import --overwrite --state` meets one record that it does not import, here a secret deleted since the backup. It stores later records and is interrupted. Clients write those paths. The same command is repeated.

**Expected:** 10 conflicts. **Actual:** the state has `record_count: 0`, and all 10 puts irreversibly revert; no path is named. With `RESTORE_DELETED=1`, one differing secret makes the second run bring back 10 destroyed ones.

**Cause.** `internal/migrate/import.go:207` advances the position only while no record has failed, but `write.go:85` uses it as the guard. By reading, denied, unreadable and invalid Vault records do the same, and records stored beyond a stalled one (up to 8 × `--concurrency`) are unguarded too. The last pass rechecks finished records, so the position could pass a failure, if a rerun with other flags still handles that record.

**Origin.** 669c360 fails too; 9ae824e added the guard.

**Repeats:** 3 of 3; `CONTROL=1` passes 3 of 3.
