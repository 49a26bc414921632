# A failed mount change under a fast clock overrides later acknowledged ones

**Class:** lost data, and does not heal.

**Promises:** V11, V1, C10, C12.

**Trigger:** one site's clock is 60 days fast for 5 s. Its gateway gets `max_versions: 1`, and answers 424. After the correction, `max_versions: 10` is acknowledged.

**Expected:** every gateway keeps 4 of 4 versions, and reads survive two other sites' outage.

**Actual:**

- 15 s later, that gateway still applies 1, and its puts evict 3 of 4 versions.
- With two other sites down for 35 s, 20 of 20 reads fail.
- 11 days later, another gateway applies 1 too.

**Cause:** `planEntry` (`client/policy.go:78`) takes the version from the clock. `verifySignature` (`internal/cluster/signedset/entry.go:256`) rejects a version over 49.7 days ahead of the verifier's own clock, so only that site stores the entry. All others then reject each of its replies (`verifyEntries`), and the next change cannot exceed the entry. It becomes valid as time passes.

**Repeats:** 2 of 2. The control has correct clocks. `SCOPE=gateway`, with only the gateway's clock wrong, passes.

**Elsewhere, by reading:** with any smaller lead, an interrupted change that the next one's read misses wins likewise. Roles and writer keys have the same bound.
