# `node replace` discards a failover pair without consent

**Found by** a model tester. All 20 nodes of a pair were replaced without `--accept-data-loss`, while the suspended sites did not know of their suspension. 13 or 27 of 100 overwrites were lost.

**Cause.** A second copy of the check in [`rebalance`](lost-site-misses-unknown-suspension.md), with the same mistake.

**Fix.** Both commands pass the nodes' replies to `CheckGroupLoss`. The prompt for an awaited disk stated the risk of the first waiting group; it now states the worst of all.

**Test.** `maintenance.TestFourthNewDiskOfAGroupNeedsConsentUnlessOtherGroupsAreCurrent`.
