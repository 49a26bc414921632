# A simulated operation does not return after the faults end

**Open. Found by** seed 4100903 of `4100000:4105000` at 25ccca2. That seed also fails at 7359ca7. The cause has not been investigated.

**Test.** `sim.TestOperationOutlastsTheFaults` is expected to fail. A change of the schedule can hide the bug without fixing it.
