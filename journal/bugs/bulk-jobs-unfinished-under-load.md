# `refresh` and `rebalance` may not finish on a saturated cluster (open)

**Found by** a model, in a measurement.

**Symptom.** `refresh` twice gave up on timed-out paths and exited with 1. Three runs of `rebalance` on 120 nodes under load [ended at their time limit](../../docs/benchmarks-repair.md), and one promise check was aborted in the loss of a region. A stall is not excluded.

**Cause.** Not established. See [bulk jobs](../bulk-jobs.md), [handoff returns](../handoff-returns.md) and [the promise check](../promise-check.md).

**State.** Not fixed. [The known issues](../../docs/known-issues.md) name its test, or say why it has none.
