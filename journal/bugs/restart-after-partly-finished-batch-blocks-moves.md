# A target that restarts after a partly finished batch never inherits

**Found by** a model tester. A region was lost while a batch of moves was open. After `rebalance --lost-site` had finished a part of that batch, the target's site restarted with intact disks. It never voted again, 45% of the keys refused writes, and `rebalance` stalled in `inheriting_votes`.

**Cause.** A group recovery restores the votes of the moves up to `getSettledVersion`, which is below the oldest unfinished move. That needs each finished move to be older than each unfinished one. The [fix of an earlier stall](undecided-write-stalls-lost-region-during-move.md) finished only the moves of the key ranges with two removed groups, and kept the others of the same version. A finished move names no previous groups, so the target could not inherit it either. No release has that planner.

**Fix.** `omitBlockingMoves` ends the whole batch of such a move. The later moves, from the removed groups, stay open. Nodes, maps and messages are unchanged. Each move that ends has passed `finishMoves`, like that of any batch: 7 members of its target have inherited, before and after the secrets moved. The votes therefore follow `model/move.pml` and `model/lost_region.pml`, where no rebuild is a condition of a move. No other code finishes a part of the moves.

|Option|Result|
|-|-|
|Give the remaining moves the new map's version|By reading, `CheckSuccessor` refuses such a map, because the source is not the holder in its predecessor|
|Let a recovery mark each finished key range|Donors report one inherited version, so this changes the protocol|
|End no move early, and let the rebuild skip key ranges without a write quorum|They refuse writes for the whole rebuild|
|**End the whole batch**|The planner alone changes|

**Cost.** A move of that batch may have left a lost group while its key range has a second one. It now ends before its stripe is rebuilt, so both stripes of those secrets are rebuilt together. `PlanMove` refreshes such a secret before either stripe moves, and `deferRefresh` covers a later need. From then on, the limit of two lost groups in `rebalance --lost-*` no longer counts that source, although the stripe may await its rebuild. [That was a bug](third-loss-after-ended-batch-is-not-refused.md). A map that already has a partly finished batch is not repaired.

**Tests.** `rebalance.TestBlockingMoveEndsWithItsWholeBatch` and `integration.TestTargetRestartsAfterTheEndOfABatchFromBeforeTheLossOfARegion` fail without the fix. The [tester's script](../_scripts/finds/restart-after-partly-finished-batch-blocks-moves/README.md) passes. It waits for a partly finished batch, which no longer occurs, so a variant restarted the site 2 s after the end of the batch.
