# A target that restarts after a partly finished batch never inherits

**Class:** does not heal. **Promises:** C12, C14, F8, O8.

**Trigger.** A region is lost while a batch of moves is open. `rebalance --lost-site` finishes only the moves of the key ranges with two removed groups. The target's site then restarts with intact disks.

**Expected.** It inherits again, and `rebalance` finishes.

**Actual.** All nodes catch up, but the target never inherits. Writes fail for 45% of the keys, and `rebalance` stalls in `inheriting_votes`. The target logs "the move of key range N has finished, and too few members that have its votes answer".

**Cause.** `recoverGroup` (`internal/redundancy/catchup/recovery.go`) marks `getSettledVersion` as inherited, which is below the oldest unfinished move. That assumes that moves finish in the order of their versions, and `omitBlockingMoves` (`internal/redundancy/rebalance/losses.go`) breaks it. `hasLostRanges` thus stays true, and `pullPreviousPrimaries` refuses all key ranges. `node force-recovery` answers "no group recovery is blocked".

**Repeats.** 3 of 3 at a5747e96 (one in a campaign), 1 of 1 with `GOAL=site`, and 1 of 1 at 06ac0273. `CONTROL=1` and `BATCH=0 SITE=2` each passed once.

**Elsewhere.** `createMergeMark` uses the same version. By reading, the targets of later moves that finish before an earlier one are affected too.
