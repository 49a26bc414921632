# In a failover, one site's clock let a retry loop evict the good version

**Found by** a model tester, on real processes: with one of the two remaining sites 90 s fast, four quick puts through two gateways evicted the stable version on 9 and 8 of 40 paths.

**Cause.** In a pair the writer's clock chooses the time of a put. Stability ignored the recorded error of those times, so a version that was the latest for milliseconds counted as stable, and only the newest stable one is kept.

**Fix.** A put keeps the newest version that was certainly stable, and the oldest later one that may have been. Neither alone suffices: a slow site makes the good version uncertain, and a fast one makes those of the loop so.

**Cost.** One more version of a path, until the next one is certainly stable.

**Limit.** A second loop in the same failover can evict a version that lasted under a minute plus twice the clocks' difference. No clock can tell it from one of the loop.

**Test.** `register.TestClocksOfAFailoverLetNoRetryLoopEvictTheStableVersion`.
