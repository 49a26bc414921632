# A node can miss the loss of a binding, and give a spare a second slot (open)

**Found by** a model, by reading the code.

**Symptom.** If a scrub deletes the first or last record of [bindings](../../docs/reference/repair.md#one-slot-for-each-spare) and the node stops before their compaction, it does not notice the loss. A group tolerates one such member.

**Cause.** The loss shows as a gap between surviving records, which the first and the last do not leave. See [the design](../repair-30-seconds.md).

**State.** Not fixed. [The known issues](../../docs/known-issues.md) name its test, or say why it has none.
