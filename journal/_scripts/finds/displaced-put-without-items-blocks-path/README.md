# A displaced put without items blocks its path permanently

**Class:** acknowledged data unreadable, no healing. **Promises:** B1, C7, C16.

**Trigger.** Only site 1 accepts an interrupted put E, and sites 2 and 3 copy it. A put L pauses after its stores. Sites 1, 2 and 3 return one at a time from snapshots that precede E. Only site 0 accepts L. Site 2 restarts.

**Expected.** Version 1, still the committed one, stays readable.

**Actual.** With 40 nodes and workers running, `get` exits with 4, and no ballot resolves the record. With `TWO_RESTARTS=1`, E commits without its items (the README's known issue).

**Cause.** `MergeProposal` (internal/register/record.go:188) moves E to `Displaced` and drops its mark. `recountPromises` (internal/register/proposal_state.go:110) excludes site 0 for L and site 2 for E, so no write quorum remains. `canOmitWrite` (line 80) tests each write alone.

**Repeated.** 2 of 2 runs on 47a2521, with and without `WORKERS=1`: all 8 paths that reached this state. `CONTROL=1` passes. Between the restores, `status` reports the lost stripes of E. The pauses depend on timing, so under load a run can pass without reaching the state.
