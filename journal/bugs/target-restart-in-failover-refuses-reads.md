# A restart of a move's target in a failover refuses reads until the region returns

**Found by** the model tester of 803c130d, on real processes: 15 of 56 and 16 of 71 probed secrets were unreadable, and 0 of 56 in the control. [The script](../_scripts/finds/target-restart-in-failover-refuses-reads/run.sh) shows it.

**Symptom.** Under the goal `region`, a region fails during a `rebalance`, and the failover completes. The site of a target then restarts with intact disks. Its moving key ranges with two groups in the region refuse reads and writes. A restart of another site then waits too, which stops all writes.

**Cause.** An inheritance is volatile. `isInheritedFromPair` accepted only a substitute, which a restarted process is not.

**Fix.** The danger is a write that only the target T and the two suspended groups have. If the source is suspended, the pair is two of T's three fellow groups, and intersects that quorum. Otherwise T's partner D merges T at the start of the failover, and T inherits once D reports that merge.

|Option|Result in `model/move_overlap.pml`|
|-|-|
|Any T inherits from the pair|`UNMERGED_PARTNER`: a stale read|
|T needs D's mark as it was|`ANY_TARGET_DONOR`: D merged T even if T had already lost its votes|
|**D merges only members of T that have inherited or are substitutes**|Verified|
|A second mark for that, beside the former one|Not built. It needs a wire change, and helps only in states in which a restart already waited|

**Cost.** While a target has restarted and cannot inherit, its partner completes no merge of its moving key ranges, so a restart of that partner's other partners waits for the region.

**What remains.** If T restarts before D's merge, and has not inherited again when the region fails, the key range refuses until the region returns. T's disks may be a snapshot, and the suspended groups may alone have its last write, so no answer is safe.

**Tests.** `integration.TestTargetThatRestartsInAFailoverInheritsFromThePair`, `catchup.TestRestartedTargetInheritsFromAPairThatHasItsVotes`.
