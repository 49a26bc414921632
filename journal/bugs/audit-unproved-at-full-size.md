# At full size, the audit has fallen minutes behind (open)

**Found by** a model, in a measurement.

**Symptom.** The third full-size run had no proof at all. [The fourth](../where-the-time-goes.md#the-audit) proved the preload and three racks. But one of 8 collectors was over 5 minutes behind for about 10 minutes, and at most 473 s. After the second rack, the others stayed 100 to 274 s behind for 12 minutes, on machines that were 37% idle.

**Cause.** [Paced rounds read ahead of the uploads](paced-rounds-read-ahead-of-uploads.md), as shown for the slowest collector. The others were paced too, but their samples were not analysed.

**State.** That cause was fixed during the run, in aee5db28, and at [a fifth of the size](../where-the-time-goes.md#the-run-at-a-fifth-of-the-size) no collector was over 38 s behind. The full size was not repeated. [The known issues](../../docs/known-issues.md) say why this has no test.
