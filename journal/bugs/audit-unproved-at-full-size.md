# The audit has not proved a run at full size (open)

**Found by** a model, in a measurement.

**Symptom.** The collectors of [that run](../../docs/benchmarks-scale.md) fell behind. Their later fixes were not measured at that size.

**Cause.** See [the run](../where-the-time-goes.md).

**State.** Not fixed. [The known issues](../../docs/known-issues.md) name its test, or say why it has none.
