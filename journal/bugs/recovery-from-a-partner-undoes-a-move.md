# A recovery from a partner undoes the fence of a move

**Found by** Spin, in `model/move_overlap.pml`, which a model wrote for [another bug](source-leaves-suspension-without-a-merge.md). `pair_recovery.pml` had merges only under the new map. Neither case was shown in the simulator or on real processes.

**Symptom.** In an active suspension, a group C of a pair is rolled back to before a move, and recovers from its partner alone, under the previous map. That partner must not have received the new map yet, and the suspended groups must be reachable.

|Case|Result|Fix|
|-|-|-|
|`HALF_OF_PAIR`: the target has inherited from C and the two suspended groups|The pair writes under the previous map, and the target answers an older version|An inheritance needs both groups of a pair, if a donor's state may have one|
|`UNFENCED_MOVE`: the partner is the source. C and the target are unmerged, so the present groups have no pair, and C has written with the two suspended groups|C loses that write, and answers with the source|Such a key range casts no vote|

**Cause.** A partner has C's votes only if C votes in no other quorum, and it has C's map only if it took part in the inheritance.

**Cost.** Both rules refuse only quorums that need a suspended group, until its suspension closes.

**Verified** with 2 suspensions and 1 rollback (2.0 million states), 1 and 3 (222,000), and 3 and 0 (9.6 million).

**Tests.** `catchup.TestInheritanceNeedsBothGroupsOfAPreviousPair`, `suspension.TestRangeCastsNoVoteWhileOnlyItsPreviousGroupsHaveAPair`.
