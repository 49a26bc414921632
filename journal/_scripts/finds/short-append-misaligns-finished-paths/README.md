# After a briefly full disk, a resumed import reverts acknowledged puts

**Class:** lost data. **Promises:** O5; migration.md: `--state` keeps finished records that differ, "even with `--overwrite`".

**Trigger.** The disk of `--state` fills, and has space again before `import --overwrite` exits with ENOSPC. Clients read imported secrets and replace them with `cas: 1`. The same command is repeated.

**Expected:** conflicts. **Actual:** 17 to 93 puts per round irreversibly revert, as version 3; their paths are not named.

**Cause.** At a block boundary, `addDigest` (`internal/migrate/finished_paths.go:89`) appends only 4 of 12 bytes. The error stops the pipeline only once the earlier records are consumed. Meanwhile other workers append behind the fragment, and write their secrets. `openFinishedPathLog` (`:53`) assumes that only the last entry is partial, so it misreads all those entries.

**Possible fix.** Append under a mutex, and fail every append after the first error.

**Origin.** A gap in 8a66d77, which added the file.

**Repeats:** 5 of 6 rounds in 2 runs at de08411; in the sixth, the position's save failed first. `CONTROL=1` (SIGINT) and `STAYS_FULL=1` each pass 3 of 3 rounds.
