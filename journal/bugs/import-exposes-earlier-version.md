# Open: a reader can see an earlier version during `--keep-versions`

**Found by** a model, by reading. The import puts Vault's versions in order, so each is the cluster's latest until the next put, or until the repetition of an interrupted import.

**Not fixed.** The register has no put of several versions. The manual moves applications to the cluster only after the last pass.

**Test.** `migrate.TestReaderSeesAnEarlierVersionDuringItsImport`, which is expected to fail.
