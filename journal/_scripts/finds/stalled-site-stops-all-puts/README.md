# One site with stalled disks stops every put (regression of e82b1ab)

**Class:** availability. **Promises:** C8, C14, B9.

**Trigger:** regions of 3 and 2 sites. The disks of one site of the small region stall (`dev slow --iops 1`); its nodes answer pings.

**Expected:** puts continue in the other 4 sites, as they do if that site is paused or killed.

**Actual (44be866):** every put of every path answers 503 after 5 s (48 of 48, and 72 of 74). 65e2c59: 1,245 of 1,245 succeed. The manual says that a put "waits for a slow group", but lists no write outage.

**Cause:** `hasGroupFailed` (`register/dispersal.go:167`) counts only unreachable and refusing members. A stalled one is neither, so `handOffFailedStripes` never uses the fifth site. Every key has a stripe in both small sites.

**Smallest fix (`fix.patch`):** there, also count a member whose replies are overdue by seconds. That widens the open `handoff-exceeds-region-limit` to stalled sites. Otherwise list this as a known issue: stopping the site restores puts.

**Control** (stalled site in the large region): 1,284 of 1,284 succeed. `fix.patch` is partial: 157 of 169 and 142 of 154 succeed, in about 2 s each.
