# At full size, starved gateways refuse some requests (open)

**Found by** a model, in a measurement.

**Symptom.** In [the fourth full-size run](../where-the-time-goes.md#the-fourth-run), 2,187 reads and 4,080 writes failed outside the region's outage: 0.011% and 0.11%. The gateways counted 2,127 and 4,063 as `overloaded`. An episode refused about 60 writes a second, which are all those of one gateway, for 2 to 18 s, and reads for at most 4 s. None fell into a rack's repair.

The third run refused 0.1–0.3% of the reads, mostly over 1% of the writes, and 3.7% of the reads after a region's return. There, one generator stored almost nothing for 80 s in one key range, and [a preload on 120 nodes](../cost-of-refusals.md) idled for 30 s. In the fourth, all 60 generators ended within 3% of their planned time.

**Cause.** The gateways that refused reads in three windows had 32 to 42% of their CPU time stolen over the window. Whether they refused more than they had to is not established: their machines were still 21 to 26% idle.

**State.** Not fixed. [The known issues](../../docs/known-issues.md) say why it has no test.
