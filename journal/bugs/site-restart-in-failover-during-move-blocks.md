# A site that restarts in a failover during a move waits for the region

**Found by** a model tester, on real processes.

**Symptom.** If `rebalance` has an unfinished batch, a site that restarts during a [failover](../../docs/reference/failover.md#restarts) recovered only after the region's return. A test cluster then refused all puts and 20% of the reads.

**Cause.** `findPartner` gave a moving key range no partner, and a group recovers all its key ranges at once.

**Fix.** A recovery already judged the present and the previous groups of a key range apart. Each set now has its own partner: a group that stays can have the source in one and the target in the other. The pairs merge the moving key ranges after all others, and report that in `MergeMark.MoveMapVersion`.

|Option|Assessment, by reading unless a model is named|
|-|-|
|Merge only once the target has inherited|Nobody can confirm that of a target in the suspended region|
|One partner for both sets|`WITHOUT_PRESENT_GROUPS` and `WITHOUT_PREVIOUS_GROUPS` in `model/pair_recovery.pml` each lose a write|
|Recover without the moving key ranges|Readiness belongs to a process, so every reply would need it for each key range|
|Raise the existing version of the mark|The merge would also count after the move has ended, when the previous groups are no longer asked|
|One merge for all key ranges|An absent source or target would leave the other key ranges without a partner|
|**A partner for each set, and a second version in the mark**|Built|

My first rule had an exception for a target that had not inherited. Its reason applied without a suspension too, and is [a bug of its own](restarted-target-counts-as-current.md).

**Cost.** One integer in a node's suspension status, within `sharevault/5`. The pairs also merge the moving key ranges.

**What remains.** A group whose partner is a removed source waits for the region, as it does for any removed partner. A target that restarts in a failover recovers, but does not inherit again until 3 previous groups answer.

**Tests.** `integration.TestSiteRestartsInAFailoverDuringMoves`, `catchup.TestGroupRecoversInAFailoverWhileAKeyRangeMoves`, and the model, with up to 698,477 states in 5 configurations. The tester's script passed in each of 3 runs that reached the fault. In 3 others its set-up timed out. I examined two: `rebalance` had finished without printing the phase that the script awaits. With 200 secrets instead of 64, it passed 3 of 3.
