# Backups omit retained and soft-deleted versions, tokens and roles (open)

**Found by** a model, in the manual, which stated it as a limit.

**Symptom.** A [restore](../../docs/operations/backup.md) into a new cluster has only the latest version of each live secret.

**Cause.** An export reads each path as a client does, and the format has no records for the signed set.

**State.** Not fixed. The expected-to-fail test is `migrate.TestBackupOmitsRetainedAndSoftDeletedVersions` (the versions only).
