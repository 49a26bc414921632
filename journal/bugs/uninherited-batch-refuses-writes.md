# A region's outage before an inheritance stops the writes of the whole batch (open)

**Found by** a model tester, on real processes.

**Symptom.** Under the goal `site`, moving key ranges with only one group in that region also fail their writes, as indeterminate, until it returns. Reads continue. A test cluster could write 53% of the keys instead of 66%.

**Cause.** A target inherits all key ranges of a map at once, because it records one inherited version. One key range without 3 previous groups blocks the others.

**State.** No fix was tried, for lack of time. A target must record the key ranges that it has inherited, and pass them on in a catch-up and in its status. `integration.TestKeyRangeThatCannotInheritBlocksTheWritesOfItsBatch` is expected to fail.
