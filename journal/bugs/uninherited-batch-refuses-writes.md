# A region's outage before an inheritance stops the writes of the whole batch

**Found by** a model tester, on real processes.

**Symptom.** Under the goal `site`, moving key ranges with only one group in that region also failed their writes, as indeterminate, until it returned. Reads continued. A test cluster could write 53% of the keys instead of 66%.

**Cause.** A target inherited all key ranges of a map at once, because it recorded one inherited version. One key range without 3 previous groups blocked the others.

**Fix.** If an attempt lacks the donors of some key ranges, the process becomes a voter of the others. The condition for one key range is unchanged, and `model/move.pml` and `model/substitutes.pml` have always modelled a single one. The process's inherited version stays, so catch-ups, recoveries and `rebalance` treat it as before. Only `status` learns the single key ranges.

|Option|Assessment, by reading|
|-|-|
|Batches whose key ranges tolerate the same outages|Each combination of sites would need its own batch|
|Pass the inherited key ranges on in a catch-up|Each needs its own count of witnesses against a liar|
|**Each process inherits them itself**|Built. The members take turns at 10 s, so the eighth would have started after 40 s. They now start once 3 report a partial inheritance|

**Cost.** During such an outage all 10 members pull from the previous groups, instead of 4. A donor's status has one more bit, and a node's status a list of key ranges, both within `sharevault/5`.

**Test.** `integration.TestKeyRangeThatCannotInheritBlocksNoOtherOfItsBatch`. The tester's script passed 3 of 3 runs, and `status` reported 60% of the keys as writable instead of 53%.
