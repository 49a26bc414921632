# One full disk makes `status` report returned stripes as beyond local repair

**Class:** WRONG (a false loss report; K8 remains). **Promises:** O27; docs/repair.md, "Finding lost items". **Regression** of 41631ba: 669c360 passes this script. By reading, it has the fault only for the tenth of the keys whose first spare is the full member.

**Trigger:** stripes are handed off. One member of the handoff group fills its disk. The primary site returns, and so do the stripes. Another member restarts. Needs root for tmpfs.

**Expected:** `status` reports only the full disk.

**Actual:** "20 stripes are beyond local repair", "140 items awaiting repair" and "at least 12 of 16 shares". All secrets have 16 shares on disk. `rebuild` exits 0 with "all stripes are whole", and the report stays. Freeing the disk was not tested.

**Cause:** the full member cannot save the end of the handoff. It now owns every key whose record differs (`selectOwner`, `internal/repair/ownership.go`). `serveSuccessors` (`internal/repair/superseded.go:25`) reports only another write ID, not a later state in which the stripe has left.

**Repeated:** 2 of 2. The control (free space) passes.

**Elsewhere (read only):** stripes that `rebalance` moves away.
