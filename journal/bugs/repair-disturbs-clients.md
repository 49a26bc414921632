# Rebuilds and repairs slow and refuse client requests (open)

**Found by** a model, in a measurement.

**Symptom.** A site's rebuild raises the read p99 [about 3.5 times](../../docs/benchmarks-repair.md), and its start failed 81 requests on saturated CPUs. A rack's repair at 12,000 operations a second on 120 nodes had [up to 200,706 failed requests](../../docs/benchmarks.md).

**Cause.** Background work shares CPU time with requests, and yields too little. See [the promise check](../promise-check.md).

**One cause, fixed.** Unlike repair, the helpers and targets of a rebuild computed a whole order without yielding to requests. They now use the node's gate (`rebuild.TestHelpersComputeInsideTheGate`).

Three alternating runs of `scripts/bulk-benchmark`, with 2,000 secrets, 150 requests a second, and 40 nodes on 3 cores. Without a rebuild the read p99 was 17 to 31 ms.

|Version|Read p99, ms|Stripes a second|
|-|-|-|
|Before|426, 455, 378|86, 100, 101|
|**With the gate**|371, 324, 351|86, 101, 91|
|Also orders of 48 stripes, not 256|293, 287, 257|71, 61, 61|

The smaller orders were not kept: they cost 20 to 60% more CPU time for each stripe, and a rebuild already misses its target.

**What stands in the way.** The rebuild's 23 ms for each stripe and the clients fill those cores, and a gate orders only the work inside one process. The gain on machines of their own has not been measured, and the refusals at a rebuild's start are unchanged.

**State.** Open. [The known issues](../../docs/known-issues.md) say why it has no test.
