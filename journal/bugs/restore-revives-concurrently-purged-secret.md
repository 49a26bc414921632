# A restore revived secrets that were purged during it

**Found by** a model tester: 26 and 33 of 2,000 purged secrets were readable.

**Cause.** The put required a version and "any deletion", which a purge satisfies like the soft delete that the import had read.

**Fix.** One read supplies all that is decided on, and each put, delete and change of settings requires its revision. With `--into`, the original path is a second register, so its destroy during the copy is ordered after the copy.

**Cost.** Each record reads the history with the secret.

**Tests.** `migrate.TestNoWriteRestsOnAnOutdatedRead`.
