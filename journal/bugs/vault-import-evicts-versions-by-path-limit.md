# `--keep-versions` evicted versions that Vault keeps

**Found by** a model tester: 3 of 5 versions were gone, with exit code 0.

**Cause.** The path's own `max_versions` was copied. Vault applies the higher of that and the mount's, but here the path's overrides.

**Fix.** The import copies the limit that Vault applies. It refuses a path whose versions would not fit before the first put, because no later run can write below the latest version. After the last put, it compares the retained versions with those that Vault serves. Each omission needs `--drop-metadata versions`.

**Cost.** A second pass after the retention time exits with 1 unless that is accepted, because the earlier versions have expired.

**Tests.** `migrate.TestVaultImportKeepsOrNamesEachVersion`.
