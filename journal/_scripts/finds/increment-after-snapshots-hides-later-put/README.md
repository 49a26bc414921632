# After a return to snapshots, one increment hides the chain's later puts

**Class:** lost data with a false success. **Promises:** O2, O3; backup.md "Which backup is restored"; blocked-recovery.md "compare the secrets with your latest backup".

**Trigger.** Snapshot all disks. Put over one secret, destroy another, create a third, and take an increment. Return to the snapshots. The schedule takes its next increment (every 15 minutes, unattended). Run `import backups/ --overwrite --mirror-deletions`.

**Expected.** The later state is restored, or the path is named with exit code 4, as between two chains.

**Actual.** Exit code 0, "1 created, 2 unchanged". The created secret returns, so the restore looks complete. The overwritten one keeps its old value, and the destroyed one stays readable. Only `--as-of` finds the acknowledged state.

**Cause.** `internal/admin/migrate/chain_source.go` takes the first record of a path in a chain. `mayFollow` (`chain_conflict.go`) is applied only to `segment.older`, although the preceding link has the same incarnation and a higher revision.

**Repeats.** 2 of 2. With a new chain instead (`FULL=1`) it names the paths and exits with 4. `CONTROL=1` (no increment after the return) passes.

**Elsewhere.** A put after the return can reach the same revision with another value.
