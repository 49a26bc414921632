# Repair exceeds its budget when secret sizes differ (open)

**Found by** a model tester. With 8,000 secrets of 256 B, then 400 of 60 KB, and a budget of 5 MB/s, single seconds had 9 to 22 MB.

**Cause.** A step's size and reservation come from the bytes per key of earlier steps. The excess is charged after it has moved.

**No fix was attempted,** for lack of time. The owner needs the sizes before it sends orders. A record has no size, and after a survey the owner, usually a spare, asks no holder. One option is a size limit in each order, above which helpers answer with the size instead of a term.

**Test.** `repair.TestLargeItemsAfterSmallOnesExceedTheBudget`, expected to fail. It drives the pacing with simulated steps, so a fix that passes sizes must adapt it.
