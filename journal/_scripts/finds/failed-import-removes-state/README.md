# An import fails after removing its state, so its repetition reverts a put

**Class.** Lost data; narrow trigger. migration.md: the state files "are removed on success". Model-labelled.

**Trigger.** `import --overwrite --state F` finishes its records, but its standard output is on a full disk (`/dev/full`). A client puts an imported path. The failed command is repeated.

**Expected.** Exit code 0, or the state stays and the put is kept.

**Actual.** Exit code 1, without a summary or a state. The repetition reverts the put.

**Cause.** `cli/import.go:224` removes the files before `printSummary` (line 228) and the deferred `vault.Close`, which can both fail.

**Smallest fix.** Always call `SaveState` there. Call `RemoveFiles` in the deferred function that closes the state, which runs last, if `err == nil`.

**Repeats.** 2 of 2 at 65e2c59; also at 669c360. The control passes. `test.patch`: 30 of 30; it needs a local cluster.

**Elsewhere,** by reading. SIGPIPE at the summary, a kill while the client ships its log, and an error of the access log's `Close` have the same effect. The same fix covers them.
