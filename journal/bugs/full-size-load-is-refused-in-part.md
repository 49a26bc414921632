# At full size and load, some requests are refused, and stalls are unexplained (open)

**Found by** a model, in a measurement.

**Symptom.** On [oversubscribed hosts](../../docs/benchmarks-scale.md), 0.1–0.3% of the reads and mostly over 1% of the writes were refused, and 3.7% of the reads after a region's return. One generator stored almost nothing for 80 s in one key range, and a preload on 120 nodes idled for 30 s.

**Cause.** Not established; the hosts stole CPU time. See [the run](../where-the-time-goes.md) and [the preload](../cost-of-refusals.md).

**State.** Not fixed. [The known issues](../../docs/known-issues.md) name its test, or say why it has none.
