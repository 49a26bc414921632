# A rollback skips changes that a failover has dated too early
**Class:** false success. **Promises:** V14, C12.
**Trigger:** goal `region`, a region cut off, one surviving site 30 s slow. Its gateway overwrites or deletes 60 secrets; then a rollback to 1 s earlier.
**Expected:** each path is restored or named. **Actual** (4d7b6474): exit code 0, about 11 paths neither.
**Cause:** `voterClocks.setCommandTimes` (register/deletion.go) lets the client's clock decide between a pair's.
**Repeats:** see the journal file of this bug. The control has right clocks, and requires that no path fails.
**Elsewhere:** the stable version and `DestroyedAt` use the same time.
