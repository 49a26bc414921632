# A restarted cluster is proved without its logs

**Found by** a model tester: script `restarted-cluster-is-proved-without-logs`. All sites stopped, restarted while the collector was down, served 30 puts and died. `audit` printed "PROVED until" the present, with 1 of 31 writes.

**Cause.** Only [another node's log](bug-restarted-site-is-proved-without-logs.md) reveals a restart. With all chains ended, nothing bounded the proof. A collector's own rounds had such a bound.

**Fix.** The report ends with the last block of any node. Statements do not extend it, because one can follow the unlogged life. A `--since` after that end excuses no finding.

**Cost.** The proof of a stopped cluster ends at its stop. The exit code stays 0, because a stopped cluster must remain auditable.

**Open.** If some node still ships and has no contact with the restarted ones, the collected logs equal those of a cluster in which they stayed down. Only a unit test shows this case. Waiting for every ended chain would close it, and would end all proofs while one node is stopped. Two fixes are untried: to wait only while enough groups for a write have ended, and to fail an explicit `--until` after the end.

**Tests.** `audit.TestProofEndsWithTheLastNodeLog` and `audit.TestEmptyPeriodExcusesNoFinding` fail without the fix. `audit.TestRestartThatNoShippedLogShowsIsProved` is expected to fail. The script reads only the exit code, and still exits with 1. Its adapted copy also accepts a proof that ends before the restart.
