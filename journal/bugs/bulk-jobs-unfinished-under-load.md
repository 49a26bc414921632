# `refresh` and `rebalance` may not finish on a saturated cluster (open)

**Found by** a model, in a measurement.

**Symptom.** `refresh` twice gave up on timed-out paths and exited with 1. Three runs of `rebalance` on 120 nodes under load [ended at their time limit](../../docs/benchmarks-repair.md), and one promise check was aborted in the loss of a region. A stall is not excluded.

In [the fourth full-size run](../where-the-time-goes.md#the-fourth-run), the drain of one group planned 132 moves, about 5 million stripes. It waited a minute for one group of 1 vCPU a node to inherit its votes, and then moved 41,500 stripes in 5 minutes. One dump of its goroutines had 17 moves in progress of the 1,024 allowed, all in their ballots, so it had yielded. A rebuild, refreshes and the read of all secrets ran beside it; no idle rate was measured.

**Cause.** Not established. See [bulk jobs](../bulk-jobs.md), [handoff returns](../handoff-returns.md) and [the promise check](../promise-check.md).

**State.** Not fixed. [The known issues](../../docs/known-issues.md) name its test, or say why it has none.
