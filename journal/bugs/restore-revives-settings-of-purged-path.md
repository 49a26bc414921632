# A restore revived the settings of a purged path

**Found by** a model tester: its custom metadata and `cas_required` were back, and no output named the path.

**Cause.** A deleted record took its own code path, without a test for destruction, and reported its write as `deleted-in-source`.

**Fix.** Settings pass the same test as values, and their change counts as `configure`. An increment now also records the purge of a path that had only settings, which it had taken for unwritten.

**Cost.** A destroy followed by a change of the settings looks like a purge, so restoring the old settings takes `--restore-destroyed`.

**Tests.** `migrate.TestSettingsOfAPurgedPathStayPurged`.
