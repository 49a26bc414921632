# An expiry makes a restore omit a live secret

Found by a model tester at 06ac0273.

**Class:** a restore omits a confirmed, saved secret; plain use, no fault. **Promises:** O1, O3. New since b51dfe17.

**Trigger.** Put, delete, put, put. The deletion of version 1 expires, and a backup is taken. Version 2 expires, and an increment is taken. The script shortens both retentions from 7 days to 30 s.

**Expected.** `import backups/` restores version 3.

**Actual.** It omits the path, with exit code 4 and the false text "the cluster had returned to snapshots". By reading, that lasts until the next put or chain.

**Cause.** `migrate/destruction.go:29` counts a listed, erased version in `DestroyedVersion`, so the first record has 1. The next expiry removes that version from `Retained` (`register/deletion.go`, `applyExpiry`), so the increment has 0 with the same `put_time`. `migrate/chain_conflict.go:85` assumes that `destroyedVersion` never falls; only the register's does.

**Fix.** Compare only the register's `DestroyedVersion`, or `DestroyedAt`. The saved `destroyed_time` also includes erased versions, so it falls too.

**Repeats.** 2 of 2. `CONTROL=1` omits the delete.
