# The disks of 8 dead holders determine a secret that cannot be refreshed (open)

**Found by** a model, in the manual, which stated it as a limit.

**Symptom.** No refresh runs while two sites of a secret are down without a failover, while no further site fits a stripe of a site that is down, or without a gateway. [The disks and keys](../../docs/reference/threat-model.md#dead-machines) of the holders that die then determine 1 in 45 million of the affected secrets after 4 hours, and 1 in 1,900 after a day: about 10,000 if a region's outage affects half of 40 million. After a site is lost or drained, 2 deaths can suffice until the refresh, which takes about 2 hours. A fast writer's clock and copies of disks hide retired holders. In ordinary operation, deaths outrun the refresh of an expected 0.002 secrets a year.

**Cause.** Only a refresh makes the items of a dead disk useless, and it needs a write quorum, four stripes and a dealer. [The design](../most-exposed-writes.md) has the calculation.

**Fixed under the goal `region`.** The pair is a write quorum, and a refresh now [hands off both stripes](../refresh-relocation.md). In `integration.TestRetiredHoldersAreRefreshedDuringAFailover`, 8 dead disks held 8 shares of the current write before, and hold fewer than 3 now.

**Open** under the goal `site`, where two groups can commit nothing. [The design](../refresh-relocation.md#what-remains) says why a refresh without a quorum was not built. [The known issues](../../docs/known-issues.md) name the test.
