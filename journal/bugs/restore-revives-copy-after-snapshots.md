# Open: a restore can revive a destroyed copy after a return to snapshots

**Found by** the model that rewrote the restore, by reading. A backup has version 3. The whole cluster returns to version 1, a restore stores the value as version 2, and that is destroyed. Once the path has passed version 3 and evicted it, `import --overwrite` writes the value again. Two clusters whose paths both predate incarnations behave alike.

**Cause.** Snapshots keep the incarnation, and only a retained version with the record's number shows that the numbering has changed.

**Not fixed.** The state equals that of an ordinary path whose version 2 was destroyed after a backup of version 3. Treating it as uncertain would refuse that restore, and the only remedy, `--restore-destroyed`, also revives what is certainly destroyed. [The other options](../restore-decision.md) are worse.

**Test.** `migrate.TestDestroyedCopyAfterAReturnToSnapshotsIsRestored`, which is expected to fail.
