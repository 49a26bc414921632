# A restore stopped at the first path with an unfinished put

**Found by** a model tester: `import --overwrite` exited with 4, and restored none of 25 to 37 blocked paths.

**Cause.** The test for destruction read the history a second time, which failed like the first read. Any path that outlasted its retries ended the import.

**Fix.** The first read also returns the history of an unreadable path. A path that stays unavailable or indeterminate is named and counted, and the import goes on; 16 in a row or 1,000 in all are an outage.

**Cost.** With `--concurrency 1`, an outage ends the import after two retry timeouts instead of one.

**Tests.** `migrate.TestRestoreReplacesAnUnreadableSecretUnlessItsVersionIsDestroyed`, `migrate.TestOnlyAnOutageEndsAnImport`.
