# `refresh` and `rebalance` may not finish on a saturated cluster (open)

**Found by** a model, in a measurement.

**Symptom.** `refresh` twice gave up on timed-out paths and exited with 1. Three runs of `rebalance` on 120 nodes under load [ended at their time limit](../../docs/benchmarks-repair.md), and one promise check was aborted in the loss of a region. A stall is not excluded.

In [the fourth full-size run](../where-the-time-goes.md#the-fourth-run), the drain of one group planned 132 moves, about 5 million stripes. It waited a minute for one group of 1 vCPU a node to inherit its votes, and then moved 41,500 stripes in 5 minutes. One dump of its goroutines had 17 moves in progress of the 1,024 allowed, all in their ballots, so it had yielded. A rebuild, refreshes and the read of all secrets ran beside it; no idle rate was measured.

**Cause.** Not established, apart from the drain's rate. See [bulk jobs](../bulk-jobs.md), [handoff returns](../handoff-returns.md) and [the promise check](../promise-check.md).

**The drain's rate** is that of the throttle's minimum: 16 ballots of two round trips. The throttle follows the slowest group of the whole cluster, and tolerates at most 32 ms, whoever causes them. With 50 ms in a group that no ballot asks, a pass moves 145 stripes a second, and 3,876 without (`rebalance.TestDelayInAnUnrelatedGroupSlowsADrainToItsMinimum`). Which group was slow at full size was not recorded.

The fixed concurrency is not the bound. An in-process cluster of 5 sites drained 4,012 stripes on virtual time, with 55 ms between sites and no CPU cost, once each:

|Step|Stripes a second|
|-|-|
|Ballots, with 16 in progress|96|
|Ballots, with the defaults|2,700, including the throttle's start|
|Copies, by the 10 owners in steps of 64|About 1,050|

So a group of 5 million stripes needs at least 80 minutes, which its owners' steps determine.

|Option|Assessment, by reading|
|-|-|
|Probe only the groups of the moving key ranges|The 132 key ranges of that drain have 396 other voting positions, probably in many of the 60 groups|
|A higher minimum, or more tolerance|It takes capacity from clients while a group queues|
|Larger steps of the owners|They are not the bound under load, and enlarge the bursts at the gateways|

**State.** Not fixed. `--max-queueing-delay` and `--concurrency` let an operator choose.
