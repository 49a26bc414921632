# One silent map server hides a fork from `map show`

**Class** (model-labelled): wrong answer; incomplete fix in 95c32d8. **Promise:** README, "`map show` names those addresses".

**Trigger** (rare). A hidden map has reverted a `set-address`, and all nodes answer. The first of the three map servers is paused; the other two have a leader.

**Expected.** Exit code 4 with the omitted address, or a warning.

**Actual.** `map show` prints the unordered map, exits with 0 and warns of nothing.

**Cause.** `forkCheckTimeout` (`internal/mapsync/latest.go:14`) equals `attemptTimeout` (`internal/mapservice/client.go:29`), so the client never tries the second address. Line 52 discards the error.

**Repeats:** 2 of 2, with 3 calls each. An earlier run is void: its server still answered. The control kills that server, which then refuses connections.

**Elsewhere:** `status` exited with 0 in the same state.
