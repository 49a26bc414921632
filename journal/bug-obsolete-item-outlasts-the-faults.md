# A simulated node keeps an obsolete item after the faults end

**Open. Found by** seed 4104371 of `4100000:4105000` at 25ccca2: a member of a primary group still has the item when the cluster should have converged. That seed passes at 7359ca7, whose schedule differs. The cause has not been investigated.

**Test.** `sim.TestObsoleteItemOutlastsTheFaults` is expected to fail. A change of the schedule can hide the bug without fixing it.
