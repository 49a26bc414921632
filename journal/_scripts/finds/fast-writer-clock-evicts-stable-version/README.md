# A retry loop evicts the good version if a fast clock wrote it under the limit 1

**Class:** lost data (minor: a retained version). **Promises:** V2, C12.

**Trigger:** under `max_versions` 1, as in an upgraded cluster, a client whose clock is an hour ahead puts a secret. The limit is raised to 3. After 63 s, correct clients put 5 times.

**Expected:** version 1 was the latest for over a minute, so it is kept.

**Actual:** it is erased, and `get --version 1` exits with 9.

**Cause:** under the limit 1, `applyPut` (`internal/core/register/history.go:192`) stores no `LatestSince`. Line 202 then takes the writer's `CreatedAt` instead of the voters' time.

**Repeats:** 3 of 3. `CONTROL=1`, with an offset of 0, passes.

**Elsewhere:** in a campaign with jumping client clocks, two paths kept an extra version, one of which was the latest for under a second. A slow clock fits that. By reading, an imported creation time has the same effect. `rollback-misses-backdated-put` also relies on `CreatedAt`.
