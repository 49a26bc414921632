# `keys sign` skips a map that only the service has

**Class:** false success; does not heal (model-labelled). **Promises:** A19, O12; keys.md, step 3. The fix 6f33f75 is incomplete.

**Trigger:** the cluster's first map change fails after the service has stored it. The authority is then rotated with one node down, so with `retire --force`, as the runbook says.

**Expected:** `keys sign` signs that map, or refuses.

**Actual:** every step exits with 0. `rebalance` and `map set-address` then fail with "unusable cluster map".

**Cause:** `signChangedMap` (`internal/cli/map.go:146`) returns if the nodes have version 0, and `--force` skips `checkStoredMap`.

**Smallest fix** (not tried): with version 0 and a configured map service, call its `Get`, and return early only if that version is 0 too. `keys sign` then needs a leader; it already needs every server.

**Elsewhere,** by reading: `--force` also skips the checks of the token table and the revocations.

**Repeats:** 2 of 2 at 65e2c59. `CONTROL=1` passes.
