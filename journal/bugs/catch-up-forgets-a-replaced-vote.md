# A catch-up can forget a vote that invalid proposals have replaced (open)

**Found by** a model, by reading the code.

**Symptom.** By reading: if every donor has replaced its vote for a write by a different lone proposal of an expired or revoked key, the node drops them all.

**Cause.** A catch-up refutes each proposal by itself. See [the design](../abstention.md).

**State.** Not fixed. [The known issues](../../docs/known-issues.md) name its test, or say why it has none.
