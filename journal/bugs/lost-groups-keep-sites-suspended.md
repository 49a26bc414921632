# Two lost groups leave their sites suspended for ever

**Found by** a model tester. After `rebalance --lost-group` of one group in each of two sites, both stayed suspended with all nodes up, and the next region got no failover.

**Cause.** A removed group made its site count as down. It leaves the topology only while no site is suspended.

**Fix.** It counts as down only while a key range names it.

**Elsewhere.** Removed groups in 3 sites of two regions prevented every installation. Only in that case does a site now install a state with its remaining groups. Doing so always was rejected: a lost group that still runs, without the map, could then confirm an earlier term.

**Tests.** `failover.TestRemovedGroupsWithoutKeyRangesKeepNoSiteSuspended`, `TestRemovedGroupsCountAsMissingUnlessThatPreventsEveryInstallation`.
