# A restore ignored backups below a link or another backup

**Found by** a model tester: an older backup was restored, with exit code 0.

**Cause.** The search stopped at the first segment file, and behind a link.

**Fix.** It visits every directory once, by its resolved name. It names each age file that belongs to no directory.

**Tests.** `migrate.TestBackupsBelowLinksAndBackupsAreFound`.
