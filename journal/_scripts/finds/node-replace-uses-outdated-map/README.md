# `node replace HOST` revokes a healthy node on another host

**Class:** false success (model-labelled). **Promise:** O16. A remainder of K7: only `node drain` and `node wait` were fixed.

**Trigger:** node 0/0 leaves a host, 0/1 moves there, and the host dies. `node replace HOST --powered-off` runs from a cluster directory unused since before the moves, and no node answers for 1.5 s.

**Expected:** a refusal, or the replacement of 0/1.

**Actual:** exit code 0. The healthy 0/0 is revoked permanently and exits. Its new bundle is for the address of 0/1, which stays unreplaced.

**Cause:** `internal/cli/node_maintenance.go:36` resolves the selector after a 1 s fetch that fails silently. `fenceOldMachine` (`internal/maintenance/replace.go:186`) then adopts the later map, and revokes the node at its new address.

**Smallest fix** (not tried): pass the selector in `Replacement`. After `WaitUntil` in `fenceOldMachine`, refuse unless `FindNodes(collector.GetMap(), selector)` contains `r.Node`. Read the map again after `ensureIncarnation`.

**Elsewhere,** by reading: with a node's name, `replace.go:78` writes the new keys to the former host's bundle. A host's added nodes are omitted.

**Repeats:** 2 of 2 at 65e2c59. `CONTROL=1` passes.
