# A collector whose manifest write waits for quota ignores SIGTERM

Class: hang, minor. It ends with the fault, and `status` reports the failure. It replaces the crash that 385a6c6 fixed, whose journal entry says that closing does not wait for space.

**Trigger.** Writes of the audit state's MANIFEST fail with EDQUOT (injected by strace). The round fails after its 2-minute flush timeout, and the next starts. Send SIGTERM. The script takes about 3 minutes.

**Expected.** The collector exits, as it does within the first 2 minutes.

**Actual.** It runs until the fault ends.

**Cause (by reading).** internal/audit/manifestspace.go:24 retries while Pebble holds its manifest lock. `database.Metrics()` (internal/audit/round.go:251) waits for that lock without a context, and internal/collector/server.go waits for the round (`audits.Wait`) before `Close`. `checkAuditSpace` uses statfs, so it prevents this for most ENOSPC cases.

**Elsewhere (read only).** `Checkpoint` in `publishSnapshot` takes the same lock. If a compaction's manifest write blocks, either call hangs without the flush timeout, and the status stays "proved" with an ageing time.

**Repeated.** 2 of 2, one by hand. The control passes, 1 of 1.
