# A reader saw an earlier version during `--keep-versions`

**Found by** a model, by reading. The import puts Vault's versions in order, so each was the cluster's latest until the next put, or until the repetition of an interrupted import.

**Cause.** The register has no put of several versions.

|Option|Verdict|
|-|-|
|Put the latest first, and insert the others below it|The rules for unfinished writes and eviction all assume that a put is the latest|
|Put the earlier versions as deleted, and undelete them last|"Not found" is a wrong answer too, for a path that an earlier pass has filled|
|**Mark their write IDs**|Chosen. No record or message changes, and a refresh keeps the mark|

**Fix.** While a marked version is the latest, reads of the latest, patches and exports refuse. A read by its number succeeds. The import's last put, or any other put, ends that.

**Cost.** One multiplication and one comparison in a read. After an interruption, the few paths in progress refuse until the import is repeated.

**Tests.** `migrate.TestNoReadOrExportReturnsAnEarlierVersionDuringItsImport`, `integration.TestInterruptedImportRefusesReadsOfItsEarlierVersion`.
