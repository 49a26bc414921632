# `rebalance` discards a stripe of a whole secret

**Found by** a model tester, with 3 regions of 3 sites. East was lost, 1,000 secrets were written during its failover, and `rebalance --lost-site` was interrupted before its last rebuild. Each secret had had 8 shares in each remaining region. `recover` then needed one particular region for 154 of them, and for none without the run. With [the omission for regions](lost-region-rebalance-fails-after-failover.md), which is undone, it was 177.

**Cause.** `OmitBlockingStripe` ended [a deadlock](lost-site-deadlocks-unfinished-move.md) by a refresh without the stripe that occupies a target's site. Two remaining regions then hold 8 and 4 shares.

**Bound.** One further site may fail: all 1,000 secrets were readable without one, and after the repeated run. `status` lowers its tolerance meanwhile. The older secrets of the same key ranges have 8 or 12 shares in that time.

**Fix.** The omission is deleted. The secret keeps all its stripes until the map has replaced both lost groups, and then moves by [a refresh that computes each item at its new holder](../refresh-relocation.md). With 4 remaining sites no sequence of copies could do that, because each of two stripes needs the site of the other.

**Tests.** `integration.TestRebuildOfARegionKeepsEachStripeThatWasHandedOff` interrupts the run at its first rebuild, and requires that no secret names a removed holder. `register.TestHandoffsOfALostRegionReachTheirTargetsWithAllStripes` enumerates the placements.
