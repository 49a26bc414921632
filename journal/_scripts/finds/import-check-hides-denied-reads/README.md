# `import --check --from-vault` counts denied reads as invalid records

**Class.** Wrong exit code; minor. H10. Model-labelled.

**Trigger.** The token of a real Vault server may list, but not read.

**Expected.** Exit code 6, as with `--dry-run` and a cluster.

**Actual.** Exit code 1 and "1 of 1 records are invalid". The line of each path does say "permission denied".

**Cause.** `ValidateSource` has one count for all failures, and `cli/import.go:146` gives it no error class.

**Smallest fix.** In `runImport`, count the `client.ErrPermissionDenied` failures in `OnFailure`. Wrap that error if the count equals `invalidCount`, which is the precedence of `summarizeFailures`.

**Repeats.** 2 of 2 at 65e2c59; also at 669c360. The control (`--dry-run`) passes. `test.patch`: 30 of 30.

**Elsewhere,** by reading. `--dry-run` without a cluster acts as `--check`.
