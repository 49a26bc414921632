# A restart spreads a refused proposal without items, which then replaces the acknowledged version

**Class:** lost confirmed data. **Promises:** B1, C4, C9.

**Trigger.** Writers pause after their stores, and no worker runs. Sites 1, 2 and 3 return from snapshots one at a time, each `healthy` before the next. Sites 2 and 3 are killed. The writers resume, so only site 0 accepts, and die. Sites 2 and 3 restart, and a gateway starts.

**Expected.** Version 1, which has 16 shares, stays readable.

**Actual.** Version 2 commits with 4 shares, and `get` exits with 4 for 24 of 24 secrets. `recover` finds 4 shares.

**Cause.** Group recovery copies site 0's proposal to groups whose epoch would refuse it (`Merge`, internal/register/record.go:128, ignores `ItemEpochs`). `canOmitWrite` (internal/register/proposal_state.go:72) counts these copies as possible votes, so the ballot adopts the write without an item check. model/late_write.pml has no catch-up.

**Elsewhere.** `renewVote` (internal/replica/pending.go:84) accepts such copies with empty `ItemEpochs`. `NO_WORKER=1` loses them without a gateway.

**Repeated.** 2 of 2 on d74ae7f and 2 of 2 before 21bba41, once in each variant. `CONTROL=1` (sites 2 and 3 only pause) passes.
