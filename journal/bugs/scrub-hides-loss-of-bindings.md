# A node could miss the loss of a binding, and give a spare a second slot

**Found by** a model, by reading the code.

**Symptom.** If a scrub deleted the first or last record of [bindings](../../docs/reference/repair.md#one-slot-for-each-spare) and the node stopped before their compaction, it did not notice the loss.

**Cause.** The loss showed only as a gap between surviving records, which the first and the last do not leave.

**Fix.** A further record holds the bounds of the log. It follows each new record, and precedes each deletion. Opening the lease when the scrub reports the deletion was rejected: a crash can fall between the two.

**Cost.** One more record of a few bytes, without a sync, for each batch of claims.

**Test.** `replica.TestLossOfTheFirstOrLastRecordOfBindingsOpensTheLease`.
