# The runbook for a lost region fails after a failover

**Found by** a model tester, with 3 regions of 3 sites. Of 1,000 secrets written during the failover, 24 or 27 failed `rebalance --lost-site`. They stay readable, with 16 shares.

**Cause.** It is [a cycle without a fifth site](cycle-without-fifth-site-fails-rebalance.md). Two handed-off stripes each need the other's region, and both remaining regions are at their limit.

**Fix.** `OmitBlockingStripe` already left out of a refresh the stripe that holds the site which the first move needs. It now also does so for the region, if both stripes have lost their primary groups. The omitted stripe is rebuilt at its target.

|Rejected by reading|Reason|
|-|-|
|One refresh relocates both stripes|The dealer computes each relocated stripe, so it would see 8 shares|
|Move one stripe first|One region then holds 12 shares|
|Copy both, and end both handoffs in one ballot|It keeps all 16 shares, but needs a new command of the register|

**Test.** `register.TestHandoffsOfALostRegionReachEveryPairOfTargets`.

**Cost.** Such a secret has 12 shares until the run's rebuild, so the loss of a second region in that time can destroy it. Half of the older secrets have only 8 then.

**Remains.** Cycles from other histories, and those that an earlier release has left, still need a fifth site.
