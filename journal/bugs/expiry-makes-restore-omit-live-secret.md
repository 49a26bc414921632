# An expiry made a restore omit a live secret

**Found by** a model tester, on real processes, without any fault. No release has the bug.

**Symptom.** Put, delete, put, put. The deletion of version 1 expired before one backup, and that version left the history before the next increment. `import` omitted the path with exit code 4, and claimed a return to snapshots.

**Cause.** [The check for such a return](increment-after-snapshots-hides-later-put.md) assumed that a saved `destroyed_version` never falls. It also counts the erased versions that the history still lists.

**Fix.** An earlier destruction is evidence only if it includes the version that would be restored.

**Cost.** After a return to snapshots that has undone only the destroy of an older version, and enough later changes, the latest version is restored without a remark. It is the right one.

**Test.** `migrate.TestRollbackWithinAChain`. The tester's script and the three for that check pass.
