# A restored vote below a copy of its own site commits without items

**Class:** lost confirmed data. **Promises:** B1, C4, C9.

**Trigger.** No worker runs. Only site 0 accepts an interrupted put E, and a snapshot of site 0 follows. A put L pauses. Sites 1, 2 and 3 return one at a time from snapshots that precede E. Only site 0 accepts L, and sites 2 and 3 copy it. Site 0 returns from its snapshot, and site 1 restarts. The path has two unfinished ballots, not the three of the README's known issue.

**Expected.** The acknowledged version 1 stays readable.

**Actual.** E commits with 4 shares, and `get` exits with 4.

**Cause.** Site 0 holds L as a copy from itself, and its vote for E as `Displaced`. `AttributeToDonor` (internal/register/record.go:201) leaves `DisplacedSource` nil if the donor is also `SourceGroup`. Site 1 then reports E as a possible vote, so `canOmitWrite` is false.

**Repeated.** 2 of 2 on dfbcf31, and 1 of 1 on its parent, on the paths whose late writer still waited for its accept. `CONTROL=1`, which keeps the disks of site 0, passes.
