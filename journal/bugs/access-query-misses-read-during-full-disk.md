# `access query` missed a read from the time of full disks

**Found by** a model tester, at 9494dd22.

**Symptom.** The read was dated at the time at which space was freed, and a query of its real period reported no gap.

**Cause.** A read has only the time of its block, which the query took to be at most 2 s late.

**Fix.** A running node writes a block at least every 7 s. A segment with a read in a later block covers nothing, nor does a long delay before a segment. The query includes reads up to 10 s after its period, which is the remaining uncertainty. `accessquery.listCovered` now lists the kinds of evidence that cover a time, and all other time is a gap. Dating each read by an interval would name the reader too, but needs another format of the read log. Extracts that a collector made before this fix lack the mark.

**Test.** `accessquery.TestReadBehindAStalledDiskIsAGapInItsPeriod`.
