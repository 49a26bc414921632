# A paused `import --overwrite` writes a record twice, and reverts its successor

**Class:** lost data. **Promises:** C4 (an indeterminate write applies at most once), as `storeValue` claims for a record: "repeating an indeterminate one applies once". `--overwrite` permits replacing other bytes, so no document is contradicted literally.

**Trigger.** The import is paused for 6 s (Ctrl-Z) with writes in flight. They take effect. Applications read these secrets as version 1, and replace them with `cas: 1`. The import continues.

**Expected:** "another client changed the secret before it was read back", as for a write whose reply arrived. **Actual:** 4 to 37 acknowledged secrets per round irreversibly revert to the imported value, as version 3. No path is named, and the exit code can be 0.

**Cause.** `internal/migrate/write.go:106` returns `ErrIndeterminate` without `SettleWrite`, so `acknowledgedVersion` stays 0. The retry takes the successor for an earlier secret (`:89`). By reading, `--restore-deleted` likewise undoes a destroy, and a partition can replace the pause.

**Possible fix.** After an indeterminate write, repeat only its own condition, and report any later state as a conflict.

**Repeats:** 3 of 3 rounds; `CONTROL=1` (no pause) passes 3 of 3.
669c360 fails too, in 3 of 3 rounds.
