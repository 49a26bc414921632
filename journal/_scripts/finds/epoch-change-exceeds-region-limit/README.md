# A node restart during a site outage puts 3 stripes into one region

**Class:** lost data. **Promises:** S3, B9; docs/repair.md: "With 3 sites outside each region, one failed site never causes this"; deploy.md:45.

**Trigger:** regions of 3 and 3 sites; one eastern site is down. The eastern handoff site has slow disks (40 IOPS), and 3 of its nodes are killed and restarted, one at a time. The west is then lost.

**Expected:** 8 shares survive.

**Actual (44be866):** 42 of 219 and 48 of 221 acknowledged secrets keep 4 shares. None without restarts (twice), or at 120 IOPS. 65e2c59: 1,211 of 1,216.

**Cause (by reading):** a group refuses stores during an epoch change. `handOffFailedStripes` (`register/dispersal.go:159`) then exceeds the limit at once, and the stripe stays there for the whole outage.

**Smallest fix (`fix.patch`):** omit that fallback while a group within the limit has 7 reachable members; `RetryWrite` retries. Two runs lost 0. It can refuse puts while a site is down and that group is full, stalled or changing its epoch.

**Elsewhere (by reading):** an epoch change of a primary group with 3 + 2 sites, briefly.
