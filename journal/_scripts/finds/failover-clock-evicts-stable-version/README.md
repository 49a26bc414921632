# In a failover, one site's clock lets a retry loop evict the good version

Found by a model tester at 32ddcf31.

- **Class:** lost data (a retained version). **Promises:** V2, C12.
- **Trigger:** goal `region`, one region down, and one remaining site 90 s fast. Version 1 has been the latest for 65 s. Four quick puts alternate between that site's gateway and its neighbour's.
- **Expected:** version 1 stays readable: "A retry loop does not evict the good version".
- **Actual:** it answers 404 on 9 and 8 of 40 paths, and the history lacks it.
- **Cause:** a pair lets the writer's clock choose `voterTime` (`internal/core/register/deletion.go:182`). `IsStable` (`history.go:246`) ignores `TimeError`, so a version that was the latest for milliseconds counts as stable. `applyPut` keeps only the newest stable version.
- **Repeats:** 2 of 2. `CONTROL=1` (right clocks) and `NO_FAILOVER=1` (wrong clock only) each evict 0 of 40.
- **Elsewhere, by reading:** a slow site makes a stable version count as unstable. A version whose stability is uncertain should neither displace a stable one nor be evicted.
