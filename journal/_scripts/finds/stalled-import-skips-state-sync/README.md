# While one record is retried, `FILE.finished` is not synced

**Class:** false documentation; lost data only with a power loss (not run). **Promises:** O5; migration.md: both state files "are synced each second".

**Trigger.** A proxy answers 503 for one Vault secret for 20 s. The import stores the later records meanwhile.

**Expected:** their entries are synced within about 1 s. **Actual:** strace shows 66 and 20 of 100 entries unsynced for over 8 s, and up to 21 s.

**Cause.** The only periodic sync is in `SetPosition` (`internal/migrate/state.go:72`), which `OnProgress` calls in record order. By reading, up to 8 times `--concurrency` entries stay unsynced for `--retry-timeout`, or 10 times that under a rate limit. After a power loss, the resumed `--overwrite` would revert later puts of those paths.

**Possible fix.** Sync from a timer, or from `addDigest`.

**Origin.** 8a66d77 added the file and the claim.

**Repeats:** 2 of 2 at de08411; `CONTROL=1` passes (at most 3.2 s, on a busy machine).
