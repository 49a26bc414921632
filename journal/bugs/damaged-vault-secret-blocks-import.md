# One damaged Vault secret blocked every import

Fixed.

**Cause.** Every status 5xx counted as an outage, which ends an import. A secret whose storage entry is missing answers 500 forever, so only the records before it arrived. A 403 or 500 for one directory ended the walk too.

**Fix.** After 10 s of status 500, the import repeats the last read that succeeded, and then tries the path again. If only the path fails, it is named, and the import continues and exits with 4.

**Tests.** `migrate.TestVaultImportNamesDamagedPathsAndCopiesTheRest` and `migrate.TestVaultStorageOutageIsNoDamage`.
