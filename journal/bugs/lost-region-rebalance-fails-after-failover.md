# The runbook for a lost region fails after a failover

**Found by** a model tester, with 3 regions of 3 sites. Of 1,000 secrets written during the failover, 24 or 27 failed `rebalance --lost-site`. They stay readable, with 16 shares.

**Cause.** It is [a cycle without a fifth site](cycle-without-fifth-site-fails-rebalance.md). Two handed-off stripes each need the other's region, and both remaining regions are at their limit.

**Open.** Three ways were examined by reading, and none was built.

|Way|Obstacle|
|-|-|
|One refresh relocates both stripes|The dealer computes each relocated stripe, so it would see 8 shares|
|Move one first, or omit it from a refresh|Meanwhile the loss of one region destroys the secret|
|Copy both, and end both handoffs in one ballot|This keeps every limit if the sites differ, but needs a new command of the register|

**Test.** `rebalance.TestLostStripeOfACycleIsNotRebuiltWithoutAFifthSite` is expected to fail.
