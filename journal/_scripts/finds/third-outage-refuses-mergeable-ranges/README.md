# With two unmerged regions, key ranges that never had a pair refuse everything

**Class:** availability. **Promises:** F2, and failover.md ("the key ranges that have two groups in each refuse requests. All others fail over").

**Trigger.** Goal `region`. East is cut off. It returns, and west is cut off before east has merged, for any duration. West returns, and central is cut off before that merge. One region is down at a time.

**Expected.** A key range with 2 groups in central, 1 in east and 1 in west serves. It never had a pair, so each write quorum had its east or its west group.

**Actual.** Each key range with 2 groups in central, 40% of all, refuses reads and writes until central returns. Of those, 28 points never had a pair.

**Cause.** `planOpening` (`internal/core/suspension/policy.go`) unites the unmerged sites of different terms. `SelectOmittedStripes` (`placement/survival.go`) and `IsSuspended` then treat one east and one west group as if one term had omitted both. East also cannot merge during west's outage, although these donors answer.

**Repeats.** 2 of 2 at 29be1446. The control passed once.

**Fix.** Keep the sites of each unmerged term apart. Or let east merge the key ranges with a reachable donor during west's suspension.
