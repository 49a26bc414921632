# `--mirror-deletions` deleted a live secret that the export had skipped

**Found by** a model tester: `get` exited with 9 after the restore.

**Cause.** Below an `unreadable` record, the chain also emitted the next older one, with nothing that marked it as outdated.

**Fix.** Such a record is superseded. It deletes nothing and replaces no settings, and fills only a path that is unwritten or unreadable. The record of a skipped path now also keeps its destructions: by reading, a destroyed version could fill it.

**Cost.** Replacing a readable secret by the older value takes `--as-of`.

**Tests.** `migrate.TestRecordBelowASkippedOneChangesNoSecret`, `migrate.TestDestroyedVersionDoesNotFillASkippedPath`.
