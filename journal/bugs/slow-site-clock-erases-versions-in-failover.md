# One site's slow clock erased retained versions during a failover

**Found by** a model tester, at 9494dd22.

**Symptom.** With a region cut off and one surviving site 8 days slow, 32 of 120 deleted or replaced versions were erased within 46 s.

**Cause.** A retention started at the 11th-highest clock of the promises. A pair has at most 20 voters, so that was a clock of its slower site.

**Fix.** A retention starts at the higher of the 11th-highest and the 11th-lowest clock, which no single site can lower. The recorded time is the median of the two and the client's clock. The median would not do for the retention, because a gateway shares the clock of its site.

**Test.** `register.TestClockOfOneSiteShortensNoRetention`.

**Cost.** During a failover, a fast site delays the erasure by its error. A destroy still erases at once.
