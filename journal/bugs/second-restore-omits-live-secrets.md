# After one restore in place, later restores omitted live secrets

**Found by** a model tester: 0 of 5 secrets were restored, with exit code 0.

**Cause.** The destructions of all backups were merged, also of those before the record. After a wipe, versions restart at 1, so the destroyed version 1 of the old history matched the live version 1 of the new one.

**Fix.** Only files that may follow the record count, and numbers are compared only within one numbering. See [the decision](../restore-decision.md). The converse, a destroyed copy under a lower number, is now refused.

**Cost.** Backups have format 4, with about 80 more bytes for each record.

**Tests.** `migrate.TestDestroyBeforeAWipeHidesNoLiveSecret`, `migrate.TestDestroyOfARestoredCopyIsNotUndone`, `migrate.TestRestoresFollowTheModel`.
