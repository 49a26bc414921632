# `rollback` can misdate a purge of a failover with a wrong clock (open)

**Found by** a model, by reading the code.

**Symptom.** By reading: the recorded disagreement of the clocks ends with its version, so a purge in such a failover that a later put follows keeps a wrong time. A path also records only the target time of its last rollback.

**Cause.** See [the fix for puts and deletions](failover-clock-misleads-rollback.md).

**State.** Not fixed. [The known issues](../../docs/known-issues.md) name its test, or say why it has none.
