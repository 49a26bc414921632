# A sharded restore ignored an unmatched `--select`

**Found by** a model tester: each shard exited with 0, and restored nothing.

**Cause.** Each shard left the check to the others.

**Fix.** A shard without a match searches the other segments until it finds one. If some of their files are absent, it can only warn.

**Cost.** Such a shard may decrypt the whole chain once.

**Tests.** `migrate.TestEachShardRefusesAnUnmatchedSelection`.
