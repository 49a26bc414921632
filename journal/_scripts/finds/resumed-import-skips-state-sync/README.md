# A resumed import trusts entries that were never synced

**Class.** Missing sync; minor. migration.md says that the digests "are synced before each write". Model-labelled.

**Trigger.** `import --overwrite --state` is killed between an append and its sync (by strace), and resumed.

**Expected.** `FILE.finished` is synced before the secret is written.

**Actual.** The resumed run overwrites the secret, and neither run has synced the entry. By reading, a power loss before the next sync or writeback drops the entry, and a third run then overwrites a later put. No power loss was run.

**Cause.** `migrate/finished_paths.go:103` returns without a sync for an entry of an earlier run. 94babf3 removed the sync from `SaveState`, which covered such entries when the state was opened (by reading). One sync in `openFinishedPathLog` would do so.

**Repeats.** 2 of 2 at b2d49e9; the control passes (1 run). There is no unit test: a test cannot observe a sync during the open.

**Elsewhere.** By reading, only one of several concurrent syncs of one descriptor gets an error, so another can return before `l.err` is set.
