# A put that 669c360 acknowledged is omitted, and reads return the previous version

**Class:** wrong answer. **Promises:** B2, C2, the rollback bound. Caused by 3d7e6b8.

**Trigger.** Site 3 is down, so site 4 takes its stripe. A gateway of `RELEASED_BINARY` dies within 100 ms after an acknowledged put. At the upgrade, sites 1 and 2 return from snapshots, with all sites answering. No worker runs. 15 s later site 4, which is no voter, loses its disks.

**Expected.** `get` returns version 2 or refuses.

**Actual.** It exits with 0 and returns version 1, for half of the paths.

**Cause.** Only site 0 still shows votes, so sites 1 to 3 mark copies, which `renewVote` (internal/replica/pending.go:84) no longer commits. Once the write is unrecoverable, `recountPromises` (internal/register/proposal_state.go:107) takes the fallbacks. The journal's "an acknowledged write has a commit in 3 groups" is false for 669c360.

**Fix idea.** Never mark a proposal that was accepted before the upgrade.

**Repeated.** 3 of 4 on 96f6b42. The parent b85a5dd returns version 2 or refuses (2 of 2). `CONTROL=1` and `REBUILD=1` pass.
