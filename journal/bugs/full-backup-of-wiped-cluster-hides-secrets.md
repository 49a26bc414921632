# A full backup of a wiped cluster hid the earlier secrets

**Found by** the developer, a model, by reading: the schedule starts a new chain while a restore of 16 hours is unfinished. A repeated restore then selects that chain, and exits with 0.

**Cause.** A path that the selected chain lacked counted as absent. But a cluster keeps the record of a deleted path, so it lacks one only after a loss.

**Fix.** The restore names each secret that only an older chain has, and exits with 4. See [the order of backups](../restore-order.md) for why it does not restore them.

**Cost.** A restore decodes the older chains that it is given, which it had only authenticated.

**Tests.** `migrate.TestBackupOfAWipedClusterHidesNoSecret`, `migrate.TestRestoresFollowTheModel`.
