# Without a saved state, a removal proves the time after two declared stops

**Class:** false proof. **Promises:** S15, B3. 65e2c59 has it too (unit test).

**Trigger:** two sites seal their logs, are declared `--stopped`, run without shipping, and lose their disks. One is removed. The audit has no saved state.

**Expected:** a gap, as docs/audit.md states for "`--stopped`, and then wiped, replaced or removed". The known issue covers only undeclared logs.

**Actual:** `audit --until UNLOGGED_TIME` exits with 1 before the removal and with 0 after it. With a collector's state it reports the gap.

**Cause:** only a round sets `RemovedAt` (`internal/audit/audit.go:195`), so `unlinkedstops.go:39` yields no period for a removed group.

**Repeated:** 1 of 1 at 3594bdc; the control passes.

**Smallest safe fix:** extend the known issue and the docs. The map has no removal time, and `cmp.Or(RemovedAt, a.until)` would (by reading) give a gap to every later outage of one site.

**Elsewhere (by reading):** `audit conclude`.
