# Rebuilds and repairs slow and refuse client requests (open)

**Found by** a model, in a measurement.

**Symptom.** A site's rebuild raises the read p99 [about 3.5 times](../../docs/benchmarks-repair.md), and its start failed 81 requests on saturated CPUs. A rack's repair at 12,000 operations a second on 120 nodes had [up to 200,706 failed requests](../../docs/benchmarks.md).

**Cause.** Background work shares CPU time with requests, and yields too little. See [the promise check](../promise-check.md).

**State.** Not fixed. [The known issues](../../docs/known-issues.md) name its test, or say why it has none.
