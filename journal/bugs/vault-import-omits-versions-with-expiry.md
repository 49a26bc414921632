# `--keep-versions --drop-metadata expiry` copied no earlier version

**Found by** a model tester: 1 of 5 versions existed, with exit code 0.

**Cause.** Any `deletion_time` counted as a deletion, also one in the future, and the skip left no trace.

**Fix.** A read tells whether Vault serves the version. Every loss now passes `checkLosses`, which needs its consent: also versions beyond 10, a higher `max_versions` and oversized custom metadata. Requests also carry `X-Vault-Request`, which a Vault Proxy can require.

**Tests.** `migrate.TestVaultImportKeepsOrNamesEachVersion`, `migrate.TestVaultMetadataIsNeverLostSilently`.
