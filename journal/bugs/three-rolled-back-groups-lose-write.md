# If three groups return from snapshots together, reads return an older version (open)

**Found by** a model, in the manual, which stated it as a limit.

**Symptom.** If 3 of a key's 4 groups [return to old disks](../../docs/reference/guarantees.md#restarts-and-lost-disks) before any has recovered, or 2 during a failover, an acknowledged write can vanish. Reads then return its predecessor instead of refusing.

**Cause.** A restored disk looks intact, and a write is acknowledged once 3 groups have its record. The fourth holds its items, which a recovery does not consult. Waiting for all 4 groups would stop writes in each site outage.

**State.** Not fixed. The expected-to-fail test is `integration.TestRollbackOfThreeGroupsReturnsAnOlderVersion` (without a failover).
