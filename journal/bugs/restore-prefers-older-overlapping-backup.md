# A restore preferred the backup that finished last

**Found by** a model tester: 55 to 75 of 200 secrets had old values, although a given increment held the new ones.

**Cause.** One whole backup was selected by its end, but a file guarantees only the writes before its start.

**Fix.** Each segment takes the file that started last. See [the order of backups](../restore-order.md).

**Tests.** `migrate.TestBackupThatFinishesLastHidesNoNewerSegment`, `migrate.TestRestoresFollowTheModel`.
