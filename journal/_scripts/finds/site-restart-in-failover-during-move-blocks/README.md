# With an unfinished move, a site that restarts during a failover never recovers

**Class:** availability. **Promise:** F6 (failover.md, Restarts: "One site that restarts during a completed failover recovers from its partners"). No exception names moves.

**Trigger.** Goal `region`. East fails while `rebalance` has a batch open, which it then cannot finish. The failover completes, and all pairs log their merge. Central-1 restarts with its disks.

**Expected.** Central-1 recovers, and all requests succeed.

**Actual.** It waits for east: "too few members of the groups [4 5] answer with complete disks". All puts fail, and 20% of the key ranges refuse reads, most of which are not moving. It heals when east returns.

**Cause.** `findPartner` (`internal/redundancy/catchup/suspension.go`) gives a moving key range no partner, even after its target has inherited. A group recovers as a whole, so one such range blocks it. The rule predates 9d0ec46f.

**Repeats.** 2 of 2 at 29be1446. The control, without a move, passed once.

**Fix.** Let the pair of a moving range merge once the target has inherited, or let a group recover without those ranges.
