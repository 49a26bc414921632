# Backups omit retained and soft-deleted versions, tokens and roles (open)

**Found by** a model, in the manual, which stated it as a limit.

**Symptom.** A [restore](../../docs/operations/backup.md) into a new cluster has only the latest version of each live secret.

**Cause.** An export reads each path as a client does, and the format has no records for the signed set.

**State.** Not fixed. The promise of `export` is the latest version of each undeleted secret; saving more needs new records, the right `history` for the backup key, and a restore of tokens that revives no revoked one. That is a feature, and was not attempted. The expected-to-fail test is `migrate.TestBackupOmitsRetainedAndSoftDeletedVersions` (the versions only).
