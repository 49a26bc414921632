# A rollback restored an outdated version of Vault

**Found by** a model tester, on the real programs.

**Symptom.** The target time of a rollback lay between the puts of `import --keep-versions`, which are hours apart if that import is interrupted. The rollback exited with 0, and reads then returned an earlier version of Vault as the latest.

**Cause.** The history did not show the [marker of such a version](import-exposes-earlier-version.md), and the rollback's copy lacked it.

**Fix.** The history shows the marker, and the path fails with the advice to choose another time.

**Test.** `integration.TestRollbackRestoresNoEarlierVersionOfAnImport`.
