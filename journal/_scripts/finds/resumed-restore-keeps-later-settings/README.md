# A resumed restore succeeds although paths keep their later settings

**Class:** false success.

**Promises:** O4, O22; backup.md: `--overwrite` restores what differs, and `--state` resumes.

**Trigger:** after a backup, paths get other values, `max_versions` 1 and other custom metadata. `import BACKUP --overwrite --state FILE` is killed, and repeated.

**Expected:** values and settings equal the backup, as without the interruption; or a nonzero exit code.

**Actual:** exit code 0, and the state file is removed. The paths that were in progress count as `unchanged`, but keep `max_versions` 1 and the later metadata: 61 and 73 of 1,500.

**Cause:** the value and the settings are two writes. `internal/admin/migrate/settings.go:67` clears `mayReplace` once an earlier run has *started* the put (`mayBeFinished`). Line 70 then accepts any settings if the backup has the defaults.

**Repeats:** 2 of 2; the control passes.

**Elsewhere (by reading):** if the backup has other settings than the defaults, each repetition exits with 3, and asks for the `--overwrite` that it has. A run without `--overwrite` records such a path as finished, so adding the flag skips it too. A Vault import shares the code.

**Fix:** record the settings revision that the run may replace, as it does for the value's condition.
