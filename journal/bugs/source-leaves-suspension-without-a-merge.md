# The source of a move leaves a suspension without the writes of its pair

**Found by** a model, with the simulator's seed 101997002. It passed before 803c130d, which added the substituted reads and the inheritance from a pair.

**Symptom.** The source A and the group B are suspended, and the pair C and D writes. The key range moves from A to T. The suspension closes while B is absent. C and D then fail, and B is the only unmerged group, which counts as current. A, T and B permitted a read of an older version. T could also inherit from A and B, and write over the acknowledged version.

**Cause.** `planRangeMerge` merged only the key ranges of which the group is a primary one. A's site left the suspension without that range, against the invariant of `GetSuspendedSites`. The substituted read had a special case for it, which covered one suspension only, and so did `substitutes.pml`.

**Fix.** A returning group merges each key range that it keeps.

**Cost.** The source also pulls its moving key ranges before a suspension closes.

**Not reproduced on a whole cluster.** An integration test of this sequence passed without the fix, also with a delete and a closed writer, and was dropped. The likely reason is that each node pulls commits from a random partner every 10 s, and one member of A with the commit suffices.

**Tests.** `catchup.TestSourceThatLeavesASuspensionHasTheWritesOfItsPair`, and `UNMERGED_SOURCE` in `model/move_overlap.pml`.
