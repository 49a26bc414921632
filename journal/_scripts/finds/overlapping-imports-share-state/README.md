# Two imports share one state file, and the first reverts puts on finished paths

**Class.** Lost data; needs overlapping runs. O5; migration.md: `--state` keeps finished records that read differently, "even with `--overwrite`". Model-labelled.

**Trigger.** `import --overwrite --state F` is suspended (SIGSTOP). The operator repeats the command, which records all 200 paths as finished. Clients put 10 of them. The first process continues.

**Expected.** The second run is refused, or the puts stay.

**Actual.** All 10 are reverted.

**Cause.** `migrate/state.go:36` takes no lock, and `finished_paths.go:55` reads the entries only once.

**Smallest fix.** Hold a non-blocking `flock` on `F.lock` from the start of `OpenStateFile` until `Close`, and refuse only on `EWOULDBLOCK`. `F` and `F.finished` are replaced by renames, so they cannot carry it. Tests that reopen a state must then close it first.

**Repeats.** 3 of 3 at 65e2c59; also at 669c360. The control, which kills and repeats the first run, passes (2 of 2). `test.patch`: 30 of 30.

**Elsewhere,** by reading. The second run's truncation (`finished_paths.go:72`) can drop entries that a running first one has synced, and its success unlinks that run's log.
