# A region's outage during `rebalance` stops reads

**Found by** a model tester. East failed after a batch was published, and before its targets had inherited. 24 of 500 secrets were refused until its return, while `status` reported all as readable.

**Cause.** The map ends the vote of the source A at once, and the target T needs 3 previous groups. With C and D down, only B votes.

**Two rejected designs.** Each turns this refusal into a stale read after one site's rollback, which is within the fault model.

|Design|Result|
|-|-|
|T answers reads, but casts no vote, once it has merged 7 members of A that hold the new map|`_scripts/move-reads.pml` verifies it in 5 configurations of suspended groups (9,718 states each). With `SOURCE_ROLLBACK` it fails: A returns from a snapshot, recovers from C and D under the old map, and writes with them, while T and B answer|
|The reader counts A and a joining T together as one group|By reading: T inherits, and writes with C and D. It loses its disks, recovers under a map without the range, and is joining again. A, T and B then all lack the write|

**Fix.** The second design, with the missing evidence in the map. `rebalance` asks A and T for the IDs of their processes before it publishes a batch, and the map names them as [substitutes](../../docs/reference/map-changes.md#before-the-inheritance). A process of T that has run since before the move, and has not inherited, has never voted. Four of them leave T no write quorum.

|Evidence that T has lost no vote|Assessment, by reading|
|-|-|
|T's recovery generation in the move|A recovery behind a slow clock can choose a lower one, which gossip then raises to the recorded one|
|A mark on the donors|It must follow the last pull, and T must answer reads in between: two more states|
|A notice from the operator after the publication|The operator may be in the region that fails|
|**The process IDs in the map**|One comparison, which depends on no catch-up. A restart costs that member its role|

The source needs the same evidence: its inherited version can pass that of a key range which it has left without its records.

**Writes.** Under the goal `region`, T's substitutes inherit from the pair of the previous groups. With the reads alone fixed, the script had 9% of the keys refuse writes. My first rule required a pair of the new groups, and left the 9%: a batch is inherited as a whole, and some of its sources were in the region.

**A second bug, which the model found.** T inherits, and writes with its partner D while B and C are suspended. It loses its disks, recovers under a map without the key range, and inherits again from A, B and C. T and B then answered an older version. An inheritance now needs D while B and C are suspended. My first fix used the state after the pulls, and Spin showed B closing between its donation and that check (`LATE_STATE`). It was not reproduced on real processes.

**Cost.** The map has format 6 while a batch is unfinished, with about 250 bytes for each of its groups. Such a read takes two round trips and about 30 calls.

**Not built.** A listing does not count substitutes, so under the goal `site` it refuses in this state.

**Tests.** `integration.TestRegionOutageBeforeAnInheritanceStopsNoRead`, `TestRestartedProcessesAreNoSubstitutes`, `catchup.TestInheritanceNeedsThePartnerOfTheTarget`, `sim.TestReadsDuringAMoveWithoutTwoGroups` and `model/substitutes.pml`.
