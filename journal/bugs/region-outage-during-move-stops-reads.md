# A region's outage during `rebalance` stops reads

**Found by** a model tester. East failed after a batch was published, and before its targets had inherited. 24 of 500 secrets were refused until its return, while `status` reported all as readable.

**Cause.** The map ends the vote of the source A at once, and the target T needs 3 previous groups. With C and D down, only B votes.

**Fixed.** `status` counts no joining group, and reports these key ranges. If the region is lost for good, `rebalance --lost-site` restores them.

**Open.** The reads. Two designs were worked out, and each turns this refusal into a stale read after one site's rollback, which is within the fault model.

|Design|Result|
|-|-|
|T answers reads, but casts no vote, once it has merged 7 members of A that hold the new map|`_scripts/move-reads.pml` verifies it in 5 configurations of suspended groups (9,718 states each). With `SOURCE_ROLLBACK` it fails: A returns from a snapshot, recovers from C and D under the old map, and writes with them, while T and B answer|
|The reader counts A and a joining T together as one group|By reading: T inherits, and writes with C and D. It loses its disks, recovers under a map without the range, and is joining again. A, T and B then all lack the write|

The second becomes safe if a reader can tell that T has had no group recovery since the move began, for example from T's recovery generation in the move. That changes the map's format and the reader, and was not built.

For the same reason, `--lost-site` [asks for consent](lost-site-prompt-misses-two-cases.md) in this state.

**Test.** `integration.TestRegionOutageBeforeAnInheritanceStopsReads` is expected to fail in its read.
