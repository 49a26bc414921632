# A fork with moves in only one lineage has no successor

**Class** (model-labelled): does not heal by the runbook; incomplete fix in 95c32d8. **Promises:** O20; the table of bases in docs/operations/map-service.md.

**Trigger** (rare). While the nodes are down, directory A publishes address changes up to version 13. The service is emptied, and directory B drains a group in versions 2 to 5. A repeats its change.

**Expected.** The base is the service's map, because "only the service's has a removal, move or added group".

**Actual.** `set-address` and `rebalance` from A fail with "no common successor". `get` from A exits with 4, while `status` from A exits with 0. B and the gateways work, and no data is lost.

**Cause.** `internal/mapsync/fork.go:23` renumbers the map but not its join versions. `Map.CheckSuccessor` refuses every move whose join version is at most the other map's version. `fork_test.go` has no case with a move.

**Repeats:** 2 of 2. The control has an address change instead of the drain.

**Elsewhere** (by reading): nodes with the hidden map refuse the moves too. The README limits this to maps that "each have a removal or move".
