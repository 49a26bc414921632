# The runbook for a lost region fails after a failover

**Found by** a model tester, with 3 regions of 3 sites. Of 1,000 secrets written during the failover, 24 or 27 failed `rebalance --lost-site`. They stay readable, with 16 shares.

**Cause.** It is [a cycle without a fifth site](cycle-without-fifth-site-fails-rebalance.md). Two handed-off stripes each need the other's region, and both remaining regions are at their limit.

**Fix.** One refresh relocates both stripes, and [their new holders compute the items](../refresh-relocation.md), which removes the first obstacle below. Three ways had been examined before, and only the omission was built.

|Way|Obstacle|
|-|-|
|One refresh relocates both stripes|The dealer computes each relocated stripe, so it would see 8 shares|
|Move one first, or omit it from a refresh|Meanwhile the loss of one region destroys the secret|
|Copy both, and end both handoffs in one ballot|This keeps every limit if the sites differ, but needs a new command of the register|

**Undone.** Commit 0ccd19a4 omitted the stripe that blocks a region. The run then finished, but more secrets [depended on one region](rebalance-discards-stripe-of-whole-secret.md) meanwhile. A failed run loses nothing, so it is the lesser bug.

|Remaining sites by region|Enumerated placements|With an omitted stripe, without and with the commit|Blocked without it|
|-|-|-|-|
|2, 2|48|24, 24|0|
|3, 3|1,584|432, 720|288|
|2, 2, 2|4,320|1,080, 1,080|0|
|3, 3, 3|94,176|13,932, 19,332|0|

**The remedy was wrong.** The error said to put each secret again. On a real cluster, all 22 then failed again, because the blocked write is retained. After a put and a destroy of the earlier version of each of 28, the run exited with 0. That error no longer exists.

**Tests.** `register.TestHandoffsOfALostRegionReachTheirTargetsWithAllStripes` and `TestMoveBesideALostPrimaryGroupKeepsTheRegionLimit`.
