# Invalid proposals or one liar can block a path after an unfinished put (open)

**Found by** a model, by reading the code.

**Symptom.** By reading: scattered proposals of an expired or revoked key can block the ballots of a path while a site is down. A liar can keep a put with 7 shares unverified, so that reads time out until the next put.

**Cause.** See [abstention](../abstention.md) and [lost writes](../lost-writes.md#what-remains-by-reading).

**State.** Not fixed. [The known issues](../../docs/known-issues.md) name its test, or say why it has none.
