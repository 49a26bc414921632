# A restarted cluster is proved without its logs

**Class:** false verdict. **Promises:** B3, S15. Not caused by f75c31e, which only lets `dev kill` reach it too.

**Trigger.** Every node's chain is sealed or declared at the collector. The collector goes down. All sites restart, serve 30 puts and are killed. The collector returns, and `audit --logs` reads only its directory.

**Expected.** No proof beyond the end of the first chains.

**Actual.** Exit code 0 and "PROVED until" the present, with 1 of 31 writes.

**Cause (by reading).** `checkLaterLife` (internal/audit/laterlife.go:88) needs another log as evidence of a later chain. With all chains ended, nothing bounds the proof. It is the remainder of `restarted-site-is-proved-without-logs`.

**Fix idea.** If no node's chain is open, report the proof only until the latest end, or state that it assumes a stopped cluster.

**Repeated.** 2 of 2, and 2 of 2 with an added wipe. `SIGTERM=1` shows it on the parent d5fdace (1 run). `CONTROL=1` counts 31 writes (1 run).

**Not tested.** A collector that is cut off while the restarted nodes run.
