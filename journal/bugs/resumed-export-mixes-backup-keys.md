# A resumed export mixed backup keys

**Found by** a model tester: the export exited with 0, and its key restored nothing.

**Cause.** An index recorded nothing about the recipients.

**Fix.** It has a digest of each. A resumption and another shard need the same set, and an increment a subset. An increment of a format 3 backup is accepted unchecked, because a refusal would stop every schedule at the upgrade.

**Cost.** A directory that an earlier release has left unfinished must be removed. A new key needs a new chain, which the schedule now starts.

**Tests.** `migrate.TestExportMixesNoRecipients`, and the script `backup-schedule`.
